package view

import (
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// retirement frees a view of two from the third site, so that either member may restart without it (rule 9).
// It has two steps. Each member pledges never to pair with the third site. Once it hears its partner's pledge too,
// no quorum with the third site can form without both of them knowing, and it records that the two are the voters.
type retirement struct {
	asked        bool
	pledged      Ballot // the view in which this incarnation pledged
	pledgeSynced Ballot // the same, once that is on disk
	putOff       bool   // see PutOffPledge

	overrideAsked, overriding mesh.Moment
	gone                      mesh.Site // the one that the override names
}

// Retire drops and retires a site that does no work now, if there is one.
func (m *Machine) Retire() { m.retirement.asked = true }

// Retiring reports whether Retire was called, and that is not yet on disk at both survivors.
func (m *Machine) Retiring() bool { return m.retirement.asked }

// PutOffPledge is for the moment before a handoff beside a lost site. A pledge would leave the successor nothing to inherit, and so no quorum.
func (m *Machine) PutOffPledge(putOff bool) { m.retirement.putOff = putOff }

// withdrawUnsyncedPledge takes back a pledge that nobody has been shown, since its write may hang for good.
// If that write does end, the disk has a pledge on which nobody has acted, and that only makes a later incarnation more careful.
func (m *Machine) withdrawUnsyncedPledge() {
	if m.synced.Pledge != 0 || m.retirement.pledged != m.current.Ballot {
		return
	}
	m.state.Pledge, m.retirement.pledged = 0, Ballot{}
	for i := range m.saves {
		m.saves[i].state.Pledge = 0
	}
	m.save(nil)
}

// StaysInheritable reports whether PutOffPledge is in force, and came in time.
func (m *Machine) StaysInheritable() bool { return m.retirement.putOff && m.state.isInheritable() }

// Override is an operator's word that a site's disk is gone for good, with any that has been replaced (rule 10).
// It takes effect only if the replica finds, within a few seconds, that it cannot write: see HeedOverride.
func (m *Machine) Override(gone mesh.Site) {
	r := &m.retirement
	r.overrideAsked, r.gone = m.now(), gone
	r.asked = r.asked || !m.config.Health.Heard().Has(gone)
}

// OverridePending reports whether an override waits for this replica to notice the loss that the operator knows of.
func (m *Machine) OverridePending() bool {
	return m.since(m.retirement.overrideAsked) < 3*m.config.Silence
}

// HeedOverride lets the sites within hearing form a view though the rules forbid it.
func (m *Machine) HeedOverride() {
	m.retirement.overriding, m.retirement.overrideAsked = m.now(), mesh.Moment{}
}

// overriding lapses, so that a forgotten override cannot act on a later fault.
func (m *Machine) overriding() bool { return m.since(m.retirement.overriding) < m.config.DropAfter }

// overridesFor reports whether the override covers a view of these sites. It may leave out only the site that it names.
func (m *Machine) overridesFor(members mesh.SiteSet) bool {
	return m.overriding() && members.With(m.retirement.gone) == mesh.Everyone
}

// OverridesTheUnheard reports whether an override is in force, and names whichever site is out of hearing.
func (m *Machine) OverridesTheUnheard() bool {
	return m.overridesFor(m.config.Health.Heard().With(m.config.Site))
}

// HasAllThatAnOverrideLeft reports whether there has been an override, and the view lacks no site but one that has been out ever since.
func (m *Machine) HasAllThatAnOverrideLeft() bool {
	v := &m.current
	return !v.Override.IsZero() && (v.Members == mesh.Everyone || m.synced.Voters == Voters{v.Members, v.Override})
}

func (m *Machine) retired() bool {
	return m.current.Members != mesh.Everyone && m.synced.Voters.Sites == m.current.Members
}

// AdvanceRetirement takes whichever step of a retirement is due. Call it with Advance, after any Install.
func (m *Machine) AdvanceRetirement() {
	r, pair, view := &m.retirement, m.current.Members, m.current.Ballot
	if r.asked && m.config.Health.Heard().Len() != 1 && m.config.Health.Working().Len() != 1 {
		r.asked = false // There is nobody to retire, or nobody to do it with.
	}
	if !m.Active() || !m.config.Logs.Open() || pair == mesh.Everyone {
		return
	}
	partner := m.config.Peers.Of(pair.Without(m.config.Site).First())
	partnerPledged := partner.View == view && partner.Pledged

	if r.putOff {
		m.withdrawUnsyncedPledge()
	}
	if r.pledged != view && !m.StaysInheritable() && (r.asked || partnerPledged || m.retirementDue(pair)) {
		m.state.Pledge, r.pledged = pair, view
		m.save(func() {
			if m.synced.Pledge == pair {
				r.pledgeSynced = view
			}
		})
	}
	// The voters wait for the pledge's sync. Otherwise a disk could name them though the pledge had been withdrawn.
	if m.synced.Pledge == pair && m.state.Voters.Sites != pair && partnerPledged {
		m.state.Voters = Voters{pair, view}
		m.save(nil)
	}
	if m.retired() && partner.View == view && partner.Retired {
		r.asked = false
	}
}

// retirementDue reports whether a pair should retire the third site without being asked. A pledge made while
// the partner is away too would retire nobody, and would keep this site from pairing with the third if that returned first.
func (m *Machine) retirementDue(pair mesh.SiteSet) bool {
	health, third := m.config.Health, (mesh.Everyone &^ pair).First()
	gone := health.Ended(third) || m.arrears(third) >= m.retireAfter()
	return gone && health.Up()&pair != 0
}

// soundSolePartner finds a site whose replica has kept running, and holds all that this site can have acknowledged.
func (m *Machine) soundSolePartner() (mesh.Site, bool) {
	for s := range m.config.Health.Heard().All() {
		if m.config.Peers.Of(s).CoversFor(m.config.Site) {
			return s, true
		}
	}
	return 0, false
}

// learnRetirement has a learner write down that its site and another have retired the third. It may take over
// from a dead node on that other site's word alone, and the retired site's disk may be an old one that names other voters.
func (m *Machine) learnRetirement(partner *peers.Progress, theirs *State) {
	if !m.learner || !partner.CoversFor(m.config.Site) {
		return
	}
	changed := m.state.learn(&theirs.HardState)
	if changed {
		m.save(nil)
	}
}
