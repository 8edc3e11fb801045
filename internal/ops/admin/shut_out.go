package admin

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/problem"
)

var errUnderWay = problem.New(problem.Behind, "the change is enforced and saved, but what was sent before it may still be under way: send it again, to any site")

// finishShuttingOut follows a confirmed Offer. Once it has returned nil, whoever lost a right changes nothing more by it, at any site and after any heal.
func (o *Ops) finishShuttingOut(ctx context.Context, r policy.Request, outcome policy.Outcome) error {
	var steps errgroup.Group
	steps.Go(func() error { return o.node.Policy().CutOff(ctx, outcome) })
	steps.Go(func() error {
		undecided, err := o.awaitLapsed(ctx)
		if err != nil {
			return err
		}
		for shard := range undecided.Each() {
			steps.Go(func() error {
				_, err := methodDecisions.OnShard(ctx, o.node, shard, decisionsQuery{shard, docsOf(r)})
				return err
			})
		}
		return nil
	})
	if steps.Wait() != nil {
		return errUnderWay
	}
	return nil
}

// docsOf gives the documents to which a request ends a right.
func docsOf(r policy.Request) auth.Scopes {
	switch {
	case r.Change == nil:
		return auth.Scopes{"*"}
	case r.Change.Doc != "":
		return auth.Scopes{r.Change.Doc}
	}
	return r.Change.Docs
}

// awaitLapsed puts service.Lapsed to every replica, and gives the shards that may hold undecided requests.
// It leaves out the nodes that are silent, since the Offer has had their replicas dropped, and those of a build that cannot answer.
func (o *Ops) awaitLapsed(ctx context.Context) (placement.Set, error) {
	var undecided atomic.Uint64
	ask := func(host *directory.Peer, shards placement.Set) (placement.Set, error) {
		if host != nil && !o.node.MayBeRunning(host) {
			return 0, nil
		}
		return methodLapsed.At(ctx, o.node, host, shards)
	}
	var sites errgroup.Group
	for site := range mesh.Everyone.All() {
		sites.Go(func() error {
			for _, part := range node.AtEachHostOf(o.node, site, ask) {
				if part.Err != nil && !isUnknownCall(part.Err) {
					return part.Err
				}
				undecided.Or(uint64(part.Answer))
			}
			return nil
		})
	}
	err := sites.Wait()
	return placement.Set(undecided.Load()), err
}

func isUnknownCall(err error) bool {
	p, ok := errors.AsType[*problem.Error](err)
	return ok && *p == *node.ErrGarbled
}

func (o *Ops) lapsedHere(ctx context.Context, shards placement.Set) (undecided placement.Set, _ error) {
	var running placement.Set
	for shard := range shards.Each() {
		if _, err := o.node.Host(shard); err == nil {
			running = running.With(shard)
		}
	}
	answers, err := node.EachHere(o.node, running, func(shard mesh.Shard, h *loop.Host) (own placement.Set, _ error) {
		a, err := h.Call(ctx, &service.Lapsed{})
		if a.Undecided {
			own = own.With(shard)
		}
		return own, err
	})
	for _, own := range answers {
		undecided |= own
	}
	return undecided, err
}

type decisionsQuery struct {
	Shard mesh.Shard
	Docs  auth.Scopes
}

func (o *Ops) decisionsHere(ctx context.Context, q decisionsQuery) (struct{}, error) {
	_, err := o.node.Ask(ctx, q.Shard, &service.Decisions{Covers: q.Docs.Cover})
	return struct{}{}, err
}
