package docs

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

type Summary = document.Summary

// MaxTitle is in bytes.
const MaxTitle = document.MaxTitle

// Titling gives a document a title, in the place of any that was acknowledged before.
type Titling struct {
	Doc, Title string
	Author     Author
}

// SetTitle is as durable as an edit.
func (o *Ops) SetTitle(ctx context.Context, t Titling) (Ack, error) {
	return methodSetTitle.On(ctx, o.node, mesh.ShardOf(t.Doc), t)
}

func (o *Ops) setTitleHere(ctx context.Context, t Titling) (Ack, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(t.Doc), &replica.Read{Doc: t.Doc, Brief: true, Fresh: true})
	if err != nil {
		return Ack{}, err
	}
	a.Reading.Text.Release()
	a, err = o.node.AskToReplace(ctx, mesh.ShardOf(t.Doc), t.Doc, &replica.Edit{
		Doc: t.Doc, ID: review.UniqueID(review.Titled, "", rand.Uint64()), Author: t.Author, Base: a.Version,
		Pins: []text.Pin{document.TitlePin(t.Title)},
	})
	return o.ackOf(&a), err
}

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
