package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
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

// inherited is what a successor is given: the handoff state, or a payload.
type inherited []byte

func (s *inherited) Pack(w *wire.Writer, _ time.Time)   { w.Bytes(*s) }
func (s *inherited) Unpack(r *wire.Reader, _ time.Time) { *s = r.Bytes() }

// payloadOf asks for the patches of a large edit.
type payloadOf struct {
	Shard mesh.Shard
	ID    chunk.ID
}

// inherit promotes a learner with all that its predecessor leaves it, which is nothing if that is silent.
func (n *Node) inherit(to successor, learner *loop.Host, predecessor *directory.Peer) {
	var state inherited
	if predecessor != nil {
		state, _ = methodHandOff.At(n.life, n.Runtime, predecessor, to)
	}
	for _, id := range replica.MissingPayloads(n.disk, to.Shard, state) {
		// One that cannot be had here is left to the other sites.
		if data, err := methodPayload.At(n.life, n.Runtime, predecessor, payloadOf{to.Shard, id}); err == nil {
			learner.Do(func(r *replica.Replica) { r.TakePayload(id, data) })
		}
	}
	learner.Do(func(r *replica.Replica) { r.Promote(state) })
}

func (n *Node) payloadHere(_ context.Context, p payloadOf) (inherited, error) {
	return replica.Documents(n.disk, p.Shard).Chunks().Get(p.ID)
}

// handOffHere waits for the replica that was last current here to stop, which it does on seeing the table.
func (n *Node) handOffHere(ctx context.Context, to successor) (inherited, error) {
	if to.Shard >= mesh.Shards {
		return nil, ErrGarbled
	}
	h := n.replicas.LastCurrent(to.Shard)
	if h == nil || n.yielding.Load() > 0 {
		return nil, ErrNotHosted
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.Within)
	defer cancel()
	return h.HandOff(ctx, to.Committed)
}
