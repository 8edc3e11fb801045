package pool

import "quillmesh.dev/quillmesh/internal/mesh"

// A change of the limit skips the dates that were already opened, since their tokens may be spent. When the clocks
// come back to such a date, the change is made again for it. If it lowered the limit, nothing is spent until then.
// If more than the new limit was spent on that date already, it cannot be made, and nothing more is spent at all.
//
// Only the log that may change the limit knows that no such change is on its way. So once the clocks have gone back, it begins
// each day with a change of nothing, and the day waits for a report that has that. Any later change is for that day, or a later one.

// StandingLimit is the limit that was last set. Only LimitShard's accounts know it.
func (a *Account) StandingLimit() int64 { return a.applied.history.standingLimit() }

// applyStandingLimit gives today the limit that was last set. It returns the request for that, if it must wait like any other.
func (a *Account) applyStandingLimit(t *cycle) (waiting []Request) {
	b := a.ahead
	if a.self.Shard != LimitShard || t.day.Rewinds() == 0 {
		return nil
	}
	if !a.keeps(b.limitOwner) {
		a.relieveSlowOwner(t)
		return nil
	}
	if b.history.limitDay() < t.day {
		t.ops = append(t.ops, Op{kind: opAdjust, Day: t.day})
	}
	req := Request{Kind: SetLimit, Tokens: b.history.standingLimit()}
	if req.Tokens == b.history.limit(t.day) {
		return nil
	}
	switch op, verdict := a.Admit(t.Inputs, req); verdict {
	case Paid:
		t.ops = append(t.ops, op)
		t.quota[today] += op.Tokens
	case Empty:
	default:
		return []Request{req}
	}
	return nil
}

// relieveSlowOwner asks for the right to change the limit long before midnight, when every site would wait for its owner.
// If both other sites seem slow, it is this one that is.
func (a *Account) relieveSlowOwner(t *cycle) {
	owner := a.ahead.agent(a.ahead.limitOwner)
	if t.Slow == mesh.SiteSetOf(owner) && t.Present == mesh.Everyone {
		a.askToPass(t, Op{})
	}
}

// awaitsLimitOwner reports whether a day waits for this shard to begin it.
func (a *Account) awaitsLimitOwner(day Day) bool {
	return a.self.Shard == LimitShard && day.Rewinds() > 0 && a.applied.history.limitDay() < day
}

// skipsComingDate reports whether a change of the limit would miss a date that nobody would make it again for.
// Another site has just opened that date, and this one is about to.
func (op Op) skipsComingDate() bool {
	if op.kind != opAdjust || op.Day.Rewinds() > 0 {
		return false
	}
	return op.except.at(op.except.len()-1).to > op.Day.Date()+1
}

// awaitedLimit returns the limit that was last set, and whether a day's own may be higher than that.
func (b *Board) awaitedLimit(day Day) (limit int64, awaited bool) {
	if day.Rewinds() == 0 {
		return 0, false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	switch r := b.limitReport(); {
	case r.limitDay < day: // The limit may have been lowered on an earlier day, unknown to that report.
		return MaxLimit, true
	case r.Day.Date() == day.Date():
		return r.standingLimit, r.limit > r.standingLimit
	default:
		return r.standingLimit, r.opened.has(day.Date())
	}
}
