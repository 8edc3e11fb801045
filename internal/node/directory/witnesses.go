package directory

import "quillmesh.dev/quillmesh/internal/mesh"

// While a site is retired, each of the other two may take a shard over on the word of the other's host. Were both to, each old host would go on with a new one.
// So a takeover needs witnesses: nodes that have had its very table on their disks. Tables only grow, so no node witnesses two rivals.

// NoteSaved says that a layout's table is on this node's disk.
func (d *Directory) NoteSaved(l *Layout) { d.saved.Store(l.digest) }

// IsWitnessed reports whether enough nodes have saved the table in which this node hosts a shard beside an incarnation at another site.
func (d *Directory) IsWitnessed(shard mesh.Shard, partner mesh.Site, incarnation uint64) bool {
	layout := d.Layout()
	host := layout.Hosts[partner][shard]
	if report, _ := host.Report(shard, d.env.Now()); host == nil || report.Incarnation != incarnation {
		return false
	}
	if hasNoRival, _ := d.count(partner, func(p *Peer) bool { return p == host }); hasNoRival {
		return true
	}
	allPartners, most := d.count(partner, func(p *Peer) bool { return p.Up(d.env.Now()) && p.hasSaved(layout.digest) })
	return (allPartners || most) && host.hasSaved(layout.digest) && layout.Mine.Has(shard) && d.saved.Load() == layout.digest
}

// HearsWitnesses reports whether enough nodes are up for that.
func (d *Directory) HearsWitnesses(partner mesh.Site, now mesh.Instant) bool {
	allPartners, most := d.count(partner, func(p *Peer) bool { return p.Up(now) })
	return allPartners || most
}

// count reports whether this node and those that pass a test are all of another site's, and whether most of the two sites'.
// Of two halves, the one with the first name is most.
func (d *Directory) count(partner mesh.Site, passes func(*Peer) bool) (allPartners, most bool) {
	lead, first, hasFirst := 1, d.config.Self.String(), true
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
	return p.news.SavedTable == digest || p.news.SavedTable == 0 && p.digest == digest
}
