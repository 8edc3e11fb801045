package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
)

// commitment counts votes in the current epoch. An entry is committed once two
// sites have witnessed it: each synced it while live in that epoch.
type commitment struct {
	witnessed mesh.Vector             // in the last epoch that this process installed, though it may have adopted a later
	votes     [mesh.Sites]mesh.Vector // the others' witnessed
	voted     mesh.Roster             // the others that have installed the epoch
	reported  mesh.Vector             // what others in this epoch know to be committed
	open      bool
	clash     bool // two contents are held under one ID: see witnessing

	carryOn  mesh.Roster // see witnessing
	formerly mesh.Vector // what this process witnessed in the epoch that this one carries on from

	committed mesh.Vector // never beyond the logs
}

// installed reports whether this process's install of the current epoch is on disk.
func (r *Replica) installed() bool {
	return !r.epoch.Ballot.IsZero() && r.syncedCard.Met == r.epoch.Ballot
}

func (r *Replica) live() bool { return r.installed() && r.card.Live() }

// witnessing is the logs for which this process may still vote.
//
// A clash or a move ends its votes until a meeting. So does a promise, with one exception.
// When just two working sites carry on through
// a meeting, each goes on witnessing the pair's own logs. Both stop writing in the epoch when
// they promise, and each promise holds its maker's whole log, so the meeting cannot cut those entries.
func (r *Replica) witnessing() mesh.Roster {
	switch {
	case !r.installed() || r.clash || r.card.Heir || r.gathered():
		return 0
	case r.card.Live():
		return mesh.Everyone
	}
	return r.carryOn
}

// second casts the votes that neither a clash nor a promise forbids: for an entry that one other site logged
// and the third witnessed. The third's promise holds that entry, and has the meeting keep it against any rival.
// Otherwise, if its own site were lost, it could be neither shown nor ruled out until the meeting had ended.
func (r *Replica) second() {
	if !r.installed() || r.gathered() || len(r.skipped) > 1 || !r.card.Live() && r.promises == nil {
		return
	}
	for s := range r.others().All() {
		if witness := r.others().Without(s).First(); r.card.Live() || r.promises.Meeting.Members(r.epoch.Ballot).Has(witness) {
			r.witnessed[s] = max(r.witnessed[s], min(r.durable[s], r.votes[witness][s]))
		}
	}
}

// count takes in a peer's vote. Two votes make a commit only if they were cast in the same epoch.
func (r *Replica) count(site mesh.Site) {
	p := &r.peers[site]
	if p.Epoch == r.epoch.Base && p.Installed && !p.foreign {
		// This site installs first, and its partner's votes from before are still on their way.
		r.reported = r.reported.Join(p.Witnessed.Meet(r.formerly))
	}
	if p.Epoch != r.epoch.Ballot || p.foreign {
		return
	}
	r.reported, r.open = r.reported.Join(p.Committed), r.open || p.Open
	if p.Installed {
		r.votes[site], r.voted = r.votes[site].Join(p.Witnessed), r.voted.With(site)
	}
}

func (r *Replica) commit() {
	for s := range r.witnessing().All() {
		r.witnessed[s] = max(r.witnessed[s], r.durable[s])
	}
	r.second()
	votes, voted := r.votes, r.voted
	if r.installed() {
		votes[r.config.Site], voted = r.witnessed, voted.With(r.config.Site)
	}
	r.open = r.open || voted.Len() >= 2
	byTwo := votes[0].Meet(votes[1]).Join(votes[0].Meet(votes[2])).Join(votes[1].Meet(votes[2]))
	r.committed = r.committed.Join(byTwo.Join(r.reported).Meet(r.logs.held()))
}
