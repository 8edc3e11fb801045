package docs

import (
	"context"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

type Summary = document.Summary

// MaxTitle is in bytes.
const MaxTitle = document.MaxTitle

// Summaries is sorted by name, and leaves out documents that this site does not have. It loads no text.
func (o *Ops) Summaries(ctx context.Context, docs []string) ([]Summary, error) {
	hostedBy := func(shards placement.Set) []string {
		return slices.DeleteFunc(slices.Clone(docs), func(doc string) bool { return !shards.Has(mesh.ShardOf(doc)) })
	}
	var all []Summary
	for _, p := range node.Everywhere(ctx, o.node, methodSummaries, hostedBy) {
		if p.Err != nil {
			return nil, p.Err
		}
		all = append(all, p.Answer...)
	}
	slices.SortFunc(all, func(a, b Summary) int { return strings.Compare(a.Name, b.Name) })
	return all, nil
}

func (o *Ops) summariesHere(ctx context.Context, docs []string) ([]Summary, error) {
	var shards placement.Set
	var byShard [mesh.Shards][]string
	for _, doc := range docs {
		shard := mesh.ShardOf(doc)
		shards, byShard[shard] = shards.With(shard), append(byShard[shard], doc)
	}
	lists, err := node.EachHere(o.node, shards, func(shard mesh.Shard, h *loop.Host) ([]Summary, error) {
		a, err := h.Call(ctx, &replica.Summaries{Docs: byShard[shard]})
		return a.Summaries, err
	})
	return slices.Concat(lists...), err
}
