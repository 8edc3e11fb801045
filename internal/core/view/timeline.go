package view

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file keeps apart histories that have forked (rule 13). Entries are named only by their places in the logs,
// and after a fork both histories use the same places for different entries.

// Timeline names a stretch of history. A new one begins wherever committed entries may have been lost:
// at an override, and when two sites start afresh, since both their disks may be old copies. See also mayForgetAView and replacesAVoter.
type Timeline uint32

func (p *Proposal) beginsTimeline() bool { return p.Override || p.comingFrom(Ballot{}).Len() >= 2 }

// mayForgetAView reports whether a replica has resumed while pledged to a partner that has started afresh.
// Its seal may be on a machine that its site had left, and its partner's disk may be old. Then no participant knows
// of the views that the two sites formed meanwhile, whose ballots may be the higher, so this view begins a timeline too.
// All participants must come to the same view, so the rule is off beside one whose build lacks it.
func (p *Promises) mayForgetAView() bool {
	afresh, may := p.Proposal.comingFrom(Ballot{}), false
	for s, promise := range p.Of {
		if !promise.TellsResumed {
			return false
		}
		may = may || promise.Resumed && p.Proposal.Fingerprints[s].Pledge&afresh != 0
	}
	return may
}

// Fork is where a view's history left an earlier timeline.
type Fork struct {
	From Timeline
	Base Ballot      // the last view of that timeline which this history descends from
	Kept mesh.Vector // how much of that view's logs it carried on

	IsBranch bool // the next timeline is: see branches.go.
}

// maxForks bounds a view's size, even if two sites restart together for ever.
const maxForks = 256

// forkFrom begins a timeline in v, which follows base.
func (v *View) forkFrom(base *View, timeline Timeline, isBranch bool) {
	v.Timeline = timeline
	if !base.Ballot.IsZero() {
		latest := base.Forks[max(0, len(base.Forks)+1-maxForks):]
		v.Forks = slices.Concat(latest, []Fork{{base.Timeline, base.Ballot, v.Start, isBranch}})
	}
}

// leaves finds where v's history left a timeline.
func (v *View) leaves(timeline Timeline) (Fork, bool) {
	i := slices.IndexFunc(v.Forks, func(f Fork) bool { return f.From == timeline })
	if i < 0 {
		return Fork{}, false
	}
	return v.Forks[i], true
}

// Follows reports whether v's history came to one timeline no earlier than to another.
func (v *View) Follows(later, earlier Timeline) bool {
	place := func(timeline Timeline) int {
		if timeline == v.Timeline {
			return len(v.Forks)
		}
		return slices.IndexFunc(v.Forks, func(f Fork) bool { return f.From == timeline })
	}
	return place(earlier) >= 0 && place(later) >= place(earlier)
}

// KeptOf is how much of the logs v's history has carried on ever since it left a timeline.
func (v *View) KeptOf(timeline Timeline) (kept mesh.Vector, left bool) {
	for _, f := range v.Forks {
		if left {
			kept = kept.Meet(f.Kept)
		} else if f.From == timeline {
			kept, left = f.Kept, true
		}
	}
	return kept, left
}

// sharedWith is how many of the entries that are committed in v are the same entries in a later view.
func (v *View) sharedWith(later *View) mesh.Vector {
	shared := later.Start
	if v.Ballot.Less(later.Override) {
		shared = shared.Meet(later.OverrideStart) // The views of an earlier build record no forks.
	}
	if v.Timeline == later.Timeline {
		return shared
	}
	if theirs, ok := later.leaves(v.Timeline); ok && !theirs.Base.Less(v.Ballot) {
		return shared.Meet(theirs.Kept)
	}
	// The later view does not descend from v, and so has nothing that was written in it. Find the last timeline that both were on.
	for _, ours := range slices.Backward(append(slices.Clip(v.Forks), Fork{From: v.Timeline, Base: v.Base, Kept: v.Start})) {
		theirs, ok := later.leaves(ours.From)
		switch {
		case ours.From == later.Timeline:
			return shared.Meet(ours.Kept)
		case ok && theirs.Base.Less(ours.Base):
			return mesh.Vector{} // They parted at a view whose start is no longer known.
		case ok:
			return shared.Meet(ours.Kept).Meet(theirs.Kept)
		}
	}
	if len(later.Forks) > 0 {
		return shared.Meet(later.Forks[0].Kept) // v is older than all that the later view remembers.
	}
	return shared
}

// outvoted reports whether a restarted replica's disk is from a timeline that was given up, although its view has the highest ballot.
// A trunk begins only with all three sites, unless by an override. So a replica that has kept running would have promised it.
func outvoted(restarted, a, b *State) bool {
	if !restarted.Installed.IsZero() || !a.SharesTrunk(b) || a.SharesTrunk(restarted) || b.SharesTrunk(restarted) {
		return false
	}
	neverJoined := func(s *State) bool { return s.View.Less(restarted.View) && s.Promised.Less(restarted.View) }
	oneKeptRunning := !a.Installed.IsZero() || !b.Installed.IsZero()
	return oneKeptRunning && neverJoined(a) && neverJoined(b)
}

// Outvoted is the other site, if any, whose disk is from a timeline that was given up. Nothing that it says may be believed.
func (m *Machine) Outvoted() (sites mesh.SiteSet) {
	for s := range m.otherSites().All() {
		if outvoted(&m.others[s].state, &m.state, &m.others[mesh.Third(m.config.Site, s)].state) {
			sites = sites.With(s)
		}
	}
	return sites
}

// mayBeFromAnotherHistory reports whether a site's registrations may have been given up with its timeline, and so must fence nobody.
func (m *Machine) mayBeFromAnotherHistory(site mesh.Site, state *State) bool {
	onEarlierTimeline := !state.View.IsZero() && state.View.Less(m.current.Ballot) && !state.SharesTrunk(&m.state)
	return state.Installed.IsZero() && onEarlierTimeline || m.Outvoted().Has(site)
}

func (m *Machine) isOutvoted() bool {
	first, second := m.bothOthers()
	return outvoted(&m.state, &first.state, &second.state)
}

// isOutvotedByPartner is isOutvoted for a view of two. One site's word is enough to hold that back, since no disk is
// given up. The partner would end its own view by promising, and could never enter one that follows this disk's.
func (m *Machine) isOutvotedByPartner(sites mesh.SiteSet) bool {
	if sites.Len() != 2 {
		return false
	}
	partner := &m.others[sites.Without(m.config.Site).First()].state
	return outvoted(&m.state, partner, partner)
}

func (m *Machine) bothOthers() (first, second *otherSite) {
	s := m.otherSites().First()
	return &m.others[s], &m.others[mesh.Third(m.config.Site, s)]
}

// Abandons reports whether a later view has given up entries that are committed here.
// Only an override, or two bad disks at once, can do that. The replica must never enter that view.
func (m *Machine) Abandons(next *View) bool {
	mayUndoErasure := m.state.HeardErased && !next.sharesTrunk(&m.current) && !m.mayHaveBegunTimeline()
	return mayUndoErasure || m.dropsCommitted(next)
}

func (m *Machine) dropsCommitted(next *View) bool {
	return next.leapsOver(m.current.Ballot) || m.mayLackLeapOver(next) || !m.current.sharedWith(next).Includes(m.mayBeCommitted(next))
}

// OnlyErasedAhead reports whether all that keeps this replica out of the later view is an erasure which that may have undone.
// Its disk then has nothing that the view lacks, and need not be kept.
func (m *Machine) OnlyErasedAhead() bool { return m.Diverged() && !m.dropsCommitted(m.later) }

// NoteHeardErased records that the disk is about to lose a document whose erasure its logs may lack.
func (m *Machine) NoteHeardErased() {
	if !m.state.HeardErased {
		m.state.HeardErased = true
		m.save(nil)
	}
}

// mayHaveBegunTimeline goes by the voters, which every view change that begins a trunk renews.
func (m *Machine) mayHaveBegunTimeline() bool { return m.current.Ballot.Less(m.state.Voters.Since) }

// mayBeCommitted is the entries here that a later view must keep. A disk does not record its last commits. So after a restart
// any that it holds may have been acknowledged, unless a view change on their own timeline has judged them, or one that this disk took part in.
func (m *Machine) mayBeCommitted(next *View) mesh.Vector {
	own := &m.current
	fork, left := next.leaves(own.Timeline)
	judged := own.sharesTrunk(next) || left && (own.Ballot.Less(fork.Base) || fork.IsBranch && own.Ballot == fork.Base)
	if restarted := m.state.Installed.IsZero() && m.state.DiskInstalled == own.Ballot; restarted && !judged && !m.mayHaveBegunTimeline() {
		if !left && m.wasPassedBy(next) {
			return own.Start.Join(m.config.Logs.Committed()) // What the view began with may have been acknowledged before it.
		}
		return m.config.Logs.Held()
	}
	return m.config.Logs.Committed()
}

// wasPassedBy reports whether both other sites show that they never installed this disk's view, so that nothing was committed in it.
// It is for a later view whose history has never been on this disk's timeline. Only the incarnations that promised a view can install it,
// and those that it registered have gone on in that history instead. A site that has been registered anew may be on an old copy, and proves nothing.
func (m *Machine) wasPassedBy(next *View) bool {
	passedBy := func(site mesh.Site) bool {
		s, own := &m.others[site].state, m.current.Ballot
		registered := s.Registrations[site]
		hasGoneOn := s.DiskInstalled == s.View || s.Incarnation == registered.Incarnation && s.Installed.IsZero()
		return registered.Since == own && own.Less(s.View) && s.Timeline == next.Timeline && hasGoneOn
	}
	first := m.otherSites().First()
	return passedBy(first) && passedBy(mesh.Third(m.config.Site, first))
}

// Abandoned reports whether both other sites have gone on without entries that are committed here. The replica must then stop,
// so that its disk can be kept. One other site's word is not enough, since the disk that was given up may be that site's.
func (m *Machine) Abandoned() bool {
	first, second := m.bothOthers()
	if m.Diverged() {
		// A blank disk only repeats the view that it has copied.
		hasGoneOn := func(s *State) bool { return s.Whole && m.current.Ballot.Less(s.View) }
		bothWork := first.state.active() && second.state.active() && first.state.View == second.state.View
		return hasGoneOn(&first.state) && hasGoneOn(&second.state) && (bothWork || m.later.gaveUp(&m.current))
	}
	askedSince := min(first.askedAt.Instant(), second.askedAt.Instant()) > m.proposer.enteredAt.Instant()
	return askedSince && first.state.active() && second.state.active() && m.isOutvoted()
}

// LeftFor is the trunk of the later view, if its forks prove that it has left this replica's behind. Otherwise it is zero.
func (m *Machine) LeftFor() Timeline {
	if m.later == nil || m.later.sharesTrunk(&m.current) {
		return 0
	}
	if _, left := m.later.leaves(m.current.trunk()); !left {
		return 0
	}
	return m.later.trunk()
}

// gaveUp reports whether v's history has had a trunk or an override that another's has not.
// If not, and they differ, it is v that may have been forgotten, and has the higher ballot only by a fast clock.
func (v *View) gaveUp(other *View) bool {
	return !other.Follows(other.Timeline, v.trunk()) || other.Ballot.Less(v.Override)
}

// Diverged reports whether another site is in a later view that this replica can never enter.
func (m *Machine) Diverged() bool { return m.later != nil && m.Abandons(m.later) }

// forgetDivergedView forgets such a view once no site that is heard is in it, as when its disk has been replaced.
func (m *Machine) forgetDivergedView() {
	if !m.Diverged() {
		return
	}
	for s := range m.config.Health.Heard().All() {
		if m.current.Ballot.Less(m.config.Peers.Of(s).View) {
			return
		}
	}
	m.later = nil
}

// LastStartMS is no earlier than the start of the last process that promised anything on this disk, by its wall clock.
func (h *HardState) LastStartMS() uint64 { return h.Promised.Round % era }

// RestartedTogetherMS is when two of the registered incarnations began a timeline, by their wall clocks, or zero if they did not.
func (h *HardState) RestartedTogetherMS() uint64 {
	for s, registration := range h.Registrations {
		if registration.Since == h.Registrations[(s+1)%mesh.Sites].Since {
			return registration.Since.Round % era
		}
	}
	return 0
}
