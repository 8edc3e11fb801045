package view

// This file names the versions that are made after one of two voters was replaced (rule 13).
//
// Such a view begins a timeline, which is called a branch. It is no sign that anything was given up, and it needs no word from the
// retired site. So the rules that choose between two histories compare their trunks: the last timelines that were not branches.

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// replacesAVoter reports whether a site comes on another disk or machine to a partner that is pledged to it.
// The partner's is then the only word for the history, and the partner may have been replaced itself while it hung.
// The replaced process may likewise come back later. Either way two histories would use the same names for their versions.
func (p *Promises) replacesAVoter() bool {
	var replacing, pledgedTo mesh.SiteSet
	for s := range p.From.All() {
		if p.Of[s].Replaces {
			replacing = replacing.With(s)
		}
		pledgedTo |= p.Proposal.Fingerprints[s].Pledge.Without(s)
	}
	return replacing&pledgedTo != 0
}

// replacesItsSitesLast is false of a restart in place, which shows that the last process has ended, and of a takeover, which has attesters.
func (m *Machine) replacesItsSitesLast() bool {
	s := &m.state
	if !s.Installed.IsZero() || s.StandsIn {
		return s.StandsIn && m.config.Arrival == ReplacesSite
	}
	return !s.Whole || s.Old || s.Location.removeFrom(s.Sightings[m.config.Site].Location) != inPlace
}

// branchOf is the trunk of v's timeline if that is a branch, and otherwise zero.
func (v *View) branchOf() (trunk Timeline) {
	for _, f := range slices.Backward(v.Forks) {
		if !f.IsBranch {
			break
		}
		trunk = f.From
	}
	return trunk
}

func (v *View) trunk() Timeline { return cmp.Or(v.branchOf(), v.Timeline) }

func (v *View) sharesTrunk(other *View) bool {
	return v.Timeline == other.Timeline || v.trunk() == other.trunk()
}

// SharesTrunk reports whether two replicas' timelines differ by no more than branches.
// Their views may have forgotten different forks, so two states of one timeline may name different trunks.
func (s *State) SharesTrunk(other *State) bool {
	return s.Timeline == other.Timeline || s.Trunk() == other.Trunk()
}

// Trunk is the last timeline of the replica's history that may have wound it back.
func (s *State) Trunk() Timeline { return cmp.Or(s.BranchOf, s.Timeline) }
