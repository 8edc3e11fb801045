package replica

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// follow moves entries from the inbox to the logs, adopting a later epoch as soon as its start is at hand.
func (r *Replica) follow() {
	if r.installing {
		return
	}
	r.drainInbox()
	if next := r.ahead; next != nil && !r.bypasses(next.Ballot) && r.logs.Joinable(next.Ballot, r.keptIn(next)).Includes(next.Start) {
		r.adopt(*next)
	}
}

func (r *Replica) drainInbox() {
	for site, data := range r.logs.Drain() {
		e, err := r.payloads.decode(site, data)
		if err != nil {
			r.fail(damaged("entry", err))
			return
		}
		r.hold(site, slot{Data: data, Entry: e})
	}
}

// hold appends an entry to a site's log. An edit claims its ID from this moment.
func (r *Replica) hold(site mesh.Site, s slot) {
	seq := r.logs.Append(site, s)
	if s.Entry.kind == kindEdit {
		r.claim(s.Entry, site, seq)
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
		return r.logs.Held().Meet(next.Start)
	}
	return r.logs.Committed()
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
		if dot.Seq <= keep[dot.Site] && dot.Seq > r.logs.Committed()[dot.Site] {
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
		r.logs.Offer(r.epoch.Ballot, shardlog.Dot{Site: s, Seq: r.epoch.Start[s] + 1}, begin)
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
	overridden := r.epoch.Ballot.Less(next.Forced) && !next.ForcedStart.Includes(r.logs.Committed())
	if overridden || !next.Start.Includes(r.logs.Committed()) {
		r.fail(ErrAbandoned)
	}
	return r.out.Err == nil
}

// enter forgets all that held only within the epoch before.
func (r *Replica) enter(next roster.Epoch) {
	r.logs.Enter(next.Ballot, next.Base, r.installed())
	r.fresh.Enter(next.Start)
	r.sender.Enter()
	r.epoch = next
	r.card.Enter(&next)
	r.syncedCard.Enter(&next)
	r.seal.secret = next.Secret
	r.peers.SetClusterID(r.seal.lineage())
	r.clash, r.carryOn, r.shunned = false, 0, r.shunned&^next.Roster
	if r.ahead != nil && !next.Ballot.Less(r.ahead.Ballot) {
		r.ahead = nil
	}
	for s := range r.others().All() {
		r.sites[s].present = r.now()
		if !r.peers.Foreign().Has(s) {
			r.logs.Count(s, r.peers.Of(s).Votes())
		}
	}
}

func (r *Replica) cut(keep mesh.Vector) {
	for s := range mesh.Everyone.All() {
		for _, lost := range r.logs.Beyond(s, keep[s]) {
			r.release(lost.Entry)
		}
	}
	r.logs.Cut(keep)
	r.sender.Rewind(keep[r.config.Site])
}

func (r *Replica) void(dot shardlog.Dot) {
	loser := r.logs.At(dot.Site, dot.Seq).Entry
	r.release(loser)
	note := loser.voided()
	r.logs.Replace(dot, slot{Data: note.encode(), Entry: note})
}

// release undoes hold. A request that was waiting for the entry starts again.
func (r *Replica) release(e *entry) {
	if e.receipt != nil {
		r.claims.remove(e.receipt)
	}
	r.recall(e)
}

// unapplied is the slots of a site's log that are still to be applied.
func (r *Replica) unapplied(site mesh.Site) []slot { return r.logs.Beyond(site, r.state.applied[site]) }
