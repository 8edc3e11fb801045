package view

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// ErrUnwitnessed is why a replica on another disk cannot yet take the place of one of two voters.
var ErrUnwitnessed = errors.New("a site is retired, and too few of the other two sites' nodes are heard to be sure that the silent ones have not gone on by themselves: " +
	"start or reconnect them, or end them and run `quillmesh override` here for the retired site")

// lacksWitnesses reports whether this replica's predecessor may still run, and may have gone on with another than the given site's (rule 9).
// That takes a pledge of that site's. A replica on its predecessor's disk would know of it.
func (m *Machine) lacksWitnesses(partner mesh.Site) bool {
	site, theirs := m.config.Site, &m.others[partner].state
	mayHaveRival := m.state.Installed.IsZero() && theirs.Pledge == mesh.SiteSetOf(site, partner) && theirs.Disks[site] != m.state.Disk
	return mayHaveRival && m.config.IsWitnessed != nil && !m.config.IsWitnessed(partner, theirs.Incarnation)
}

// mayLackWitnesses checks another's proposal, which may name a replica that has not been heard here in that state.
func (m *Machine) mayLackWitnesses(p *Proposal) bool {
	if p.Override || !m.state.Installed.IsZero() || m.config.IsWitnessed == nil {
		return false
	}
	for s := range p.Members.Without(m.config.Site).All() {
		named, heard := p.Fingerprints[s], &m.others[s].state
		isAsHeard := named.Incarnation == heard.Incarnation && named.Pledge == heard.Pledge
		if named.Pledge.Has(m.config.Site) && (!isAsHeard || m.lacksWitnesses(s)) {
			return true
		}
	}
	return false
}
