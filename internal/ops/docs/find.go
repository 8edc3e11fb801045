package docs

import (
	"context"
	"runtime"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
	"quillmesh.dev/quillmesh/internal/wire"
)

// finders leaves half of the cores to edits. A slot is for one shard, so a short list does not wait for all of a long search.
var finders = slots.NewFairQueue((runtime.GOMAXPROCS(0) + 1) / 2)

type finding struct {
	Shards placement.Set
	Query  doclist.Query
}

// Found is one page of the list of documents.
type Found struct {
	Entries []doclist.Entry
	// Unindexed means that nothing was looked for, since some nodes may be of a build that has only ListOp. It is only for a list by name.
	Unindexed bool
}

// find loads no text, and reads no record that the index covers.
func (o *Ops) find(ctx context.Context, q doclist.Query) (Found, error) {
	if q.Order == doclist.ByName && !o.node.Format().Has(wire.ListIndex) {
		return Found{Unindexed: true}, nil
	}
	if off := o.node.Require(wire.ListIndex); off != nil {
		return Found{}, off
	}
	var all []doclist.Entry
	for _, p := range node.Everywhere(ctx, o.node, methodFind, func(shards placement.Set) finding { return finding{shards, q} }) {
		if p.Err != nil {
			return Found{}, p.Err
		}
		all = append(all, p.Answer...)
	}
	slices.SortFunc(all, q.Order.Compare)
	return Found{Entries: all[:min(len(all), q.Limit)]}, nil
}

func (o *Ops) findHere(ctx context.Context, f finding) ([]doclist.Entry, error) {
	search := doclist.NewSearch(f.Query, ctx.Err)
	_, err := node.EachHere(o.node, f.Shards, func(_ mesh.Shard, h *loop.Host) (none dispatch.None, _ error) {
		a, err := h.Call(ctx, &replica.Search{})
		if err != nil {
			return none, err
		}
		err = finders.Run(ctx, memory.Owner(ctx), func() error { return search.Add(a.Searchable) })
		switch {
		case h.Err() != nil:
			return none, loop.ErrGone // Its data may have left the disk before the search began.
		case err == nil || ctx.Err() != nil:
			return none, ctx.Err()
		}
		return none, problem.New(problem.Recovering, "this site could not read its list of documents (%v): ask again, at any site", err)
	})
	return search.Found(), err
}
