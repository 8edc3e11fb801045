// Package dispatch is the one way from a client's request to an operation. An operation is declared once, with its
// typed question and answer and its rules. Op.Do applies those rules, so that no caller has any to remember.
package dispatch

import (
	"context"
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Effect is what an operation may do. A request must be let through its Gate for any but Reads.
type Effect int

const (
	// Reads changes nothing, so it may be sent twice, by different ways.
	Reads Effect = iota + 1
	// Changes is refused if its audit record cannot be saved first.
	Changes
	// Repairs is a change that a node must make though its disk fails: to shut people out, to free tokens, or to mend the cluster.
	Repairs
)

type timing int

const (
	byDeadline timing = iota
	inOwnTime
	outlasting
)

// Op is an operation that answers a Q with an A.
type Op[Q, A any] struct {
	slot   int // in every Table
	effect Effect
	timing timing
	within time.Duration // if set, in the place of the request's deadline
}

// Declare makes an operation of a part's method, which runs at the node that took the request. Call it for a package's variable.
func Declare[P, Q, A any](effect Effect, run func(P, context.Context, Q) (A, error)) Op[Q, A] {
	return declare(effect, func(_ *node.Runtime, part P) Func[Q, A] {
		return func(ctx context.Context, question Q) (A, error) { return run(part, ctx, question) }
	})
}

// AtHost is Declare for a method that runs at a host of the question's document: this site's, if that can answer.
// The number names it between nodes, and is never reused.
func AtHost[P, Q, A any](number byte, effect Effect, docOf func(Q) string, run func(P, context.Context, Q) (A, error)) Op[Q, A] {
	return OfMethod[P](node.Declare(number, run), effect, docOf)
}

// ByOneBuild is AtHost for a change whose host works out its patches: see [node.Method.ByOneBuild].
func ByOneBuild[P, Q, A any](number byte, editOf func(Q) (doc, id string), run func(P, context.Context, Q) (A, error)) Op[Q, A] {
	return OfMethod[P](node.Declare(number, run).ByOneBuild(editOf), Changes, func(q Q) string {
		doc, _ := editOf(q)
		return doc
	})
}

// OfMethod is AtHost for a method that its part also calls by itself.
func OfMethod[P, Q, A any](method node.Method[Q, A], effect Effect, docOf func(Q) string) Op[Q, A] {
	return declare(effect, func(n *node.Runtime, _ P) Func[Q, A] {
		return func(ctx context.Context, question Q) (A, error) {
			if effect != Reads {
				return method.On(ctx, n, docOf(question), question)
			}
			asked := time.Now()
			answer, err := method.Read(ctx, n, docOf(question), question)
			if aging, ok := any(&answer).(Aging); ok {
				aging.Arrived(asked)
			}
			return answer, err
		}
	})
}

// Aging is an answer that says how stale it is, and that grows staler on its way from its host.
type Aging interface {
	// Arrived brings its staleness up to the present. It is given the time at which the question was sent.
	Arrived(asked time.Time)
}

// InOwnTime frees an operation from the request's deadline. It must bound its own waits, or stream for as long as its client reads.
func (op Op[Q, A]) InOwnTime() Op[Q, A] {
	op.timing = inOwnTime
	return op
}

// Within gives an operation a deadline of its own, for work that can need more than AnswerWithin.
func (op Op[Q, A]) Within(d time.Duration) Op[Q, A] {
	op.within = d
	return op
}

// Outlasting is for work that must not be cut short. It goes on if the client hangs up, and Do stops waiting for it at the deadline.
func (op Op[Q, A]) Outlasting() Op[Q, A] {
	op.timing = outlasting
	return op
}

// Do carries the operation out for a request.
func (op Op[Q, A]) Do(r *Request, question Q) (none A, _ error) {
	run, attached := r.Table.funcs[op.slot].(Func[Q, A])
	if !attached {
		return none, fmt.Errorf("no part was attached for the operation on a %T", question)
	}
	ctx := r.Context
	if op.timing == outlasting {
		ctx = context.WithoutCancel(ctx)
	}
	if op.timing != inOwnTime {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, op.due(r))
		defer cancel()
	}
	if err := r.Admit(op.effect); err != nil {
		return none, err
	}
	if op.timing == outlasting {
		return awaitUntilDone(ctx, run, question)
	}
	return run(ctx, question)
}

func (op Op[Q, A]) due(r *Request) time.Time {
	if op.within > 0 {
		return time.Now().Add(op.within)
	}
	return r.Due()
}

// awaitUntilDone stops waiting for work when ctx ends. The work goes on.
func awaitUntilDone[Q, A any](ctx context.Context, run Func[Q, A], question Q) (none A, _ error) {
	var answer A
	done := make(chan error, 1)
	go func() {
		done <- problem.Surviving(func() (err error) {
			answer, err = run(ctx, question)
			return err
		})
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// None is the question or the answer of an operation that has none.
type None = struct{}

// NoAnswer fits a method that returns only an error to Declare.
func NoAnswer[P, Q any](run func(P, context.Context, Q) error) func(P, context.Context, Q) (None, error) {
	return func(part P, ctx context.Context, question Q) (None, error) { return None{}, run(part, ctx, question) }
}
