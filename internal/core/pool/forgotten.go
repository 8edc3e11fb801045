package pool

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/wire"
)

// A book keeps the counters of only a few days. So that it can tell whether it has
// dropped any takes of a date, its calendar has the first day on which each date had one.

// remembersTakes reports whether the book still has all that it took from other shards for a date.
func (b *book) remembersTakes(date Date) bool {
	i := b.calendar.find(date)
	if i < 0 {
		return false
	}
	first := b.calendar.runs[i].firstTake
	_, isEarly := b.early.find(first)
	return first == 0 || isEarly || first >= b.ended.forgottenBefore()
}

// noteTake needs the day's date to have been opened.
func (c *calendar) noteTake(day Day) {
	if i := c.find(day.Date()); i >= 0 && (c.runs[i].firstTake == 0 || day < c.runs[i].firstTake) {
		c.runs[i].firstTake = day
	}
}

// encodeFirstTakes writes, for each run, 0 or one more than the rewinds of that day.
func (c *calendar) encodeFirstTakes(w *wire.Writer) {
	for _, r := range c.runs {
		if r.firstTake == 0 {
			w.Uint(0)
		} else {
			w.Uint(uint64(r.firstTake.Rewinds()) + 1)
		}
	}
}

func (b *book) decodeFirstTakes(r *wire.Reader) {
	if len(r.Rest()) == 0 {
		b.assumeFirstTakes()
		// Opening a date gives it a run of its own. A take in a run that begins with date 0 would be read back as none.
		if slices.ContainsFunc(b.calendar.runs, func(run run) bool { return run.firstTake != 0 && run.firstTake.On(run.from) == 0 }) {
			r.Fail()
		}
		return
	}
	for i := range b.calendar.runs {
		if run, n := &b.calendar.runs[i], r.Below(maxRewinds+2); n > 0 {
			run.firstTake = dayOf(int64(n-1), run.from)
		}
	}
}

// assumeFirstTakes is for a book that was written without them. It assumes the worst of every date but
// the open one, which would otherwise be refused after an upgrade wherever the clocks had ever gone back.
// That one has forgotten takes if it has more tokens than its counters explain. Any that it has passed on are another shard's to explain.
func (b *book) assumeFirstTakes() {
	if b.mayHaveForgottenToday() && b.unexplained() > 0 {
		b.calendar.noteTake(dayOf(0, b.day.Date()))
	}
	for i := range b.calendar.runs {
		if run := &b.calendar.runs[i]; run.opened && run.from != b.day.Date() {
			run.firstTake = dayOf(0, run.from)
		}
	}
	for day := range b.openingsBefore(dayOf(b.day.Rewinds()+1, b.day.Date())) {
		b.calendar.noteTake(day)
	}
}

// mayHaveForgottenToday reports whether the open date may have been open on a day whose counters are gone.
func (b *book) mayHaveForgottenToday() bool {
	return b.day.Rewinds() > 0 && b.ended.forgottenBefore() > 0
}

// unexplained is how many more of the open date's tokens are in quotas, charges and holds, or are given away, than the shard began with or has taken.
func (b *book) unexplained() int64 {
	date := b.day.Date()
	i := b.calendar.find(date)
	if i < 0 {
		return 0
	}
	run, t := b.calendar.runs[i], b.history.totals(date)
	found := sum(run.quota) + t.Spent + t.Held + netGiven(&run.advance.given, &run.advance.taken)
	for _, m := range b.openingsBefore(dayOf(b.day.Rewinds()+1, date)) {
		found += netGiven(&m.given, &m.taken)
	}
	return found - b.partOfLimit(date, b.history.founding)
}

func netGiven(given, taken *[accounts]int64) (tokens int64) {
	for i := range accounts {
		tokens += given[i] - taken[i]
	}
	return tokens
}
