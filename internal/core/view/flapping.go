package view

import "quillmesh.dev/quillmesh/internal/mesh"

// A site that keeps failing stays out of the view, if the other two can do without it. Its return would end its retirement,
// and it might fail again halfway through the view change. The members only say that it flaps, and it holds back by itself:
// if they refused it instead, one might promise while the other did not, and would stop acknowledging.

// staysOut reports whether this site should put off its return. A new process need only last for a silence.
func (m *Machine) staysOut() bool {
	site := m.config.Site
	returning := !m.current.Members.Has(site)
	if !m.state.KeptRunning() {
		returning = m.since(m.started) < m.config.Silence
	}
	return returning && m.saidToFlap(site, m.otherSites()) && m.othersCanDoWithout()
}

// othersCanDoWithout reports whether the other two sites work together, or have retired this one.
func (m *Machine) othersCanDoWithout() bool {
	site, working := m.config.Site, mesh.SiteSet(0)
	for s := range m.config.Health.Heard().All() {
		peer := m.config.Peers.Of(s)
		if peer.Retired && !peer.Members.Has(site) && !m.overriding() {
			return true
		}
		if peer.Active && peer.SeesWorking(mesh.Third(site, s)) {
			working = working.With(s)
		}
	}
	return working == m.otherSites()
}

// flappingOutsider is the site that is not a member, if this one's partner says that it flaps.
func (m *Machine) flappingOutsider() mesh.SiteSet {
	outsider := m.otherSites() &^ m.current.Members
	if outsider.Len() == 1 && m.saidToFlap(outsider.First(), m.current.Members) {
		return outsider
	}
	return 0
}

func (m *Machine) saidToFlap(site mesh.Site, by mesh.SiteSet) bool {
	for s := range (by & m.config.Health.Heard()).All() {
		if m.config.Peers.Of(s).Flapping.Has(site) {
			return true
		}
	}
	return false
}
