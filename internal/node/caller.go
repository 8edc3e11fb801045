package node

import (
	"cmp"
	"context"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// AskToChange is ask, for a request that changes a document or its companion on the right of the context's caller.
func (n *Runtime) AskToChange(ctx context.Context, doc string, request replica.Request) (loop.Answer, error) {
	return n.Ask(ctx, mesh.ShardOf(doc), n.Guarded(ctx, doc, request))
}

// A request that replaces a setting, or erases, has no ID. While one copy of it is held up, its client may give up, make it at another site,
// and change the setting again. So that copy must not be carried out once the client has hung up, or been told to try elsewhere.

// AwaitHangUp takes a round trip, since the news that a client has gone can be just behind its request.
func (n *Runtime) AwaitHangUp(ctx context.Context, shard mesh.Shard) error {
	_, err := methodStaleness.On(ctx, n, shard, stalenessOf{placement.Set(0).With(shard), true})
	return cmp.Or(err, ctx.Err())
}

// AskToReplace is askToChange, but logs nothing once the context has ended, or a neighbour that passed the request on has given up.
func (n *Runtime) AskToReplace(ctx context.Context, shard mesh.Shard, doc string, request replica.Request) (loop.Answer, error) {
	ctx, cancel, err := n.calls.Claim(ctx)
	if err != nil {
		return loop.Answer{}, err
	}
	defer cancel()
	a, err := n.Ask(ctx, shard, &replica.Guarded{Request: request, Lapsed: func() bool { return ended(ctx) != nil || n.bars(ctx, doc) }})
	if err == service.ErrLapsed {
		err = cmp.Or(ended(ctx), err)
	}
	return a, err
}

// ended is ctx.Err, but reads the clock: after a pause, the context's timer may not have run yet.
func ended(ctx context.Context) error {
	if due, ok := ctx.Deadline(); ok && !time.Now().Before(due) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

// Guarded has the replica refuse a request once the context's caller is shut out of a document or, for "", of any.
func (n *Runtime) Guarded(ctx context.Context, doc string, request replica.Request) replica.Request {
	if access.CallerIn(ctx) == nil {
		return request
	}
	return &replica.Guarded{Request: request, Lapsed: func() bool { return n.bars(ctx, doc) }}
}

func (n *Runtime) bars(ctx context.Context, doc string) bool {
	caller := access.CallerIn(ctx)
	doc, _, _ = strings.Cut(doc, "~")
	return caller != nil && n.policy.Bars(caller, doc)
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
