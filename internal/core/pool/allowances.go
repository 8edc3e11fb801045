package pool

import (
	"cmp"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file is an account's side of caps. caps.go has the law.

// firstBlock is how many requests an account first asks room for. It asks for twice as much whenever half is gone.
const firstBlock = 16

// A joining says that a site's log has promised, for itself or for an absent site, to take no grant of an earlier round.
type joining struct {
	round round
	by    mesh.Site
}

// join applies an op whose at is the round, and whose standing is the sites.
func (b *book) join(site mesh.Site, op Op) {
	for joined := range mesh.SiteSet(op.standing).All() {
		b.joinings[joined] = joining{round(op.at), site}
	}
}

// highestRound is the last that any of the sites for which this log acts has joined.
func (a *Account) highestRound() (highest round) {
	for site := range mesh.Everyone.All() {
		if a.keeps(site) {
			highest = max(highest, a.ahead.joinings[site].round)
		}
	}
	return highest
}

// membership is this process's place in a round. No other process can have it, since a site joins each round once.
type membership struct {
	round    round // 0 if it is in none.
	granter  Address
	ownSince round // In the granter: the first of the rounds that it began itself, and has been in without a break.
	from     Day
	sites    mesh.SiteSet // Whose draws it answers for.
	losses   uint64       // The board's count.
	onLine   uint32       // The shard's timeline.

	owesFigures bool
	prunedOn    Day
	allowances  map[capDay]*allowance
	low         map[capDay]bool // The allowances for which it should ask ahead.
	// unapplied is what this log's tail draws. What the tail frees is left out, since it may be cut.
	unapplied map[capDate]int64
}

type capDate struct {
	key  CapKey
	date Date
}

// An allowance lets an account's draws under one version of a cap reach top less yielded.
type allowance struct {
	version      uint64
	top, yielded int64
	told         bool // top is known.
	// granted is false until a grant has shown that the cap is not overdrawn. Till then, not even what a hold frees may be spent.
	granted bool

	block       int64
	lowAt       int64 // It asks ahead when less than this is left.
	askedAt     mesh.Moment
	askedToWait bool // Requests waited when it asked.
	askedAhead  bool // It has asked for the next day too.

	recalledSince mesh.Instant // After this, all idle room was recalled,
	most          int64        // and the allowance could reach no further than this.
	overruns      int64        // Of all accounts, in what the granter had counted.
}

// isMember reports whether the allowances still hold.
func (a *Account) isMember(board *Board, day Day) bool {
	m := &a.joined
	return m.round != 0 && a.answersForItsSites() && m.losses == board.losses.Load() && m.onLine == a.timeline && m.from.Rewinds() == day.Rewinds()
}

// answersForItsSites is false once another has joined for this site, or a site that was absent has joined for itself.
// That one may be granted room before this account joins again, and what it then freed would be room for both.
func (a *Account) answersForItsSites() bool {
	for site := range a.joined.sites.With(a.self.Site).All() {
		if a.ahead.joinings[site] != (joining{a.joined.round, a.self.Site}) {
			return false
		}
	}
	return true
}

// countUnapplied is told of an op as it enters the tail, and with a sign of -1 as it leaves.
func (m *membership) countUnapplied(op Op, sign int64) {
	if m.unapplied == nil {
		return
	}
	for key, tokens := range op.capDraws() {
		if on := (capDate{key, op.Day.Date()}); tokens > 0 {
			if m.unapplied[on] += sign * tokens; m.unapplied[on] == 0 {
				delete(m.unapplied, on)
			}
		}
	}
}

func (m *membership) ownPart(bySite [mesh.Sites]int64) (tokens int64) {
	for site := range m.sites.All() {
		tokens += bySite[site]
	}
	return tokens
}

// drawn is the most that this account's entries so far can come to, whichever of them are committed.
func (a *Account) drawn(on capDay) int64 {
	date := on.day.Date()
	return a.joined.ownPart(a.drawnUnder(on.key, date)) + a.joined.unapplied[capDate{on.key, date}]
}

// room may be below zero, after an overrun.
func (a *Account) room(on capDay, al *allowance) int64 { return al.top - al.yielded - a.drawn(on) }

// capStanding is where one request stands under one cap.
type capStanding struct {
	Cap
	allowance *allowance // or nil
	usable    int64
	// most is all that it can get, as far as is known. That is the limit, until idle room has been recalled for its sake.
	most int64
}

func (a *Account) standingUnder(board *Board, on capDay, req Request) (s capStanding, capped bool) {
	if c, refuses := board.Caps.inOtherCase(on.key, req); refuses {
		return capStanding{Cap: c}, true
	}
	if s.Cap, capped = board.Caps.On(on.key); !capped {
		return s, false
	}
	s.most = s.Limit
	al := a.joined.allowances[on]
	if al == nil || al.version != s.Version || !al.told || !a.isMember(board, on.day) {
		return s, true
	}
	if s.allowance = al; al.granted {
		s.usable = max(a.room(on, al), 0)
	}
	if al.recalledSince != 0 && al.recalledSince >= req.arrived {
		s.most = min(s.most, max(al.most-a.drawn(on), s.usable))
	}
	return s, true
}

// capVerdict is Paid if no cap stands in an op's way. Otherwise it also gives one that does.
func (a *Account) capVerdict(board *Board, req Request, op Op) (verdict Verdict, by Cap) {
	if board.Caps.none() {
		return Paid, by
	}
	if verdict, by = a.revivedVerdict(board, req, op); verdict == OverCap {
		return verdict, by
	}
	for key, tokens := range op.capDraws() {
		if tokens <= 0 {
			continue
		}
		on := capDay{key, op.Day}
		switch s, capped := a.standingUnder(board, on, req); {
		case !capped:
		case tokens > s.most:
			return OverCap, s.Cap
		case tokens > s.usable:
			verdict, by = AwaitsCap, s.Cap
		default:
			a.joined.askAheadIfLow(on, s.allowance, s.usable-tokens)
		}
	}
	return verdict, by
}

// CapInTheWay gives the cap for which a request is OverCap.
func (a *Account) CapInTheWay(v Inputs, req Request) Cap {
	_, by := a.capVerdict(v.Board, req, a.price(v, a.day(v), req).op)
	return by
}

// Capped reports whether an op draws under a cap. An allowance is known to hold only while the replica may write.
func (a *Account) Capped(board *Board, op Op) bool {
	for key, tokens := range op.capDraws() {
		if _, capped := board.Caps.On(key); capped && tokens > 0 {
			return true
		}
	}
	return false
}

// askAheadIfLow also has the next day's first room asked for, so that nobody waits at midnight.
func (m *membership) askAheadIfLow(on capDay, al *allowance, left int64) {
	if left < al.lowAt {
		m.low[on] = true
	}
	if !al.askedAhead {
		next := capDay{on.key, on.day + 1}
		al.askedAhead, m.low[next] = true, true
		m.allowanceFor(next, al.version).block = al.block / 2
	}
}

// allowanceFor ends any that was granted under another version of the cap.
func (m *membership) allowanceFor(on capDay, version uint64) *allowance {
	if al := m.allowances[on]; al == nil || al.version != version {
		m.allowances[on] = &allowance{version: version}
	}
	return m.allowances[on]
}

// allowanceDemand is what the waiting requests need of one allowance.
type allowanceDemand struct {
	kept           int64 // For those that fit.
	lacking, least int64 // The others' sum, and their smallest.
}

// weighCaps counts one waiting request against its allowances.
func (a *Account) weighCaps(t *cycle, req Request, op Op) {
	if verdict, _ := a.capVerdict(t.Board, req, op); verdict == OverCap || t.Board.Caps.none() {
		return
	}
	a.fitUnderCaps(t, req, op)
	for key, tokens := range op.capDraws() {
		on := capDay{key, op.Day}
		if s, capped := a.standingUnder(t.Board, on, req); capped && tokens > 0 {
			t.demandUnder(on, tokens, s.usable)
		}
	}
}

func (t *cycle) demandUnder(on capDay, tokens, usable int64) {
	d := t.capDemands[on]
	switch {
	case d.kept+tokens <= usable:
		d.kept += tokens
	case d.lacking == 0:
		d.lacking, d.least = tokens, tokens
	default:
		d.lacking, d.least = min(d.lacking+tokens, MaxLimit), min(d.least, tokens)
	}
	if t.capDemands == nil {
		t.capDemands = map[capDay]allowanceDemand{}
	}
	t.capDemands[on] = d
}

// checkMembership begins a cycle. It forgets the allowances that have ended.
func (a *Account) checkMembership(t *cycle) {
	switch m := &a.joined; {
	case m.round == 0:
	case !a.isMember(t.Board, t.day):
		*m = membership{}
	case m.prunedOn != t.day:
		maps.DeleteFunc(m.allowances, func(on capDay, _ *allowance) bool { return on.day < t.day })
		m.prunedOn = t.day
	}
}

// join takes this account's allowances along into a later round, so that a recount stops nobody's spending.
func (a *Account) join(t *cycle, recount receivedNote) {
	old := a.joined
	if recount.round == old.round {
		a.joined.owesFigures = true
		return
	}
	if recount.round <= max(a.highestRound(), old.round) {
		a.sendCapNote(t, recount.sender, a.wants(nil))
		return
	}
	losses := t.Board.losses.Load()
	if recount.basis.timelines != t.Board.capTimelines(t.day) || !t.Board.isOn(a.self.Shard, a.timeline) {
		return // One of the two is behind, and the granter asks again.
	}
	if !t.Board.Caps.covers(recount.basis.caps) {
		a.sendCapNote(t, recount.sender, capNote{kind: noteLacksCaps, round: recount.round})
		return
	}
	next := membership{
		round: recount.round, granter: recount.sender, from: recount.from, losses: losses, onLine: a.timeline, owesFigures: true,
		allowances: map[capDay]*allowance{}, low: map[capDay]bool{}, unapplied: map[capDate]int64{},
	}
	for site := range mesh.Everyone.All() {
		if a.keeps(site) {
			next.sites = next.sites.With(site)
		}
	}
	if recount.sender == a.self && recount.round == a.granter.round {
		next.ownSince = cmp.Or(old.ownSince, next.round)
	}
	for _, op := range a.tail {
		next.countUnapplied(op, 1)
	}
	for on, al := range old.allowances {
		if c, capped := t.Board.Caps.On(on.key); capped && c.Version == al.version && al.granted && on.day >= next.from && old.losses == losses {
			next.allowances[on] = &allowance{version: al.version, top: max(a.room(on, al), 0), told: true, granted: true, block: al.block, lowAt: al.lowAt, askedAhead: al.askedAhead}
		}
	}
	a.joined = next
	for on, al := range next.allowances {
		al.top += a.drawn(on)
	}
	t.ops = append(t.ops, Op{kind: opJoin, Day: t.day, at: int64(next.round), standing: int64(next.sites)})
}

// reportFigures waits until the promise is committed.
func (a *Account) reportFigures(t *cycle) {
	m := &a.joined
	if !m.owesFigures || a.applied.joinings[a.self.Site] != (joining{m.round, a.self.Site}) || !a.KnowsCapUse(m.from) {
		return
	}
	bounds := map[capDay]int64{}
	for on, bySite := range a.capDrawsFrom(m.from) {
		if _, capped := t.Board.Caps.On(on.key); capped || on.key == untoldAgents || on.key == overruns {
			bounds[on] += m.ownPart(bySite)
		}
	}
	for on, tokens := range m.unapplied {
		bounds[capDay{on.key, m.from.On(on.date)}] += tokens
	}
	for on, al := range m.allowances {
		if al.granted {
			bounds[on] = max(bounds[on], al.top)
		}
		al.askedAt = mesh.Moment{}
	}
	for _, d := range a.applied.history.days {
		if d.drawsLost && d.date >= m.from.Date() {
			bounds[capDay{day: m.from.On(d.date)}] = 0
		}
	}
	figures := capNote{kind: noteFigures, round: m.round, sites: m.sites}
	for _, on := range slices.SortedFunc(maps.Keys(bounds), capDay.compare) {
		figures.lines = append(figures.lines, capLine{capDay: on, top: bounds[on]})
	}
	m.owesFigures = false
	a.sendCapNote(t, m.granter, figures)
}

// hearOf gives the allowance that a line from the granter is about, or nil if that has ended.
func (a *Account) hearOf(t *cycle, line capLine) *allowance {
	if c, capped := t.Board.Caps.On(line.key); !capped || c.Version != line.version || line.day < a.joined.from {
		return nil
	}
	al := a.joined.allowanceFor(line.capDay, line.version)
	if !al.told || line.top > al.top {
		al.top, al.told = line.top, true
	}
	return al
}

func (a *Account) takeGrants(t *cycle, note receivedNote) {
	if note.round != a.joined.round {
		return
	}
	for _, line := range note.lines {
		if al := a.hearOf(t, line); al != nil {
			al.granted, al.askedAt = al.granted || line.waits, mesh.Moment{}
			al.lowAt = (min(al.block, a.room(line.capDay, al)) + 1) / 2 // The granter may give far less than a block.
			if line.asked > al.recalledSince {
				al.recalledSince, al.most, al.overruns = line.asked, line.most, line.least
			}
		}
	}
}

// yield gives back all that no waiting request can use now.
func (a *Account) yield(t *cycle, note receivedNote) {
	var answers []capLine
	for _, line := range note.lines {
		if note.round != a.joined.round {
			break
		}
		if al := a.hearOf(t, line); al != nil {
			idle, d := a.room(line.capDay, al), t.capDemands[line.capDay]
			if al.granted && d.kept+d.least <= idle { // A grant has come in this very cycle.
				d.kept += d.lacking
			}
			al.yielded += max(idle-d.kept, 0)
			answers = append(answers, capLine{capDay: line.capDay, version: line.version, yielded: al.yielded, recall: line.recall})
		}
	}
	a.sendCapNote(t, note.sender, a.wants(answers))
}

func (a *Account) wants(lines []capLine) capNote {
	return capNote{kind: noteWants, round: a.joined.round, highest: a.highestRound(), lines: lines}
}

// askForAllowances asks for what waiting requests lack, and for more where little is left.
func (a *Account) askForAllowances(t *cycle) {
	m := &a.joined
	wanted := slices.Collect(maps.Keys(m.low))
	waits := false
	for on, d := range t.capDemands {
		if d.lacking > 0 {
			wanted, waits = append(wanted, on), true
		}
	}
	clear(m.low)
	if a.capWait.update(t.Now, waits); len(wanted) == 0 {
		return
	}
	granter := t.Board.granter()
	if m.round == 0 {
		if t.Now.Since(a.askedToJoin) >= askLife {
			a.askedToJoin = mesh.At(t.Now)
			a.sendCapNote(t, granter, a.wants(nil))
		}
		return
	}
	slices.SortFunc(wanted, capDay.compare)
	var lines []capLine
	for _, on := range slices.Compact(wanted) {
		if line, due := a.want(t, on); due {
			lines = append(lines, line)
		}
	}
	if len(lines) > 0 {
		note := a.wants(lines)
		if t.pastDebtDay < t.day {
			note.from = t.pastDebtDay
		}
		a.sendCapNote(t, granter, note)
	}
}

// want is false while an earlier one may yet be answered.
func (a *Account) want(t *cycle, on capDay) (capLine, bool) {
	c, capped := t.Board.Caps.On(on.key)
	if !capped || on.day < t.pastDebtDay {
		return capLine{}, false
	}
	al, d := a.joined.allowanceFor(on, c.Version), t.capDemands[on]
	waits := d.lacking > 0
	if waits && al.granted && d.kept+d.lacking <= a.room(on, al) || t.Now.Since(al.askedAt) < askLife && (al.askedToWait || !waits) {
		return capLine{}, false
	}
	al.askedAt, al.askedToWait = mesh.At(t.Now), waits
	al.block = min(max(2*al.block, firstBlock*d.lacking), c.Limit)
	used := a.drawn(on) + d.kept
	return capLine{
		capDay: on, version: c.Version, yielded: al.yielded, waits: waits, asked: t.Now,
		least: used + d.least, need: used + d.lacking, wish: used + d.lacking + al.block,
	}, true
}
