package node

import (
	"context"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

type listing struct {
	Shards placement.Set
	replica.List
}

// List returns, in order, up to limit names of documents that begin with prefix and sort beyond after.
// The system's own documents are listed only if prefix holds a '~'.
func (n *Node) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	list := replica.List{Prefix: prefix, After: after, Limit: limit, System: strings.Contains(prefix, "~")}
	var parts []part[[]string]
	if list.System { // They all sit in the shard of what comes before the '~'.
		shard := mesh.ShardOf(prefix)
		docs, err := methodList.on(ctx, n, shard, listing{placement.Set(0).With(shard), list})
		parts = append(parts, part[[]string]{answer: docs, err: err})
	} else {
		parts = everywhere(ctx, n, methodList, func(shards placement.Set) listing { return listing{shards, list} })
	}
	var docs []string
	for _, p := range parts {
		if p.err != nil {
			return nil, p.err
		}
		docs = append(docs, p.answer...)
	}
	return first(docs, limit), nil
}

func (n *Node) listHere(ctx context.Context, l listing) ([]string, error) {
	lists, err := eachHere(n, l.Shards, func(_ mesh.Shard, h *loop.Host) ([]string, error) {
		a, err := h.Call(ctx, new(l.List))
		return a.Docs, err
	})
	return first(slices.Concat(lists...), l.Limit), err
}

func first(docs []string, limit int) []string {
	slices.Sort(docs)
	return docs[:max(0, min(limit, len(docs)))]
}
