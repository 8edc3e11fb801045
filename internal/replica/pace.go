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
	pushAt    mesh.Instant // before which even urgent entries are gathered
	awaited   mesh.Vector  // the entries whose sites wait for this one's vote
}

func (r *Replica) pace(tick bool) {
	steady := r.live() && r.open && !r.installing && len(r.orders) == 0
	if r.gathering = steady && !tick && r.clock.Now < r.beatAt; !r.gathering {
		r.beatAt = r.after(r.config.Tuning.Beat)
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

// reliesOn reports whether no other site has witnessed more of this one's entries. If the
// nearest site fails or its disk slows, the third overtakes it within a round trip.
func (r *Replica) reliesOn(site mesh.Site) bool {
	own, third := r.config.Site, r.others().Without(site).First()
	return !r.hears.Has(third) || r.votes[site][own] >= r.votes[third][own]
}

// mayPush reports whether a site is to get this one's new entries now.
func (r *Replica) mayPush(site mesh.Site) bool {
	if !r.reliesOn(site) {
		return !r.waits(false)
	}
	if r.gathering && r.clock.Now < r.pushAt {
		r.wakeAt(r.pushAt)
		return false
	}
	return true
}

// owes reports whether a site waits for a vote that it has not been told of.
func (r *Replica) owes(site mesh.Site) bool {
	return r.told[site].Witnessed[site] < min(r.witnessed[site], r.awaited[site])
}
