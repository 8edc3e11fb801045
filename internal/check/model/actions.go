package model

type actionKind uint8

const (
	write actionKind = iota
	vote
	coordinate
	promise
	install
	catchUp
	pledge
	retire
	answerSlowly
	backUp
	restart
	failOver
	actionKinds
)

// action is one atomic step. Each kind uses only some of the fields.
type action struct {
	kind actionKind
	slot uint8 // of the incarnation that acts

	entryKind entryKind // write
	arg, day  uint8     // write: as in an entry
	entry     uint8     // vote
	hearsay   bool      // vote: it only hears that the entry is committed
	group     group     // coordinate
	fast      bool      // coordinate: a participant's clock is fast
	ballot    ballot    // promise, install
	donor     uint8     // catchUp
	disk      disk      // restart
	zombie    bool      // restart, failOver: the old incarnation lives on
	seal      sealUse   // restart
	restored  set       // restart: every site restarts, these on their last backups and the others on empty disks
}

// enabled appends every action that can happen next.
func (m *Model) enabled(s *state, out []action) []action {
	out = m.newViewChanges(s, out)
	out = m.fullRestores(s, out)
	for slot := range uint8(running) {
		if s.slots[slot].id == 0 {
			continue
		}
		out = m.writes(s, slot, out)
		out = m.deliveries(s, slot, out)
		out = m.retirementSteps(s, slot, out)
		if slot < firstZombie {
			out = m.faults(s, slot, out)
			out = m.resumptions(s, slot, out)
		}
	}
	return out
}

func (m *Model) newViewChanges(s *state, out []action) []action {
	if s.used.ViewChanges >= m.ViewChanges || int(s.underWay) == len(s.viewChanges) {
		return out
	}
	s.eachGroup(slots, func(g group) {
		change, highest, why := m.plan(s, g)
		if why != "" || highest.round() >= lastRound {
			return
		}
		// A coordinator uses only answers that it asked for after its own fingerprint last changed (rule 3).
		coordinators := g.slots() &^ only(staleAnswer)
		if g.slots().has(staleAnswer) && m.Weakened != CachedAnswers {
			coordinators &= s.askedStale
		}
		for slot := range uint8(running) {
			if !coordinators.has(slot) {
				continue
			}
			out = append(out, action{kind: coordinate, slot: slot, group: g})
			if change.soleVoters && s.used.FastClocks < m.FastClocks {
				out = append(out, action{kind: coordinate, slot: slot, group: g, fast: true})
			}
		}
	})
	return out
}

func (m *Model) writes(s *state, slot uint8, out []action) []action {
	p := &s.slots[slot]
	if s.used.Writes >= m.Writes || !m.serves(p, p.site) {
		return out
	}
	if m.Limit == 0 {
		return append(out, action{kind: write, slot: slot})
	}
	ids := s.usableIDs(p)
	for day := range uint8(m.Days) {
		if m.quota(s, p, day) <= 0 {
			continue
		}
		for id := range s.used.Writes + 1 {
			if ids.has(id) {
				out = append(out, action{kind: write, slot: slot, entryKind: paidEdit, arg: id, day: day})
			}
		}
		for to := range uint8(numSites) {
			if to != p.site && p.viewSites.has(to) {
				out = append(out, action{kind: write, slot: slot, entryKind: transfer, arg: to, day: day})
			}
		}
	}
	return out
}

// usableIDs is a new edit ID, and those of the paid edits that a client could retry here without being recognised.
func (s *state) usableIDs(p *incarnation) set {
	var sent, known set
	for i := range s.used.Writes {
		if e := &s.entries[i]; e.kind == paidEdit {
			sent |= only(e.arg)
			if p.log.has(i) {
				known |= only(e.arg)
			}
		}
	}
	return sent&^known | only(s.used.Writes)
}

// deliveries are the actions in which an incarnation takes or answers a message.
func (m *Model) deliveries(s *state, slot uint8, out []action) []action {
	p := &s.slots[slot]
	for i := range s.used.Writes {
		if m.mayVote(s, p, &s.entries[i]) {
			out = append(out, action{kind: vote, slot: slot, entry: i})
		}
		if m.OneGoodDisk && slot == goodSite && p.active() && s.entries[i].view == p.view && (s.mayBeLost &^ s.committed).has(i) {
			out = append(out, action{kind: vote, slot: slot, entry: i, hearsay: true})
		}
	}
	for i := range s.underWay {
		if c := &s.viewChanges[i]; m.mayPromise(c, p) {
			out = append(out, action{kind: promise, slot: slot, ballot: c.ballot})
		} else if m.mayInstall(c, p) {
			out = append(out, action{kind: install, slot: slot, ballot: c.ballot})
		}
	}
	if s.used.StaleAnswers < m.StaleAnswers {
		out = append(out, action{kind: answerSlowly, slot: slot})
	}
	for donor := range uint8(running) {
		q := &s.slots[donor]
		if s.used.CatchUps < m.CatchUps && q.site != p.site && q.viewOpen && q.view > p.view && (!q.viewLeaps.over(p.view) || m.Weakened == EnterAcrossALeap) {
			out = append(out, action{kind: catchUp, slot: slot, donor: donor})
		}
	}
	return out
}

// retirementSteps is rule 9. A pair may retire the third site at any time, so no timeout or report can make that unsafe.
func (m *Model) retirementSteps(s *state, slot uint8, out []action) []action {
	p := &s.slots[slot]
	if !p.active() || p.viewSites == allSites {
		return out
	}
	withinAssumptions := slot < firstZombie || s.mayLoseDisk(p.site) || m.Weakened == PledgedZombie
	if s.pledgeSent[p.site] != p.view && s.used.Pledges < m.Pledges && withinAssumptions {
		out = append(out, action{kind: pledge, slot: slot})
	}
	partner := (p.viewSites &^ only(p.site)).first()
	agreed := s.pledgeSent[partner] == p.view || m.Weakened == RetireInOneStep
	if p.pledge == p.viewSites && p.voters.sites != p.viewSites && agreed {
		out = append(out, action{kind: retire, slot: slot})
	}
	return out
}

func (m *Model) faults(s *state, site uint8, out []action) []action {
	if m.mayFailOver(s, site) {
		out = append(out, action{kind: failOver, slot: site})
		if m.mayFailOverAlive(s, site) {
			out = append(out, action{kind: failOver, slot: site, zombie: true})
		}
	}
	if m.Symmetric && site > 0 && s.used.Restarts+s.used.Backups == 0 {
		return out
	}
	if s.used.Backups < m.Backups && s.slots[site].hardState != s.backups[site][0] {
		out = append(out, action{kind: backUp, slot: site})
	}
	for d := range diskKinds {
		if s.used.Restarts >= m.Restarts || !m.mayRestartOn(s, site, d) {
			continue
		}
		out = append(out, action{kind: restart, slot: site, disk: d})
		if m.mayLeaveZombie(s, site) {
			out = append(out, action{kind: restart, slot: site, disk: d, zombie: true})
		}
	}
	return out
}

// apply takes an enabled action. It returns a violation that the action itself commits, if any.
func (m *Model) apply(s *state, a action) violation {
	p := &s.slots[a.slot]
	fingerprintBefore, idBefore := p.fingerprint(), p.id
	v := m.perform(s, p, a)
	if p.fingerprint() != fingerprintBefore || p.id != idBefore {
		s.askedStale &^= only(a.slot)
	}
	m.notePledgedZombies(s)
	m.forgetBackups(s)
	m.forgetViewChanges(s)
	return v
}

func (m *Model) perform(s *state, p *incarnation, a action) violation {
	switch a.kind {
	case write:
		return m.write(s, p, a)
	case vote:
		if a.hearsay {
			p.known |= only(a.entry)
			return m.commit(s, only(a.entry), p.view)
		}
		p.log |= only(a.entry)
		return m.commit(s, m.promisedToLast(s, only(a.entry), only(p.site)|only(s.entries[a.entry].site)), p.view)
	case coordinate:
		m.coordinate(s, p, a.group, a.fast)
	case promise:
		m.promise(s, s.viewChange(a.ballot), p)
	case install:
		return m.install(s, s.viewChange(a.ballot), a.slot)
	case catchUp:
		m.catchUp(s, p, &s.slots[a.donor])
	case pledge:
		p.pledge, s.pledgeSent[p.site] = p.viewSites, p.view
		s.used.Pledges++
	case retire:
		p.voters = voters{p.viewSites, p.view}
	case answerSlowly:
		s.slots[staleAnswer], s.mayBeStuck = *p, true
		s.askedStale = only(firstZombie+s.used.Zombies) - 1
		s.used.StaleAnswers++
	case backUp:
		m.backUp(s, p)
	case restart:
		if a.restored != 0 {
			m.restoreAll(s, a.restored)
			break
		}
		if a.seal != noSeal {
			m.resume(s, p, a.seal)
			break
		}
		m.replace(s, p.site, a.disk, a.zombie)
		s.used.Restarts++
		if a.disk != sameDisk {
			s.used.BadDisks++
		}
	case failOver:
		m.failOver(s, p.site, a.zombie)
	}
	return ""
}
