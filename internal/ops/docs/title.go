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
	"quillmesh.dev/quillmesh/internal/wire"
)

type Summary = document.Summary

// MaxTitle is in bytes.
const MaxTitle = document.MaxTitle

// Summaries is sorted by name, and leaves out documents that this site does not have. It loads no text.
func (o *Ops) Summaries(ctx context.Context, docs []string) ([]Summary, error) {
	return inOrder(node.Everywhere(ctx, o.node, methodSummaries, func(shards placement.Set) []string { return hostedIn(shards, docs) }))
}

// SummaryQuery names some documents, and their reader.
type SummaryQuery = replica.Summaries

func (o *Ops) summariesFor(ctx context.Context, q SummaryQuery) ([]Summary, error) {
	if !o.node.Format().Has(wire.Visits) {
		return o.Summaries(ctx, q.Docs)
	}
	return inOrder(node.Everywhere(ctx, o.node, methodSummariesFor, func(shards placement.Set) SummaryQuery {
		return SummaryQuery{Docs: hostedIn(shards, q.Docs), Reader: q.Reader}
	}))
}

func hostedIn(shards placement.Set, docs []string) []string {
	return slices.DeleteFunc(slices.Clone(docs), func(doc string) bool { return !shards.Has(mesh.ShardOf(doc)) })
}

func inOrder(parts []node.Part[[]Summary]) (all []Summary, _ error) {
	for _, p := range parts {
		if p.Err != nil {
			return nil, p.Err
		}
		all = append(all, p.Answer...)
	}
	slices.SortFunc(all, func(a, b Summary) int { return strings.Compare(a.Name, b.Name) })
	return all, nil
}

func (o *Ops) summariesHere(ctx context.Context, docs []string) ([]Summary, error) {
	return o.summariesForHere(ctx, SummaryQuery{Docs: docs})
}

func (o *Ops) summariesForHere(ctx context.Context, q SummaryQuery) ([]Summary, error) {
	var shards placement.Set
	var byShard [mesh.Shards][]string
	for _, doc := range q.Docs {
		shard := mesh.ShardOf(doc)
		shards, byShard[shard] = shards.With(shard), append(byShard[shard], doc)
	}
	lists, err := node.EachHere(o.node, shards, func(shard mesh.Shard, h *loop.Host) ([]Summary, error) {
		a, err := h.Call(ctx, &replica.Summaries{Docs: byShard[shard], Reader: q.Reader})
		return a.Summaries, err
	})
	return slices.Concat(lists...), err
}
