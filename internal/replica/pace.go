package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// pacing tells urgent work from the rest. An acknowledgement waits only for the quickest witness,
// so that one is sent entries, syncs them and answers at once. Every other sync and message serves
// only to show edits elsewhere, and is gathered for a beat. None of this bears on safety.
type pacing struct {
	gathering bool // this Ready does only what is urgent
	beatAt    mesh.Instant
	awaited   mesh.Vector // the entries whose sites wait for this one's vote

	lastVote mesh.Vector              // each site's, on this one's entries
	voteDue  [mesh.Sites]mesh.Instant // after which its next is overdue
	alarmed  bool
}

// overdueBeats without a new vote, when one is expected, are taken for the start of a failure.
const overdueBeats = 3

func (r *Replica) pace(tick bool) {
	r.noteVotes()
	steady := r.live() && r.open && !r.installing && len(r.orders) == 0 && !r.alarmed
	if r.gathering = steady && !tick && r.clock.Now < r.beatAt; !r.gathering {
		r.beatAt = r.after(r.config.Tuning.Beat)
	}
}

// noteVotes raises the alarm while the quickest witness is overdue. If it has failed, the other two
// sites now wait for each other, and each learns so about when the first such entries reach it.
// A false alarm costs a few syncs.
func (r *Replica) noteVotes() {
	r.alarmed = false
	for s := range r.others().All() {
		vote := r.votes[s][r.config.Site]
		if vote != r.lastVote[s] {
			r.lastVote[s], r.voteDue[s] = vote, r.clock.Now.Add(overdueBeats*r.config.Tuning.Beat)
		}
		r.alarmed = r.alarmed || vote < r.pushed[s] && r.clock.Now > r.voteDue[s] && r.leads(s)
	}
}

// after is the end of a pause, which is cut to a small share of the round trip on fast links.
func (r *Replica) after(pause time.Duration) mesh.Instant {
	for s := range r.hears.All() {
		pause = min(pause, r.peers[s].roundTrip/8)
	}
	return r.clock.Now.Add(pause)
}

// waits reports whether work is put off to the beat, and if so asks to be woken then.
func (r *Replica) waits(urgent bool) bool {
	if urgent || !r.gathering {
		return false
	}
	r.wakeAt(r.beatAt)
	return true
}

func (r *Replica) wakeAt(at mesh.Instant) { r.out.Wake = min(r.out.Wake, at.Sub(r.clock.Now)) }

// leads reports whether no other site has witnessed more of this one's entries. If the
// nearest site fails or its disk slows, the third overtakes it within a round trip.
func (r *Replica) leads(site mesh.Site) bool {
	own, third := r.config.Site, r.others().Without(site).First()
	return !r.hears.Has(third) || r.votes[site][own] >= r.votes[third][own]
}

// reliesOn reports whether acknowledgements may be waiting for a site's vote.
func (r *Replica) reliesOn(site mesh.Site) bool { return r.alarmed || r.leads(site) }

// expectVote notes that entries are about to go to a site. If it owes no vote yet, the next takes a round trip.
func (r *Replica) expectVote(site mesh.Site) {
	if r.votes[site][r.config.Site] >= r.pushed[site] {
		r.voteDue[site] = r.clock.Now.Add(r.peers[site].roundTrip + overdueBeats*r.config.Tuning.Beat)
	}
}

// mayPush reports whether a site is to get this one's new entries now.
func (r *Replica) mayPush(site mesh.Site) bool { return !r.waits(r.reliesOn(site)) }

// owes reports whether a site waits for a vote that it has not been told of.
func (r *Replica) owes(site mesh.Site) bool {
	return r.told[site].Witnessed[site] < min(r.witnessed[site], r.awaited[site])
}
