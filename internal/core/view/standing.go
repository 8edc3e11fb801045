package view

import (
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Standing is how far a site's replica can be trusted to have all that the site has voted for.
type Standing uint8

const (
	// Blank is a disk that has never worked, or whose place another has taken.
	Blank Standing = iota
	// Old is known to be an earlier copy.
	Old
	// Unproven has restarted. It has everything if it is the disk that was last in use, but nothing shows that.
	Unproven
	// Current has forgotten nothing, and no participant knows of a replacement.
	Current
)

// standings has those of a view change's participants.
type standings struct {
	members mesh.SiteSet
	of      [mesh.Sites]Standing
}

func (p *Proposal) standings(r *request) standings {
	all := standings{members: p.Members}
	for site := range p.Members.All() {
		all.of[site] = p.standing(site, r)
	}
	return all
}

// atMost is the participants that can be trusted no further than so.
func (all standings) atMost(most Standing) (sites mesh.SiteSet) {
	for site := range all.members.All() {
		if all.of[site] <= most {
			sites = sites.With(site)
		}
	}
	return sites
}

// standing judges one participant by what all of them show.
func (p *Proposal) standing(site mesh.Site, r *request) Standing {
	state := &r.states[site]
	isShownByAnother := func(shows func(mesh.Site, *State) bool) (is bool) {
		for other := range p.Members.Without(site).All() {
			is = is || shows(site, &r.states[other])
		}
		return is
	}
	// An incarnation that has installed a view has forgotten nothing, though it may have moved to a disk that no view knows.
	if !state.Installed.IsZero() {
		isRegistered := p.Registrations[site].Incarnation == state.Incarnation && !isShownByAnother(state.replaced)
		if isRegistered && p.recovered(site, state) && state.KeptRunning() {
			return Current
		}
		return Unproven
	}
	switch {
	case !state.Whole && !p.hasTakenOver(site, r):
		return Blank
	case r.restoresEverySite():
		return Unproven
	case p.supplanted(site, state, r.newest()):
		return Blank
	case state.mayLackVotes(r.newest().View) || isShownByAnother(state.wentBack):
		return Old
	}
	return Unproven
}

// Survivor is a replica that still answers.
type Survivor struct {
	State    State
	Progress peers.Progress
	// MayHaveRival says that another node of its site is silent or has restarted, and so may have taken its place unheard.
	MayHaveRival bool
}

// OverrideCost is what an override would give up. Exactly one of its sets has members, unless nobody survives.
type OverrideCost struct {
	// Covering have every acknowledged edit between them, so nothing is lost.
	Covering mesh.SiteSet
	// Unproven have too, unless one is on an old disk, has been replaced, or was left out by an earlier override.
	Unproven mesh.SiteSet
	// Lacking are two or more sites that are silent, or lack something. Edits that only they had are lost.
	Lacking mesh.SiteSet
}

// CostOfOverride judges a shard by its survivors, which are nil for the silent sites.
//
// An edit is acknowledged on two sites' votes. So any two sites that have forgotten nothing have them all,
// and so has one of two voters, for as long as it has promised no other view, and no override has left it out.
// An override takes both other sites, so either would show that if it has kept running, as does the asking node's record of forks.
func CostOfOverride(survivors [mesh.Sites]*Survivor, latest Latest) OverrideCost {
	var r request
	for site, s := range survivors {
		if s != nil {
			r.proposer, r.members, r.states[site] = mesh.Site(site), r.members.With(mesh.Site(site)), s.State
		}
	}
	p := r.merged()
	var current, unproven, soleVoter, keptRunning mesh.SiteSet
	for site := range r.members.All() {
		s, standing := survivors[site], p.standing(site, &r)
		switch {
		case standing < Unproven || !s.State.Whole || s.State.Old || s.Progress.HasGaps || s.Progress.LacksIDs:
		case standing == Unproven || s.MayHaveRival || !s.Progress.Sound:
			unproven = unproven.With(site)
		default:
			current = current.With(site)
		}
		if standing == Current {
			keptRunning = keptRunning.With(site)
		}
		if s.Progress.Retired && s.State.active() && s.State.View == r.newest().View {
			soleVoter = soleVoter.With(site)
		}
	}
	hasNewest := false // If not, the view would start from another disk's history.
	for site := range current.All() {
		hasNewest = hasNewest || r.states[site].View == r.newest().View
	}
	isSuperseded := latest.Join(r.latest()).Supersedes(r.newest())
	switch usable := current | unproven; {
	case isSuperseded && usable.Len() >= 2:
		return OverrideCost{Lacking: mesh.Everyone}
	case isSuperseded:
		return OverrideCost{Lacking: mesh.Everyone &^ usable}
	case current&soleVoter != 0 && keptRunning.Len() >= 2:
		return OverrideCost{Covering: current & soleVoter}
	case current.Len() >= 2 && hasNewest:
		return OverrideCost{Covering: current}
	case usable&soleVoter != 0:
		return OverrideCost{Unproven: usable & soleVoter}
	case usable.Len() >= 2 && unproven != 0:
		return OverrideCost{Unproven: unproven}
	case usable.Len() >= 2:
		return OverrideCost{Lacking: mesh.Everyone}
	default:
		return OverrideCost{Lacking: mesh.Everyone &^ usable}
	}
}
