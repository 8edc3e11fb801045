package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/rpc"
)

// When the link between two nodes of a site fails, the mesh finds a way around it within a second.
// What was sent meanwhile is lost, so reads and edits wait for the new way, and are sent once more.

const (
	// quietAfter is a silence after which the links no longer trust the way that they had.
	quietAfter = 700 * time.Millisecond
	wayCheck   = 10 * time.Millisecond
)

func (c *contact) quiet(now mesh.Instant) bool {
	return now.Sub(mesh.Instant(c.heardAt.Load())) >= quietAfter
}

// mayBeRerouted reports whether a silence is so short that only the link may have failed, and a relay is being tried.
func (c *contact) mayBeRerouted(now mesh.Instant) bool {
	return now.Sub(mesh.Instant(c.heardAt.Load())) < 2*silentAfter
}

// byAnyWay is on, for a question that may be put twice. If it was, the first copy may have arrived, or may yet.
func (m method[Q, A]) byAnyWay(ctx context.Context, n *Node, shard mesh.Shard, question Q) (answer A, twice bool, err error) {
	c, began := n.layout.Load().hosts[n.site][shard], n.now()
	if c == nil || !c.quiet(began) {
		if answer, err = m.at(ctx, n, c, question); c == nil || err != rpc.ErrUnreachable {
			return answer, false, err
		}
		twice = true
	}
	rest, cancel := context.WithDeadline(ctx, n.timeOf(began.Add(rpc.Within)))
	defer cancel()
	for rest.Err() == nil && n.links.Reachable(c.id) && c.mayBeRerouted(n.now()) {
		if c.quiet(n.now()) {
			time.Sleep(wayCheck)
		} else if answer, err = m.forward(rest, n, c, question); err != context.DeadlineExceeded {
			return answer, twice, err
		}
	}
	return answer, twice, rpc.ErrUnreachable
}

// ofSecondCopy is what may be said of an edit that this node sent twice. A refusal would not bind the first copy,
// and a duplicate may be of that copy alone; so the client is told that the outcome is unknown, and sends it again.
func ofSecondCopy(ack Ack, err error) (Ack, error) {
	if err != nil || ack.Duplicate {
		return Ack{}, rpc.ErrUnreachable
	}
	return ack, nil
}
