package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/wire"
)

// A date that wrong clocks opened early will be opened again when it truly comes. So a book keeps its counters after they have left the ended days.
//
// Release 0.3 keeps none, so sites may differ in what they remember. That is safe, since whatever one remembers is whole:
// if it has a day, it has all of that day's counters, and every later day of the same date.

func (e endedDays) hasDate(date Date) bool {
	return slices.ContainsFunc(e, func(d endedDay) bool { return d.day.Date() == date })
}

func (e endedDays) withoutDate(date Date) endedDays {
	return slices.DeleteFunc(e, func(d endedDay) bool { return d.day.Date() == date })
}

// keepIfEarly takes the day that has just left the ended ones. Of too many, it keeps the latest dates, as draws do.
func (b *book) keepIfEarly(d endedDay) {
	if date := d.day.Date(); date < b.day.Date() && !b.early.hasDate(date) {
		return
	}
	if b.early = append(b.early, d); len(b.early) > keptEndedDays {
		first := slices.MinFunc(b.early, func(a, b endedDay) int { return cmp.Compare(a.day.Date(), b.day.Date()) })
		b.early = b.early.withoutDate(first.day.Date())
	}
}

// EarlyDays encodes what Encode leaves out. It is usually empty.
func (a *Account) EarlyDays() (w wire.Writer) {
	if len(a.applied.early) > 0 {
		a.applied.early.encode(&w)
	}
	return w
}

// RecallEarlyDays follows Decode, and takes what EarlyDays gave for the same book.
func (a *Account) RecallEarlyDays(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	r := wire.NewReader(encoded)
	a.applied.early = decodeEndedDays(r)
	a.ForgetLogged()
	return r.End()
}
