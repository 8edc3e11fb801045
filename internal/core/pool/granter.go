package pool

import (
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file is the granter's side of caps. caps.go has the law. The granter is the first member of LimitShard's view.
// If two accounts believe that they are, each ends the other's round, and no cap is passed.

const (
	// aheadShare is the most of what is left of a cap that one account gets ahead of its need, as a divisor.
	aheadShare = 16
	// roundGap is the least time between two rounds, so that the view changes after a site's loss share a few.
	roundGap = 200 * time.Millisecond
	// wantLife outlasts the requests that a want is for.
	wantLife = 5 * time.Second
)

type granter struct {
	highest  round // That it has heard of.
	wantedAt mesh.Moment
	isDue    bool // A new round is.
	wait     wait // For figures, or for a recall.

	pastDay      Day // A debt that may be revived needs this one counted.
	pastWantedAt mesh.Moment

	recount
}

// A recount is one round, as its granter knows it.
type recount struct {
	round       round // 0 before the first.
	from        Day   // It knows nothing of earlier days.
	basis       basis
	capChanges  uint64 // A cap that has changed since was not counted.
	views       [mesh.Shards]uint64
	began, sent mesh.Moment

	counted    [mesh.Shards]mesh.SiteSet // The sites whose draws are in some account's figures,
	reporters  [mesh.Shards]mesh.SiteSet // and those accounts.
	complete   bool
	carried    carry
	capsLacked bool // Some account has not had these caps, and never will if changes reach it in another order.

	funds   map[capDay]*fund
	wanted  map[capDay]bool // The funds that have wants.
	recalls uint64
}

// A fund is one cap on one day.
type fund struct {
	bounds map[Address]bound
	total  int64 // Of the bounds.

	wants []want // At most one of each account.

	recall      uint64
	recalledFor []want           // The wants that came before it began. Only those can be refused by it.
	unanswered  map[Address]bool // Its recipients.
	recalledAt  mesh.Moment
}

// A bound is top less yielded, as in a capLine.
type bound struct{ top, yielded int64 }

type want struct {
	capLine
	by Address
}

// granter is the account that wants should go to.
func (b *Board) granter() Address {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Address{LimitShard, b.members(LimitShard).First()}
}

// members are those of a shard's newest view, or all sites if none has reported. It needs the lock.
func (b *Board) members(shard mesh.Shard) mesh.SiteSet {
	for site := range mesh.Everyone.All() {
		if r := &b.reports[Address{shard, site}.index()]; b.isCurrent(r) && r.members != 0 {
			return r.members
		}
	}
	return mesh.Everyone
}

// newestViews has no members for a shard that a simulation leaves out.
func (b *Board) newestViews() (views [mesh.Shards]uint64, members [mesh.Shards]mesh.SiteSet) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for shard := range mesh.Shard(mesh.Shards) {
		if !b.absent[shard] {
			members[shard] = b.members(shard)
		}
	}
	return b.views, members
}

// capTimelines stays the same at midnight, and changes if the clocks go back.
func (b *Board) capTimelines(day Day) uint64 { return b.timelinesDigest(day.On(0)) }

func (a *Account) isGranter() bool { return a.self == Address{LimitShard, a.ahead.members.First()} }

func (r *recount) fund(on capDay) *fund {
	if r.funds[on] == nil {
		r.funds[on] = &fund{bounds: map[Address]bound{}}
	}
	return r.funds[on]
}

// raise never lowers either of an account's totals.
func (f *fund) raise(of Address, top, yielded int64) {
	old := f.bounds[of]
	next := bound{old.top + top, max(old.yielded, yielded)}
	f.bounds[of], f.total = next, f.total+top-(next.yielded-old.yielded)
}

func (f *fund) reach(of Address) int64 { return f.bounds[of].top - f.bounds[of].yielded }

func (g *granter) hear(a *Account, t *cycle, note receivedNote) {
	if !a.isGranter() {
		return
	}
	g.highest = max(g.highest, note.highest, note.round)
	if note.kind == noteWants && note.from != 0 {
		g.pastDay, g.pastWantedAt = min(note.from, g.firstDay(t)), mesh.At(t.Now)
		g.isDue, g.wantedAt = g.isDue || g.pastDay < g.from, mesh.At(t.Now)
	}
	switch isOfRound := note.round == g.round && g.round != 0; {
	case note.kind == noteFigures && isOfRound:
		g.count(note)
	case note.kind == noteFigures:
	case note.kind == noteLacksCaps:
		g.capsLacked = g.capsLacked || isOfRound
	case isOfRound && !g.complete && !g.reporters[note.sender.Shard].Has(note.sender.Site):
		g.wantedAt = mesh.At(t.Now) // A grant builds on the account's figures. It asks again once it has sent them.
	case isOfRound:
		g.hearWants(t, note)
	default: // While it counts, it hears from those that have yet to join.
		g.isDue = g.isDue || g.complete || max(note.highest, note.round) >= g.round
		g.wantedAt = mesh.At(t.Now)
	}
}

// firstDay is the earliest whose funds are needed.
func (g *granter) firstDay(t *cycle) Day {
	if t.Now.Since(g.pastWantedAt) < wantLife && g.pastDay.Rewinds() == t.day.Rewinds() {
		return min(g.pastDay, t.day)
	}
	return t.day
}

func (g *granter) count(figures receivedNote) {
	from := figures.sender
	if g.counted[from.Shard]&figures.sites != 0 {
		return
	}
	g.counted[from.Shard] |= figures.sites
	g.reporters[from.Shard] = g.reporters[from.Shard].With(from.Site)
	for _, line := range figures.lines {
		if line.day >= g.from {
			g.fund(line.capDay).raise(from, line.top, 0)
			if g.carried.root != 0 { // The figure is part of what is carried, and may be below zero.
				g.addCarried(from.Shard, line.capDay, -line.top)
			}
		}
	}
	if g.counted[from.Shard] == mesh.Everyone {
		g.dropCarried(from.Shard)
	}
}

func (g *granter) hearWants(t *cycle, note receivedNote) {
	for _, line := range note.lines {
		if line.day < g.from {
			continue
		}
		f := g.fund(line.capDay)
		if line.yielded > 0 {
			f.raise(note.sender, 0, line.yielded)
		}
		if line.recall == 0 {
			f.wants = append(slices.DeleteFunc(f.wants, func(w want) bool { return w.by == note.sender }), want{line, note.sender})
			g.wanted[line.capDay], g.wantedAt = true, mesh.At(t.Now)
		} else if line.recall == f.recall {
			delete(f.unanswered, note.sender)
		}
	}
}

// work ends a cycle.
func (g *granter) work(a *Account, t *cycle) {
	if !a.isGranter() {
		g.recount, g.isDue = recount{}, false
	}
	hasWork := g.isDue || g.round != 0 && (!g.complete || len(g.wanted) > 0)
	if !hasWork || t.Now.Since(g.wantedAt) >= wantLife {
		g.wait.update(t.Now, false)
		return
	}
	views, members := t.Board.newestViews()
	if g.basis.timelines != t.Board.capTimelines(t.day) {
		g.recount, g.isDue = recount{began: g.began}, true
	}
	if g.round != 0 && !g.complete {
		g.complete = !slices.ContainsFunc(shardNumbers, func(s mesh.Shard) bool { return members[s] != 0 && g.counted[s] != mesh.Everyone })
	}
	if g.complete || g.carries(a) {
		g.serve(a, t)
	}
	// After a view change, an account that it waits for may never answer, and one that it has not counted may have freed room.
	_, caps := t.Board.Caps.state()
	stuck := !g.complete && g.capsLacked && caps != g.basis.caps
	g.isDue = g.isDue || stuck || views != g.views && (!g.complete || len(g.wanted) > 0)
	if g.isDue && t.Now.Since(g.began) >= roundGap {
		g.begin(a, t, views)
	}
	if g.round != 0 && !g.complete && t.Now.Since(g.sent) >= askLife {
		g.sent = mesh.At(t.Now)
		for _, shard := range shardNumbers {
			for site := range (members[shard] &^ g.counted[shard]).All() {
				a.sendCapNote(t, Address{shard, site}, capNote{kind: noteRecount, round: g.round, from: g.from, basis: g.basis})
			}
		}
	}
	g.wait.update(t.Now, g.isDue || !g.complete || len(g.wanted) > 0)
}

var shardNumbers = func() (shards []mesh.Shard) {
	for shard := range mesh.Shard(mesh.Shards) {
		shards = append(shards, shard)
	}
	return shards
}()

// begin numbers a round by the clock if it can, so that it is seldom below one that it has not heard of.
func (g *granter) begin(a *Account, t *cycle, views [mesh.Shards]uint64) {
	g.highest = max(max(g.highest, a.highestRound())>>2+1, round(t.Wall.UnixMilli()))<<2 | round(a.self.Site)
	changes, caps := t.Board.Caps.state()
	old := g.recount
	g.isDue, g.recount = false, recount{
		round: g.highest, from: g.firstDay(t), basis: basis{t.Board.capTimelines(t.day), caps}, capChanges: changes, views: views, began: mesh.At(t.Now),
		funds: map[capDay]*fund{}, wanted: map[capDay]bool{},
	}
	g.carryFrom(&old)
}

// An outbox gathers a cycle's lines for each account.
type outbox map[Address][]capLine

func (o outbox) send(a *Account, t *cycle, note capNote) {
	for _, to := range slices.SortedFunc(maps.Keys(o), func(p, q Address) int { return p.index() - q.index() }) {
		note.lines = o[to]
		a.sendCapNote(t, to, note)
	}
}

func (g *granter) serve(a *Account, t *cycle) {
	if first := g.firstDay(t); first > g.from {
		g.from = first
		maps.DeleteFunc(g.funds, func(on capDay, _ *fund) bool { return on.day < g.from })
		maps.DeleteFunc(g.wanted, func(on capDay, _ bool) bool { return on.day < g.from })
	}
	grants, recalls := outbox{}, outbox{}
	for _, on := range slices.SortedFunc(maps.Keys(g.wanted), capDay.compare) {
		f := g.funds[on]
		c, capped := t.Board.Caps.On(on.key)
		if capped && c.since <= g.capChanges {
			if untold := g.funds[capDay{untoldAgents, on.day}]; untold != nil && on.key.IsAgent() {
				c.Limit -= max(untold.total, 0)
			}
			if g.funds[capDay{day: on.day}] != nil {
				c.Limit = min(f.total, 0) - 1 // Some of the date's draws are lost, so it counts as overdrawn.
			}
			if g.complete || c.since <= g.carried.capChanges {
				f.grant(on, c, g.fund(capDay{overruns, on.day}).total, grants)
			}
			if g.complete {
				g.recallFor(t, on, c, recalls)
			}
		} else {
			f.wants, f.recalledFor = nil, nil
			g.isDue = g.isDue || capped
		}
		if len(f.wants)+len(f.recalledFor) == 0 {
			delete(g.wanted, on)
		}
	}
	grants.send(a, t, capNote{kind: noteGrants, round: g.round})
	recalls.send(a, t, capNote{kind: noteRecalls, round: g.round})
}

// grant meets the wants that it can, and answers those whose recall has ended. The others wait for the next.
func (f *fund) grant(on capDay, c Cap, overrun int64, out outbox) {
	reachTo := func(w want, goal int64) {
		f.raise(w.by, max(min(goal-f.reach(w.by), c.Limit-f.total), 0), 0)
	}
	covers := func(w want, goal int64) bool { return max(goal-f.reach(w.by), 0) <= c.Limit-f.total }
	answer := func(w want, recalledSince mesh.Instant) {
		out[w.by] = append(out[w.by], capLine{
			capDay: on, version: c.Version, top: f.bounds[w.by].top, waits: f.total <= c.Limit, asked: recalledSince, least: overrun, most: f.reach(w.by) + c.Limit - f.total,
		})
	}
	if len(f.unanswered) == 0 {
		left, outbid := c.Limit-f.total, map[Address]bool{}
		for _, w := range f.recalledFor {
			if covers(w, w.least) {
				reachTo(w, w.need)
			} else {
				outbid[w.by] = max(w.least-f.reach(w.by), 0) <= left
			}
		}
		for _, w := range f.recalledFor {
			if !outbid[w.by] {
				answer(w, w.asked)
			} else if !slices.ContainsFunc(f.wants, func(later want) bool { return later.by == w.by }) {
				f.wants = append(f.wants, w) // The request that took its room may be gone, which the next recall will show.
			}
		}
		f.recalledFor = nil
	}
	isShort := len(f.recalledFor) > 0
	f.wants = slices.DeleteFunc(f.wants, func(w want) bool {
		switch {
		case w.version != c.Version:
			return true
		case w.waits && !covers(w, w.need):
			isShort = true
			return false
		}
		before := f.total
		if w.waits {
			reachTo(w, w.need)
		}
		if !isShort {
			reachTo(w, min(w.wish, f.reach(w.by)+(c.Limit-f.total)/aheadShare))
		}
		if w.waits || f.total > before {
			answer(w, 0)
		}
		return true
	})
}

// recallFor asks back all idle room, in each shard that has any bound. Any of its sites may have ended a hold that another made.
func (g *granter) recallFor(t *cycle, on capDay, c Cap, out outbox) {
	f := g.funds[on]
	if len(f.recalledFor) == 0 && len(f.wants) > 0 {
		g.recalls++
		f.recall, f.recalledFor, f.wants, f.recalledAt = g.recalls, f.wants, nil, mesh.Moment{}
		f.unanswered = map[Address]bool{}
		for of := range f.bounds {
			for site := range g.reporters[of.Shard].All() {
				f.unanswered[Address{of.Shard, site}] = true
			}
		}
	}
	if len(f.recalledFor) > 0 && t.Now.Since(f.recalledAt) >= askLife {
		f.recalledAt = mesh.At(t.Now)
		for to := range f.unanswered {
			out[to] = append(out[to], capLine{capDay: on, version: c.Version, top: f.bounds[to].top, recall: f.recall})
		}
	}
}
