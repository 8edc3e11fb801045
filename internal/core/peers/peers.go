// Package peers is what the replicas of a shard tell each other about themselves, and what one of them last heard.
package peers

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Progress is how far a replica has come. It goes with every update, and with every answer to a probe.
type Progress struct {
	Incarnation uint64
	Serial      uint64 // counts this incarnation's changes, since messages overtake each other
	View        shardlog.Ballot
	ClusterID   uint64 // the same for all replicas of one cluster's shard; 0 before its first view
	Members     mesh.SiteSet
	Hears       mesh.SiteSet // the sites that it does not grade Down
	Up          mesh.SiteSet // the sites that it grades Up, whose entries it needs nobody to relay
	Misses      mesh.SiteSet // the sites that it hears, but whose work it misses
	Flapping    mesh.SiteSet // the sites that should show that they keep running before they rejoin

	Installed bool // this incarnation has installed View, and Voted is its vote there
	Active    bool // and it has promised nothing since
	Open      bool // two sites have installed View
	Pledged   bool // not to form a view with the third site alone
	Retired   bool // the third site, so that this one may restart without it
	CaughtUp  bool // it could join a view change without holding anyone up
	Saving    bool // its hard state has changed, and is not yet on disk; or its disk is so slow that it stands aside
	Sound     bool // its disk is a full copy: it has installed a view, and backfilled
	HasGaps   bool // its disk lacks some of the texts or the history that a snapshot skipped
	LacksIDs  bool // or some of the dedup records, and has no spares for them

	Trimmed   mesh.Vector // it can send the entries beyond these
	Held      mesh.Vector // up to these
	Voted     mesh.Vector
	Committed mesh.Vector
	Archived  mesh.Vector // its disk has the dedup records up to these
	// Recoverable is the entries whose effect could be had from its disk alone. It is zero while that lacks some texts.
	Recoverable mesh.Vector
	// Decided is the place in its own log of the last decision about a suggestion that this incarnation made.
	Decided uint64
}

// CoversFor reports whether this replica alone is proof that nothing acknowledged is lost with the given site's disk.
// The two have retired the third site, so each entry needed this one's vote; and it has kept running, as a full copy.
func (p *Progress) CoversFor(site mesh.Site) bool { return p.Sound && p.Retired && p.Members.Has(site) }

// Votes is the part that the commit rule counts.
func (p *Progress) Votes() shardlog.Report {
	return shardlog.Report{View: p.View, Installed: p.Installed, Open: p.Open, Voted: p.Voted, Committed: p.Committed}
}

// SeesWorking reports whether the replica hears a site, and does not miss its work.
func (p *Progress) SeesWorking(site mesh.Site) bool { return (p.Hears &^ p.Misses).Has(site) }

// flagCount is how many bits the flags take. Misses and Flapping are written above them.
const flagCount = 10

func (p *Progress) flags() [flagCount]*bool {
	return [...]*bool{&p.Installed, &p.Active, &p.Open, &p.Pledged, &p.Retired, &p.CaughtUp, &p.Sound, &p.Saving, &p.HasGaps, &p.LacksIDs}
}

// Write is compact, because protobuf would be too slow for every batch. New fields go in the extension.
func (p *Progress) Write(w *wire.Writer) {
	w.Fixed64(p.Incarnation)
	w.Uint(p.Serial)
	p.View.Write(w)
	w.Fixed64(p.ClusterID)
	bits := uint64(p.Misses|p.Flapping<<mesh.Sites) << flagCount
	for i, flag := range p.flags() {
		if *flag {
			bits |= 1 << i
		}
	}
	*w = append(*w, byte(p.Members), byte(p.Hears), byte(p.Up))
	w.Uint(bits)
	for _, v := range [...]mesh.Vector{p.Trimmed, p.Held, p.Voted, p.Committed, p.Archived, p.Recoverable} {
		w.Vector(v)
	}
	w.Uint(p.Decided)
	w.EmptyExtension()
}

func ReadProgress(r *wire.Reader) Progress {
	p := Progress{
		Incarnation: r.Fixed64(), Serial: r.Uint(), View: shardlog.ReadBallot(r), ClusterID: r.Fixed64(),
		Members: r.SiteSet(), Hears: r.SiteSet(), Up: r.SiteSet(),
	}
	bits := r.Uint()
	p.Misses = mesh.SiteSet(bits>>flagCount) & mesh.Everyone
	p.Flapping = mesh.SiteSet(bits>>(flagCount+mesh.Sites)) & mesh.Everyone
	for i, flag := range p.flags() {
		*flag = bits&(1<<i) != 0
	}
	p.Trimmed, p.Held, p.Voted, p.Committed, p.Archived = r.Vector(), r.Vector(), r.Vector(), r.Vector(), r.Vector()
	p.Recoverable, p.Decided = r.Vector(), r.Uint()
	r.SkipExtension()
	return p
}

// Table holds the newest Progress of each other site, and keeps out those of another cluster. The zero Table is empty.
type Table struct {
	clusterID uint64
	progress  [mesh.Sites]Progress
	foreign   mesh.SiteSet
}

// ClusterID is this replica's, or 0 before its first view.
func (t *Table) ClusterID() uint64 { return t.clusterID }

// SetClusterID is called as this replica enters a view.
func (t *Table) SetClusterID(id uint64) { t.clusterID = id }

// IsForeign reports whether an ID is that of another cluster. A replica that has no ID yet could belong to any.
func (t *Table) IsForeign(id uint64) bool {
	return id != 0 && t.clusterID != 0 && id != t.clusterID
}

// Foreign is the sites whose last word came from another cluster.
func (t *Table) Foreign() mesh.SiteSet { return t.foreign }

// Record takes in a site's progress, and reports whether it was newer than the last.
// The progress of another cluster's replica is not kept, and makes its site Foreign.
func (t *Table) Record(site mesh.Site, progress *Progress) (newer bool) {
	if t.IsForeign(progress.ClusterID) {
		t.foreign = t.foreign.With(site)
		return false
	}
	t.foreign = t.foreign.Without(site)
	last := &t.progress[site]
	if progress.Incarnation == last.Incarnation && progress.Serial <= last.Serial {
		return false
	}
	*last = *progress
	return true
}

// Of is what a site last said, or zero if it has said nothing. The caller must not change it.
func (t *Table) Of(site mesh.Site) *Progress { return &t.progress[site] }

// Strangers is Foreign, and also the sites that were heard before this replica knew its own cluster, and are of another.
func (t *Table) Strangers() mesh.SiteSet {
	sites := t.foreign
	for s := range mesh.Everyone.All() {
		if t.IsForeign(t.progress[s].ClusterID) {
			sites = sites.With(s)
		}
	}
	return sites
}
