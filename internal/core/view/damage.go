package view

import "quillmesh.dev/quillmesh/internal/mesh"

// Owed is how far a disk's logs reached when damage took them. The disk counts as lost (rule 10) until it has
// fetched as much again. It then holds all that its site has voted for, just as if it had restarted undamaged and caught up.
type Owed struct {
	View     Ballot
	Timeline Timeline
	Held     mesh.Vector
}

// WithoutLogs is the hard state of a disk that has lost its logs, which held so much of the given view.
// Like a blank one, it knows of no registrations or voters: without its view, nobody could tell which timeline those are from.
func (h HardState) WithoutLogs(last *View, held mesh.Vector) HardState {
	h.Whole, h.Owed = false, Owed{last.Ballot, last.Timeline, held.Join(last.Start)}
	h.Registrations, h.Voters, h.Pledge, h.HeardErased = [mesh.Sites]Registration{}, Voters{}, 0, false
	return h
}

func (m *Machine) regainWhatIsOwed() {
	owed := &m.state.Owed
	if owed.View.IsZero() || owed.Timeline != m.current.Timeline || !m.hearsAFullCopy() {
		return
	}
	// A later view of the same timeline starts with all that an earlier one has committed.
	if owed.View.Less(m.current.Ballot) || owed.View == m.current.Ballot && m.config.Logs.Held().Includes(owed.Held) {
		m.state.Whole, m.state.Owed = true, Owed{}
		m.save(nil)
	}
}

// hearsAFullCopy reports whether the history and the dedup records, which the logs do not bring, can be had again too.
func (m *Machine) hearsAFullCopy() bool {
	for s := range m.config.Health.Heard().All() {
		if m.config.Peers.Of(s).Sound {
			return true
		}
	}
	return false
}
