package pool

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A book is one shard's part of the pool. It is a function of the ops applied
// to it and of the views' starts, whatever causal order the ops came in.
// So an op must say all that it means: what it finds in the book differs from site to site.
//
// Only the newest day that an op has named is open, and nobody who has seen that op spends or gives
// on an earlier day again. Quota belongs to a date, which a later day may open again.
// Holds lapse with their day, and are then discarded. Debts stay until they are paid.
type book struct {
	shard      mesh.Shard
	view       uint64
	members    mesh.SiteSet
	day        Day
	calendar   calendar
	moved      [spans]moved
	ended      endedDays
	early      endedDays // see early_days.go
	holds      holds
	lapsed     lapsedHolds
	debts      debts
	overrun    [mesh.Sites]int64 // What each site has recorded, and is not yet withheld.
	budgets    budgets
	draws      draws
	joinings   [mesh.Sites]joining
	limitOwner mesh.Site // Whose log may change the limit.
	history    history
	doubted    bool // Its timeline has begun, and is not yet confirmed.
	confirmed  confirmation
}

// moved counts the tokens of one span that have left or entered the shard's quota.
type moved struct {
	given [accounts]int64 // By beneficiary.
	taken [accounts]int64 // By the giving shard, and the site of this one that it named.
	used  bool            // Some op has added to these, though a later one may have put it all back.
}

func newBook(shard mesh.Shard, limit int64) *book {
	b := &book{
		shard:    shard,
		calendar: newCalendar([mesh.Sites]int64{share(limit, int(shard), mesh.Shards)}),
		holds:    newHolds(),
		lapsed:   newLapsedHolds(),
		debts:    newDebts(),
		budgets:  newBudgets(),
		history:  history{founding: limit},
	}
	b.begin(0, mesh.Everyone)
	return b
}

func (b *book) clone() *book {
	c := *b
	c.calendar = b.calendar.clone()
	c.ended, c.early = slices.Clone(b.ended), slices.Clone(b.early)
	c.holds, c.debts, c.budgets = b.holds.clone(), b.debts.clone(), b.budgets.clone()
	c.lapsed, c.draws = b.lapsed.clone(), b.draws.clone()
	c.history.days = slices.Clone(b.history.days)
	c.history.limits = slices.Clone(b.history.limits)
	return &c
}

// begin splits the shard's quota over a new view's members. It changes nothing else,
// so a second call on the same state leaves no trace of the first.
func (b *book) begin(view uint64, members mesh.SiteSet) {
	b.view, b.members = view, members
	b.calendar.split(members)
}

// agent is the one site that acts for the given one in this view: it takes
// its gives, closes its holds and gets its refunds.
func (b *book) agent(site mesh.Site) mesh.Site {
	if b.members.Has(site) {
		return site
	}
	return b.members.First()
}

// quota is what a site has of a span, as of a day.
func (b *book) quota(site mesh.Site, s span, day Day) int64 {
	if s == later {
		return b.calendar.standing(site)
	}
	return b.calendar.quota(site, day.Date())
}

// opened has every date whose quota may differ from the standing quota.
func (b *book) opened() dateSet { return b.calendar.opened(b.day.Date()) }

// taken is how much of a counter has been taken, as of a day that is not before the book's.
func (b *book) taken(counter Address, s span, day Day) int64 {
	if s == today && day > b.day {
		return 0
	}
	return b.moved[s].taken[counter.index()]
}

func (b *book) apply(site mesh.Site, op Op) {
	b.open(op.Day)
	switch op.kind {
	case opCharge:
		b.closeHold(op)
		b.debit(site, op, op.Tokens, -op.frees)
	case opRelease, opDiscard:
		b.closeHold(op)
		b.debit(site, op, 0, -op.frees)
	case opHold:
		b.addHold(site, op)
		b.debit(site, op, 0, op.Tokens)
	case opOwe, opRenew, opReport, opPay:
		b.applyToDebt(site, op)
	case opWithhold:
		b.overrun[op.peer.Site] -= op.Tokens
		b.debit(site, op, 0, op.Tokens)
	case opBudget:
		b.budgets.adopt(site, op)
	case opShift:
		b.shift(site, op)
	case opPass, opPassHold, opPassDebt:
		b.pass(op)
	case opJoin:
		b.join(site, op)
	case opConfirm:
		b.confirm(op)
	case opGive:
		b.counters(op).given[op.peer.index()] += op.Tokens
		b.move(site, op, -op.Tokens)
	case opTake:
		b.take(site, op)
	case opTakeUpTo:
		// A counter has one taker at a time, so its takes are in one order, and every site finds the same gain.
		op.kind, op.Tokens = opTake, max(op.Tokens-b.counters(op).taken[op.peer.index()], 0)
		b.take(site, op)
	case opClaim:
		b.calendar.add(site, op.Day.Date(), op.Tokens)
		b.calendar.countAdvance(op)
	case opAdjust:
		b.history.adjust(limitChange{op.Day, op.Tokens, op.standing, op.except})
		b.calendar.add(site, op.Day.Date(), op.Tokens)
		b.calendar.addStanding(site, op.except, op.standing)
	}
}

func (b *book) take(site mesh.Site, op Op) {
	b.counters(op).taken[op.peer.index()] += op.Tokens
	b.move(site, op, op.Tokens)
	if op.span == today && op.peer.Shard != b.shard {
		b.calendar.noteTake(op.Day)
	}
}

func (b *book) pass(op Op) {
	switch {
	case op.hold == "":
		b.limitOwner = op.peer.Site
	case op.kind == opPassDebt, op.kind == opPass && b.debts.find(op.hold) != nil:
		b.passDebt(op)
	case op.Day == b.day:
		b.holds.pass(op)
	default:
		b.lapsed.pass(op)
	}
}

func (b *book) open(day Day) {
	b.calendar.open(only(day.Date()))
	if day > b.day {
		b.lapsed.addAll(b.day, &b.holds)
		if day.Rewinds() > b.day.Rewinds() {
			b.holds = newHolds() // The IDs of closed holds are remembered by a clock that has now gone back.
		}
		if b.moved[today].used {
			*b.endedCounters(b.day) = b.moved[today]
		}
		b.day = day
		b.moved[today] = moved{}
		b.holds.lapse()
	}
}

func (b *book) addHold(site mesh.Site, op Op) {
	if op.Day == b.day {
		b.holds.add(site, op)
	} else {
		b.lapsed.add(lapsedHold{site, op.Day, holdKey{op.hold, site}, op.Tokens, op.spender})
	}
}

func (b *book) closeHold(op Op) {
	if op.Day < b.day && op.frees > 0 {
		b.lapsed.remove(op)
	}
	if op.Day.Rewinds() == b.day.Rewinds() {
		b.holds.close(op, op.Day == b.day)
	}
}

// counters returns the counters that a give or a take adds to.
func (b *book) counters(op Op) *moved {
	m := &b.moved[op.span]
	if op.span == today && op.Day < b.day {
		m = b.endedCounters(op.Day)
	}
	m.used = true
	return m
}

// move changes a site's quota on the dates that a give or a take is for.
func (b *book) move(site mesh.Site, op Op, gain int64) {
	if op.span == later {
		b.calendar.addStanding(site, op.except, gain)
		b.calendar.countAdvance(op)
	} else {
		b.calendar.add(site, op.Day.Date(), gain)
	}
}

func (b *book) debit(site mesh.Site, op Op, spent, held int64) {
	b.history.add(op.Day.Date(), site, spent, held)
	b.calendar.add(site, op.Day.Date(), -spent-held)
	if op.undraws {
		b.draw(op.copy, op.Day, op.spender, held)
		held = 0
	} else if op.payer() != op.spender {
		b.draw(site, op.Day, op.spender, held)
		held = 0
	}
	b.draw(site, op.Day, op.payer(), spent+held)
}

// keepBack makes an undoable charge count, in the quota and under each cap, for the larger of itself and its hold. With a sign of -1 it ends that.
func (b *book) keepBack(site mesh.Site, op Op, sign int64) {
	if !op.undoable {
		return
	}
	whole, covered := sign*op.frees, sign*min(op.frees, op.Tokens)
	b.history.add(op.Day.Date(), site, 0, whole-covered)
	b.calendar.add(site, op.Day.Date(), covered-whole)
	b.draw(site, op.Day, op.spender, whole)
	if op.payer() == op.spender {
		b.draw(site, op.Day, op.spender, -covered)
	} else if op.payer().doc == op.spender.doc {
		b.draw(site, op.Day, op.spender.whole(), -covered)
	}
}

func (b *book) refund(site mesh.Site, op Op) {
	b.history.add(op.Day.Date(), site, -op.Tokens, 0)
	b.calendar.add(b.agent(site), op.Day.Date(), op.Tokens)
	b.draw(site, op.Day, op.payer(), -op.Tokens)
}
