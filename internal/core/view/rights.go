package view

import "quillmesh.dev/quillmesh/internal/mesh"

// Learner reports whether the replica is only copying the shard.
func (m *Machine) Learner() bool { return m.learner }

// LastInstalled is the last view that this incarnation installed, though that may not be on disk yet.
func (m *Machine) LastInstalled() Ballot { return m.state.Installed }

// Promised is the highest ballot that this replica has promised.
func (m *Machine) Promised() Ballot { return m.state.Promised }

// PromisedLater reports whether this replica has promised a later ballot than that of its current view.
func (m *Machine) PromisedLater() bool { return m.current.Ballot.Less(m.state.Promised) }

// Installed reports whether this incarnation has installed the current view, and that is on disk.
func (m *Machine) Installed() bool {
	return !m.current.Ballot.IsZero() && m.synced.Installed == m.current.Ballot
}

// Active reports whether it has also promised nothing since (rule 2).
func (m *Machine) Active() bool { return m.Installed() && m.state.active() }

// MayWrite reports whether the view lets this site append to its log.
func (m *Machine) MayWrite() bool { return m.Active() && !m.state.Successor && m.config.Logs.Open() }

// NoteConflict says that the logs hold two contents under one ID. This site then stops voting, so that
// it never votes for both, and proposes a view change, which keeps only one.
func (m *Machine) NoteConflict() { m.conflict = true }

// Conflict reports whether NoteConflict was called in the current view.
func (m *Machine) Conflict() bool { return m.conflict }

// MayVote is the logs for whose entries this site may vote now.
//
// An ID conflict or a handoff ends its votes until the next view. So does a promise, with one exception.
// When exactly two working sites go through a view change, each continues to vote in those two sites' logs.
// Both stop writing when they promise, and each promise covers its maker's whole log,
// so the view change cannot cut those entries. Acknowledgements then need not wait for it.
func (m *Machine) MayVote() mesh.SiteSet {
	switch {
	case !m.Installed() || m.AllPromised():
		return 0
	case m.conflict || m.state.Successor:
		return 0
	case m.state.active():
		return mesh.Everyone
	}
	return m.change.continues
}

// MayBack reports whether this site may vote for all that its logs hold, once that is on disk with its state.
func (m *Machine) MayBack() bool { return m.state.working() && !m.conflict }

// Witnesses is the other sites whose votes this one may still act on, in a view that it has installed.
//
// A promise tells all that this site has learnt from the votes of a site that does not take part, so it must learn no more.
// That holds for every promise since the install, because a view change that was given up here may have ended elsewhere.
func (m *Machine) Witnesses() mesh.SiteSet {
	switch {
	case !m.Installed():
		return 0
	case m.state.active():
		return m.otherSites()
	}
	return m.change.witnesses
}

// MayVoteAfter is the sites whose votes this one may repeat, even when MayVote says no: see shardlog.Logs.VoteLate.
//
// The first voter's promise will hold the entry, and have the view change keep it against any rival, so a late vote
// decides nothing new. Without it, the last entries of a lost site could be neither shown nor ruled out until the next view.
func (m *Machine) MayVoteAfter() mesh.SiteSet {
	if m.AllPromised() {
		return 0
	}
	return m.Witnesses()
}
