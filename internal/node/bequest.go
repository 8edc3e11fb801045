package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/rpc"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A replica that hands its shard to a neighbour bequeaths its process (see replica/handover.go).
// Without that the move would be a restart, after which the shard needs both other sites.

// heir is a learner that has been given its shard.
type heir struct {
	Shard     mesh.Shard
	Committed mesh.Vector
}

type bequest []byte

func (b *bequest) write(w *wire.Writer, _ time.Time) { w.Bytes(*b) }
func (b *bequest) read(r *wire.Reader, _ time.Time)  { *b = r.Bytes() }

// promote tells a learner to take its seat, with whatever its predecessor leaves it. One that is silent leaves nothing.
func (n *Node) promote(learner *loop.Host, as heir, predecessor *contact) {
	var left bequest
	if predecessor != nil {
		left, _ = methodBequeath.forward(n.life, n, predecessor, as)
	}
	learner.Do(func(r *replica.Replica) { r.Promote(left) })
}

// bequeathHere waits for the replica that was last seated here to stop, which it does on seeing the table.
func (n *Node) bequeathHere(ctx context.Context, to heir) (bequest, error) {
	if to.Shard >= mesh.Shards {
		return nil, errGarbled
	}
	h := n.lastSeated[to.Shard].Load()
	if h == nil {
		return nil, errNotHosted
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.Within)
	defer cancel()
	return h.Bequeath(ctx, to.Committed)
}
