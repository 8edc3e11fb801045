package roster

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Dot names one entry of a shard.
type Dot = shardlog.Dot

// Epoch is what a meeting decided. Two replicas in the same epoch hold
// prefixes of the same three logs, each at least as long as Start.
type Epoch struct {
	Ballot Ballot
	Number uint64 // counts the epochs that this one descends from
	Roster mesh.Roster
	Base   Ballot // the epoch whose logs it carries on
	Start  mesh.Vector
	Voided []Dot // entries of Base that lost a clash over an ID
	Secret Secret
	Branch Branch
	Disks  Disks
	// The last override may have cut committed entries. A disk from before it
	// that holds more than ForcedStart belongs to a history that was given up.
	Forced      Ballot
	ForcedStart mesh.Vector
}

// Branch names a stretch of history. A new one begins wherever committed entries may have been lost:
// at an override, and when two sites start afresh, since both their disks may be old copies.
type Branch uint32

func (m *Meeting) branches() bool { return m.Forced || m.Members(Ballot{}).Len() >= 2 }

// Promise is one participant's account of its log, at the moment that it stopped witnessing.
type Promise struct {
	Epoch Ballot
	Held  mesh.Vector
	Clash bool                    // it holds two contents under one ID
	Votes Votes                   // its own or, if it has never met, those that were bequeathed to it
	Sent  [mesh.Sites]mesh.Vector // the most that this process ever sent to each site
}

// Votes is what a site has witnessed, as far as one of its processes knows.
type Votes struct {
	Met       Ballot
	Witnessed mesh.Vector
	CarriesOn mesh.Roster // the logs of which it may yet witness more
	Skipped   []Ballot    // promised since, and not installed: no other process of the site can have, so it has no vote there
}

func (v *Votes) cover(epoch Ballot, dot Dot) bool {
	return v.Met == epoch && dot.Seq <= v.Witnessed[dot.Site]
}

// Promises gathers a meeting's promises.
type Promises struct {
	Meeting *Meeting
	From    mesh.Roster
	Of      [mesh.Sites]Promise
}

func (p *Promises) Add(site mesh.Site, promise Promise) {
	p.From, p.Of[site] = p.From.With(site), promise
}

func (p *Promises) Complete() bool { return p.From == p.Meeting.Roster }

// Clash reports whether a participant has seen two contents under one ID in an epoch.
func (p *Promises) Clash(epoch Ballot) bool {
	return slices.ContainsFunc(p.Of[:], func(promise Promise) bool { return promise.Clash && promise.Epoch == epoch })
}

// Start takes the longest prefixes among the participants with the highest epoch (rule 8).
func (p *Promises) Start() (base Ballot, start mesh.Vector) {
	for s := range p.From.All() {
		switch promise := &p.Of[s]; {
		case base.Less(promise.Epoch):
			base, start = promise.Epoch, promise.Held
		case base == promise.Epoch:
			start = start.Join(promise.Held)
		}
	}
	return base, start
}

// Next is the epoch that follows base, before any entry is voided.
func (p *Promises) Next(base *Epoch) Epoch {
	m, next := p.Meeting, *base
	next.Ballot, next.Number, next.Roster, next.Voided = m.Ballot, base.Number+1, m.Roster, nil
	next.Base, next.Start = p.Start()
	if base.Ballot.IsZero() {
		next.Secret = m.Secret
	}
	for s := range m.Roster.All() {
		next.Disks[s] = m.Seats[s].Disk
	}
	if m.branches() {
		next.Branch = Branch(m.digest())
	}
	if m.Forced {
		next.Forced, next.ForcedStart = m.Ballot, next.Start
	}
	return next
}

// MayBeCommitted reports whether a site other than its own can have witnessed an entry of base.
// If not, nobody has shown it, and the meeting is free to void it.
// Rivals are the entries with another content under its ID: whoever logged or witnessed one did not witness this first.
func (p *Promises) MayBeCommitted(base *Epoch, dot Dot, rivals []Dot) bool {
	for s := range base.Roster.Without(dot.Site).All() {
		sided := func(rival Dot) bool { return rival.Site == s || p.Of[s].Votes.cover(base.Ballot, rival) }
		if !slices.ContainsFunc(rivals, sided) && p.mayHaveWitnessed(s, base.Ballot, dot) {
			return true
		}
	}
	return dot.Seq <= base.Start[dot.Site]
}

func (p *Promises) mayHaveWitnessed(site mesh.Site, base Ballot, dot Dot) bool {
	if votes := &p.Of[site].Votes; p.remembers(site) || votes.Met == base || slices.Contains(votes.Skipped, base) {
		return votes.cover(base, dot) || votes.Met == base && votes.CarriesOn.Has(dot.Site)
	}
	for other := range mesh.Everyone.Without(site).All() {
		if !p.remembers(other) || dot.Seq <= p.Of[other].Sent[site][dot.Site] {
			return true
		}
	}
	return false
}

// remembers is false for a site that is absent, or whose process has not met since it was given the seat.
func (p *Promises) remembers(site mesh.Site) bool {
	return p.From.Has(site) && !p.Meeting.Stamps[site].Met.Less(p.Meeting.Seats[site].Since)
}
