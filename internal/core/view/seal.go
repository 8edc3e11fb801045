package view

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Seal is what an incarnation knows that its disk does not. Its node keeps it in memory that outlives the process.
// The next process has it only together with the disk as it was left, and so has forgotten nothing.
// It resumes the incarnation, as its own successor: see Handoff. The zero Seal resumes nothing.
type Seal struct {
	Incarnation uint64
	Installed   Ballot
	Timeline    Timeline    // of CommittedIn
	Voted       mesh.Vector // in Installed
	Committed   mesh.Vector // it may have shown these before its own disk had them
	CommittedIn Ballot

	Serial, Decided uint64 // as in a Handoff
}

// MarkOldCopy marks a disk that has been found in the place of the seal's own.
func (s Seal) MarkOldCopy(h *HardState) {
	h.MarkOld()
	h.Forgotten = Owed{s.CommittedIn, s.Timeline, s.Committed}
}

// resumption is a seal that has been neither taken up nor refused. Meanwhile the replica is a learner.
type resumption struct {
	seal    *Seal
	heardAt mesh.Moment // when another site first answered
}

// KeptRunning reports whether the process that installed the incarnation's last view still runs, or has handed it off.
func (s *State) KeptRunning() bool { return !s.Installed.IsZero() && s.Resumed == 0 }

// UpdateSeal brings a seal up to date, but for Serial and Decided. Call it at the end of every cycle, unless Resuming.
func (m *Machine) UpdateSeal(s *Seal) {
	if m.state.Installed == m.synced.Installed {
		s.Incarnation, s.Installed, s.Voted = m.state.Incarnation, m.state.Installed, m.config.Logs.Voted()
	} else if s.Installed != m.synced.Installed {
		s.Installed = Ballot{} // The next install has already reset the vote that goes with the one on disk.
	}
	if committed := m.config.Logs.Committed(); committed != s.Committed {
		s.Committed, s.CommittedIn, s.Timeline = committed, m.current.Ballot, m.current.Timeline
	}
}

// Offer gives a new Machine the seal that was found beside its disk.
func (m *Machine) Offer(s Seal) {
	registered := m.state.Registrations[m.config.Site].Incarnation == s.Incarnation
	if !m.learner && !s.Installed.IsZero() && registered {
		m.learner, m.resumption.seal = true, &s
	}
}

// Resuming reports whether a seal was offered, and Resume has not yet decided.
func (m *Machine) Resuming() bool { return m.resumption.seal != nil }

// Resume is Succeed for a replica that is Resuming. It decides once it hears another site, and holds all that the incarnation had shown.
// ClockBehind says that this site's clock is behind another's, as it is when a machine has been put back to a snapshot of its memory.
func (m *Machine) Resume(clockBehind bool) *Handoff {
	r, s := &m.resumption, m.resumption.seal
	if m.config.Health.Heard() == 0 {
		return nil
	}
	if r.heardAt.IsZero() {
		r.heardAt = m.now()
	}
	h := &Handoff{
		Votes: Votes{View: s.Installed, Voted: s.Voted}, View: View{Ballot: s.CommittedIn}, Held: s.Committed, Committed: s.Committed,
		Serial: s.Serial, Decided: s.Decided,
	}
	if clockBehind || m.state.Old || m.outlived(s) || m.since(r.heardAt) >= m.config.DropAfter {
		r.seal, m.learner = nil, false
		return nil
	}
	if !m.holdsAllOf(h) {
		return nil
	}
	r.seal, m.learner = nil, false
	// Nothing is saved: the hard state is the incarnation's own, and a learner's is on disk.
	m.state.resume(s)
	m.synced.resume(s)
	for i := range m.saves {
		m.saves[i].state.resume(s)
	}
	return h
}

// resume keeps the ID that this process drew, so that it is told from the others that have run the incarnation.
func (s *State) resume(seal *Seal) {
	s.Resumed, s.Successor = s.Incarnation, true
	s.Incarnation, s.Installed = seal.Incarnation, seal.Installed
}

// outlived reports whether the sealed incarnation would only be fenced, or its history may have been wound back.
func (m *Machine) outlived(s *Seal) bool {
	sealed := m.state
	sealed.resume(s)
	for site := range m.config.Health.Heard().All() {
		theirs := &m.others[site].state
		if sealed.replaced(m.config.Site, theirs) || !theirs.View.IsZero() && !theirs.SharesTrunk(&sealed) {
			return true
		}
	}
	return m.current.Timeline != s.Timeline
}

// SealBytes is the most that Write takes.
const SealBytes = 160

// Write has a fixed form, since the next build reads it. To change that, change the version in package node/seal.
func (s *Seal) Write(w *wire.Writer) {
	w.Fixed64(s.Incarnation)
	s.Installed.Write(w)
	w.Fixed32(uint32(s.Timeline))
	w.Vector(s.Voted)
	w.Vector(s.Committed)
	s.CommittedIn.Write(w)
	w.Uint(s.Serial)
	w.Uint(s.Decided)
}

func ReadSeal(r *wire.Reader) Seal {
	return Seal{r.Fixed64(), shardlog.ReadBallot(r), Timeline(r.Fixed32()), r.Vector(), r.Vector(), shardlog.ReadBallot(r), r.Uint(), r.Uint()}
}
