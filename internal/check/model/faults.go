package model

// disk is what a new incarnation starts on.
type disk uint8

const (
	sameDisk disk = iota
	emptyDisk
	lastBackup
	earlierBackup
	diskKinds
)

// mayRestartOn keeps restarts within the bounds and the assumptions.
func (m *Model) mayRestartOn(s *state, site uint8, d disk) bool {
	if d == sameDisk {
		return true
	}
	allowed := s.mayLoseDisk(site) || m.Weakened == TwoBadDisks
	if m.OneGoodDisk {
		allowed = site != goodSite
	}
	if s.used.BadDisks >= m.BadDisks || !allowed {
		return false
	}
	if d == emptyDisk {
		return true
	}
	backup := s.backups[site][d-lastBackup]
	return backup != hardState{} && backup != s.slots[site].hardState
}

func (m *Model) mayLeaveZombie(s *state, site uint8) bool {
	allowed := s.mayLoseDisk(site) || m.Weakened == TwoBadDisks || m.Weakened == TwoZombies
	return allowed && s.used.Zombies < m.Zombies
}

// mayFailOver is the rule by which a neighbour gives up a silent node's disk, and starts a blank replica.
// That is the cluster's own choice and not a fault, so no assumption keeps the other disks good at that moment:
// replicas that have kept running must prove that they hold every committed entry.
func (m *Model) mayFailOver(s *state, site uint8) bool {
	if s.used.Failovers >= m.Failovers || !only(site).includes(s.badZombies) || m.StandIns && site == goodSite {
		return false
	}
	a, b := &s.slots[(site+1)%numSites], &s.slots[(site+2)%numSites]
	return a.keptRunning() && b.keptRunning() || m.covers(a, site, b) || m.covers(b, site, a)
}

// mayFailOverAlive lets the silent node live on. As for restarts, the assumption is
// that two sites are not being replaced at once while both predecessors run, and are still listened to.
func (m *Model) mayFailOverAlive(s *state, site uint8) bool {
	for _, zombie := range s.slots[firstZombie : firstZombie+s.used.Zombies] {
		if zombie.site != site && s.badDisks.has(zombie.site) {
			return false
		}
	}
	return s.used.Zombies < m.Zombies
}

// covers reports whether one running replica is proof enough for a site's failover, whatever has become of the third's.
func (m *Model) covers(p *incarnation, site uint8, third *incarnation) bool {
	if !p.keptRunning() || p.installed != p.view {
		return false
	}
	pair := only(p.site) | only(site)
	switch m.Weakened {
	case FailoverBesideRestart:
		return p.active() && third.view == p.view && third.log.includes(p.log)
	case FailoverOnceDropped:
		return p.viewSites == pair
	}
	return p.viewSites == pair && p.voters.sites == pair
}

// failOver starts a blank replica. If it does so on one partner's word, it first writes down that partner's voters,
// since the retired site may be on an old disk that names others; and its membership, since the partner may have a zombie.
func (m *Model) failOver(s *state, site uint8, zombie bool) {
	m.replace(s, site, emptyDisk, zombie)
	s.used.Failovers++
	if m.StandIns {
		s.slots[site].disk = s.used.Failovers
	}
	a, b := &s.slots[(site+1)%numSites], &s.slots[(site+2)%numSites]
	if a.keptRunning() && b.keptRunning() || m.Weakened == FailoverForgetsVoters {
		return
	}
	partner := a
	if !a.keptRunning() {
		partner = b
	}
	s.slots[site].voters = partner.voters
	if m.Weakened != FailoverForgetsMembership {
		s.slots[site].membership = partner.membership
	}
}

// replace starts a site's next incarnation. The last one may live on as a zombie.
func (m *Model) replace(s *state, site uint8, d disk, zombie bool) {
	p := &s.slots[site]
	if zombie {
		m.leaveZombie(s, p)
	} else if d != sameDisk {
		m.leaveSeal(s, p)
	}
	if zombie || d != sameDisk {
		s.badDisks |= only(site)
		m.excuseUnlessClocked(s)
	}
	if d == emptyDisk {
		p.hardState = hardState{}
	} else if d != sameDisk {
		p.hardState = s.backups[site][d-lastBackup]
		p.old, p.rejoined = m.MarkedCopies, 0
	}
	s.committed &^= p.known &^ p.log
	p.installed, p.viewOpen, p.partners, p.known, p.resumedAt = 0, false, 0, 0, 0
	p.leaps = leaps{}
	if m.Weakened == TrustDisk && p.view != 0 {
		p.installed, p.id = p.view, p.membership[site].incarnation
		return
	}
	p.id = s.nextID
	s.nextID++
}

func (m *Model) leaveZombie(s *state, p *incarnation) {
	s.slots[firstZombie+s.used.Zombies] = *p
	s.used.Zombies++
	if p.installed != 0 {
		return
	}
	s.mayBeStuck = true // It may yet take the membership from its successor.
	if m.Weakened != NonMemberZombie {
		s.badZombies |= only(p.site)
	}
}

func (m *Model) notePledgedZombies(s *state) {
	for _, zombie := range s.slots[firstZombie:running] {
		if zombie.pledge != 0 && m.Weakened != PledgedZombie {
			s.badZombies |= only(zombie.site)
		}
	}
}

func (m *Model) backUp(s *state, p *incarnation) {
	s.backups[p.site] = [2]hardState{p.hardState, s.backups[p.site][0]}
	s.used.Backups++
	m.saveSeal(s, p)
	s.saved &^= only(p.site)
	if s.used.FullRestores < m.FullRestores && p.installed != 0 {
		s.saved |= only(p.site)
		s.savedBefore[p.site] = s.committed
	}
}

// fullRestores may use any of the copies, however far apart they were taken.
func (m *Model) fullRestores(s *state, out []action) []action {
	for sites := set(1); sites <= allSites && s.used.FullRestores < m.FullRestores; sites++ {
		if s.saved.includes(sites) {
			out = append(out, action{kind: restart, restored: sites})
		}
	}
	return out
}

// restoreAll gives up what was committed after the first of the copies was taken, and nothing else (rule 10).
// The model's disks have no names, so only a blank one ever counts as lost: it allows all that the mark of a restored disk does.
func (m *Model) restoreAll(s *state, restored set) {
	for site := range uint8(numSites) {
		if restored.has(site) {
			m.replace(s, site, lastBackup, false)
			s.committed &= s.savedBefore[site]
		} else {
			m.replace(s, site, emptyDisk, false)
		}
	}
	s.backups, s.saved, s.savedBefore = [numSites][2]hardState{}, 0, [numSites]set{}
	s.askedStale &^= allSites // The new incarnations have asked for nothing yet.
	s.used.FullRestores++
}

// forgetBackups drops them once no restart can use them, so that equal states compare equal.
func (m *Model) forgetBackups(s *state) {
	mayRestore := s.used.FullRestores < m.FullRestores
	if !mayRestore && (s.used.Restarts == m.Restarts || s.used.BadDisks == m.BadDisks) {
		s.backups, s.used.Backups = [numSites][2]hardState{}, m.Backups
	}
}
