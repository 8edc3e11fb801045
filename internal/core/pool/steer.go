package pool

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A cycle is one call of Steer. Its ops are not logged until it ends, so it keeps its own count of the quota.
type cycle struct {
	Inputs
	day     Day
	outlook outlook
	inDoubt bool
	quota   [spans]int64
	needs   [spans]int64 // Of the requests that must go on waiting.
	closing []holdKey    // What this log is closing or passing. The zero key is the right to change the limit.
	ops     []Op
	asks    []Ask

	demands      map[Spender]*capDemand
	awaitsBudget bool
	capDemands   map[capDay]allowanceDemand
	pastDebtDay  Day // The earliest that it asks the granter about.
}

// Steer moves quota towards demand. Call it on every tick, when a request
// starts to wait and after Asked, with all the requests that wait. Log the ops
// as entries of their own, send the asks, and then try the requests again.
// When nothing is spent it returns nothing.
func (a *Account) Steer(v Inputs, waiting []Request) ([]Op, []Ask) {
	a.active, a.present = true, v.Present.With(a.self.Site)
	a.steeredAt = uint64(max(v.Now.Sub(0).Microseconds(), 0))
	a.demand.update(v.Now)
	t := cycle{Inputs: v, day: a.day(v)}
	if t.day == 0 {
		return nil, nil
	}
	a.steeredOn, t.pastDebtDay = t.day, t.day
	t.outlook, t.inDoubt = v.Board.look(t.day), a.inDoubt(v.Board, t.day)
	if t.inDoubt {
		a.doubtedOn = t.day
	}
	for s := range spans {
		t.quota[s] = a.ahead.quota(a.self.Site, s, t.day)
	}
	waiting = append(a.applyStandingLimit(&t), waiting...)
	a.take(&t)
	a.updateBalances(&t)
	a.returnUngiven(&t)
	a.confirmTimeline(&t)
	a.withhold(&t)
	a.adoptBudgets(&t)
	a.checkMembership(&t)
	a.weigh(&t, waiting)
	a.askForRoom(&t)
	a.discardHolds(&t)
	a.discardLapsed(&t)
	a.forgetClosed(&t)
	a.payDueDebts(&t)
	a.steerCaps(&t)
	a.answer(&t)
	for s := range spans {
		a.gather(&t, s)
	}
	return t.ops, t.asks
}

// inboxState remembers which state of the board's counters has been taken.
type inboxState struct {
	arrivals uint64
	day      Day
}

// take takes what the counters in this site's charge have gained.
func (a *Account) take(t *cycle) {
	inbox := inboxState{t.Board.arrivals[a.self.Shard].Load(), t.day}
	if inbox == a.inbox || !t.Board.isOn(a.self.Shard, a.timeline) { // Until then it may show gives that this very shard has lost.
		return
	}
	totals, ok := t.Board.counters(a.self.Shard, t.day)
	if !ok {
		return
	}
	a.inbox = inbox
	a.takeEnded(t)
	a.claimAdvance(t)
	for s := range spans {
		if s == later || a.applied.day == t.day { // The shard's own gives need not wait for a report.
			own := Address{Shard: a.self.Shard}.index()
			copy(totals[s][own:own+mesh.Sites], a.applied.moved[s].given[own:])
		}
		for i, total := range totals[s] {
			from := addressAt(i)
			if gain := total - a.ahead.taken(from, s, t.day); gain > 0 && a.keeps(from.Site) {
				t.ops = append(t.ops, a.moveOp(t, opTake, s, from, gain))
				t.quota[s] += gain
				a.requests[s].received(t.Now, from.Shard, gain)
			}
		}
	}
}

// weigh adds up what the waiting requests need, and asks for the holds that they wait for.
func (a *Account) weigh(t *cycle, waiting []Request) {
	maps.DeleteFunc(a.passAt, func(_ string, at mesh.Instant) bool { return t.Now.Sub(at) >= askLife })
	raiseWaits := false
	for _, req := range waiting {
		p := a.price(t.Inputs, t.day, req)
		raiseWaits = raiseWaits || p.op.raises()
		if a.frozen(t.Inputs, t.day, p) {
			continue
		}
		if p.elsewhere {
			a.askToPass(t, p.op)
			continue
		}
		if key := (holdKey{p.op.hold, p.op.copy}); (p.op.frees > 0 || req.Kind == SetLimit) && !slices.Contains(t.closing, key) {
			t.closing = append(t.closing, key)
		}
		a.weighBudget(t, req, p)
		a.weighCaps(t, req, p.op)
		// What can be paid now is not sent on, even to an older rival: that only delays both.
		payable := p.needs[today] <= t.quota[today] && p.needs[later] <= t.quota[later]
		for s, tokens := range p.needs {
			if payable {
				t.quota[s] -= tokens
			} else {
				t.needs[s] = addCapped(t.needs[s], tokens)
			}
		}
	}
	a.notice.update(t.Now, raiseWaits)
	if t.needs == [spans]int64{} {
		a.ticket = 0
	} else if a.ticket == 0 {
		a.ticket = max(t.Wall.UnixMilli(), 1)
	}
}

// askToPass asks for what another site must pass before this one may log the op.
func (a *Account) askToPass(t *cycle, op Op) {
	if _, asked := a.passAt[op.hold]; !asked {
		ask := Ask{From: a.self, day: t.day, hold: op.hold, debt: op.isAboutDebt()}
		_, keeper, _ := a.passing(ask)
		ask.To = Address{a.self.Shard, a.ahead.agent(keeper)}
		a.passAt[op.hold], t.asks = t.Now, append(t.asks, ask)
	}
}

// Short reports whether tokens are wanted soon, in this shard or any other. If
// so, a replica should drop an absent site after a second rather than wait for it.
func (a *Account) Short(v Inputs) bool {
	o := v.Board.look(a.day(v))
	waits := a.ticket != 0 || len(a.passAt) > 0 || a.budgetWait.waiting || a.inDoubt(v.Board, o.day) || a.awaitsLimitOwner(o.day)
	return waits || a.awaitsCaps || o.awaitsCaps || o.starving() || o.rate > 0 && o.runway() < maxRunway
}

// Busy reports whether the account wants Steer every 20 ms or so. Otherwise four times a second will do.
func (a *Account) Busy() bool {
	return a.demand.rate > 0 || a.demand.counted > 0 || a.ticket != 0 || len(a.pending) > 0 || a.ahead.doubts(a.steeredOn) ||
		len(a.requests[today].sent) > 0 || len(a.requests[later].sent) > 0 || a.busyWithCaps()
}
