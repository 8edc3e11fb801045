package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// follow moves entries from the inbox to the logs, adopting a later epoch as soon as its start is at hand.
func (r *Replica) follow() {
	if r.installing {
		return
	}
	r.drainInbox()
	if next := r.ahead; next != nil && !r.bypasses(next.Ballot) && r.inbox.reach(next.Ballot, r.keptIn(next)).Includes(next.Start) {
		r.adopt(*next)
	}
}

func (r *Replica) drainInbox() {
	if len(r.inbox.parcels) == 0 {
		return
	}
	for s := range mesh.Everyone.All() {
		for r.out.Err == nil {
			entries := r.inbox.following(r.epoch.Ballot, s, r.logs[s].held())
			if entries == nil {
				break
			}
			r.holdAll(s, entries)
		}
	}
	r.inbox.prune(r.epoch.Ballot, r.logs.held())
}

func (r *Replica) holdAll(site mesh.Site, entries [][]byte) {
	for _, data := range entries {
		e, err := r.payloads.decode(site, data)
		if err != nil {
			r.fail(damaged("entry", err))
			return
		}
		r.hold(site, slot{data, e})
	}
}

// hold appends an entry to a site's log. An edit claims its ID from this moment.
func (r *Replica) hold(site mesh.Site, s slot) {
	if r.logs[site].append(s); s.entry.kind == kindEdit {
		r.claim(s.entry, site, r.logs[site].held())
	}
}

// claim notices two contents under one ID, unless the meeting has already kept both.
func (r *Replica) claim(e *entry, site mesh.Site, seq uint64) {
	e.receipt = receiptOf(e, site, seq)
	r.claims.add(e.receipt)
	for rival := e.receipt.next; rival != nil; rival = rival.next {
		if rival.content != e.receipt.content && (seq > r.epoch.Start[site] || rival.dot.Seq > r.epoch.Start[rival.dot.Site]) {
			r.clash = true
		}
	}
}

// keptIn is how much of the logs is certain to be part of a later epoch's.
func (r *Replica) keptIn(next *roster.Epoch) mesh.Vector {
	if next.Base == r.epoch.Ballot {
		return r.logs.held().Meet(next.Start)
	}
	return r.committed
}

// adopt replaces the logs with those of a later epoch, in one write (rule 8).
// It is an install if this process is promised to that epoch, and otherwise seats nobody.
func (r *Replica) adopt(next roster.Epoch) {
	if !r.mayAdopt(&next) {
		return
	}
	keep := r.keptIn(&next)
	r.cut(keep)
	for _, dot := range next.Voided {
		if dot.Seq <= keep[dot.Site] && dot.Seq > r.committed[dot.Site] {
			r.void(dot)
		}
	}
	r.enter(next)
	r.epochChanged = true
	r.settleIn()
}

// settleIn completes the logs of the epoch just entered. Every replica writes the same
// begin entries for itself, so that a site's drafts can follow its own without waiting for it.
func (r *Replica) settleIn() {
	begin := (&entry{kind: kindBegin, seen: r.epoch.Start, epoch: r.epoch.Number, roster: r.epoch.Roster, branch: r.epoch.Branch}).encode()
	for s := range r.epoch.Roster.All() {
		r.inbox.parcels = append(r.inbox.parcels, parcel{epoch: r.epoch.Ballot, run: run{s, r.epoch.Start[s], [][]byte{begin}}})
	}
	r.drainInbox()
	r.land()
	r.takeDrafts()
	r.drainInbox()
	r.relog()
	r.takeSeat()
}

// mayAdopt stops the replica rather than let it forget a committed entry.
func (r *Replica) mayAdopt(next *roster.Epoch) bool {
	overridden := r.epoch.Ballot.Less(next.Forced) && !next.ForcedStart.Includes(r.committed)
	if overridden || !next.Start.Includes(r.committed) {
		r.fail(ErrAbandoned)
	}
	return r.out.Err == nil
}

// enter forgets all that held only within the epoch before.
func (r *Replica) enter(next roster.Epoch) {
	var formerly mesh.Vector
	if r.installed() && next.Base == r.epoch.Ballot {
		formerly = r.witnessed
	}
	r.epoch = next
	r.card.Enter(&next)
	r.syncedCard.Enter(&next)
	r.seal.secret = next.Secret
	r.lineage = r.seal.lineage()
	r.commitment = commitment{witnessed: r.witnessed, committed: r.committed, formerly: formerly}
	r.echoed = r.echoed.Meet(next.Start) // An override may have given up the rest.
	r.relayed, r.shunned = mesh.Vector{}, r.shunned&^next.Roster
	if r.ahead != nil && !next.Ballot.Less(r.ahead.Ballot) {
		r.ahead = nil
	}
	for s := range r.others().All() {
		r.peers[s].present = r.now()
		r.count(s)
	}
}

func (r *Replica) cut(keep mesh.Vector) {
	for s := range mesh.Everyone.All() {
		for _, lost := range r.logs[s].beyond(keep[s]) {
			r.release(lost.entry)
		}
		r.logs[s].cut(keep[s])
	}
	r.forgetBeyond(keep)
	r.pushed = r.pushed.Meet(forAll(keep[r.config.Site]))
}

func (r *Replica) void(dot roster.Dot) {
	l := &r.logs[dot.Site]
	s := l.at(dot.Seq)
	r.release(s.entry)
	note := s.entry.voided()
	data := note.encode()
	l.bytes += len(data) - len(s.data)
	*s = slot{data, note}

	before := r.logs.held()
	before[dot.Site] = dot.Seq - 1
	r.forgetBeyond(before)
}

// release undoes hold. A request that was waiting for the entry starts again.
func (r *Replica) release(e *entry) {
	if e.receipt != nil {
		r.claims.remove(e.receipt)
	}
	r.recall(e)
}

// unapplied is the slots of a site's log that are still to be applied.
func (r *Replica) unapplied(site mesh.Site) []slot { return r.logs[site].beyond(r.state.applied[site]) }
