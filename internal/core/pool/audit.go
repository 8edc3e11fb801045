package pool

import (
	"fmt"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Audit is for simulations. It checks that the applied entries have made and destroyed no token, and left no count negative.
// Every op moves as many tokens out of a quota as it adds to the totals or the counters. So tokens
// can be made only by freeing what is not held, or by spending what is not in the quota.
func (a *Account) Audit() error {
	b := a.applied
	for _, r := range b.calendar.runs {
		if min(r.quota[0], r.quota[1], r.quota[2]) < 0 {
			return fmt.Errorf("%v: the quotas from date %d are %v", a.self, r.from, r.quota)
		}
	}
	open, withheld := b.openTokens(), int64(0)
	for site := range mesh.Everyone.All() {
		if b.overrun[site] < 0 {
			return fmt.Errorf("%v: more is withheld than site %d has overrun", a.self, site)
		}
		withheld -= b.overrun[site]
	}
	for _, d := range b.history.days {
		if d.held < open[d.date] || d.owed < 0 || sum(d.bySite) < 0 {
			return fmt.Errorf("%v: date %d has %+v, and holds and debts of %d", a.self, d.date, d, open[d.date])
		}
		withheld += d.overrun - (d.held - open[d.date])
	}
	if withheld != 0 {
		return fmt.Errorf("%v: %d tokens are held, and in no hold or debt", a.self, -withheld)
	}
	return nil
}

// openTokens adds up each date's holds and debts.
func (b *book) openTokens() map[Date]int64 {
	open := map[Date]int64{}
	b.holds.open.Ascend(func(c *holdCopy) bool {
		open[b.day.Date()] += c.tokens
		return true
	})
	b.lapsed.tree.Ascend(func(h lapsedHold) bool {
		open[h.day.Date()] += h.tokens
		return true
	})
	b.debts.byID.Ascend(func(d *debt) bool {
		open[d.day.Date()] += d.tokens
		return true
	})
	return open
}
