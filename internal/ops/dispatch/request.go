package dispatch

import (
	"context"
	"errors"
	"sync"
	"time"
)

// AnswerWithin leaves a second of the contract's five for connecting, and for the way back.
const AnswerWithin = 4 * time.Second

// Gate decides whether a request may change anything.
type Gate interface {
	// BeforeChange is called once, before the request's first change. It checks the right to that, and saves the audit record.
	BeforeChange(Effect) error
}

// Request is one client's request, which may do several operations, even at once.
type Request struct {
	Table   *Table
	Context context.Context
	Gate    Gate // nil for a request that may only read
	// Streaming gives each operation a deadline of its own. Otherwise they share one, which runs from the first of them.
	Streaming bool

	began    sync.Once
	due      time.Time
	admitted sync.Once
	refusal  error
}

var errOnlyReads = errors.New("a request that may only read asked for a change")

// Due is the deadline of an operation that begins now.
func (r *Request) Due() time.Time {
	if first := r.FirstDue(); !r.Streaming {
		return first
	}
	return time.Now().Add(AnswerWithin)
}

// FirstDue is the deadline of the request's first operation.
func (r *Request) FirstDue() time.Time {
	r.began.Do(func() { r.due = time.Now().Add(AnswerWithin) })
	return r.due
}

// Deadline bounds a wait that is no operation, such as one for a slot.
func (r *Request) Deadline() (context.Context, context.CancelFunc) {
	return context.WithDeadline(r.Context, r.Due())
}

// Admit says whether the request may have an effect. Op.Do asks. So may work that is to be recorded even if it finds nothing to change.
func (r *Request) Admit(effect Effect) error {
	switch {
	case effect == Reads:
		return nil
	case r.Gate == nil:
		return errOnlyReads
	}
	r.admitted.Do(func() { r.refusal = r.Gate.BeforeChange(effect) })
	return r.refusal
}

// Part is a request with another context, which shares this one's deadline and its passing of the Gate.
func (r *Request) Part(ctx context.Context) *Request {
	part := &Request{Table: r.Table, Context: ctx, Gate: partOf{r}, Streaming: r.Streaming}
	part.began.Do(func() { part.due = r.FirstDue() })
	return part
}

type partOf struct{ whole *Request }

func (p partOf) BeforeChange(effect Effect) error { return p.whole.Admit(effect) }
