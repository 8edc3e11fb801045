package node

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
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
	asked := time.Now()
	if doc != "" {
		earlier, err := methodStaleness.Read(ctx, n, doc, stalenessOf{about(mesh.ShardOf(doc)).Shards, fresh})
		return time.Since(asked) + earlier, InTime(err)
	}
	method, most := methodStaleness, time.Duration(0)
	method.repeatable = true
	for _, p := range Everywhere(ctx, n, method, func(hosted placement.Set) stalenessOf { return stalenessOf{hosted, fresh} }) {
		if p.Err != nil {
			return 0, InTime(p.Err)
		}
		most = max(most, p.Answer)
	}
	return time.Since(asked) + most, nil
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
