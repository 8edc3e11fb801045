package directory

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Survivors are a shard's replicas that still answer, for view.CostOfOverride. runsHere says whether this node runs its site's.
func (d *Directory) Survivors(shard mesh.Shard, layout *Layout, runsHere bool) (survivors [mesh.Sites]*view.Survivor) {
	now := d.env.Now()
	for site := range mesh.Everyone.All() {
		host := layout.Hosts[site][shard]
		report, isCurrent := host.Report(shard, now)
		if site == d.site && runsHere {
			host, report.Status, isCurrent = nil, d.OwnStatus(shard), true
		}
		if isCurrent {
			survivors[site] = &view.Survivor{State: report.State, Progress: report.Progress, MayHaveRival: d.mayHaveRival(site, host, report.State.Pledge, now)}
		}
	}
	return survivors
}

// mayHaveRival reports whether a neighbour of a site's host, which is nil for this node, can have taken its place unknown to this node.
// A silent one can. So can one that has restarted, since its disk may have gone back, until it has heard the partner on whose word it would have done so.
func (d *Directory) mayHaveRival(site mesh.Site, host *Peer, pledge mesh.SiteSet, now mesh.Instant) bool {
	witnesses := pledge.With(site)
	if site == d.site && host != nil && witnesses&^d.heardWhole() != 0 {
		return true
	}
	return slices.ContainsFunc(d.Peers(), func(p *Peer) bool {
		return p.Site == site && p != host && (!p.Up(now) || witnesses&^p.News().HeardWhole != 0)
	})
}

// Covers reports whether a host's word is enough for this site to go on without its last disk (rules 9 and 14).
func (l *Layout) Covers(shard mesh.Shard, host *replica.Status) bool {
	return host.CoversFor(l.site) && !l.Table.Forks[shard].Supersedes(&host.State)
}
