package node

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

type stalenessOf struct {
	Shards placement.Set
	Fresh  bool
}

// Staleness bounds the age of anything acknowledged that this site has not applied: about one document, or about all if doc is empty.
// With fresh, it first waits for all that was acknowledged before the call. A text that is slow to merge may be staler, and says so itself.
func (n *Runtime) Staleness(ctx context.Context, doc string, fresh bool) (time.Duration, error) {
	wanted := placement.All
	if doc != "" {
		wanted = placement.Set(0).With(mesh.ShardOf(doc))
	}
	parts := atEachHost(ctx, n, wanted, func(c *directory.Peer, hosted placement.Set) (asOf time.Time, err error) {
		asked := time.Now()
		earlier, _, err := methodStaleness.AtByAnyWay(ctx, n, c, stalenessOf{hosted, fresh})
		return asked.Add(-earlier), err
	})
	var most time.Duration
	for _, p := range parts {
		if p.Err != nil {
			return 0, InTime(p.Err)
		}
		most = max(most, time.Since(p.Answer))
	}
	return most, nil
}

// stalenessHere counts back from when the question came, so that it needs no common clock.
func (n *Runtime) stalenessHere(ctx context.Context, q stalenessOf) (time.Duration, error) {
	asked := n.clock.Now()
	freshAt, err := EachHere(n, q.Shards, func(_ mesh.Shard, h *loop.Host) (mesh.Instant, error) {
		a, err := h.Call(ctx, &replica.Staleness{Fresh: q.Fresh})
		return a.FreshAt, err
	})
	return asked.Sub(slices.Min(append(freshAt, asked))), err
}

// StaleAfter is the staleness beyond which an answer is called stale.
const StaleAfter = feed.StaleAfter
