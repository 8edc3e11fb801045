package directory

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// While a site is retired, each of the other two may take a shard over on the word of the other's host. Were both to, each old host would go on with a new one.
// So a takeover needs attesters: nodes that have had its very table on their disks. Tables only grow, so no node attests two rivals.
// A node that has restarted may be on an old disk, so it is informed only once it has heard all the others' tables.

// NoteSaved says that a layout's table is on this node's disk.
func (d *Directory) NoteSaved(l *Layout) { d.saved.Store(l) }

// shown is the layout whose table the others are told. It has no claim of this node's own that a crash could make it forget:
// the node might then host on under an older one, and take the forgotten claim for the same.
func (d *Directory) shown(newest *Layout) *Layout {
	if saved := d.saved.Load(); saved.claims < newest.claims {
		return saved
	}
	return newest
}

// IsAttested reports whether enough nodes have saved the table in which this node hosts a shard beside an incarnation at another site.
func (d *Directory) IsAttested(shard mesh.Shard, q view.Pairing) bool {
	isInformed, layout, now := d.heardWhole().Has(q.Partner), d.Layout(), d.env.Now()
	host := layout.Hosts[q.Partner][shard]
	if report, _ := host.Report(shard, now); host == nil || report.Incarnation != q.Incarnation {
		return false
	}
	if hasNoRival, _ := d.count(q.Partner, true, func(p *Peer) bool { return p == host }); hasNoRival {
		return true
	}
	bothHosts := host.hasSaved(layout.digest) && layout.Mine.Has(shard) && d.saved.Load().digest == layout.digest
	return bothHosts && d.areEnough(q, isInformed, func(p *Peer) bool { return p.Up(now) && p.hasSaved(layout.digest) })
}

// HearsAttesters reports whether enough nodes are up to attest a takeover.
func (d *Directory) HearsAttesters(partner mesh.Site, now mesh.Instant) bool {
	return d.areEnough(view.Pairing{Partner: partner, HasMoved: true}, d.heardWhole().Has(partner), func(p *Peer) bool { return p.Up(now) })
}

// OthersCanAttest is HearsAttesters, as it will be once this node has stopped.
func (d *Directory) OthersCanAttest(partner mesh.Site, now mesh.Instant) bool {
	allPartners, most := d.count(partner, false, func(p *Peer) bool { return p.isInformed(d.site, partner) && p.Up(now) })
	return allPartners || most
}

// areEnough assumes that only one site's disks have gone back. If that is the partner's, a replica that has not moved knows all that it must.
func (d *Directory) areEnough(q view.Pairing, isInformed bool, attests func(*Peer) bool) bool {
	if allPartners, most := d.count(q.Partner, isInformed, func(p *Peer) bool { return p.isInformed(d.site, q.Partner) && attests(p) }); allPartners || most {
		return true
	}
	return !slices.ContainsFunc(d.Peers(), func(p *Peer) bool {
		return (p.Site == q.Partner || p.Site == d.site && q.HasMoved) && !attests(p)
	})
}

// heardWhole is the sites all of whose nodes have answered this process, or none while a neighbour has not. Their tables are in any later layout.
func (d *Directory) heardWhole() mesh.SiteSet {
	sites := mesh.Everyone
	for _, p := range d.Peers() {
		if !p.HasAnswered() {
			sites = sites.Without(p.Site)
		}
	}
	if !sites.Has(d.site) {
		return 0
	}
	return sites
}

// isInformed is true of release 0.3, which does not say.
func (p *Peer) isInformed(a, b mesh.Site) bool {
	news := p.News()
	return news.HeardWhole.Has(a) && news.HeardWhole.Has(b) || news.SavedTable == 0
}

// count reports whether the nodes that pass a test are all of another site's, and whether most of the two sites'.
// Of two halves, the one with the first name is most.
func (d *Directory) count(partner mesh.Site, selfPasses bool, passes func(*Peer) bool) (allPartners, most bool) {
	lead, first, hasFirst := -1, d.config.Self.String(), selfPasses
	if selfPasses {
		lead = 1
	}
	allPartners = true
	for _, p := range d.Peers() {
		if p.Site != d.site && p.Site != partner {
			continue
		}
		counts := passes(p)
		if p.ID < first {
			first, hasFirst = p.ID, counts
		}
		if counts {
			lead++
		} else {
			lead, allPartners = lead-1, allPartners && p.Site != partner
		}
	}
	return allPartners, lead > 0 || lead == 0 && hasFirst
}

// hasSaved takes release 0.3, which does not say, to have saved the table that it has.
func (p *Peer) hasSaved(digest uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.digest == digest && (p.news.SavedTable == digest || p.news.SavedTable == 0)
}
