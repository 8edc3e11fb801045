package pool

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/wire"
)

// An advance counts the tokens of one date that moved before the date was opened, as tokens for later dates.
//
// A take for later dates leaves alone every date that is opened by then, which may be more dates than its give did.
// On those dates the tokens have left the giver and have not reached the taker. The two advances show how many, and the taker claims them.
type advance struct {
	given, taken [accounts]int64 // Indexed like those of moved.
}

var noAdvance = new(advance)

// with returns a copy that also counts a give, a take or a claim.
func (a advance) with(op Op) *advance {
	if op.kind == opGive {
		a.given[op.peer.index()] += op.Tokens
	} else {
		a.taken[op.peer.index()] += op.Tokens
	}
	return &a
}

// countAdvance counts a claim, or a give or take for later dates, on each date whose quota it has changed.
func (c *calendar) countAdvance(op Op) {
	var before, after *advance
	for i := range c.runs {
		r := &c.runs[i]
		counts := !op.except.has(r.from)
		if op.kind == opClaim {
			counts = r.from == op.Day.Date()
		}
		if !counts {
			continue
		}
		if r.advance != before {
			before, after = r.advance, r.advance.with(op)
		}
		r.advance = after
	}
}

// advanceOn is false if the date is forgotten.
func (c *calendar) advanceOn(date Date) (*advance, bool) {
	i := c.find(date)
	if i < 0 {
		return noAdvance, false
	}
	return c.runs[i].advance, true
}

func (c *calendar) givenInAdvance(date Date) []counter {
	advance, _ := c.advanceOn(date)
	return listCounters(&advance.given)
}

// advanceFor lists what the report shows to have been given in advance for a date. It is empty if the report cannot tell.
func (r *Report) advanceFor(date Date) []counter {
	switch {
	case r.Day.Date() == date:
		return r.givenInAdvance
	case r.opened.has(date):
		return nil
	}
	return r.given[later]
}

// announceAdvance has the takers look again if a report may show more than the one that it replaces. It needs the lock.
func (b *Board) announceAdvance(old, r *Report) {
	sameGives := slices.Equal(old.given[later], r.given[later]) && slices.Equal(old.givenInAdvance, r.givenInAdvance)
	if sameGives && old.Day == r.Day && old.view == r.view && old.opened == r.opened {
		return
	}
	for _, c := range r.given[later] {
		b.arrivals[c.peer.Shard].Add(1)
	}
}

// advanceTo returns the totals that were given in advance to an account's shard for a date, indexed like moved.taken.
func (b *Board) advanceTo(to Address, date Date) (totals [accounts]int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.reports {
		r := &b.reports[i]
		if len(r.given[later]) == 0 || !b.isCurrent(r) {
			continue
		}
		for _, c := range r.advanceFor(date) {
			if c.peer.Shard == to.Shard {
				from := Address{r.From.Shard, c.peer.Site}.index()
				totals[from] = max(totals[from], c.total)
			}
		}
	}
	return totals
}

// claimAdvance takes what was given in advance for today's date, and was still in transit when the date was opened.
// The claim opens the date in this shard, so every later take leaves it alone.
func (a *Account) claimAdvance(t *cycle) {
	own, known := a.ahead.calendar.advanceOn(t.day.Date())
	if !known {
		return
	}
	for i, total := range t.Board.advanceTo(a.self, t.day.Date()) {
		from, gain := addressAt(i), total-own.taken[i]
		if total > 0 && gain > 0 && a.keeps(from.Site) {
			t.ops = append(t.ops, Op{kind: opClaim, Day: t.day, peer: from, Tokens: gain})
			t.quota[today] += gain
		}
	}
}

// encode writes the counters that differ from those of the run before. Usually none do.
func (a *advance) encode(w *wire.Writer, previous *advance) {
	var changed []int
	if a != previous {
		for i := range accounts {
			if a.given[i] != previous.given[i] || a.taken[i] != previous.taken[i] {
				changed = append(changed, i)
			}
		}
	}
	w.Count(len(changed))
	for _, i := range changed {
		addressAt(i).encode(w)
		w.Uint(uint64(a.given[i]))
		w.Int(a.taken[i])
	}
}

func decodeAdvance(r *wire.Reader, previous *advance) *advance {
	changed := r.Below(accounts + 1)
	if changed == 0 {
		return previous
	}
	a := *previous
	for range changed {
		i := decodeAddress(r).index()
		a.given[i], a.taken[i] = decodeAmount(r), r.Int()
	}
	return &a
}
