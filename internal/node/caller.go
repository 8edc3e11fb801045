package node

import (
	"context"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/wire"
)

// AskToChange is ask, for a request that changes a document or its companion on the right of the context's caller.
func (n *Runtime) AskToChange(ctx context.Context, doc string, request replica.Request) (loop.Answer, error) {
	return n.Ask(ctx, mesh.ShardOf(doc), n.Guarded(ctx, doc, request))
}

// WhileCallerWaits is Guarded, but also has nothing logged once the context has ended.
func (n *Runtime) WhileCallerWaits(ctx context.Context, doc string, request replica.Request) replica.Request {
	return &replica.Guarded{Request: request, Lapsed: func() bool { return Ended(ctx) != nil || n.bars(ctx, doc) }}
}

// Ended is ctx.Err, but reads the clock: after a pause, the context's timer may not have run yet.
func Ended(ctx context.Context) error {
	if due, ok := ctx.Deadline(); ok && !time.Now().Before(due) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

// Guarded has the replica refuse a request once the context's caller is shut out of a document or, for "", of any, or its lease has ended.
func (n *Runtime) Guarded(ctx context.Context, doc string, request replica.Request) replica.Request {
	lease := leaseIn(ctx)
	if access.CallerIn(ctx) == nil && lease == nil {
		return request
	}
	return &replica.Guarded{Request: request, Lapsed: func() bool { return n.bars(ctx, doc) }, Lease: lease}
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
	for _, list := range [][]string{c.Docs, groupsAndFlags(c)} {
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
	c.OnlySuggests, c.Administers = slices.Contains(c.Groups, flagOnlySuggests), slices.Contains(c.Groups, flagAdministers)
	return access.WithCaller(ctx, c)
}

// A caller's encoding is closed, so its flags travel as groups. No rule can name these, since they have a control character.
const (
	flagOnlySuggests = "\x00s"
	flagAdministers  = "\x00a"
)

func groupsAndFlags(c *access.Caller) []string {
	groups := slices.Clip(c.Groups)
	if c.OnlySuggests {
		groups = append(groups, flagOnlySuggests)
	}
	if c.Administers {
		groups = append(groups, flagAdministers)
	}
	return groups
}
