package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
)

// commitment counts votes in the current epoch. An entry is committed once two
// sites have witnessed it: each synced it while live in that epoch.
type commitment struct {
	witnessed mesh.Vector
	votes     [mesh.Sites]mesh.Vector // the others' witnessed
	voted     mesh.Roster             // the others that have installed the epoch
	reported  mesh.Vector             // what others in this epoch know to be committed
	open      bool
	clash     bool // two contents are held under one ID, so nothing more is witnessed until a meeting

	committed mesh.Vector // never beyond the logs
}

// installed reports whether this process's install of the current epoch is on disk.
func (r *Replica) installed() bool {
	return !r.epoch.Ballot.IsZero() && r.syncedCard.Met == r.epoch.Ballot
}

func (r *Replica) live() bool { return r.installed() && r.card.Live() }

// count takes in a peer's vote. Votes from other epochs say nothing about this one's logs.
func (r *Replica) count(site mesh.Site) {
	p := &r.peers[site]
	if p.Epoch != r.epoch.Ballot || p.foreign {
		return
	}
	r.reported, r.open = r.reported.Join(p.Committed), r.open || p.Open
	if p.Installed {
		r.votes[site], r.voted = r.votes[site].Join(p.Witnessed), r.voted.With(site)
	}
}

func (r *Replica) commit() {
	if r.live() && !r.clash {
		r.witnessed = r.witnessed.Join(r.durable)
	}
	votes, voted := r.votes, r.voted
	if r.installed() {
		votes[r.config.Site], voted = r.witnessed, voted.With(r.config.Site)
	}
	r.open = r.open || voted.Len() >= 2
	byTwo := votes[0].Meet(votes[1]).Join(votes[0].Meet(votes[2])).Join(votes[1].Meet(votes[2]))
	r.committed = r.committed.Join(byTwo.Join(r.reported).Meet(r.logs.held()))
}
