// Package precedence is a model of showing an edit on a voter's own word, with one content under each ID.
//
// Two rival copies are logged at two sites, so only the third, their arbiter, can vote for either. Their stamps give them an order.
// The arbiter shows one at once only if the other site's bound says that no rival can still come before it,
// and a view change without the arbiter's word keeps the first, unless one was counted.
//
// A site backs a copy on its disk before it votes for it or counts it. So whatever was shown out of its turn is backed on two disks,
// and a view change still knows it if every site has restarted, and one is on a bad disk.
//
// Any site may log either content at any time, move, resume on a seal, or be replaced. Stamps and bounds rise in any way at all,
// which covers every clock, every choice of a middle site, and every change of it. Continued votes are left to the simulator.
//
// A view change goes by one arbiter's order at most, so by symmetry only the last site's stamps are modelled.
// The other two show whatever they vote for, which is more than any stamps would let them.
package precedence

import (
	"fmt"
	"math/bits"
)

// Weakening takes one part of the rule away. The empty one leaves it whole.
type Weakening string

const (
	IgnoreBounds    Weakening = "show a copy without a bound from the other site"
	BoundMayEqual   Weakening = "show a copy whose stamp only equals the bound"
	BoundOvertakes  Weakening = "use a bound without the entries that were logged before it"
	BreakBound      Weakening = "log a copy with a stamp below the site's bound"
	SuccessorBounds Weakening = "let a successor give bounds in its predecessor's view"
	ShowBeside      Weakening = "show a copy though a rival is held"
	KeepLowestSite  Weakening = "keep the lowest site's copy"
	OnlyIfAbsent    Weakening = "go by the stamps only if the arbiter is absent, and not if it has restarted"
	IgnoreCounts    Weakening = "keep the first copy though the other was counted"

	CountUnbacked    Weakening = "count a copy before the disk backs it"
	VoteUnbacked     Weakening = "vote for a copy before the disk backs it"
	VoteLateUnbacked Weakening = "cast a late vote before the disk backs it"
	BackBeside       Weakening = "back a copy though a rival is held"
)

// Weakenings lists those that do harm though at most one site restarts.
var Weakenings = []Weakening{IgnoreBounds, BoundMayEqual, BoundOvertakes, BreakBound, SuccessorBounds, ShowBeside, KeepLowestSite, OnlyIfAbsent, IgnoreCounts}

// set is a set of sites, or of copies. Copy i is in the log of site i.
type set uint8

const (
	sites    = 3
	arbiter  = 2
	allSites = set(1<<sites - 1)
	stamps   = 2
)

func only(i int) set         { return 1 << i }
func (s set) has(i int) bool { return s&only(i) != 0 }

type replica struct {
	content      uint8 // of its own copy: 0 until it logs one
	stamp, bound uint8 // the highest bound that it has sent with an empty log. Once that has its copy, any bound is true.

	held, voted set
	backed      set  // on its disk, together with those copies
	counted     bool // its own copy, as committed
	inactive    bool // it has promised, moved or resumed, so it logs nothing, and casts only late votes
	crashed     bool
	witnesses   set
}

// promises adds up those for the view change that is being checked.
type promises struct {
	from, held, counted, backed set
	voted                       [sites]set
}

type state struct {
	replicas [sites]replica
	promises promises
	shown    set // whatever may be shown is shown at once, which is the worst case
}

// A search follows one view change, whose outcome depends on its own promises alone.
type search struct {
	weakened     Weakening
	authors      set
	participants set
	replaced     set // by a new incarnation, which cannot tell what its site has voted for
	bad          set // the one of those whose disk is empty or a copy, and whose old process runs on
}

// Check searches every state in which the first so many sites may log a copy, and so many be replaced. It counts the states.
func Check(authors, replacements int, weakened Weakening) (states int, err error) {
	searches := []search{{participants: allSites &^ only(arbiter)}}
	for replaced := range allSites + 1 {
		for _, bad := range []set{0, only(0), only(1), only(2)} {
			anotherArbiter := replaced == only(0) || replaced == only(1)
			if bad&^replaced == 0 && !anotherArbiter && bits.OnesCount8(uint8(replaced)) <= replacements {
				searches = append(searches, search{participants: allSites, replaced: replaced, bad: bad})
			}
		}
	}
	for _, m := range searches {
		m.weakened, m.authors = weakened, only(authors)-1
		n, err := m.run()
		if states += n; err != nil {
			return states, err
		}
	}
	return states, nil
}

func (m *search) run() (states int, err error) {
	var start state
	for site := range sites {
		start.replicas[site].witnesses = allSites &^ only(site)
	}
	seen := map[state]bool{start: true}
	for queue := []state{start}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if err := m.check(&s); err != nil {
			return len(seen), err
		}
		for site := range sites {
			m.steps(&s, site, func(next state) {
				next.simplify()
				m.show(&next)
				if next != s && !seen[next] {
					seen[next], queue = true, append(queue, next)
				}
			})
		}
	}
	return len(seen), nil
}

// steps visits what one site can do next. It may hear of any vote or bound that has been sent, however much later.
func (m *search) steps(s *state, site int, visit func(state)) {
	r := s.replicas[site]
	if r.crashed {
		return
	}
	next := new(state)
	step := func(change func(*replica)) {
		*next = *s
		change(&next.replicas[site])
		visit(*next)
	}
	if m.mayLog(&r, site) {
		for content := uint8(1); content <= s.contents(); content++ {
			for stamp := range uint8(stamps) {
				if stamp >= r.bound || m.weakened == BreakBound {
					step(func(r *replica) { r.content, r.stamp, r.held = content, stamp, only(site) })
				}
			}
		}
	}
	if r.bound < stamps && !r.held.has(site) && (!r.inactive || m.weakened == SuccessorBounds) {
		step(func(r *replica) { r.bound++ })
	}
	for i := range sites {
		voters := s.votersFor(i)
		witnessed := voters&^only(i)&r.witnesses != 0
		isFree := !r.inactive && !s.clash(r.held)
		isBacked := func(unless Weakening) bool { return !m.readsBacking() || r.backed.has(i) || m.weakened == unless }
		switch {
		case s.replicas[i].content == 0:
		case !r.held.has(i):
			step(func(r *replica) { r.held |= only(i) })
		case !r.voted.has(i) && (isFree && (site == i || isBacked(VoteUnbacked)) || site != i && witnessed && isBacked(VoteLateUnbacked)):
			step(func(r *replica) { r.voted |= only(i) })
		case site == i && voters.has(i) && witnessed && isBacked(CountUnbacked):
			step(func(r *replica) { r.counted = true })
		}
		mayVote := site != i && (isFree || witnessed || m.weakened == BackBeside)
		if m.readsBacking() && r.held.has(i) && (mayVote || voters.has(i) && witnessed) {
			step(func(r *replica) { r.backed |= only(i) })
		}
	}
	// It hands off, or promises another view change. If it resumes on a seal, it may also have lost a copy that it had not synced.
	for lost := range sites {
		step(func(r *replica) { r.inactive, r.held = true, r.held&^only(lost)|r.voted|r.backed })
	}
	if m.participants.has(site) && !s.promises.from.has(site) {
		step(func(*replica) { m.promise(next, site, r.voted, r.backed) })
		if m.bad.has(site) {
			step(func(*replica) { m.promise(next, site, 0, 0) })
		}
	}
}

// readsBacking is false if the promises tell enough. Backing then only delays steps, which may come at any time anyway.
func (m *search) readsBacking() bool { return m.replaced&^only(arbiter) != 0 }

func (m *search) mayLog(r *replica, site int) bool {
	return m.authors.has(site) && r.held == 0 && !r.inactive
}

// promise takes what is on the disk of the incarnation that makes it.
func (m *search) promise(s *state, site int, voted, backed set) {
	p, r := &s.promises, &s.replicas[site]
	p.from, p.held, p.backed = p.from|only(site), p.held|voted|backed, p.backed|backed
	switch {
	case m.bad.has(site):
	case m.replaced.has(site):
		r.crashed, r.inactive, r.held = true, true, voted|backed
	default:
		p.held, p.voted[site] = p.held|r.held, r.voted&^only(site)
		if r.counted && m.weakened != IgnoreCounts {
			p.counted |= only(site)
		}
		r.inactive, r.witnesses = true, r.witnesses&m.participants&^m.replaced
	}
}

// simplify makes states equal that differ in nothing that matters.
func (s *state) simplify() {
	for site := range sites {
		r := &s.replicas[site]
		if site == arbiter {
			r.stamp, r.bound = 0, 0
		} else if r.content == 0 && (r.held != 0 || r.inactive) {
			r.bound = stamps // It has logged nothing, so it may have sent any bound.
		}
		r.bound = max(r.bound, r.stamp)
	}
}

// show adds the copies that some site may show.
func (m *search) show(s *state) {
	for i := range sites {
		voters := s.votersFor(i)
		others := voters &^ only(i)
		onOwnVote := voters.has(i) && (others&^only(arbiter) != 0 || others.has(arbiter) && m.isUnrivalled(s, i))
		if s.replicas[i].counted || others == allSites&^only(i) || onOwnVote {
			s.shown |= only(i)
		}
	}
}

// isUnrivalled is the arbiter's half of the rule.
func (m *search) isUnrivalled(s *state, author int) bool {
	other := 1 - author
	held, theirs := s.replicas[arbiter].held, &s.replicas[other]
	if s.replicas[arbiter].crashed || s.clash(held) && m.weakened != ShowBeside {
		return false
	}
	bound, stamp := theirs.bound, s.replicas[author].stamp
	if held.has(other) || m.weakened == BoundOvertakes {
		bound = stamps
	}
	return stamp < bound || stamp == bound && m.weakened == BoundMayEqual || m.weakened == IgnoreBounds
}

// contents leaves out half of the states by symmetry: the first copy has content 1.
func (s *state) contents() uint8 {
	return min(2, 1+s.replicas[0].content+s.replicas[1].content+s.replicas[2].content)
}

func (s *state) clash(copies set) bool {
	var contents set
	for i := range sites {
		if copies.has(i) {
			contents |= only(int(s.replicas[i].content))
		}
	}
	return contents == 0b110
}

func (s *state) votersFor(i int) (voters set) {
	for site := range sites {
		if s.replicas[site].voted.has(i) {
			voters |= only(site)
		}
	}
	return voters
}

func (m *search) check(s *state) error {
	if s.clash(s.shown) {
		return fmt.Errorf("two contents are shown: %+v", s.replicas)
	}
	if s.promises.from != m.participants {
		return nil
	}
	switch kept := m.decide(s); {
	case s.shown&^kept != 0:
		return fmt.Errorf("the view change %+v keeps %03b, and %03b has been shown: %+v", *m, kept, s.shown, s.replicas)
	case s.clash(kept):
		return fmt.Errorf("the view change %+v keeps two contents: %+v", *m, s.replicas)
	}
	return nil
}

// decide is the view change's half of the rule: the copies that it keeps.
func (m *search) decide(s *state) (kept set) {
	start, tell := s.promises.held, m.participants&^m.replaced
	for i := range sites {
		if start.has(i) && s.mayBeCounted(i, tell) {
			kept |= only(i)
		}
	}
	if s.clash(kept) { // Two sites have restarted.
		start, kept = kept, kept&s.promises.backed
	}
	order := []int{0, 1, arbiter}
	byStamps := !tell.has(arbiter) && m.weakened != KeepLowestSite && (m.weakened != OnlyIfAbsent || !m.participants.has(arbiter))
	if byStamps && s.replicas[1].stamp < s.replicas[0].stamp {
		order = []int{1, 0, arbiter}
	}
	for _, i := range order {
		if start.has(i) && !s.clash(kept|only(i)) {
			kept |= only(i)
		}
	}
	return kept
}

// mayBeCounted reports whether a copy stays whatever its stamp, given the sites whose promises tell their votes.
func (s *state) mayBeCounted(i int, tell set) bool {
	p := &s.promises
	for voter := range sites {
		loggedRival := p.held.has(voter) && s.clash(only(voter)|only(i))
		switch {
		case voter == i:
		case p.voted[voter].has(i):
			return true
		case tell.has(voter) || loggedRival:
		case tell|only(voter) != allSites || p.counted.has(i):
			return true
		}
	}
	return false
}
