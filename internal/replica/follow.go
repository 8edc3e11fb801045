package replica

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// follow moves entries from the inbox to the logs, and enters a later view as soon as all that it starts with is at hand.
func (r *Replica) follow() {
	if r.installing {
		return
	}
	r.drainInbox()
	next := r.view.Later()
	if next == nil || r.view.Bypasses(next.Ballot) {
		return
	}
	if r.logs.Joinable(next.Ballot, r.view.KeptIn(next)).Includes(next.Start) {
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

// claim notices two contents under one ID, unless a view change has already kept both.
func (r *Replica) claim(e *entry, site mesh.Site, seq uint64) {
	e.receipt = receiptOf(e, site, seq)
	r.claims.add(e.receipt)
	start := r.view.Current().Start
	for rival := e.receipt.next; rival != nil; rival = rival.next {
		bothKept := seq <= start[site] && rival.dot.Seq <= start[rival.dot.Site]
		if rival.content != e.receipt.content && !bothKept {
			r.view.NoteConflict()
		}
	}
}

// adopt replaces the logs with those of a later epoch, in one write (rule 8).
// It is an install if this process is promised to that epoch, and otherwise seats nobody.
func (r *Replica) adopt(next view.View) {
	if !r.mayAdopt(&next) {
		return
	}
	keep := r.view.KeptIn(&next)
	r.cut(keep)
	for _, dot := range next.NoOps {
		if dot.Seq <= keep[dot.Site] && dot.Seq > r.logs.Committed()[dot.Site] {
			r.void(dot)
		}
	}
	r.enter(next)
	r.viewChanged = true
	r.settleIn()
}

// settleIn completes the logs of the epoch just entered. Every replica writes the same
// begin entries for itself, so that a site's drafts can follow its own without waiting for it.
func (r *Replica) settleIn() {
	current := r.view.Current()
	begin := (&entry{kind: kindBegin, seen: current.Start, epoch: current.Number, roster: current.Members, branch: current.Timeline}).encode()
	for s := range current.Members.All() {
		r.logs.Offer(current.Ballot, shardlog.Dot{Site: s, Seq: current.Start[s] + 1}, begin)
	}
	r.drainInbox()
	r.land()
	r.takeDrafts()
	r.drainInbox()
	r.relog()
	if r.view.Install() {
		r.logs.ResetVote(current.Start)
		r.counters.Meetings++
	}
}

// mayAdopt stops the replica rather than let it forget a committed entry.
func (r *Replica) mayAdopt(next *view.View) bool {
	if r.view.Abandons(next) {
		r.fail(ErrAbandoned)
	}
	return r.out.Err == nil
}

// enter has each part forget all that held only within the view before.
func (r *Replica) enter(next view.View) {
	r.logs.Enter(next.Ballot, next.Base, r.view.Installed())
	r.view.Enter(next)
	r.fresh.Enter(next.Start)
	r.sender.Enter()
	r.seal.secret = next.Secret
	r.peers.SetClusterID(r.seal.lineage())
	for s := range (r.others() &^ r.peers.Foreign()).All() {
		r.logs.Count(s, r.peers.Of(s).Votes())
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
