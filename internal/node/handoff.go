package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A replica that hands its shard to a neighbour passes on its incarnation too, as handoff state.
// Without that the move would be a restart, after which the shard needs both other sites.

// successor is a learner that has been given its shard.
type successor struct {
	Shard     mesh.Shard
	Committed mesh.Vector
}

type handoffState []byte

func (s *handoffState) Pack(w *wire.Writer, _ time.Time)   { w.Bytes(*s) }
func (s *handoffState) Unpack(r *wire.Reader, _ time.Time) { *s = r.Bytes() }

// handOffHere waits for the replica that was last current here to stop, which it does on seeing the table.
func (n *Node) handOffHere(ctx context.Context, to successor) (handoffState, error) {
	if to.Shard >= mesh.Shards {
		return nil, ErrGarbled
	}
	h := n.replicas.LastCurrent(to.Shard)
	if h == nil {
		return nil, ErrNotHosted
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.Within)
	defer cancel()
	return h.HandOff(ctx, to.Committed)
}
