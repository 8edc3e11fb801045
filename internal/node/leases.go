package node

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/rpc"
)

// A client that gets 503 sends its request again, and may be told that nothing was charged. The first copy must not be logged after that.
// So a forwarded request that can spend tokens has a lease: its host logs it only while that runs, and its sender reports no failure until it has ended.
// The lease counts from the host's last ping, which the request names. That left before it arrived, so the clocks need not agree.

// leaseFor outlasts a ping's way and the request's between any two sites. A silent host is given up after as long anyway.
const leaseFor = liveness.SlowAfter

// Holding is a question that may put tokens on hold.
type Holding interface{ HoldsTokens() bool }

func needsLease[Q, A any](question *Q) bool {
	_, isEdit := any((*A)(nil)).(Spoilable)
	holding, mayHold := any(question).(Holding)
	return isEdit || mayHold && holding.HoldsTokens()
}

// unanswered is the copies of one request whose hosts may still log them.
type unanswered struct {
	mu     sync.Mutex
	leases []granted
}

type granted struct {
	to    *directory.Peer
	until time.Time
}

func (u *unanswered) add(lease granted) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.leases = append(u.leases, lease)
}

// conclude holds back any outcome but a plain success until no copy of the request can be logged.
func (m Method[Q, A]) conclude(ctx context.Context, o outcome[A]) outcome[A] {
	if o.isUnspoilt() {
		return o
	}
	m.unanswered.mu.Lock()
	leases := m.unanswered.leases
	m.unanswered.mu.Unlock()
	for _, lease := range leases {
		for time.Now().Before(lease.until) && !lease.to.Ended() && ctx.Err() != context.Canceled {
			time.Sleep(wayCheck)
		}
	}
	return o
}

type leaseKey struct{}

// underLease is for the handler of a request that names a ping of this node's.
func (n *Runtime) underLease(ctx context.Context, ping directory.PingID) context.Context {
	until := n.clock.timeOf(n.directory.SentAt(ping)).Add(leaseFor)
	return context.WithValue(ctx, leaseKey{}, n.calls.LeaseOf(ctx, until))
}

// leaseIn is nil for a request of this node's own clients, or from release 0.3.
func leaseIn(ctx context.Context) service.Lease {
	lease, _ := ctx.Value(leaseKey{}).(service.Lease)
	return lease
}

// passUnderLease is passTo for a request that may itself have been forwarded. The lease that it grants ends no later than its own.
func (m Method[Q, A]) passUnderLease(ctx context.Context, n *Runtime, c *directory.Peer, s subject, question Q) (none A, _ error) {
	if own, isLeased := leaseIn(ctx).(*rpc.Lease); isLeased {
		until := own.Renew()
		if time.Until(until) < leaseFor {
			return none, service.ErrLeaseEnded
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, until)
		defer cancel()
	}
	return m.passTo(ctx, n, c, s, question)
}
