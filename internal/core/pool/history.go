package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// keptDays bounds a history. It is ten times the ledger's 400 days, so that a
// test with days of a second can still look back an hour.
const keptDays = 4096

// history is what each date spent and held, and what its limit was. Dates on which
// nothing happened take no room.
type history struct {
	days     []dayTotals   // In order.
	limits   []limitChange // In order.
	founding int64         // The limit before those.
	changes  uint64        // How many adjust ops there have been.
}

type dayTotals struct {
	date    Date
	bySite  [mesh.Sites]int64
	held    int64
	owed    int64 // The part of held that is debts.
	overrun int64

	drawsLost bool // What some day of this date drew on budgets is forgotten.
}

// A limitChange is what an adjust op did.
type limitChange struct {
	day             Day
	today, standing int64
	except          dateSet
}

func (h *history) find(date Date) (int, bool) {
	if last := len(h.days) - 1; last >= 0 && h.days[last].date == date {
		return last, true
	}
	return slices.BinarySearchFunc(h.days, date, func(d dayTotals, date Date) int { return cmp.Compare(d.date, date) })
}

// day returns a date's totals, to be added to at once.
func (h *history) day(date Date) *dayTotals {
	i, found := h.find(date)
	if !found {
		h.days = slices.Insert(h.days, i, dayTotals{date: date})
	}
	d := &h.days[i]
	if len(h.days) > keptDays {
		h.days = h.days[1:]
	}
	return d
}

func (h *history) add(date Date, site mesh.Site, spent, held int64) {
	d := h.day(date)
	d.bySite[site] += spent
	d.held += held
}

func (h *history) totals(date Date) Totals {
	i, found := h.find(date)
	if !found {
		return Totals{}
	}
	d := h.days[i]
	return Totals{Spent: sum(d.bySite), Held: d.held, Owed: d.owed, Overrun: d.overrun, BySite: d.bySite}
}

func (h *history) drawsLost(date Date) bool {
	i, found := h.find(date)
	return found && h.days[i].drawsLost
}

// adjust relies on changes coming in one order, which the limit's owner sees to.
func (h *history) adjust(change limitChange) {
	h.changes++
	if len(h.limits) > 0 {
		last := &h.limits[len(h.limits)-1]
		if last.day == change.day && last.except == change.except {
			last.today += change.today
			last.standing += change.standing
			return
		}
		if last.today == 0 && last.standing == 0 { // It only named its day.
			*last = change
			return
		}
	}
	h.limits = append(h.limits, change)
	if len(h.limits) > keptDays {
		h.founding += h.limits[0].standing
		h.limits = h.limits[1:]
	}
}

// limitDay is the day of the last change. Their days never fall, since each is logged after the one before was applied.
func (h *history) limitDay() Day {
	if len(h.limits) == 0 {
		return 0
	}
	return h.limits[len(h.limits)-1].day
}

// limit is the limit of a day's date, after the changes that were made up to that day.
func (h *history) limit(day Day) int64 {
	limit := h.founding
	for _, change := range h.limits {
		if change.day > day {
			break
		}
		if change.day.Date() == day.Date() {
			limit += change.today
		} else if !change.except.has(day.Date()) {
			limit += change.standing
		}
	}
	return limit
}

// standingLimit is the limit of the dates that are not yet opened.
func (h *history) standingLimit() int64 {
	limit := h.founding
	for _, change := range h.limits {
		limit += change.standing
	}
	return limit
}
