// Package roster holds the rules by which a shard's replicas meet and begin an
// epoch. It decides who may meet and what they start from; it sends and stores
// nothing. Rule numbers are those of docs/architecture.md.
package roster

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Ballot orders meetings, and names the epoch that one makes.
type Ballot = shardlog.Ballot

// Seat says which process speaks for a site, from which disk, and since when.
type Seat struct {
	Process, Disk uint64
	Since         Ballot
}

// Disks are the last from which each site took part in an epoch or in those before it.
// A seat may name another, since a meeting can come to nothing.
type Disks [mesh.Sites]uint64

// Voters are the sites that may meet whatever their seats say: all three,
// or the two that retired the third.
type Voters struct {
	Sites mesh.Roster
	Since Ballot
}

// Record is the part of a card that is kept on disk.
type Record struct {
	Disk      uint64 // random, to tell this copy of the shard from others at its site
	Whole     bool   // this disk founded the shard or has installed an epoch
	Installed Ballot // the last epoch that it installed
	Promised  Ballot
	Pledge    mesh.Roster // the only pair that this replica may meet as; empty if free
	Voters    Voters
	Seats     [mesh.Sites]Seat
}

// Knows reports whether this record's voters and seats are all at least as new as another's.
func (r Record) Knows(other *Record) bool {
	before := r
	r.Learn(other)
	return r == before
}

// Learn takes over those of another record's voters and seats that are newer. They must go together:
// with the voters alone, a blank replica would meet a process that its partner has replaced.
func (r *Record) Learn(other *Record) {
	if r.Voters.Since.Less(other.Voters.Since) {
		r.Voters = other.Voters
	}
	for site, seat := range other.Seats {
		if r.Seats[site].Since.Less(seat.Since) {
			r.Seats[site] = seat
		}
	}
}

// Card is what one run of one replica, a process, tells the caller of a meeting (rule 1).
type Card struct {
	Record
	Process  uint64
	BornMS   uint64 // by its wall clock, which helps only liveness
	Epoch    Ballot // of the log on its disk
	Disks    Disks  // of that epoch
	Met      Ballot // the last epoch that this process installed; never on disk
	Heir     bool   // it has moved to this disk since it last met; never on disk
	MayFound bool   // its node knows of no earlier life of this shard
}

// Enter notes that the log on this disk is now that of e.
func (c *Card) Enter(e *Epoch) { c.Epoch, c.Disks = e.Ballot, e.Disks }

// Live reports whether the process has installed its epoch, and promised nothing since (rule 2).
func (c *Card) Live() bool { return !c.Met.IsZero() && c.Met == c.Promised && c.Met == c.Epoch }

// Works reports whether the process may write and witness: an heir must meet first.
func (c *Card) Works() bool { return c.Live() && !c.Heir }

// Inherit carries on a process that has stopped for good. This disk must hold all that its logs held, or a later epoch.
func (c *Card) Inherit(old *Card) {
	disk := c.Disk
	c.Record, c.Process, c.Met = old.Record, old.Process, old.Met
	c.Disk, c.Heir = disk, true
}

// Unseated reports whether another card shows that this process was replaced (rule 4).
func (c *Card) Unseated(site mesh.Site, other *Card) bool {
	seat := other.Seats[site]
	return !c.Met.IsZero() && c.Seats[site].Since.Less(seat.Since) && seat.Process != c.Process
}

// Stamp is the part of a card that must not change between the look and the promise.
type Stamp struct {
	Process               uint64
	Promised, Met, Voters Ballot
	Pledge                mesh.Roster
	MovedTo               uint64 // an heir's disk
}

func (c *Card) Stamp() Stamp {
	stamp := Stamp{c.Process, c.Promised, c.Met, c.Voters.Since, c.Pledge, 0}
	if c.Heir {
		stamp.MovedTo = c.Disk
	}
	return stamp
}

// MayPromise reports whether meeting m names this process, and the card is as its caller saw it (rule 7).
// A member may since have installed the meeting that it was seen in: the caller would have planned no other for that.
func (c *Card) MayPromise(site mesh.Site, m *Meeting) bool {
	seen := m.Stamps[site]
	if c.Met == seen.Promised && !seen.Met.IsZero() {
		if seen.Met = c.Met; !c.Heir {
			seen.MovedTo = 0
		}
	}
	return m.Roster.Has(site) && seen == c.Stamp() && c.Promised.Less(m.Ballot)
}

// Promise joins a meeting. The record must be synced before anyone is told.
func (c *Card) Promise(m *Meeting) {
	c.Promised, c.Seats, c.Voters = m.Ballot, m.Seats, m.Voters
	c.Whole = c.Whole || m.Founding
}

// Install makes the process live in the epoch of m, to which it is still promised (rules 8 and 9).
func (c *Card) Install(m *Meeting) {
	c.Epoch, c.Met, c.Installed = m.Ballot, m.Ballot, m.Ballot
	c.Whole, c.Heir = true, false
	if m.Roster == mesh.Everyone {
		c.Pledge = 0
	} else if m.Voters.Sites == m.Roster {
		c.Pledge = m.Roster
	}
}

// Retire records that the pair needs no third. Call it only while live and
// pledged, on hearing the partner's pledge for this epoch (rule 9).
func (c *Card) Retire() { c.Voters = Voters{c.Pledge, c.Epoch} }
