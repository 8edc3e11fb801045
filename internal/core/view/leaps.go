package view

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file keeps apart histories that have forked with no new timeline (rule 13). Two bad disks can make two voters
// forget a view. A disk that has it may come back, even with the highest ballot if its machine had a fast clock.

// Leap is two ballots that one of two voters promised in a row. Every view needs the promises of both voters,
// so this history has none in between. A disk whose view lies there is from another.
type Leap struct{ From, To Ballot }

// maxLeaps bounds a view's size, as maxForks does.
const maxLeaps = 256

func (v *View) leapsOver(view Ballot) bool {
	return slices.ContainsFunc(v.Leaps, func(l Leap) bool { return l.From.Less(view) && view.Less(l.To) })
}

// mayLackLeapOver reports whether this disk's view may have been forgotten before views had leaps. It is then a view of two voters,
// made by release 0.3, which recorded no sightings, and the later view knows this site by another disk. Nothing can show that the later view descends from it.
func (m *Machine) mayLackLeapOver(next *View) bool {
	s, site, own := &m.state, m.config.Site, &m.current
	wasVoter := s.Installed.IsZero() && s.DiskInstalled == own.Ballot && s.Pledge == own.Members && s.Pledge.Has(site)
	if !wasVoter || s.Location == (Location{}) || !s.Sightings[s.Pledge.Without(site).First()].View.IsZero() {
		return false
	}
	return next.Disks[site] != s.Disk && next.Disks[site] != 0 && next.Base != own.Ballot
}

// leapTo is the leap that an incarnation makes by promising p, if it is one of two voters and has forgotten no promise.
func (m *Machine) leapTo(p *Proposal) []Leap {
	s, site := &m.state, m.config.Site
	isOfTwo := s.Voters.Sites == s.Pledge && s.Pledge.Has(site) && !s.Installed.Less(s.Voters.Since)
	if !isOfTwo || !m.partnerIsPledged() || !p.recovered(site, s) {
		return nil
	}
	if nextEra := (Ballot{Round: (s.Promised.Round/era + 1) * era}); nextEra.Less(p.Ballot) {
		return []Leap{{s.Promised, nextEra}} // An override begins an era, and may have done without this voter.
	}
	return []Leap{{s.Promised, p.Ballot}}
}

// partnerIsPledged is for one of two voters. A retirement waits for both pledges. But an override names its voters at once,
// and one that has not installed its view may still pair with the site that it left out.
func (m *Machine) partnerIsPledged() bool {
	return m.state.Voters.Since.Round < era || m.current.Members == m.state.Pledge && m.config.Logs.Open()
}

// withLeaps adds later leaps to earlier ones. If there are too many, it first forgets those that no clock has widened.
func withLeaps(earlier []Leap, later ...Leap) []Leap {
	all := slices.Clone(earlier)
	for _, leap := range later {
		if !slices.Contains(all, leap) {
			all = append(all, leap)
		}
	}
	for len(all) > maxLeaps {
		i := max(0, slices.IndexFunc(all[:maxLeaps], func(l Leap) bool { return l.To.Round-l.From.Round <= 1 }))
		all = slices.Delete(all, i, i+1)
	}
	return all
}

// awaitsEntering reports whether a site may be from another history than this replica's, and has yet to show that it is not, by entering its view.
// If it promised first, the other two could open a view without what it has committed.
func (m *Machine) awaitsEntering(sites mesh.SiteSet) bool {
	r, own := m.request(sites), &m.current
	for s := range sites.All() {
		theirs := &r.states[s]
		if theirs.View.IsZero() || theirs.View == own.Ballot || theirs.Promised == own.Ballot {
			continue
		}
		// The views of earlier builds have no leaps. But any that was forgotten on one timeline came after a retirement.
		followsARetirement := slices.ContainsFunc(r.states[:], func(voter State) bool {
			return voter.View == own.Ballot && voter.Voters.Sites.Len() == 2 && voter.Voters.Since.Less(theirs.View)
		})
		if theirs.Timeline != own.Timeline || own.leapsOver(theirs.View) || followsARetirement {
			return !r.override
		}
	}
	return false
}
