package model

// leap is two ballots that one of two voters promised in a row, so that its history has no view in between (rule 13).
type leap struct{ from, to ballot }

// leaps has room for the first few. Unused ones are zero.
type leaps [6]leap

func (all leaps) with(l leap) leaps {
	for i := range all {
		if all[i] == l || all[i] == (leap{}) {
			all[i] = l
			break
		}
	}
	return all
}

func (all leaps) over(view ballot) bool {
	for _, l := range all {
		if l.from < view && view < l.to {
			return true
		}
	}
	return false
}

// noteLeap is called as an incarnation promises.
func (m *Model) noteLeap(c *viewChange, p *incarnation) {
	if m.Weakened == OnlyTheLastLeap {
		p.leaps = leaps{}
	}
	isOfTwo := p.voters.sites == p.pledge && p.pledge.has(p.site) && p.installed >= p.voters.since
	if m.Leaps && isOfTwo && c.recovered(p) {
		p.leaps = p.leaps.with(leap{p.promised, c.ballot})
	}
	c.leaps = c.leaps.and(p.leaps)
}

func (all leaps) and(more leaps) leaps {
	for _, l := range more {
		all = all.with(l)
	}
	return all
}

// hasBranched reports whether a participant could never enter the newest view. The product waits until each has entered it.
func (m *Model) hasBranched(s *state, g group, newest ballot) bool {
	if !m.Leaps || m.Weakened == PlanAcrossALeap {
		return false
	}
	for _, holder := range g {
		if holder == noSlot || s.slots[holder].view != newest {
			continue
		}
		for _, slot := range g {
			if slot != noSlot && s.slots[holder].viewLeaps.over(s.slots[slot].view) {
				return true
			}
		}
	}
	return false
}

// fastRound is later than any search's real time.
const fastRound = 9

// skewedBallot follows the clock, which may be fast, unless a participant knows a higher ballot.
func (s *state) skewedBallot(highest ballot, fast bool) ballot {
	round := max(clockedBallot(s.used.ViewChanges).round(), highest.round()+1)
	if fast {
		round = max(round, fastRound)
		s.used.FastClocks++
	}
	return makeBallot(round, s.used.ViewChanges+1)
}

// later is the higher ballot. Beside a fast clock the checks go by real time instead, which skewedBallot puts in the tie-break.
func (m *Model) later(a, b ballot) ballot {
	switch {
	case m.FastClocks == 0 || a.tieBreak() == b.tieBreak():
		return max(a, b)
	case a.tieBreak() > b.tieBreak():
		return a
	}
	return b
}
