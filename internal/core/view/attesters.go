package view

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// ErrUnattested is why a new incarnation cannot yet join the other of two voters.
var ErrUnattested = errors.New("a site is retired, and too few of the other two sites' nodes are heard to be sure that the silent ones have not gone on by themselves: " +
	"start or reconnect them, or end them and run `quillmesh override` here for the retired site")

// Pairing is a new incarnation's wish to form a view with one at another site.
type Pairing struct {
	Partner     mesh.Site
	Incarnation uint64 // the partner's
	HasMoved    bool   // the shard has come here from a neighbour
}

// lacksAttesters reports whether a site's replica may have been replaced on the word of an earlier incarnation here, which this one cannot remember (rule 9).
// That takes a pledge of that replica's.
func (m *Machine) lacksAttesters(partner mesh.Site) bool {
	site, own, theirs := m.config.Site, &m.state, &m.others[partner].state
	if !own.Installed.IsZero() || theirs.Pledge != mesh.SiteSetOf(site, partner) || m.config.IsAttested == nil {
		return false
	}
	return !m.config.IsAttested(Pairing{partner, theirs.Incarnation, own.StandsIn || own.Whole && theirs.Disks[site] != own.Disk})
}

// mayLackAttesters checks another's proposal, which may name a replica that has not been heard here in that state.
func (m *Machine) mayLackAttesters(p *Proposal) bool {
	if p.Override || !m.state.Installed.IsZero() || m.config.IsAttested == nil {
		return false
	}
	for s := range p.Members.Without(m.config.Site).All() {
		named, heard := p.Fingerprints[s], &m.others[s].state
		isAsHeard := named.Incarnation == heard.Incarnation && named.Pledge == heard.Pledge
		if named.Pledge.Has(m.config.Site) && (!isAsHeard || m.lacksAttesters(s)) {
			return true
		}
	}
	return false
}
