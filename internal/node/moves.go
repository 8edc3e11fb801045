package node

import (
	"context"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// While one running node hands a shard to another, nobody at their site answers for it, for the length of one view change.
// Requests are not refused for that. One that no other site takes follows the shard, and the new host holds it until it serves.

const (
	// handoffWithin leaves a request that was held in vain the time to be answered at another site.
	handoffWithin = 2 * time.Second
	handoffCheck  = 5 * time.Millisecond
)

// handingOff reports whether any of some shards has been handed over so lately that it is worth waiting for.
func (n *Runtime) handingOff(shards placement.Set) bool {
	layout, now := n.directory.Layout(), n.clock.Now()
	for shard := range shards.Each() {
		if at := layout.HandedOverAt[shard]; at != 0 && now.Sub(at) < handoffWithin {
			return true
		}
	}
	return false
}

// AwaitHost is Host, but waits for a replica that has just been handed to this node to begin serving.
func (n *Runtime) AwaitHost(shard mesh.Shard) (*loop.Host, error) {
	for {
		h, err := n.Host(shard)
		if err == nil && h.Condition().Serving || !n.Hosted().Has(shard) || !n.handingOff(placement.Set(0).With(shard)) {
			return h, err
		}
		time.Sleep(handoffCheck)
	}
}

// KeepCopy lets a long reading of a shard's data go on after a handoff, until ctx ends. A node that is stopping waits for that too.
func (n *Runtime) KeepCopy(ctx context.Context, shard mesh.Shard) {
	context.AfterFunc(ctx, n.replicas.Keep(shard))
}

// CheckCopy fails if a replica's data may no longer be whole.
func (n *Runtime) CheckCopy(shard mesh.Shard, h *loop.Host) error {
	if h.Err() != loop.ErrStopped || n.replicas.LastCurrent(shard) != h {
		return h.Err()
	}
	return nil
}

// Pursuit takes one request after its shard. The zero value is ready for use.
type Pursuit struct {
	since mesh.Instant
}

// Again reports whether to send a request once more, to the hosts that its shards have by then. From the second time on, it pauses first.
func (p *Pursuit) Again(ctx context.Context, n *Runtime, shards placement.Set) bool {
	now := n.clock.Now()
	if p.since == 0 {
		p.since = now
		return true
	}
	// A neighbour's refusal can outrun its news of the handoff.
	mayBeNews := shards&^n.Hosted() != 0 && now.Sub(p.since) < directory.ProbeEvery
	if Ended(ctx) != nil || now.Sub(p.since) > handoffWithin || !mayBeNews && !n.handingOff(shards) {
		return false
	}
	time.Sleep(max(handoffCheck, now.Sub(p.since)/2))
	return true
}

// Left reports whether an error says that a replica has left the node which was asked, or is not ready, and has logged nothing for the request.
func Left(err error) bool {
	return isCopyOf(err, ErrNotHosted) || isCopyOf(err, loop.ErrGone) || isCopyOf(err, service.ErrUnready) || isCopyOf(err, service.ErrBarrierUnmet)
}

// Interrupted reports whether an error says that a replica has stopped with the request in its log, or has stopped waiting for it, so that it may yet be applied.
func Interrupted(err error) bool {
	return isCopyOf(err, loop.ErrInterrupted) || isCopyOf(err, service.ErrLeftInLog)
}

// isCopyOf also knows an error that has come from another node.
func isCopyOf(err error, known *problem.Error) bool {
	p, ok := err.(*problem.Error)
	return ok && *p == *known
}

type loggedKey struct{}

// inSteps has a function count as interrupted if its replica leaves after any of its steps has been logged.
func inSteps[P, Q, A any](run func(P, context.Context, Q) (A, error)) func(P, context.Context, Q) (A, error) {
	return func(part P, ctx context.Context, question Q) (A, error) {
		var logged atomic.Bool
		answer, err := run(part, context.WithValue(ctx, loggedKey{}, &logged), question)
		if logged.Load() {
			noteLogged(ctx) // It may itself be a step.
			if Left(err) {
				err = loop.ErrInterrupted
			}
		}
		return answer, err
	}
}

func noteLogged(ctx context.Context) {
	if logged, ok := ctx.Value(loggedKey{}).(*atomic.Bool); ok {
		logged.Store(true)
	}
}

// Repeatable is an answer that says whether its request had been made before.
type Repeatable interface {
	// MarkFirst turns it into the answer to a first request, given the start of the pool's day. It reports false if it lacks the facts for that.
	MarkFirst(today time.Time) bool
}

// AfterInterruption mends the outcome of a request that was interrupted, and sent again.
// It is no duplicate to its client, and no refusal can promise that nothing was done.
func (n *Runtime) AfterInterruption(answer any, err error) error {
	repeated, isRepeatable := answer.(Repeatable)
	if err != nil || isRepeatable && !repeated.MarkFirst(n.Today().Start(n.Period())) {
		return loop.ErrInterrupted
	}
	return nil
}
