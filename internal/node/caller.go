package node

import (
	"context"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/front/access"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/wire"
)

// askToChange is ask, for a request that changes a document or its companion on the right of the context's caller.
func (n *Node) askToChange(ctx context.Context, doc string, request replica.Request) (loop.Answer, error) {
	return n.ask(ctx, mesh.ShardOf(doc), n.guarded(ctx, doc, request))
}

// guarded has the replica refuse a request once the context's caller is shut out of a document or, for "", of any.
func (n *Node) guarded(ctx context.Context, doc string, request replica.Request) replica.Request {
	caller := access.CallerIn(ctx)
	if caller == nil {
		return request
	}
	doc, _, _ = strings.Cut(doc, "~")
	return &replica.Guarded{Request: request, Lapsed: func() bool { return n.policy.Bars(caller, doc) }}
}

// writeCaller passes the context's caller, if it has one, to a neighbour.
func writeCaller(ctx context.Context, w *wire.Writer) {
	c := access.CallerIn(ctx)
	if w.Bool(c != nil); c == nil {
		return
	}
	w.Text(c.ID)
	w.Text(c.Name)
	w.Int(c.Issued.UnixMilli())
	for _, list := range [][]string{c.Docs, c.Groups} {
		w.Count(len(list))
		for _, s := range list {
			w.Text(s)
		}
	}
}

func readCaller(ctx context.Context, r *wire.Reader) context.Context {
	if !r.Bool() {
		return ctx
	}
	c := &access.Caller{ID: r.Text(), Name: r.Text(), Issued: time.UnixMilli(r.Int())}
	for _, list := range []*[]string{&c.Docs, &c.Groups} {
		for range r.Count() {
			*list = append(*list, r.Text())
		}
	}
	return access.WithCaller(ctx, c)
}
