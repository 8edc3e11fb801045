package view

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Handoff is all that an incarnation must not forget when its shard moves to another node of its site.
//
// The old replica stops for good, and gives this to one learner, its successor. The successor is then the same
// incarnation on another disk. It has forgotten nothing, so it is a quorum with either other site,
// and to them the move is only a pause.
//
// Until its first view change, which registers its disk, a successor does not write, and casts only late votes.
type Handoff struct {
	Votes           Votes
	State           State // zero if there is nothing to hand over but the votes
	View            View
	Held, Committed mesh.Vector

	// The Machine neither fills in nor reads these.
	Serial  uint64         // of the incarnation's last progress
	Decided uint64         // the place of its last decision in its site's log
	Runs    []shardlog.Run // the end of its logs
}

// isInheritable is false of a pledged incarnation. Its neighbour may have claimed the shard from a host whose disk hangs, and which
// forgets that claim in a reboot. A successor needs no attesters, so it would be a second partner for the other voter.
func (s *State) isInheritable() bool { return !s.Installed.IsZero() && s.Pledge == 0 }

// succession is a promoted learner's side of a handoff.
type succession struct {
	votes      Votes    // the predecessor's, which speak for the site even if this replica never succeeds it
	pending    *Handoff // waits for the logs here to reach its own
	promotedAt mesh.Moment
}

// Leave ends the incarnation, and nothing else may be called after it.
// If the replica has failed, or has never installed a view, there is nothing to hand over but the votes.
func (m *Machine) Leave(failed bool) Handoff {
	if failed || m.state.Installed.IsZero() {
		return Handoff{Votes: m.votes()}
	}
	return Handoff{Votes: m.votes(), State: m.state, View: m.current, Held: m.config.Logs.Held(), Committed: m.config.Logs.Committed()}
}

// Promote lets a learner speak for its site. With an empty handoff it is a new incarnation like any other.
func (m *Machine) Promote(h *Handoff) {
	m.succession = succession{votes: h.Votes, pending: h, promotedAt: m.now()}
	m.HeardOf(&h.View)
}

// Succeed ends a promoted replica's time as a learner, once its logs have all that its predecessor's had, or it has
// waited too long for that. It returns the handoff if this replica has just become its predecessor's incarnation.
// The caller must then take over the vote, and what is known to be committed. Call it in every cycle.
func (m *Machine) Succeed() *Handoff {
	h := m.succession.pending
	if h == nil {
		return nil
	}
	possible := m.learner && h.State.isInheritable()
	succeeds := possible && m.holdsAllOf(h)
	if possible && !succeeds && m.since(m.succession.promotedAt) < m.successionPatience() {
		return nil
	}
	m.succession.pending, m.learner = nil, false
	if !succeeds {
		return nil
	}
	// The state reaches the disk with the logs, and nobody is shown it before.
	m.state.inherit(&h.State)
	m.state.Sightings[m.config.Site] = Sighting{m.state.Location, m.state.DiskInstalled}
	m.change.skipped = h.Votes.Skipped
	m.save(nil)
	return h
}

// successionPatience is short only if a new incarnation could go on, which needs both other sites.
func (m *Machine) successionPatience() time.Duration {
	if m.config.Health.Heard() == m.otherSites() {
		return m.silence()
	}
	return m.dropAfter()
}

func (m *Machine) holdsAllOf(h *Handoff) bool {
	if h.View.Ballot == m.current.Ballot {
		return m.config.Logs.Held().Includes(h.Held)
	}
	// But for an override, a later view starts with all that an earlier one has committed, or ever can.
	return h.View.Ballot.Less(m.current.Ballot) && !h.View.Ballot.Less(m.current.Override)
}

// votes is what this site has voted for, as far as this incarnation knows.
func (m *Machine) votes() Votes {
	votes := Votes{View: m.state.Installed, Voted: m.config.Logs.Voted(), Counted: m.config.Logs.KnownCommitted()[m.config.Site]}
	if votes.View.IsZero() {
		votes = m.succession.votes
	}
	votes.Skipped = slices.Concat(votes.Skipped, m.change.skipped)
	return votes
}
