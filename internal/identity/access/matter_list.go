package access

import (
	"maps"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// order has the matters' IDs, sorted. Only lists need that, so they bring it up to date, and no start or decision waits for it.
type order struct {
	mu  sync.Mutex
	ids []string // replaced, and never changed
}

func (t *Table) sortedMatters() []string {
	t.mu.RLock()
	s, count := t.settings, len(t.settings.numbers)
	t.mu.RUnlock()
	if count == 0 {
		return nil
	}
	s.order.mu.Lock()
	defer s.order.mu.Unlock()
	if known := len(s.order.ids); known < count {
		ids := append(make([]string, 0, count), s.order.ids...)
		for number := known; number < count; number++ {
			ids = append(ids, s.matter(uint32(number)).id) // An ID never changes, so it needs no lock.
		}
		slices.Sort(ids)
		s.order.ids = ids
	}
	return s.order.ids
}

// ClosedTo gives documents that restrictions keep a credential's holder from reading. It takes time by the matters.
func (t *Table) ClosedTo(g *auth.Grant) (closed Reach) {
	for some := range slices.Chunk(t.sortedMatters(), mattersAtOnce) {
		t.mu.RLock()
		for _, id := range some {
			if values := t.settings.valuesOf(id); isRestricted(values) && teamLevel(values, g.Name, g.Groups) == noAccess {
				closed.Docs = append(closed.Docs, id+".*")
			}
		}
		t.mu.RUnlock()
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	closed.Except = slices.Collect(maps.Keys(t.settings.filings)) // They may have left those matters.
	return closed
}

// A long list must not hold up a change, and so the decisions that would queue behind that.
const mattersAtOnce = 1000

// Matters gives, in order, up to limit of the IDs beyond after that are wanted, and that a credential's holder may see.
// A nil grant sees all.
func (t *Table) Matters(g *auth.Grant, after string, limit int, wanted func(id, client string) bool) (ids []string) {
	all := t.sortedMatters()
	first, _ := slices.BinarySearch(all, after+"\x00")
	for some := range slices.Chunk(all[first:], mattersAtOnce) {
		t.mu.RLock()
		for _, id := range some {
			if values := t.settings.valuesOf(id); len(values) > 0 && len(ids) < limit {
				if _, client := values[0].Is.labels(); wanted(id, client) && (g == nil || t.seesMatter(g, id)) {
					ids = append(ids, id)
				}
			}
		}
		t.mu.RUnlock()
		if len(ids) == limit {
			break
		}
	}
	return ids
}
