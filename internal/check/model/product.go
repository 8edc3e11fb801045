package model

import (
	"fmt"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The model states the rules by itself, so that each can be weakened. With AsksProduct it also asks the product's own view.Plan
// about every group that could form a view. The product may be stricter, but must allow nothing that the model has not explored.

// checkProduct finds a group to which the product gives a view that the model does not, or other voters or members.
func (m *Model) checkProduct(s *state) (v violation) {
	s.eachGroup(slots, func(g group) {
		var states [mesh.Sites]view.State
		for site, slot := range g {
			if slot != noSlot {
				states[site] = s.slots[slot].inProduct()
			}
		}
		theirs, err := view.Plan(mesh.SiteSet(g.sites()), states)
		switch ours, _, why := m.plan(s, g); {
		case err != nil && why == "" && s.isPlain():
			v = violation(fmt.Sprintf("the product refuses slots %v a view: %v", g, err))
		case err == nil && why != "":
			v = violation(fmt.Sprintf("the product gives slots %v a view, in spite of: %s", g, why))
		case err == nil && !ours.isLike(theirs):
			v = violation(fmt.Sprintf("the product gives slots %v other voters or members: %+v", g, theirs))
		}
	})
	return v
}

// isPlain reports whether every disk has stayed good, and every replaced process has ended. The product then has no reason to be stricter.
func (s *state) isPlain() bool {
	return s.used.BadDisks+s.used.Zombies+s.used.Failovers+s.used.FullRestores+s.used.StaleAnswers+s.used.Resumptions == 0
}

// isLike compares what a view change takes over from its participants.
func (c *viewChange) isLike(p *view.Proposal) bool {
	for site, known := range c.membership {
		isKept := c.incarnations[site] == 0 || c.incarnations[site] == known.incarnation
		if isKept && (p.Registrations[site].Incarnation != uint64(known.incarnation) || p.Registrations[site].Since != known.since.inProduct()) {
			return false
		}
	}
	return p.Founding == c.founding && (c.sites == allSites || p.Voters == c.voters.inProduct())
}

func (b ballot) inProduct() view.Ballot {
	return view.Ballot{Round: uint64(b.round()), Digest: uint64(b.tieBreak())}
}

func (v voters) inProduct() view.Voters {
	return view.Voters{Sites: mesh.SiteSet(v.sites), Since: v.since.inProduct()}
}

// inProduct gives all disks one name, but for stand-ins. Every node may found, and runs where it always has.
func (p *incarnation) inProduct() view.State {
	s := view.State{Incarnation: uint64(p.id), View: p.view.inProduct(), Installed: p.installed.inProduct(), Resumed: uint64(p.resumedAt), MayFound: true}
	s.HardState = view.HardState{
		Disk: uint64(p.disk), Whole: p.used, Old: p.old, StandsIn: p.disk != 0 && !p.used, Rejoined: p.rejoined.inProduct(),
		Promised: p.promised.inProduct(), Pledge: mesh.SiteSet(p.pledge), Voters: p.voters.inProduct(),
	}
	s.DiskInstalled = s.Installed
	for site, known := range p.membership {
		s.Registrations[site] = view.Registration{Incarnation: uint64(known.incarnation), Disk: uint64(known.disk), Since: known.since.inProduct()}
		s.Disks[site] = uint64(p.viewDisks[site])
	}
	return s
}
