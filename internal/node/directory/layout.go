package directory

import (
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// Layout is one state of the placement table, in the forms that requests and probes need. It never changes.
type Layout struct {
	Table   placement.Table
	Encoded []byte
	// Hosts is nil where the host is this node, or nobody.
	Hosts     [mesh.Sites][mesh.Shards]*Peer
	Mine      placement.Set
	Unclaimed [mesh.Sites]placement.Set
	// HandedOverAt is when each of this site's shards last left a node that was running, as far as this process knows.
	HandedOverAt [mesh.Shards]mesh.Instant

	site mesh.Site
	digests
	claims int // counts the changes by which this process has taken shards for itself
}

func (d *Directory) newLayout(table *placement.Table) *Layout {
	l := &Layout{Table: *table, Encoded: table.Encode(), Mine: table.Hosted(d.site, d.Name()), site: d.site}
	l.digest, l.forks = table.Digest(), table.ForksDigest()
	for site := range mesh.Everyone.All() {
		l.Unclaimed[site] = table.Hosted(site, "")
		for shard := range (placement.All &^ l.Unclaimed[site]).Each() {
			l.Hosts[site][shard] = d.Admit(d.sites[site] + "/" + table.Host(site, shard))
		}
	}
	return l
}

// Layout is the newest.
func (d *Directory) Layout() *Layout { return d.layout.Load() }

// Amend changes the table, and reports whether that made a difference.
func (d *Directory) Amend(change func(*placement.Table)) bool { return d.amend(change, true) }

func (d *Directory) amend(change func(*placement.Table), isOwn bool) bool {
	d.amending.Lock()
	defer d.amending.Unlock()
	before := d.Layout()
	table := before.Table
	change(&table)
	if table == before.Table {
		return false
	}
	after := d.newLayout(&table)
	after.noteHandovers(before, d.env.Now())
	if after.claims = before.claims; isOwn && after.Mine&^before.Mine != 0 {
		after.claims++
	}
	d.layout.Store(after)
	d.env.TableChanged()
	return true
}

func (l *Layout) noteHandovers(before *Layout, now mesh.Instant) {
	for shard := range placement.All.Each() {
		switch old := before.Neighbour(shard); {
		case l.Table.Host(l.site, shard) == before.Table.Host(l.site, shard):
			l.HandedOverAt[shard] = before.HandedOverAt[shard]
		case before.Mine.Has(shard), old != nil && old.Up(now):
			l.HandedOverAt[shard] = now
		}
	}
}

// Neighbour is the other node of this site that hosts a shard, or nil.
func (l *Layout) Neighbour(shard mesh.Shard) *Peer { return l.Hosts[l.site][shard] }

// HostedBy is the shards that another node hosts.
func (l *Layout) HostedBy(p *Peer) (hosted placement.Set) {
	for shard, host := range &l.Hosts[p.Site] {
		if host == p {
			hosted = hosted.With(mesh.Shard(shard))
		}
	}
	return hosted
}

// Receiver is the SITE/NODE to which a replica's message must go, or empty if the shard has no host there.
func (l *Layout) Receiver(shard mesh.Shard, to replica.Address) string {
	if host := l.Hosts[to.Site][shard]; to.Node == "" && host != nil {
		return host.ID
	}
	return to.Node
}

// HostOf names the node that hosts a shard at another site, or none.
func (l *Layout) HostOf(site mesh.Site, shard mesh.Shard) string {
	return l.Receiver(shard, replica.Address{Site: site})
}

// Sender is the address of a replica whose message has come. It is false for one
// that must not be heard: at this site, or on a node that is no longer the shard's host.
func (l *Layout) Sender(shard mesh.Shard, from *Peer, learner bool) (replica.Address, bool) {
	switch {
	case shard >= mesh.Shards || from.Site == l.site:
		return replica.Address{}, false
	case learner:
		return replica.Address{Site: from.Site, Node: from.ID}, true
	}
	return replica.Address{Site: from.Site}, l.Hosts[from.Site][shard] == from
}

// FullCopies is the sites at which another node runs a full copy of a shard, whose status passes a test.
// That is only known of the shards that this node watches.
func (l *Layout) FullCopies(shard mesh.Shard, now mesh.Instant, passes func(*replica.Status) bool) (sites mesh.SiteSet) {
	for site := range mesh.Everyone.All() {
		if report, ok := l.Hosts[site][shard].Report(shard, now); ok && report.Sound && passes(&report.Status) {
			sites = sites.With(site)
		}
	}
	return sites
}

// SoundAtOtherSites reports whether both other sites run a full copy of a shard. Either may still lack its latest entries.
func (l *Layout) SoundAtOtherSites(shard mesh.Shard, now mesh.Instant) bool {
	return l.FullCopies(shard, now, func(*replica.Status) bool { return true }).With(l.site) == mesh.Everyone
}
