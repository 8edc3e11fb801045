package access

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/latest"
)

// A cap is stored under its ID as that was written. Once case is ignored, the changes of all an ID's spellings are those of one cap:
// the lowest holds, as in a race, and the next change replaces them all.

// IgnoreAgentsCase is for the node, as the format that asks for it is turned on. It cannot be undone.
func (t *Table) IgnoreAgentsCase() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ignoresCase = true
	t.bindCaps(t.settings.caps)
}

// OneSpelling gives the same ID for all that stand for one cap.
func (t *Table) OneSpelling(id string) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.ignoresCase {
		return pool.InLowerCase(id)
	}
	return id
}

// Spellings gives the IDs that stand for the same cap as one, which is among them.
func (t *Table) Spellings(id string) []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.spellingsOf(id)
}

func (t *Table) spellingsOf(id string) []string {
	if !t.ignoresCase {
		return []string{id}
	}
	lower := pool.InLowerCase(id)
	return slices.Compact(slices.Sorted(slices.Values(append([]string{id, lower}, t.settings.spellings[lower]...))))
}

func (t *Table) valuesOfCap(id string) (values latest.Values[capValue]) {
	for _, spelling := range t.spellingsOf(id) {
		for _, v := range t.settings.caps[spelling] {
			values = values.With(v, nil, t.settings.replaced)
		}
	}
	return values
}

// bindCaps tells the pool of some caps, and of the date from which their agents draw under one name. It needs the lock.
func (t *Table) bindCaps(caps map[string]latest.Values[capValue]) {
	for id := range caps {
		t.bindCap(id)
	}
	if t.bound != nil && t.ignoresCase {
		t.bound.IgnoreCaseFrom(t.settings.ignoresCaseFrom)
	}
}

// bindCap needs the lock.
func (t *Table) bindCap(id string) {
	if t.bound == nil {
		return
	}
	state := t.capState(id)
	for _, spelling := range t.spellingsOf(id) {
		if _, isStored := t.settings.caps[spelling]; isStored || spelling == pool.InLowerCase(id) {
			t.bound.SetFor(spelling, state.ID, state.Limit, state.Changes.Digest())
		} else { // A restore has given its changes up, and the other nodes may never have heard of it.
			t.bound.Set(spelling, pool.NoLimit, 0)
		}
	}
}
