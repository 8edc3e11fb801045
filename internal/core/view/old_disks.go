package view

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file finds out when two disks have gone back beside a site that may have missed what they held (rule 10).

// LastHeard is the votes that a running incarnation has had from the other members of its view.
type LastHeard struct {
	Members mesh.SiteSet
	Votes   [mesh.Sites]mesh.Vector
}

// wentBack reports whether a restarted replica's disk lacks a promise or a vote that another site had from it.
func (s *State) wentBack(site mesh.Site, other *State) bool {
	if !s.Installed.IsZero() || !other.LastHeard.Members.Has(site) {
		return false
	}
	sameView := s.DiskInstalled == other.View && s.View == other.View
	return s.Promised.Less(other.View) || sameView && !s.Found.Includes(other.LastHeard.Votes[site])
}

// MarkOld notes that the disk is an old copy, which may lack entries that its site has voted for.
func (h *HardState) MarkOld() { h.Old, h.Rejoined = true, Ballot{} }

// IsMarkedOld reports whether it has promised nothing since MarkOld.
func (h *HardState) IsMarkedOld() bool { return h.Old && h.Rejoined.IsZero() }

// MarkRestored is MarkOld on an operator's word, which gives up all that came later if every site is restored.
// Finding out that a disk is old is no such word.
func (h *HardState) MarkRestored() {
	h.MarkOld()
	h.Restored = true
}

// mayLackVotes reports whether a disk is marked as old, and the given view is too early to make up for that.
// A view that was proposed after the disk came back starts with all that its site had helped to commit.
func (h *HardState) mayLackVotes(view Ballot) bool {
	return h.Old && (h.Rejoined.IsZero() || view.Less(h.Rejoined))
}

// hasTakenOver reports whether a site's stand-in was a member of a view that a voter has installed, though it never installed one itself.
// That view began with all that the site had helped to commit, and the site has cast no vote since. So its blank disk stands for no loss.
func (p *Proposal) hasTakenOver(site mesh.Site, r *request) bool {
	standIn := &r.states[site]
	if !standIn.StandsIn || p.Registrations[site].Disk != standIn.Disk {
		return false
	}
	for s := range (p.Members & p.Voters.Sites).Without(site).All() {
		if voter := &r.states[s]; voter.Disks[site] == standIn.Disk && !voter.Installed.IsZero() && voter.Installed == voter.View {
			return true
		}
	}
	return false
}

// mayMissEdits reports whether two sites are known to be on bad disks, and may have committed entries that the third never heard of.
func (p *Proposal) mayMissEdits(r *request) bool {
	bad := p.standings(r).atMost(Old)
	if bad.Len() != 2 || p.Members != mesh.Everyone {
		return bad.Len() >= 2
	}
	return !p.thirdVotedForAll(bad)
}

// thirdVotedForAll reports whether the site beside a pair is one of two voters.
func (p *Proposal) thirdVotedForAll(pair mesh.SiteSet) bool {
	return p.Voters.Sites.Len() == 2 && p.Voters.Sites != pair
}

// hasForgottenCommits reports whether all the participants have restarted, and none has entries that a seal showed to be committed.
func (r *request) hasForgottenCommits() bool {
	isFound := func(owed *Owed) bool {
		var found mesh.Vector
		for s := range r.members.All() {
			if state := &r.states[s]; !state.Installed.IsZero() || owed.View.Less(state.View) {
				return true
			} else if state.DiskInstalled == owed.View {
				found = found.Join(state.Found)
			}
		}
		return found.Includes(owed.Held)
	}
	return !r.restoresEverySite() && slices.ContainsFunc(r.states[:], func(s State) bool { return !isFound(&s.Forgotten) })
}

// BadDisks is the sites that are known to be on blank or old disks, as far as their last answers show.
func (m *Machine) BadDisks() mesh.SiteSet {
	r := m.request(m.config.Health.Heard().With(m.config.Site))
	return r.merged().standings(r).atMost(Old)
}

// withWhatItKnows completes one of this incarnation's states with its Found or its LastHeard.
func (m *Machine) withWhatItKnows(state State) State {
	if state.Installed.IsZero() {
		state.Found = m.found
		return state
	}
	state.LastHeard.Members = m.current.Members & m.otherSites()
	for s := range state.LastHeard.Members.All() {
		state.LastHeard.Votes[s] = m.config.Logs.VoteOf(s)
	}
	return state
}

// noteOldDisk takes in what another site's answer shows of this replica's disk.
func (m *Machine) noteOldDisk(theirs *State) {
	if !m.state.Installed.IsZero() || !m.state.Whole || m.change.promises != nil || m.state.IsMarkedOld() {
		return
	}
	// Catching up hides that the disk went back, so that is written down for the next incarnation.
	if own := m.withWhatItKnows(m.state); own.wentBack(m.config.Site, theirs) {
		m.state.MarkOld()
		m.save(nil)
	}
}
