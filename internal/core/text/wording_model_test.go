package text

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Each of these is reached by some histories, and the first by none.
var modelScenes = [...]sceneLimits{{100, 10_000, 1 << 20}, {2, 10_000, 1 << 20}, {100, 5, 1 << 20}, {100, 10_000, 25}}

// scriptOf reads a conflict from characters that are never purged, and knows nothing of leaves, sweeps or scenes.
// It shares with the Doc only the reading of a script, which the examples in wording_test.go check.
func (m *model) scriptOf(c modelConflict, v mesh.Vector, limits sceneLimits) (script, bool) {
	actors := map[uint64]*actor{}
	for _, p := range m.applied {
		a := &actor{edit: ConflictID(PinIDOf(p.edit.Key, 0)), author: p.edit.Author.Name, base: p.edit.Base, closed: p.closed}
		for _, copy := range p.copies {
			a.copies = a.copies.with(copy.site, copy.n)
		}
		actors[p.edit.Key] = a
	}
	inserters, bytes := map[*actor]bool{}, 0
	opening, closing := map[int][]span{}, map[int][]span{}
	recalled := recalledAmong(m.rivalsOf(c, v), func(id ConflictID) closedSpans {
		return c.patches[slices.IndexFunc(c.patches, func(p *modelPatch) bool { return p.id() == id })].closed
	})
	for _, p := range m.applied {
		isOpen := slices.Contains(c.patches, p)
		if isOpen && (p.edit.OfFormat11 || anyIn(p.passedBy, v)) {
			return nil, false
		} else if !isOpen && !recalled[p.id()] {
			continue
		}
		from, to := m.ends(p)
		s := span{id: p.id(), by: actors[p.edit.Key], isClosed: !isOpen}
		opening[(from+1)/2], closing[to/2] = append(opening[(from+1)/2], s), append(closing[to/2], s)
	}
	var lines script
	var open []span
	takesPart := func(a *actor) bool {
		return slices.ContainsFunc(open, func(s span) bool { return s.by == a || s.by.isIn(a.base) })
	}
	for i := range len(m.items) + 1 {
		for _, s := range opening[i] {
			open, lines = append(open, s), append(lines, line{span: s, depth: 1})
		}
		for _, s := range closing[i] {
			open, lines = slices.DeleteFunc(open, func(o span) bool { return o == s }), append(lines, line{span: s, depth: -1})
		}
		if len(open) == 0 || !anyIn(m.items[i].ins, v) {
			continue
		}
		x, isGone := m.items[i], false
		w := words{text: string(x.char)}
		for _, d := range x.firstDel {
			if a := actors[d.key]; d.n <= v[d.site] {
				w.deleters, isGone = append(w.deleters, a), isGone || !takesPart(a)
			}
		}
		if a := actors[x.edit.Key]; takesPart(a) {
			w.inserter, inserters[a] = a, true
		}
		if w.inserter != nil || len(w.deleters) > 0 && !isGone {
			bytes += len(w.text)
		}
		if isGone {
			w.text, w.deleters = "", nil
		}
		lines = append(lines, line{words: w})
	}
	if max(len(c.patches), len(inserters)) > limits.edits || bytes > limits.bytes {
		return nil, false
	}
	return lines, true
}
