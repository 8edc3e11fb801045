package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
	"quillmesh.dev/quillmesh/internal/node/rpc"
)

// Leave begins a clean stop. The node says that it is not ready, and goes on serving while it hands its shards to its neighbours.
// Leave returns when no more can be handed over, or ctx ends. Whatever is left then is taken over as after a crash.
func (n *Node) Leave(ctx context.Context) {
	n.stopping.Store(true)
	n.replicas.Drain(true)
	began, hosted := time.Now(), n.Hosted()
	for n.isHandingOver(hosted) && ctx.Err() == nil && n.life.Err() == nil {
		time.Sleep(reconciler.StepEvery)
		hosted |= n.Hosted()
	}
	n.yieldBeforeStopping(ctx)
	if given := hosted &^ n.Hosted(); given != 0 {
		slog.Info("handed shards over, before stopping", "shards", reconciler.Describe(given), "kept", n.Hosted().Len(), "after", time.Since(began).Round(time.Millisecond))
	}
}

// guests counts the requests of other nodes that could be answered elsewhere. One that a stop broke off could not be sent again, and would be refused.
type guests struct {
	present atomic.Int64
	closing atomic.Bool
}

// admit counts the request either way.
func (g *guests) admit() bool {
	g.present.Add(1)
	return !g.closing.Load()
}

// seeOut turns new requests away, and waits for those that are under way.
func (g *guests) seeOut(ctx context.Context) {
	g.closing.Store(true)
	for due, waits := time.Now().Add(rpc.Within), true; waits; time.Sleep(handoffCheck) { // The last pause lets the answers leave.
		waits = g.present.Load() > 0 && ctx.Err() == nil && time.Now().Before(due)
	}
}

// isHandingOver reports whether any of some shards can still move from this node, or has moved and may need it for its handoff state, or for a reader.
func (n *Node) isHandingOver(shards placement.Set) bool {
	layout, now, wanted := n.directory.Layout(), n.clock.Now(), n.replicas.HasWillingNeighbour()
	for shard := range shards.Each() {
		if layout.Mine.Has(shard) {
			if wanted && layout.SoundAtOtherSites(shard, now) {
				return true
			}
		} else if n.replicas.IsKept(shard) {
			return true
		} else if report, heard := layout.Neighbour(shard).Report(shard, now); !report.Sound || report.Asked < layout.HandedOverAt[shard] {
			if inheriting := heard && report.State.Disk == 0; inheriting || n.handingOff(placement.Set(0).With(shard)) {
				return true
			}
		}
	}
	return false
}
