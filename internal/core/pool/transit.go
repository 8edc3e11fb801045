package pool

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// keptEndedDays is for how many days that have ended a book keeps the counters.
const keptEndedDays = 8

// endedDays has the counters of the newest days that have ended, of those on which tokens moved, in order.
// A day can end with tokens given and not yet taken. If its date is opened again, they are taken then.
type endedDays []endedDay

type endedDay struct {
	day Day
	moved
}

func (e endedDays) find(day Day) (int, bool) {
	for i := range e {
		if e[i].day >= day {
			return i, e[i].day == day
		}
	}
	return len(e), false
}

// endedCounters returns a day's counters, to be added to. If the day is too old to keep, what is added is lost.
func (b *book) endedCounters(day Day) *moved {
	if i, found := b.early.find(day); found {
		return &b.early[i].moved
	}
	if day < b.ended.forgottenBefore() {
		b.early = b.early.withoutDate(day.Date())
		return new(moved)
	}
	i, found := b.ended.find(day)
	if !found {
		b.ended = slices.Insert(b.ended, i, endedDay{day: day})
	}
	counters := &b.ended[i].moved
	if len(b.ended) > keptEndedDays {
		b.keepIfEarly(b.ended[0])
		b.ended = b.ended[1:]
	}
	return counters
}

// taken is how much of a counter was taken. It is false if the book may have forgotten that.
func (e endedDays) taken(day Day, counter Address) (int64, bool) {
	i, found := e.find(day)
	if found {
		return e[i].taken[counter.index()], true
	}
	return 0, i > 0 || len(e) < keptEndedDays
}

// An endedCounter is a counter of a day that has ended.
type endedCounter struct {
	day Day
	counter
}

// forgottenBefore is the day before which counters may have been dropped.
func (e endedDays) forgottenBefore() Day {
	if len(e) < keptEndedDays {
		return 0
	}
	return e[0].day
}

// takenOn is how much of a counter was taken on any day. It is false if the book may have forgotten that.
func (b *book) takenOn(day Day, counter Address) (int64, bool) {
	if i, found := b.early.find(day); found {
		return b.early[i].taken[counter.index()], true
	} else if day < b.day {
		return b.ended.taken(day, counter)
	}
	return b.taken(counter, today, day), true
}

// openingsBefore yields the counters of the earlier days that had the same date as the given one.
func (b *book) openingsBefore(day Day) iter.Seq2[Day, *moved] {
	return func(yield func(Day, *moved) bool) {
		visit := func(earlier Day, m *moved) bool {
			return earlier >= day || earlier.Date() != day.Date() || yield(earlier, m)
		}
		for _, days := range [...]endedDays{b.early, b.ended} {
			for i := range days {
				if !visit(days[i].day, &days[i].moved) {
					return
				}
			}
		}
		visit(b.day, &b.moved[today])
	}
}

// givenBefore lists the applied gives of those days.
func (b *book) givenBefore(day Day) (list []endedCounter) {
	for earlier, m := range b.openingsBefore(day) {
		for _, c := range listCounters(&m.given) {
			list = append(list, endedCounter{earlier, c})
		}
	}
	return list
}

// An endedInbox has the counters of ended days in one shard's favour, by their day and the address that moved.taken uses.
type endedInbox map[endedKey]int64

type endedKey struct {
	day  Day
	from Address
}

// countEnded is Board.count for the earlier days of the board's date.
func (b *Board) countEnded(r Report) {
	for _, c := range r.givenBefore {
		key, shard := endedKey{c.day, Address{r.From.Shard, c.peer.Site}}, c.peer.Shard
		if c.total <= b.ended[shard][key] {
			continue
		}
		if b.ended[shard] == nil {
			b.ended[shard] = endedInbox{}
		}
		b.ended[shard][key] = c.total
		b.arrivals[shard].Add(1)
	}
}

// forgetEnded drops a shard's counters, until it reports them again. It needs the lock.
func (b *Board) forgetEnded(giver mesh.Shard) {
	for _, inbox := range &b.ended {
		maps.DeleteFunc(inbox, func(key endedKey, _ int64) bool { return key.from.Shard == giver })
	}
}

// endedCounters returns the totals that were given to an account's shard on the earlier days of the board's date.
func (b *Board) endedCounters(to Address) (list []endedCounter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	inbox := b.ended[to.Shard]
	for _, key := range slices.SortedFunc(maps.Keys(inbox), endedKey.compare) {
		list = append(list, endedCounter{key.day, counter{key.from, inbox[key]}})
	}
	return list
}

// endedTotals returns those of one such day, indexed like moved.taken.
func (b *Board) endedTotals(to mesh.Shard, day Day) (totals [accounts]int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, total := range b.ended[to] {
		if key.day == day {
			totals[key.from.index()] = total
		}
	}
	return totals
}

func (k endedKey) compare(o endedKey) int {
	return cmp.Or(cmp.Compare(k.day, o.day), cmp.Compare(k.from.index(), o.from.index()))
}

// takeEnded takes what was in transit when earlier days of today's date ended. Each take names the day of its give.
func (a *Account) takeEnded(t *cycle) {
	if a.ahead.calendar.find(t.day.Date()) < 0 { // A book that was converted from 0.1 has no record of what it took on such a date.
		return
	}
	for _, c := range t.Board.endedCounters(a.self) {
		if c.day >= t.day || c.day.Date() != t.day.Date() || !a.keeps(c.peer.Site) {
			continue
		}
		taken, known := a.ahead.takenOn(c.day, c.peer)
		if gain := c.total - taken; known && gain > 0 {
			t.ops = append(t.ops, Op{kind: opTake, Day: c.day, peer: c.peer, Tokens: gain})
			t.quota[today] += gain
		}
	}
}

func (e endedDays) encode(w *wire.Writer) {
	w.Count(len(e))
	for i := range e {
		w.Uint(uint64(e[i].day))
		e[i].moved.encode(w)
	}
}

func decodeEndedDays(r *wire.Reader) (e endedDays) {
	for range r.Below(keptEndedDays + 1) {
		e = append(e, endedDay{Day(decodeAmount(r)), decodeMoved(r)})
	}
	return e
}
