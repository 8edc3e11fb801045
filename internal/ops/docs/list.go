package docs

import (
	"context"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

type listing struct {
	Shards placement.Set
	replica.List
}

// List returns, in order, up to limit names of documents that begin with prefix and sort beyond after.
// The system's own documents are listed only if prefix holds a '~'.
func (o *Ops) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	list := replica.List{Prefix: prefix, After: after, Limit: limit, System: strings.Contains(prefix, "~")}
	var parts []node.Part[[]string]
	if list.System { // They all sit in the shard of what comes before the '~'.
		shard := mesh.ShardOf(prefix)
		docs, err := methodList.On(ctx, o.node, shard, listing{placement.Set(0).With(shard), list})
		parts = append(parts, node.Part[[]string]{Answer: docs, Err: err})
	} else {
		parts = node.Everywhere(ctx, o.node, methodList, func(shards placement.Set) listing { return listing{shards, list} })
	}
	var docs []string
	for _, p := range parts {
		if p.Err != nil {
			return nil, p.Err
		}
		docs = append(docs, p.Answer...)
	}
	return first(docs, limit), nil
}

func (o *Ops) listHere(ctx context.Context, l listing) ([]string, error) {
	lists, err := node.EachHere(o.node, l.Shards, func(_ mesh.Shard, h *loop.Host) ([]string, error) {
		a, err := h.Call(ctx, new(l.List))
		return a.Docs, err
	})
	return first(slices.Concat(lists...), l.Limit), err
}

func first(docs []string, limit int) []string {
	slices.Sort(docs)
	return docs[:max(0, min(limit, len(docs)))]
}
