package admin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/identity/access"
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
		// A host may stop after it has saved the record, and before it has answered. It is then dropped, or comes back,
		// or its shards move. Each of those takes a moment, and then the same questions succeed.
		for o.awaitEarlierChanges(ctx, docsOf(r)) != nil {
			o.node.Policy().DropSilentFor(outcome)
			select {
			case <-time.After(askAgainAfter):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	if steps.Wait() != nil {
		return errUnderWay
	}
	return nil
}

const askAgainAfter = 100 * time.Millisecond

// awaitEarlierChanges returns nil once all that was logged by a right which has ended is applied and decided, or cut.
func (o *Ops) awaitEarlierChanges(ctx context.Context, docs access.Reach) error {
	undecided, err := o.awaitLapsed(ctx)
	if err != nil {
		return err
	}
	var shards errgroup.Group
	for shard, reporter := range undecided {
		shards.Go(func() error { return o.awaitDecisions(ctx, reporter, decisionsQuery{shard, docs}) })
	}
	return shards.Wait()
}

// awaitDecisions asks this site's host, since that way follows a shard that moves. If its build lacks the call, it asks
// the host that reported the shard, whose build has it. Any replica's answer will do.
func (o *Ops) awaitDecisions(ctx context.Context, reporter *directory.Peer, q decisionsQuery) error {
	_, err := methodDecisions.OnShard(ctx, o.node, q.Shard, q)
	if node.IsUnknownCall(err) {
		_, err = methodDecisions.At(ctx, o.node, reporter, q)
	}
	return err
}

// docsOf gives the documents to which a request ends a right.
func docsOf(r policy.Request) access.Reach {
	if r.Setting != nil {
		return r.Setting.Reach()
	}
	if r.Change == nil {
		return access.Everything
	}
	return r.Change.Reach()
}

// lapsedAnswer is a host's answers to service.Lapsed.
type lapsedAnswer struct {
	Undecided placement.Set
	Dropped   [mesh.Sites]placement.Set // by site: the shards in which what only it has logged is never committed
}

// awaitLapsed puts service.Lapsed to every replica, and gives the shards that may hold undecided requests, each with
// a host that said so. It does not wait for one that has been dropped, as the Offer has had those of silent nodes be,
// nor for one of a build that cannot answer.
func (o *Ops) awaitLapsed(ctx context.Context) (map[mesh.Shard]*directory.Peer, error) {
	undecided := map[mesh.Shard]*directory.Peer{}
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	var mu sync.Mutex
	var done [mesh.Sites]placement.Set
	allDone := func() bool { return done[0]&done[1]&done[2] == placement.All }
	note := func(site mesh.Site, host *directory.Peer, shards placement.Set, a lapsedAnswer) {
		mu.Lock()
		defer mu.Unlock()
		done[site] |= shards
		for shard := range a.Undecided.Each() {
			undecided[shard] = host
		}
		for other, dropped := range a.Dropped {
			done[other] |= dropped
		}
		if allDone() {
			stopWaiting()
		}
	}
	var sites sync.WaitGroup
	for site := range mesh.Everyone.All() {
		sites.Go(func() {
			node.AtEachHostOf(o.node, site, func(host *directory.Peer, shards placement.Set) (a lapsedAnswer, err error) {
				if host == nil || host.Up(o.node.Now()) {
					a, err = methodLapsed.At(ctx, o.node, host, shards)
				}
				if err == nil || node.IsUnknownCall(err) {
					note(site, host, shards, a)
				}
				return a, err
			})
		})
	}
	if sites.Wait(); !allDone() {
		return nil, errUnderWay
	}
	return undecided, nil
}

func (o *Ops) lapsedHere(ctx context.Context, shards placement.Set) (all lapsedAnswer, _ error) {
	var running placement.Set
	for shard := range shards.Each() {
		if _, err := o.node.Host(shard); err == nil {
			running = running.With(shard)
		}
	}
	var mu sync.Mutex
	_, err := node.EachHere(o.node, running, func(shard mesh.Shard, h *loop.Host) (struct{}, error) {
		a, err := h.Call(ctx, &service.Lapsed{})
		mu.Lock()
		defer mu.Unlock()
		if a.Undecided {
			all.Undecided = all.Undecided.With(shard)
		}
		for site := range a.Dropped.All() {
			all.Dropped[site] = all.Dropped[site].With(shard)
		}
		return struct{}{}, err
	})
	return all, err
}

type decisionsQuery struct {
	Shard mesh.Shard
	access.Reach
}

func (o *Ops) decisionsHere(ctx context.Context, q decisionsQuery) (struct{}, error) {
	covers := func(doc string) bool { return o.node.Policy().Access().Touches(q.Reach, doc) }
	_, err := o.node.Ask(ctx, q.Shard, &service.Decisions{Covers: covers})
	return struct{}{}, err
}
