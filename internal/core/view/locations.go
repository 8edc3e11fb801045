package view

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file keeps the replacements of two sites from forming a second cluster with the third (rule 10).

// Location is where a process runs. Each part is a hash. The zero Location is unknown, as is that of any process of release 0.3.
type Location struct {
	Machine uint32
	Address uint32
	Path    uint32 // of the data directory
	Inode   uint32 // of the same. Renaming keeps it, and copying does not.
}

// Sighting is where a site ran when it took part in a view.
type Sighting struct {
	Location
	View Ballot
}

// remove is how far a process is from its site's last one.
type remove int

const (
	inPlace        remove = iota // It has the last one's address, so that has ended.
	readdressed                  // It has the last one's files, on the same machine.
	onOtherMachine               // It has those files, or an image of their volume.
	onOtherFiles                 // It has a copy, or an empty disk, or nobody knows where the last one ran.
)

func (l Location) removeFrom(last Location) remove {
	switch {
	case l.Machine == last.Machine && l.Address == last.Address && (l.Path == last.Path || l.Inode == last.Inode):
		return inPlace
	case l.Inode != last.Inode:
		return onOtherFiles
	case l.Machine != last.Machine:
		return onOtherMachine
	}
	return readdressed
}

// lastSighting is the latest that any participant has of a site. The site's own disk may be from before that.
func (r *request) lastSighting(site mesh.Site) Sighting {
	last := r.states[site].Sightings[site]
	for s := range r.members.All() {
		if seen := r.states[s].Sightings[site]; last.View.Less(seen.View) {
			last = seen
		}
	}
	return last
}

func (p *Proposal) removeOf(site mesh.Site, r *request) remove {
	switch state := &r.states[site]; {
	case !state.Installed.IsZero():
		return inPlace
	case !state.Whole && state.Owed.View.IsZero() && !p.hasTakenOver(site, r):
		return onOtherFiles
	case state.Location == Location{}:
		return inPlace
	default:
		return state.Location.removeFrom(r.lastSighting(site).Location)
	}
}

// mayBeSecondCluster reports whether two sites have been replaced, whose old processes are a quorum if they still run.
// Nobody can tell those from dead ones. But if the third has moved as far as one of them, it is the cluster that has been moved or copied.
func (p *Proposal) mayBeSecondCluster(r *request) bool {
	if p.Founding || p.Members != mesh.Everyone || r.restoresEverySite() {
		return false
	}
	for third := range p.Members.All() {
		pair := p.Members.Without(third)
		isAsNear := func(s mesh.Site) bool { return p.removeOf(s, r) <= p.removeOf(third, r) }
		if !slices.ContainsFunc(slices.Collect(pair.All()), isAsNear) {
			return !p.thirdVotedForAll(pair)
		}
	}
	return false
}

// wouldJoinSecondCluster checks another's proposal, since release 0.3 makes its own without that rule.
func (m *Machine) wouldJoinSecondCluster(from mesh.Site, p *Proposal) bool {
	for s := range p.Members.Without(m.config.Site).All() {
		if !m.hasHeardFrom(s, p) {
			return false
		}
	}
	return !p.Override && m.others[from].state.Location == Location{} && p.mayBeSecondCluster(m.request(p.Members))
}

// hasHeardFrom reports whether a site's last answer came from the replica that a proposal names.
func (m *Machine) hasHeardFrom(site mesh.Site, p *Proposal) bool {
	state, named := &m.others[site].state, p.Registrations[site]
	return state.Incarnation == named.Incarnation && state.Disk == named.Disk
}

// noteSightings records where the members of the view that is being installed run.
func (m *Machine) noteSightings(p *Proposal) {
	m.state.Sightings[m.config.Site] = Sighting{m.state.Location, p.Ballot}
	for s := range p.Members.Without(m.config.Site).All() {
		if location := m.others[s].state.Location; m.hasHeardFrom(s, p) && location != (Location{}) {
			m.state.Sightings[s] = Sighting{location, p.Ballot}
		}
	}
}
