package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/rpc"
)

// A request tries three ways in turn: its site's host, if that can answer at once; the other sites; and its site's host again, for as long as there is hope.

// On runs the method at a host of a document. It goes on to another only if it is sure that nothing was done, or to that host's successor.
func (m Method[Q, A]) On(ctx context.Context, n *Runtime, doc string, question Q) (A, error) {
	o := m.onDoc(ctx, n, doc, question)
	return o.answer, o.err
}

// OnShard is On, for a question that is about no one document.
func (m Method[Q, A]) OnShard(ctx context.Context, n *Runtime, shard mesh.Shard, question Q) (A, error) {
	o := m.route(ctx, n, shard, nil, question)
	return o.answer, o.err
}

// ByAnyWay is like On, but it may send the question a second time, by another way.
// Twice reports whether it did. The other copy may then have arrived, or may yet.
func (m Method[Q, A]) ByAnyWay(ctx context.Context, n *Runtime, doc string, question Q) (answer A, twice bool, err error) {
	m.repeatable = true
	o := m.onDoc(ctx, n, doc, question)
	return o.answer, o.twice, o.err
}

// AllByAnyWay is ByAnyWay for several documents of one shard.
func (m Method[Q, A]) AllByAnyWay(ctx context.Context, n *Runtime, docs []string, question Q) (answer A, twice bool, err error) {
	m.repeatable = true
	o := m.route(ctx, n, mesh.ShardOf(docs[0]), docs, question)
	return o.answer, o.twice, o.err
}

// Read is ByAnyWay for a question that changes nothing.
func (m Method[Q, A]) Read(ctx context.Context, n *Runtime, doc string, question Q) (A, error) {
	m.changesNothing = true
	answer, _, err := m.ByAnyWay(ctx, n, doc, question)
	return answer, err
}

type outcome[A any] struct {
	answer A
	twice  bool
	err    error
}

// onDoc spares the usual request the making of its terms.
func (m Method[Q, A]) onDoc(ctx context.Context, n *Runtime, doc string, question Q) (o outcome[A]) {
	shard, began := mesh.ShardOf(doc), n.clock.Now()
	if !n.servesPlainly(shard) || !m.versioned && n.mayHaveMissedReadTimes(began) || n.readTimes[shard].of(doc).read() != 0 {
		return m.route(ctx, n, shard, []string{doc}, question)
	}
	if o.answer, o.err = m.At(ctx, n, nil, question); !m.mayGoOn(o.err) {
		return o
	}
	m.unanswered = new(unanswered)
	return m.conclude(ctx, m.detour(ctx, n, shard, []string{doc}, question, began, o))
}

func (m Method[Q, A]) route(ctx context.Context, n *Runtime, shard mesh.Shard, docs []string, question Q) outcome[A] {
	began, c := n.clock.Now(), n.Neighbour(shard)
	o, t := outcome[A]{err: ErrNotHosted}, terms{subject: about(shard, docs...), promptly: true}
	m.unanswered = new(unanswered)
	switch {
	case !n.isPrompt(c):
	case c != nil && m.repeatable:
		o = m.race(ctx, n, c, shard, t, question)
	default:
		o.answer, o.err = m.atOwnHost(ctx, n, c, t, question, nil)
	}
	if m.mayGoOn(o.err) {
		o = m.detour(ctx, n, shard, docs, question, began, o)
	}
	return m.conclude(ctx, o)
}

// isPrompt reports whether a host at this site is worth asking first. This node is given as nil.
func (n *Runtime) isPrompt(c *directory.Peer) bool {
	return c == nil || n.isUp(c) && c.Steady(n.clock.Now()) && !c.Ended()
}

func (m Method[Q, A]) mayGoOn(err error) bool {
	return err != nil && (Left(err) || Interrupted(err) || m.repeatable && err == rpc.ErrUnreachable)
}

// atOwnHost asks a host at this site, under this node's read times.
func (m Method[Q, A]) atOwnHost(ctx context.Context, n *Runtime, c *directory.Peer, t terms, question Q, late func()) (A, error) {
	if t.versioned = m.versioned; !m.versioned {
		t.after = n.readTimeOf(t.subject)
	}
	if t.after != 0 && n.isCutOff(t.Shards) {
		t.whole = n.wholeReadTimesOf(t.subject)
	}
	answer, err := m.under(ctx, n, c, t, question, late)
	if err == nil && t.after != 0 && t.whole == nil && !staysAtSite(ctx) {
		n.clearReadTimes(t.subject, t.after)
	}
	return answer, err
}

// detour takes a question on from the outcome of its first way.
func (m Method[Q, A]) detour(ctx context.Context, n *Runtime, shard mesh.Shard, docs []string, question Q, began mesh.Instant, o outcome[A]) outcome[A] {
	rest, cancel := context.WithDeadline(ctx, n.clock.timeOf(began.Add(rpc.Within)))
	defer cancel()
	s, interrupted := about(shard, docs...), Interrupted(o.err)
	o.twice = o.twice || o.err == rpc.ErrUnreachable
	if m.repeatable || !interrupted {
		o.answer, o.err = m.passOn(rest, n, shard, s, question)
		if Interrupted(o.err) {
			o.err = rpc.ErrUnreachable // Its successor is not at this site.
		}
	}
	for p := new(Pursuit); m.mayGoOn(o.err) && p.Again(rest, n, s.Shards); {
		interrupted = interrupted || Interrupted(o.err)
		twice := o.twice || o.err == rpc.ErrUnreachable
		o = m.patiently(rest, n, n.Neighbour(shard), terms{subject: s}, question)
		o.twice = o.twice || twice
	}
	if o.err == context.DeadlineExceeded && Ended(ctx) == nil {
		o.err = rpc.ErrUnreachable
	}
	if interrupted {
		o.err = n.AfterInterruption(&o.answer, o.err)
	}
	return o
}

// race asks a neighbour, and another site too if the neighbour is late.
func (m Method[Q, A]) race(ctx context.Context, n *Runtime, c *directory.Peer, shard mesh.Shard, t terms, question Q) outcome[A] {
	return eitherOf(ctx,
		func(ctx context.Context, late func()) (A, error) { return m.atOwnHost(ctx, n, c, t, question, late) },
		func(ctx context.Context) (A, error) { return m.passOn(ctx, n, shard, t.subject, question) })
}

// eitherOf takes an answer that the other copy has not spoilt. If only the neighbour can give one, it waits until that call is given up.
func eitherOf[A any](ctx context.Context, neighbour func(ctx context.Context, late func()) (A, error), otherSite func(context.Context) (A, error)) (first outcome[A]) {
	var passing sync.Once
	second, due := outcome[A]{twice: true, err: ErrNotHosted}, time.Now().Add(rpc.Within)
	patience, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var late atomic.Bool
	first.answer, first.err = neighbour(patience, func() {
		late.Store(true)
		passing.Do(func() {
			rest, cancel := context.WithDeadline(patience, due)
			defer cancel()
			if second.answer, second.err = otherSite(rest); second.isUnspoilt() {
				giveUp()
			}
		})
	})
	if late.Load() && first.isUnspoilt() {
		return first
	}
	passing.Do(func() {}) // This waits for the second copy, or rules it out.
	if Left(second.err) {
		return first
	}
	if first.err != nil || second.isUnspoilt() {
		return second
	}
	first.twice = true
	return first
}

// Spoilable is the answer to a change. To one that was sent twice, it may be the work of the other copy.
type Spoilable interface {
	// IsFirst reports whether all that was asked for was done, and none of it before.
	IsFirst() bool
}

func (o outcome[A]) isUnspoilt() bool {
	answer, spoilable := any(&o.answer).(Spoilable)
	return o.err == nil && (!spoilable || answer.IsFirst())
}

// When the link between two nodes of a site fails, the mesh finds a way around it within a second.
// A neighbour that is graded Slow may only have lost its link, so a repeatable question waits for it. One that is Down is not waited for.

// wayCheck is how often a waiting request looks at the grade.
const wayCheck = 10 * time.Millisecond

// AtByAnyWay is At for a question that changes nothing.
func (m Method[Q, A]) AtByAnyWay(ctx context.Context, n *Runtime, c *directory.Peer, question Q) (A, error) {
	m.repeatable = true
	o := m.patiently(ctx, n, c, terms{}, question)
	return o.answer, o.err
}

func (m Method[Q, A]) patiently(ctx context.Context, n *Runtime, c *directory.Peer, t terms, question Q) (o outcome[A]) {
	began := n.clock.Now()
	if mayWait := c != nil && m.repeatable; !mayWait || c.Up(began) {
		if o.answer, o.err = m.atOwnHost(ctx, n, c, t, question, nil); !mayWait || o.err != rpc.ErrUnreachable {
			return o
		}
		o.twice = true
	}
	rest, cancel := context.WithDeadline(ctx, n.clock.timeOf(began.Add(rpc.Within)))
	defer cancel()
	for rest.Err() == nil && n.MayBeRunning(c) {
		if !c.Up(n.clock.Now()) {
			time.Sleep(wayCheck)
		} else if o.answer, o.err = m.atOwnHost(rest, n, c, t, question, nil); o.err != context.DeadlineExceeded {
			return o
		}
	}
	o.err = rpc.ErrUnreachable
	return o
}
