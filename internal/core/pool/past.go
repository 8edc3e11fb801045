package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A debt is charged to its own date, however late. A shard on a new timeline may have lost the report that freed
// its tokens, and another shard may have spent them. So before the doubt ends, all shards add up each
// earlier date on which a doubted shard has debts. What such a date cannot cover becomes an overrun.

// A balance is what a shard has charged and owes on a date, beyond its part of that date's limit. All together may not exceed 0.
type balance struct {
	date   Date
	tokens int64
}

func (b balance) compareDate(date Date) int { return cmp.Compare(b.date, date) }

func (b *book) balanceOn(date Date, founding int64) int64 {
	totals := b.history.totals(date)
	return totals.Spent + totals.Owed - b.partOfLimit(date, founding)
}

// partOfLimit is what the shard had of a date's limit, before any tokens moved.
func (b *book) partOfLimit(date Date, founding int64) int64 {
	part := share(founding, int(b.shard), mesh.Shards)
	if b.shard == LimitShard {
		part += b.history.limit(b.day.On(date)) - founding
	}
	return part
}

// doubtedDates lists the dates other than today's on which this shard has debts that may have been reported.
func (a *Account) doubtedDates(today Date) (dates []Date) {
	if !a.applied.doubted {
		return nil
	}
	for _, d := range a.applied.history.days {
		if d.owed > 0 && d.date != today {
			dates = append(dates, d.date)
		}
	}
	return dates
}

// updateBalances works out those that this shard, or any that is doubted, must know.
func (a *Account) updateBalances(t *cycle) {
	dates := append(a.doubtedDates(t.day.Date()), t.Board.doubtedDates()...)
	slices.Sort(dates)
	a.balances = nil
	for _, date := range slices.Compact(dates) {
		if date != t.day.Date() { // More may yet be spent here on that one.
			a.balances = append(a.balances, balance{date, a.ahead.balanceOn(date, t.Board.founding)})
		}
	}
}

// fitPastDebts reports whether the earlier dates are known to cover this shard's debts, and shrinks one that is not covered.
func (a *Account) fitPastDebts(t *cycle) bool {
	for _, date := range a.doubtedDates(t.day.Date()) {
		others, known := t.Board.balanceWithout(a.self.Shard, date)
		if !known {
			return false
		}
		if others+a.applied.balanceOn(date, t.Board.founding) <= 0 {
			continue
		}
		if d := a.keptDebtOn(date); d != nil {
			t.shrink(d, others+a.ahead.balanceOn(date, t.Board.founding))
		}
		return false
	}
	return true
}

func (a *Account) keptDebtOn(date Date) (found *debt) {
	a.ahead.debts.byID.Ascend(func(d *debt) bool {
		if d.day.Date() == date && a.keeps(d.keeper) {
			found = d
		}
		return found == nil
	})
	return found
}

// doubtedDates lists the dates whose balances the doubted shards have reported.
func (b *Board) doubtedDates() (dates []Date) {
	doubted := b.doubted.Load()
	if doubted == 0 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.reports {
		if r := &b.reports[i]; doubted&(1<<r.From.Shard) != 0 && b.isCurrent(r) {
			for _, balance := range r.balances {
				dates = append(dates, balance.date)
			}
		}
	}
	return dates
}

// balanceWithout adds up the other shards' balances on a date. It is false until all their members have reported them.
func (b *Board) balanceWithout(own mesh.Shard, date Date) (total int64, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for shard := range mesh.Shard(mesh.Shards) {
		if shard == own || b.absent[shard] {
			continue
		}
		var told []int64
		tells := func(r *Report) bool {
			i, found := slices.BinarySearchFunc(r.balances, date, balance.compareDate)
			if found {
				told = append(told, r.balances[i].tokens)
			}
			return found
		}
		if !b.allMembers(shard, tells) {
			return 0, false
		}
		total += slices.Max(told)
	}
	return total, true
}
