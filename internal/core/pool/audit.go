package pool

import (
	"cmp"
	"fmt"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// An Auditor is for simulations. It checks that applied entries have made and destroyed no token, and left no count negative.
// One Auditor must see all the accounts, each before it reports.
type Auditor struct {
	given map[givenOn]*[accounts]int64 // The most that any replica has applied, on any timeline.
}

// givenOn names one shard's counters: those of a day, or with the zero Day, those for later dates.
type givenOn struct {
	shard mesh.Shard
	day   Day
}

// Audit checks one account.
func (u *Auditor) Audit(a *Account) error {
	b := a.applied
	err := cmp.Or(a.auditCounts(), a.auditSum(), u.auditMoves(a.self, 0, &b.moved[later]))
	if b.moved[today].used {
		err = cmp.Or(err, u.auditMoves(a.self, b.day, &b.moved[today]))
	}
	for i := range b.ended {
		err = cmp.Or(err, u.auditMoves(a.self, b.ended[i].day, &b.ended[i].moved))
	}
	return err
}

// auditMoves notes an account's gives, and wants one for each of its takes.
func (u *Auditor) auditMoves(self Address, day Day, m *moved) error {
	given := u.counters(self.Shard, day)
	for i, total := range &m.given {
		given[i] = max(given[i], total)
	}
	for i, total := range &m.taken {
		if from := addressAt(i); total > 0 && total > u.counters(from.Shard, day)[Address{self.Shard, from.Site}.index()] {
			return fmt.Errorf("%v: day %d: %d tokens are taken from %v, and fewer were given", self, day, total, from)
		}
	}
	return nil
}

func (u *Auditor) counters(shard mesh.Shard, day Day) *[accounts]int64 {
	key := givenOn{shard, day}
	if u.given == nil {
		u.given = map[givenOn]*[accounts]int64{}
	}
	if u.given[key] == nil {
		u.given[key] = new([accounts]int64)
	}
	return u.given[key]
}

// auditSum wants the open date's tokens to add up, unless some of its counters may have been dropped.
func (a *Account) auditSum() error {
	if b := a.applied; !b.mayHaveForgottenToday() && b.unexplained() != 0 {
		return fmt.Errorf("%v: date %d has %d tokens more than it began with", a.self, b.day.Date(), b.unexplained())
	}
	return nil
}

// auditCounts wants no count negative, and all that is held to be in a hold or a debt, or withheld.
func (a *Account) auditCounts() error {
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
