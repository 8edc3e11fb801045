package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/rpc"
)

// When the link between two nodes of a site fails, the mesh finds a way around it within a second.
// What was sent meanwhile is lost, so reads and edits wait for the new way, and are sent once more.

// A neighbour that is graded Slow may only have lost its link, so they wait for it. One that is Down is not waited for.

// wayCheck is how often a waiting request looks at the grade.
const wayCheck = 10 * time.Millisecond

// ByAnyWay is like the method on, but it may send the question a second time, by another way.
// Twice reports whether it did. The first copy may then have arrived, or may yet.
func (m Method[Q, A]) ByAnyWay(ctx context.Context, n *Runtime, shard mesh.Shard, question Q) (answer A, twice bool, err error) {
	answer, twice, err = m.AtByAnyWay(ctx, n, n.Neighbour(shard), question)
	if Left(err) || Interrupted(err) {
		answer, err = m.pursue(ctx, n, shard, question, err)
	}
	return answer, twice, err
}

func (m Method[Q, A]) AtByAnyWay(ctx context.Context, n *Runtime, c *directory.Peer, question Q) (answer A, twice bool, err error) {
	began := n.clock.Now()
	if c == nil || c.Up(began) {
		if answer, err = m.At(ctx, n, c, question); c == nil || err != rpc.ErrUnreachable {
			return answer, false, err
		}
		twice = true
	}
	rest, cancel := context.WithDeadline(ctx, n.clock.timeOf(began.Add(rpc.Within)))
	defer cancel()
	for rest.Err() == nil && n.links.Reachable(c.ID) && !c.Down(n.clock.Now()) {
		if !c.Up(n.clock.Now()) {
			time.Sleep(wayCheck)
		} else if answer, err = m.forward(rest, n, c, question); err != context.DeadlineExceeded {
			return answer, twice, err
		}
	}
	return answer, twice, rpc.ErrUnreachable
}
