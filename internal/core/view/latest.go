package view

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file keeps a site that missed a fork from drawing others back into its history (rule 14).
//
// One of two voters has every acknowledged edit, so its word alone lets a blank or restarted partner go on. But an override
// goes on without a voter, which may never hear of that. So nodes record every fork in the table that they all share.

// Latest is the timeline with the highest ballot in which a node knows a shard to have worked. The zero Latest is of none.
type Latest struct {
	Round    uint64 // of a view that has opened on it
	Timeline Timeline
}

// ErrSuperseded is why the last site that has a shard's data cannot vouch for it.
var ErrSuperseded = errors.New("the other sites have gone on without the only disk that is heard, as they do after an override, so it may lack acknowledged edits: " +
	"start the nodes that held the data since, or run `quillmesh override` to give those edits up")

// Join is the later of two records.
func (l Latest) Join(other Latest) Latest {
	if l.Round < other.Round || l.Round == other.Round && l.Timeline < other.Timeline {
		return other
	}
	return l
}

// With adds what a replica shows whose view has opened. The views of one timeline change the record only once.
func (l Latest) With(open *State) Latest {
	if open.Timeline == l.Timeline {
		return l
	}
	return l.Join(Latest{open.View.Round, open.Timeline})
}

// Supersedes reports whether a replica's history is an earlier one than the record's.
func (l Latest) Supersedes(s *State) bool { return s.Timeline != l.Timeline && s.View.Round < l.Round }

// SetLatest passes on the node's record.
func (m *Machine) SetLatest(l Latest) { m.state.Latest = l }

// latest joins the participants' records.
func (r *request) latest() (l Latest) {
	for s := range r.members.All() {
		l = l.Join(r.states[s].Latest)
	}
	return l
}

// restsOnSupersededSite reports whether a view would carry on an earlier history than the record's, on the word of one site.
// Two sites that vouch for a history outweigh the record, which may come from a disk that a restore has given up.
func (p *Proposal) restsOnSupersededSite(r *request) bool {
	if p.Founding || !r.latest().Supersedes(r.newest()) {
		return false
	}
	vouching := p.Members &^ p.standings(r).atMost(Old)
	for s := range vouching.All() {
		if p.Members != mesh.Everyone && !p.recovered(s, &r.states[s]) {
			vouching = vouching.Without(s)
		}
	}
	return vouching.Len() < 2
}

// staysBelowLatest checks another's proposal, since an earlier build makes its own without the record.
// Only a replica that has installed no view takes another site's word for its history.
func (m *Machine) staysBelowLatest(p *Proposal) bool {
	return m.state.Installed.IsZero() && !p.Override && p.Members != mesh.Everyone && p.Ballot.Round < m.state.Latest.Round
}
