package pool

// A change of the limit skips the dates that were already opened, since their tokens may be spent. When the clocks
// come back to such a date, the change is made again for it. If it lowered the limit, nothing is spent until then.
// If more than the new limit was spent on that date already, it cannot be made, and nothing more is spent at all.
// Only LimitShard can tell. So once the clocks have gone back, each day waits for its report.

// applyStandingLimit gives today the limit that was last set. It returns the request for that, if it must wait like any other.
func (a *Account) applyStandingLimit(t *turn) (waiting []Request) {
	b := a.ahead
	if a.self.Shard != LimitShard || t.day.Rewinds() == 0 || !a.keeps(b.limitOwner) {
		return nil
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

// awaitedLimit returns the limit that was last set, and whether a day's own may be higher than that.
func (b *Board) awaitedLimit(day Day) (limit int64, awaited bool) {
	if day.Rewinds() == 0 {
		return 0, false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	switch r := b.limitReport(); {
	case r.Day < day: // The limit may have been lowered since that report.
		return MaxLimit, true
	case r.changes == 0:
		return 0, false
	case r.Day.Date() == day.Date():
		return r.standingLimit, r.limit > r.standingLimit
	default:
		return r.standingLimit, r.opened.has(day.Date())
	}
}
