package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// keptDays bounds a history. It is ten times the ledger's 400 days, so that a
// test with days of a second can still look back an hour.
const keptDays = 4096

// history is what each day spent and held, and what its limit was. Days on which
// nothing happened take no room.
type history struct {
	days     []dayTotals // In order.
	limits   []dayLimit  // In order. Each holds until the next.
	founding int64       // The limit before those.
	changes  uint64      // How many times the limit has changed.
}

type dayTotals struct {
	day    Day
	bySite [mesh.Sites]int64
	held   int64
}

type dayLimit struct {
	day   Day
	limit int64
}

func (h *history) find(day Day) (int, bool) {
	if last := len(h.days) - 1; last >= 0 && h.days[last].day == day {
		return last, true
	}
	return slices.BinarySearchFunc(h.days, day, func(d dayTotals, day Day) int { return cmp.Compare(d.day, day) })
}

func (h *history) add(day Day, site mesh.Site, spent, held int64) {
	i, found := h.find(day)
	if !found {
		h.days = slices.Insert(h.days, i, dayTotals{day: day})
	}
	h.days[i].bySite[site] += spent
	h.days[i].held += held
	if len(h.days) > keptDays {
		h.days = h.days[1:]
	}
}

func (h *history) totals(day Day) Totals {
	i, found := h.find(day)
	if !found {
		return Totals{}
	}
	d := h.days[i]
	return Totals{Spent: sum(d.bySite), Held: d.held, BySite: d.bySite}
}

// adjust relies on changes coming in one order, which the steward sees to.
func (h *history) adjust(day Day, delta int64) {
	h.changes++
	if last := len(h.limits) - 1; last >= 0 && h.limits[last].day >= day {
		h.limits[last].limit += delta
		return
	}
	h.limits = append(h.limits, dayLimit{day, h.limit(day) + delta})
	if len(h.limits) > keptDays {
		h.founding, h.limits = h.limits[0].limit, h.limits[1:]
	}
}

func (h *history) limit(day Day) int64 {
	for _, l := range slices.Backward(h.limits) {
		if l.day <= day {
			return l.limit
		}
	}
	return h.founding
}
