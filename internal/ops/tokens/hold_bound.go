package tokens

import (
	"context"
	"math"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// HoldBound is the most that one holder may have on hold, over all shards and sites.
type HoldBound struct {
	Holds   int
	Percent float64 // of the pool's limit
}

var errUncounted = problem.New(problem.Recovering, "a node is not answering, or is taking shards over, so this credential's holds cannot be counted: "+
	"send the same request again, to any site")

func (b HoldBound) of(limit int64) pool.Usage {
	if b.Percent >= 100 { // The pool is then the only bound on tokens, and says 429.
		return pool.Usage{Holds: b.Holds, Tokens: math.MaxInt64}
	}
	return pool.Usage{Holds: b.Holds, Tokens: int64(float64(limit) * b.Percent / 100)}
}

func (b HoldBound) passedBy(total pool.Usage) error {
	return problem.New(problem.HoldLimit, "this credential may have %d holds open, of %g%% of the pool's limit in all, and this would make %d holds of %d tokens: "+
		"reserve less or lower max_tokens, settle or release some, or ask an administrator for a credential with higher bounds", b.Holds, b.Percent, total.Holds, total.Tokens)
}

// claim counts a coming hold against its holder's bound, or says why it does not fit.
// It claims here before it asks other nodes, so of two reservations that race at two nodes, at least one sees the other.
func (o *Ops) claim(ctx context.Context, holder Holder, tokens int64, allowed HoldBound) error {
	day, bound := o.node.Today(), allowed.of(o.node.Board().Limit())
	if total, claimed := o.node.Board().Tally.Claim(holder, tokens, bound, day, o.node.Hosted().Each()); !claimed {
		return allowed.passedBy(total)
	}
	census := pool.Census{Site: o.node.OwnSite(), Bound: bound}
	silent := o.takeCensus(ctx, &census, usageOf{Day: day, Holder: holder})
	var refusal error
	switch total := census.Total(0); {
	case !total.Within(bound):
		refusal = allowed.passedBy(total)
	case silent.Has(o.node.OwnSite()) || !census.Complete() || !census.Total(silent).Within(bound):
		refusal = errUncounted
	default:
		return nil
	}
	o.node.Board().Tally.Unclaim(holder, tokens)
	return refusal
}

// takeCensus counts at this site, and at the others if that settles nothing. It returns the sites that may be granting what it has not counted.
func (o *Ops) takeCensus(ctx context.Context, census *pool.Census, q usageOf) (silent mesh.SiteSet) {
	_, silent = o.countAt(ctx, mesh.SiteSetOf(o.node.OwnSite()), liveness.DownAfter, census, q)
	others := mesh.Everyone.Without(o.node.OwnSite())
	for !silent.Has(o.node.OwnSite()) && census.NextRound() {
		var heard mesh.SiteSet
		q.Contend = census.Contends()
		if heard, silent = o.countAt(ctx, others, liveness.SlowAfter, census, q); heard == 0 {
			silent = others // They may look down only because this node was away.
		}
	}
	return silent
}

// countAt asks each node that hosts a shard at the given sites. It returns the sites at which one answered, and those at
// which one did not, though it is not down. One that is down grants nothing, and its shards are counted at the other sites.
func (o *Ops) countAt(ctx context.Context, sites mesh.SiteSet, within time.Duration, census *pool.Census, q usageOf) (heard, silent mesh.SiteSet) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var parts [mesh.Sites][]node.Part[pool.Count]
	var asking sync.WaitGroup
	for site := range sites.All() {
		asking.Go(func() {
			parts[site] = node.AtEachHostOf(o.node, site, func(c *directory.Peer, _ placement.Set) (pool.Count, error) {
				if c == nil && site != o.node.OwnSite() {
					return pool.Count{}, node.ErrNotHosted
				}
				return methodUsage.AtByAnyWay(ctx, o.node, c, q)
			})
		})
	}
	asking.Wait()
	for site := range sites.All() {
		for _, p := range parts[site] {
			if p.Err == nil {
				census.Add(site, p.Answer)
				heard = heard.With(site)
			} else if p.Node == nil || o.node.MayBeRunning(p.Node) {
				silent = silent.With(site)
			}
		}
	}
	return heard, silent
}

// usageOf asks what one holder has on hold at a node.
type usageOf struct {
	Day     pool.Day
	Holder  Holder
	Contend bool // The asker may grant it more than a third of its bound.
}

func (o *Ops) usageHere(_ context.Context, q usageOf) (pool.Count, error) {
	var served placement.Set
	for shard := range o.node.Hosted().Each() {
		if h, err := o.node.Host(shard); err == nil && h.Condition().Serving {
			served = served.With(shard)
		}
	}
	if q.Contend {
		o.node.Board().Tally.Contend(o.node.Now(), q.Holder)
	}
	return o.node.Board().Tally.Count(o.node.Now(), q.Holder, q.Day, served.Each()), nil
}
