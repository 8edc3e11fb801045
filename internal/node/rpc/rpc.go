// Package rpc pairs requests with answers over links that may lose either.
package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Within is the longest that a call waits.
const Within = 3500 * time.Millisecond

// maxCalls bounds the calls under way, each way.
const maxCalls = 1 << 15

var (
	// ErrUnreachable ends a call whose outcome is unknown.
	ErrUnreachable = problem.New(problem.Recovering, "the node that hosts the shard is not answering, and this may still be applied: send the same request again, to any site")
	errBusy        = problem.New(problem.Overloaded, "too many requests are being passed between this site's nodes: send the request again shortly, to any site")
)

const (
	kindRequest byte = iota
	kindAnswer
	kindRefusal
	kindQuery // asks to renew a Lease
)

// Handler reads a request and writes its answer.
type Handler func(ctx context.Context, request *wire.Reader, answer *wire.Writer) error

// Exchange is one node's end of all its calls.
type Exchange struct {
	ctx     context.Context
	send    func(to string, message []byte)
	handle  Handler
	serving chan struct{}

	mu      sync.Mutex
	next    uint64
	waiting map[uint64]waiter
}

type waiter struct {
	Options
	to     string
	due    time.Time
	result chan result
}

// Options are those of one call. Either may be nil.
type Options struct {
	// Late is started, once, if NoteLate names the node meanwhile.
	Late func()
	// LeasedUntil is the end of the request's Lease, which the call moves if it renews that.
	LeasedUntil *time.Time
}

type result struct {
	answer *wire.Reader
	err    error
}

// New returns an exchange that handles each request on a goroutine of its own, until ctx ends.
func New(ctx context.Context, send func(to string, message []byte), handle Handler) *Exchange {
	// A random start keeps an answer to an earlier run from passing for one to this.
	return &Exchange{ctx: ctx, send: send, handle: handle, serving: make(chan struct{}, maxCalls), next: rand.Uint64(), waiting: map[uint64]waiter{}}
}

// Call sends what write writes, and waits for the answer.
func (x *Exchange) Call(ctx context.Context, to string, write func(*wire.Writer)) (*wire.Reader, error) {
	return x.CallWith(ctx, to, Options{}, write)
}

// CallWith is Call, with options.
func (x *Exchange) CallWith(ctx context.Context, to string, options Options, write func(*wire.Writer)) (*wire.Reader, error) {
	return x.call(ctx, kindRequest, to, options, write)
}

func (x *Exchange) call(ctx context.Context, kind byte, to string, options Options, write func(*wire.Writer)) (*wire.Reader, error) {
	w := waiter{Options: options, to: to, due: time.Now().Add(Within), result: make(chan result, 1)}
	if due, ok := ctx.Deadline(); ok && due.Before(w.due) {
		w.due = due
	}
	id, ok := x.await(w)
	if !ok {
		return nil, errBusy
	}
	message := begin(kind, id)
	write(&message)
	x.send(to, message)
	timer := time.NewTimer(Within)
	defer timer.Stop()
	select {
	case r := <-w.result:
		return r.answer, r.err
	case <-timer.C:
		x.end(id, to, result{})
		return nil, ErrUnreachable
	case <-ctx.Done():
		x.end(id, to, result{})
		return nil, ctx.Err()
	}
}

// NoteLate tells the calls to a node that it may have stopped. They go on waiting.
func (x *Exchange) NoteLate(node string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for id, w := range x.waiting {
		if w.to == node && w.Late != nil {
			go w.Late()
			w.Late = nil
			x.waiting[id] = w
		}
	}
}

// Abandon fails the calls to a node that has died or fallen silent.
func (x *Exchange) Abandon(node string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for id, w := range x.waiting {
		if w.to == node {
			delete(x.waiting, id)
			w.result <- result{err: ErrUnreachable}
		}
	}
}

// Receive takes a message from another exchange, and keeps it.
func (x *Exchange) Receive(from string, message []byte) {
	r := wire.NewReader(message)
	kind, id := r.Byte(), r.Fixed64()
	switch {
	case r.Err() != nil:
	case kind == kindAnswer:
		x.end(id, from, result{answer: r})
	case kind == kindRefusal:
		x.end(id, from, result{err: ReadError(r)})
	case kind == kindQuery:
		x.answerQuery(from, id, r.Fixed64())
	case kind == kindRequest:
		select {
		case x.serving <- struct{}{}:
			go x.serve(from, id, r)
		default:
			x.refuse(from, id, errBusy)
		}
	}
}

func (x *Exchange) serve(from string, id uint64, request *wire.Reader) {
	defer func() { <-x.serving }()
	ctx := context.WithValue(x.ctx, incomingKey{}, incoming{from, id})
	answer := begin(kindAnswer, id)
	if err := problem.Surviving(func() error { return x.handle(ctx, request, &answer) }); err != nil {
		x.refuse(from, id, err)
		return
	}
	x.send(from, answer)
}

func (x *Exchange) refuse(to string, id uint64, why error) {
	message := begin(kindRefusal, id)
	WriteError(&message, why)
	x.send(to, message)
}

func (x *Exchange) await(w waiter) (id uint64, ok bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(x.waiting) >= maxCalls {
		return 0, false
	}
	x.next++
	x.waiting[x.next] = w
	return x.next, true
}

func (x *Exchange) end(id uint64, from string, r result) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if w, ok := x.waiting[id]; ok && w.to == from {
		delete(x.waiting, id)
		w.result <- r
	}
}

func begin(kind byte, id uint64) wire.Writer {
	w := append(make(wire.Writer, 0, 192), kind)
	w.Fixed64(id)
	return w
}

// fieldCap is the first of an error's extension.
const fieldCap = 1

// WriteError keeps a problem's code. Any other error leaves the outcome unknown.
func WriteError(w *wire.Writer, err error) {
	p, ok := errors.AsType[*problem.Error](err)
	if !ok {
		p = problem.New(problem.Recovering, "another node of this site could not finish the request (%v): send it again, to any site", err)
	}
	w.Text(string(p.Code))
	w.Text(p.Detail)
	var more []byte
	if p.Cap != "" {
		more = protowire.AppendString(protowire.AppendTag(nil, fieldCap, protowire.BytesType), p.Cap)
	}
	w.Bytes(more)
}

// ReadError reads what WriteError wrote.
func ReadError(r *wire.Reader) *problem.Error {
	p := &problem.Error{Code: problem.Code(r.Text()), Detail: r.Text()}
	more := r.Bytes()
	if field, kind, size := protowire.ConsumeTag(more); field == fieldCap && kind == protowire.BytesType {
		p.Cap, _ = protowire.ConsumeString(more[size:])
	}
	if r.End() != nil {
		return ErrUnreachable
	}
	return p
}
