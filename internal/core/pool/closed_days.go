package pool

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/wire"
)

// ClosedDay is what was drawn on a day before the open one. Such days are most of a busy shard's book, and seldom change.
type ClosedDay struct {
	Day Day
	// Encode may run on any goroutine. It is nil if the day is as FreezeApart last gave it, or as RecallClosedDay took it.
	Encode func() []byte
}

// FreezeApart is Freeze without the closed days, which it lists in order. The caller must save those that have changed.
func (a *Account) FreezeApart() (rest func(*wire.Writer), closed []ClosedDay) {
	frozen := &Account{applied: a.applied.clone()}
	open, _ := a.applied.draws.find(a.applied.day)
	for i, d := range frozen.applied.draws {
		switch a.applied.draws[i].saved = i < open; {
		case i >= open:
		case d.saved:
			closed = append(closed, ClosedDay{Day: d.day})
		default:
			closed = append(closed, ClosedDay{d.day, d.by.bytes})
		}
	}
	frozen.applied.draws = frozen.applied.draws[open:]
	return frozen.Encode, closed
}

// RecallClosedDay puts back a day that FreezeApart left out. Call it after Decode, before any other use.
func (a *Account) RecallClosedDay(day Day, data []byte) error {
	b, r := a.applied, wire.NewReader(data)
	by := decodeDrawn(r)
	i, repeated := b.draws.find(day)
	if repeated || day < 0 || day >= b.day {
		r.Fail()
	}
	if err := r.End(); err != nil {
		return err
	}
	b.draws = slices.Insert(b.draws, i, dayDraws{day: day, by: by, saved: true})
	a.ForgetLogged()
	return nil
}

// A Shelf has the closed days as they were last saved. Only a late op, a clock that goes back, and a snapshot need one.
type Shelf interface {
	// Read gives what ClosedDay.Encode gave. If it cannot, it must see to it that nothing more of the account's is heard.
	Read(Day) []byte
}

// ShelveClosedDays lets the days that have not changed since they were saved go from memory, if their dates have passed.
// Call it only while the shelf has all that FreezeApart has given out.
func (a *Account) ShelveClosedDays(shelf Shelf) {
	b, hasShelved := a.applied, false
	mayGo := func(d dayDraws) bool { return d.saved && d.shelf == nil && d.day.Date() < b.day.Date() }
	for i, d := range b.draws {
		if mayGo(d) {
			b.draws[i].by, b.draws[i].shelf, hasShelved = newDrawn(), shelf, true
		}
	}
	if hasShelved || slices.ContainsFunc(a.ahead.draws, mayGo) {
		a.rebuild() // The book that is ahead has its own copies.
	}
}

// copyShelved is for a frozen book, which outlasts the rows that the shelf has now.
func (ds draws) copyShelved() {
	for i, d := range ds {
		if d.shelf != nil {
			ds[i].shelf = copiedDay(d.shelf.Read(d.day))
		}
	}
}

type copiedDay []byte

func (c copiedDay) Read(Day) []byte { return c }

func (d drawn) bytes() []byte {
	var w wire.Writer
	d.encode(&w)
	return w
}
