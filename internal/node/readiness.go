package node

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
)

// Serving is the way in which a node answers.
type Serving string

const (
	NotServing         Serving = "no"
	ThroughAnotherSite Serving = "through_another_site" // for some documents, at least
	FromOwnSite        Serving = "from_own_site"
)

// CaughtUp reports whether the replicas that this node hosts vote, and may answer.
// Once true it stays so until the node is closed, unless its loop hangs: cut off, it still serves reads, marked stale.
func (n *Runtime) CaughtUp() bool { return n.replicas.Ready() && n.isWorking() }

func (n *Runtime) isWorking() bool { return !n.stopping.Load() && !n.loopPulse.stalled() }

// Ready reports whether the node can answer for every shard, by itself or through another site.
//
// Whoever sees that may stop or cut off another site next. So in the time that an ordinary start takes, it is said only of a node that needs no other.
func (n *Runtime) Ready() bool {
	if time.Since(n.clock.started) < reconciler.StartWithin {
		return n.CaughtUp() && n.weaned.Load()
	}
	return n.CaughtUp() || n.isWorking() && n.mayPassOn(placement.All)
}

// IsPrompt reports whether this node is as good as any other for a client whose request is overdue.
func (n *Runtime) IsPrompt() bool { return n.isInTouch() && !n.isAnyBypassed() }

// isInTouch reports whether another site has answered just now. It is far quicker than any grade, since it only helps a client to choose a node.
func (n *Runtime) isInTouch() bool {
	within := directory.LateAfter + directory.ProbeEvery
	if n.Hosted() == 0 {
		within = liveness.SlowAfter // It probes the other sites less often.
	}
	now := n.clock.Now()
	return slices.ContainsFunc(n.directory.Peers(), func(c *directory.Peer) bool {
		return c.Site != n.site && c.HasAnswered() && now.Sub(c.HeardAt()) < within
	})
}

// mayPassOn reports whether each of some shards is known to be at work at another site.
func (n *Runtime) mayPassOn(shards placement.Set) bool {
	for site := range mesh.Everyone.Without(n.site).All() {
		for shard := range shards.Each() {
			report, current := n.HostAt(site, shard).Report(shard, n.clock.Now())
			if third := mesh.Third(n.site, site); current && report.Active && report.Open && (report.Members & report.Hears).Has(third) {
				shards = shards.Without(shard)
			}
		}
	}
	return shards == 0
}

// awaitWeaning finds the moment in a start from which this node's replicas have all that other sites answered before they could.
func (n *Runtime) awaitWeaning(ctx context.Context) {
	for ; ctx.Err() == nil && time.Since(n.clock.started) < reconciler.StartWithin; time.Sleep(handoffCheck) {
		if n.replicas.Ready() && n.passingEarly.Load() == 0 && n.meet(ctx, terms{subject: subject{Shards: n.Hosted()}}) == nil {
			n.weaned.Store(true)
			return
		}
	}
}

// serving goes by the states of this site's replicas.
func (n *Runtime) serving(shards []ShardStatus) Serving {
	way := FromOwnSite
	for _, s := range shards {
		if s.State != "absent" && s.State != "recovering" && !s.LacksTexts {
			continue
		}
		if way = ThroughAnotherSite; !n.hasHostElsewhere(mesh.Shard(s.Shard)) {
			return NotServing
		}
	}
	return way
}

// hasHostElsewhere asks less of a shard that this node does not probe.
func (n *Runtime) hasHostElsewhere(shard mesh.Shard) bool {
	if host := n.Neighbour(shard); !n.replicas.Ready() || n.Hosted().Has(shard) || host != nil && host.Down(n.clock.Now()) {
		return n.mayPassOn(about(shard).Shards)
	}
	return n.otherSitesAnswerFor(shard)
}
