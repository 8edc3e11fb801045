package docs

import (
	"context"
	"iter"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

type listing struct {
	Shards placement.Set
	replica.List
}

// ListQuery asks for up to Limit names of documents that begin with Prefix and sort beyond After.
// The system's own documents are listed only if Prefix holds a '~'.
type ListQuery struct {
	Prefix, After string
	Limit         int
}

// UsualPage is the Limit for whoever wants every name.
const UsualPage = 1000

// Each yields the names in order, a page of q.Limit at a time, until the first error.
func Each(r *dispatch.Request, q ListQuery) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for {
			page, err := ListOp.Do(r, q)
			if err != nil {
				yield("", err)
				return
			}
			for _, doc := range page {
				if !yield(doc, nil) {
					return
				}
				q.After = doc
			}
			if len(page) < q.Limit {
				return
			}
		}
	}
}

// pageAfterLeap is small, since most of such a page may lie between two prefixes.
const pageAfterLeap = 128

// PagesUnder yields in order, a request at a time, the names beyond after that have one of the prefixes, until the first error.
// The prefixes are sorted, and none begins another. The caller expects to want so many names.
//
// Each request asks every shard, and one person can have thousands of prefixes. So a request runs on past its prefix,
// and the next leaps to the first that it did not reach. Pages grow while they follow each other, for a caller that passes over many.
func PagesUnder(r *dispatch.Request, prefixes []string, after string, wanted int) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		reach := func(name string) (isUnder bool) {
			for len(prefixes) > 0 && prefixes[0] < name && !strings.HasPrefix(name, prefixes[0]) {
				prefixes = prefixes[1:]
			}
			return len(prefixes) > 0 && strings.HasPrefix(name, prefixes[0])
		}
		limit := wanted
		for isUnder := reach(after); len(prefixes) > 0; {
			if !isUnder {
				after, limit = max(after, justBefore(prefixes[0])), wanted
				if len(prefixes) > 1 {
					limit = pageAfterLeap
				}
			}
			page, err := ListOp.Do(r, ListQuery{Prefix: commonStart(prefixes[0], prefixes[len(prefixes)-1]), After: after, Limit: limit})
			var names []string
			for _, after = range page {
				if isUnder = reach(after); isUnder {
					names = append(names, after)
				}
			}
			if !yield(names, err) || err != nil || len(page) < limit {
				return
			}
			limit = min(2*limit, max(wanted, UsualPage))
		}
	}
}

// justBefore sorts before a prefix, which is not empty, and after every name that does.
func justBefore(prefix string) string {
	last := len(prefix) - 1
	return prefix[:last] + string([]byte{prefix[last] - 1, 0x7f})
}

func commonStart(a, b string) string {
	for !strings.HasPrefix(b, a) {
		a = a[:len(a)-1]
	}
	return a
}

// List returns the names in order.
func (o *Ops) List(ctx context.Context, q ListQuery) ([]string, error) {
	list := replica.List{Prefix: q.Prefix, After: q.After, Limit: q.Limit, System: strings.Contains(q.Prefix, "~")}
	var parts []node.Part[[]string]
	if list.System { // They all sit in the shard of what comes before the '~'.
		shard := mesh.ShardOf(q.Prefix)
		docs, err := methodList.Read(ctx, o.node, q.Prefix, listing{placement.Set(0).With(shard), list})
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
	return first(docs, q.Limit), nil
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
