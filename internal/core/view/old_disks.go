package view

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file finds out when two disks have gone back beside a site that may have missed what they held (rule 10).

// Restart is what an incarnation shows until it has installed a view.
type Restart struct {
	Found   mesh.Vector // what the logs on its disk held when it began
	Seconds uint64      // for which it has been its site's replica, at least
}

// LastHeard is what an incarnation that has kept running shows once it has lost touch with its view: see outOfTouch.
type LastHeard struct {
	Members mesh.SiteSet
	Votes   [mesh.Sites]mesh.Vector
}

func (s *State) inTouch() bool { return !s.Installed.IsZero() && s.LastHeard.Members == 0 }

// wentBack reports whether a restarted replica's disk lacks a promise or a vote that another site had from it.
func (s *State) wentBack(site mesh.Site, other *State) bool {
	if !s.Installed.IsZero() || !other.LastHeard.Members.Has(site) {
		return false
	}
	sameView := s.DiskInstalled == other.View && s.View == other.View
	return s.Promised.Less(other.View) || sameView && !s.Restart.Found.Includes(other.LastHeard.Votes[site])
}

// MarkOld notes that the disk is an old copy, which may lack entries that its site has voted for.
func (h *HardState) MarkOld() { h.Old, h.Rejoined = true, Ballot{} }

// mayLackVotes reports whether a disk is marked as old, and the given view is too early to make up for that.
// A view that was proposed after the disk came back starts with all that its site had helped to commit.
func (h *HardState) mayLackVotes(view Ballot) bool {
	return h.Old && (h.Rejoined.IsZero() || view.Less(h.Rejoined))
}

// lostDisks is the participants on blank disks, or on disks that others have taken the place of.
func (p *Proposal) lostDisks(r *request) (lost mesh.SiteSet) {
	for s := range p.Members.All() {
		state := &r.states[s]
		if !state.Whole || p.supplanted(s, state, r.newest()) && !r.restoresEverySite() {
			lost = lost.With(s)
		}
	}
	return lost
}

// badDisks is the participants whose disks are lost, or known to be old.
func (p *Proposal) badDisks(r *request) mesh.SiteSet {
	bad := p.lostDisks(r)
	if r.restoresEverySite() {
		return bad
	}
	for s := range p.Members.All() {
		old := r.states[s].mayLackVotes(r.newest().View)
		for other := range p.Members.Without(s).All() {
			old = old || r.states[s].wentBack(s, &r.states[other])
		}
		if !r.states[s].Installed.IsZero() {
			bad = bad.Without(s) // It has forgotten nothing, though it may have moved.
		} else if old {
			bad = bad.With(s)
		}
	}
	return bad
}

// mayMissEdits reports whether two sites are known to be on bad disks, and may have committed entries that the third never heard of.
func (p *Proposal) mayMissEdits(r *request) bool {
	bad := p.badDisks(r)
	if bad.Len() != 2 || p.Members != mesh.Everyone {
		return bad.Len() >= 2
	}
	third := (mesh.Everyone &^ bad).First()
	votedForAll := p.Voters.Sites.Len() == 2 && p.Voters.Sites.Has(third)
	return !votedForAll && !r.states[third].inTouch()
}

// BadDisks is the sites that are known to be on blank or old disks, as far as their last answers show.
func (m *Machine) BadDisks() mesh.SiteSet {
	r := m.request(m.config.Health.Heard().With(m.config.Site))
	return r.merged().badDisks(r)
}

// withWhatItKnows completes one of this incarnation's states with its Restart or its LastHeard.
func (m *Machine) withWhatItKnows(state State) State {
	switch {
	case m.learner:
	case state.Installed.IsZero():
		age := min(m.since(m.started), m.since(m.succession.promotedAt))
		state.Restart = Restart{m.found, uint64(age / time.Second)}
	case m.outOfTouch():
		state.LastHeard.Members = m.current.Members
		for s := range m.otherSites().All() {
			state.LastHeard.Votes[s] = m.config.Logs.VoteOf(s)
		}
	}
	return state
}

// outOfTouch reports whether the other two sites may have worked unheard for as long as it takes to retire this one.
// They have committed nothing since the first of them restarted, if it has installed no view since.
//
// A shorter time is let pass, though they may have committed entries in it: journal/bugs/known-22.md says why.
func (m *Machine) outOfTouch() bool {
	var stopped time.Duration
	for s := range m.config.Health.Heard().All() {
		stopped = max(stopped, time.Duration(m.others[s].state.Restart.Seconds)*time.Second)
	}
	return m.since(m.inTouchAt)-stopped >= m.config.RetireAfter
}

// noteTouch takes in what another site's answer shows of this replica's place in the view, and of its disk.
func (m *Machine) noteTouch(theirs *State, sentAt mesh.Instant) {
	if theirs.active() && theirs.View == m.current.Ballot && m.since(mesh.At(sentAt)) < m.since(m.inTouchAt) {
		m.inTouchAt = mesh.At(sentAt)
	}
	if !m.state.Installed.IsZero() || !m.state.Whole || m.change.promises != nil || m.state.Old && m.state.Rejoined.IsZero() {
		return
	}
	// Catching up hides that the disk went back, so that is written down for the next incarnation.
	if own := m.withWhatItKnows(m.state); own.wentBack(m.config.Site, theirs) {
		m.state.MarkOld()
		m.save(nil)
	}
}
