package replica

import "quillmesh.dev/quillmesh/internal/mesh"

// When a site hears the third one late or not at all, its partner passes on the third's entries
// as they come. Fetching would bring them too, but a round trip later each time, and meanwhile the
// partner's own entries, which have seen them, could not be applied. The partner starts as soon as it
// misses the third itself: if that has failed, its last entries wait for the other's vote.

// relayPromises sends a participant the third's promise, which it may not get in time to install with the others.
func (r *Replica) relayPromises() {
	p := r.promises
	if p == nil || !p.Complete() || p.From != mesh.Everyone {
		return
	}
	for s := range (r.hears &^ r.briefed).All() {
		peer, third := &r.peers[s], r.others().Without(s).First()
		if !peer.Timely.Has(third) && peer.Epoch.Less(p.Meeting.Ballot) {
			r.briefed = r.briefed.With(s)
			r.tell(mesh.RosterOf(s), &promise{*p})
		}
	}
}

// unrelayed takes those of the third site's entries that are now to go to a peer.
func (r *Replica) unrelayed(to mesh.Site) []run {
	third, p := r.others().Without(to).First(), &r.peers[to]
	l := &r.logs[third]
	inStep := p.CaughtUp && (p.Epoch == r.epoch.Ballot || p.Epoch == r.epoch.Base)
	if (p.Timely & r.timely()).Has(third) || !p.Timely.Has(r.config.Site) || !inStep {
		r.relayed[to] = 0
		return nil
	}
	after := max(r.relayed[to], p.Held[third], l.trimmed)
	if after >= l.held() || r.waits(false) {
		return nil
	}
	r.relayed[to] = l.held()
	return []run{l.run(third, after, l.held(), unlimited)}
}
