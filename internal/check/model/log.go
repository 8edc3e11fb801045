package model

// serves reports whether an incarnation may write, or vote for, an entry of a site's log (rule 2).
func (m *Model) serves(p *incarnation, site uint8) bool {
	inView := p.installed != 0 && p.installed == p.view
	switch m.Weakened {
	case VoteAfterPromise:
		return inView
	case VoteForFellowsAfterPromise:
		return p.active() || inView && p.partners.has(site)
	}
	return p.active() && p.resumedAt == 0
}

// nextSeq is the number that a site's next entry has, after those in a log.
func (s *state) nextSeq(log set, site uint8) uint8 {
	seq := uint8(1)
	for i := range s.used.Writes {
		if log.has(i) && s.entries[i].site == site {
			seq++
		}
	}
	return seq
}

func (s *state) writtenBy(site uint8, view ballot) (entries set) {
	for i, e := range s.entries[:s.used.Writes] {
		if e.site == site && e.view == view {
			entries |= only(uint8(i))
		}
	}
	return entries
}

func (m *Model) write(s *state, p *incarnation, a action) violation {
	i := s.used.Writes
	s.entries[i] = entry{site: p.site, seq: s.nextSeq(p.log, p.site), view: p.view, kind: a.entryKind, arg: a.arg, day: a.day, cutBy: s.highestOpen}
	s.used.Writes++
	p.log |= only(i)
	if m.Weakened == AckFromOneDisk {
		return m.commit(s, only(i), p.view)
	}
	return ""
}

func (m *Model) mayVote(s *state, p *incarnation, e *entry) bool {
	return e.site != p.site && e.view == p.view && m.serves(p, e.site) && e.seq == s.nextSeq(p.log, e.site)
}

// catchUp adopts a later view's committed entries. It makes nobody a member.
func (m *Model) catchUp(s *state, p, donor *incarnation) {
	if m.Weakened != KeepTailInCatchUp {
		p.log = 0
	}
	p.log |= donor.log & (s.committed | s.mayBeLost)
	p.view, p.viewSites, p.viewDisks, p.viewOpen, p.known = donor.view, donor.viewSites, donor.viewDisks, true, 0
	p.viewLeaps = donor.viewLeaps
	s.used.CatchUps++
}

// copiesOf is the other entries among some that carry the same paid edit as entry i.
func (s *state) copiesOf(i uint8, among set) (all, earlier set) {
	e := &s.entries[i]
	for j := range s.used.Writes {
		other := &s.entries[j]
		if j == i || !among.has(j) || other.kind != paidEdit || other.arg != e.arg {
			continue
		}
		all |= only(j)
		if other.view < e.view || other.view == e.view && other.site < e.site {
			earlier |= only(j)
		}
	}
	return all, earlier
}

// charged counts a day's tokens in some entries. Of an edit's copies, the earliest by view and site pays.
func (s *state) charged(entries set, day uint8) (tokens int) {
	for i := range s.used.Writes {
		if e := &s.entries[i]; !entries.has(i) || e.kind != paidEdit || e.day != day {
			continue
		}
		if _, earlier := s.copiesOf(i, entries); earlier == 0 {
			tokens++
		}
	}
	return tokens
}

// quota is what an incarnation may still spend of a day: its share of what was left
// when its view began, changed only by this view's entries (rule 11). Any day may be charged at any time.
func (m *Model) quota(s *state, p *incarnation, day uint8) int {
	var inherited set
	change := 0
	for i := range s.used.Writes {
		if !p.log.has(i) {
			continue
		}
		if s.entries[i].view != p.view {
			inherited |= only(i)
		}
		if s.entries[i].day == day {
			change += m.effectOnQuota(s, p, i)
		}
	}
	left := max(m.Limit-s.charged(inherited, day), 0)
	if m.Weakened == SplitTodayOnly && day > 0 {
		left = m.Limit
	}
	sites, rank := p.viewSites.size(), (p.viewSites & (only(p.site) - 1)).size()
	return (left+sites-1-rank)/sites + change
}

func (m *Model) effectOnQuota(s *state, p *incarnation, i uint8) (tokens int) {
	e := &s.entries[i]
	own, current := e.site == p.site, e.view == p.view
	if own && current && e.kind != freeEdit {
		tokens--
	}
	if e.kind == transfer && e.arg == p.site && (current || m.Weakened == OldTransfer) {
		tokens++
	}
	if e.kind == paidEdit && own && s.committed.has(i) && (current || m.Weakened == OldRefund) {
		all, earlier := s.copiesOf(i, p.log&s.committed)
		if earlier != 0 || all != 0 && m.Weakened == RefundBoth {
			tokens++
		}
	}
	return tokens
}
