package text

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unsafe"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A stack holds the writes that have not been folded yet: those to one of the document's registers,
// or those to the looks of a run of characters. What a version reads follows from the set of them,
// whatever the order in which they came. A stack never changes, and an empty one is nil.
type stack struct{ layers layers }

// layers are in the order of compareLayers, so that those of one key are together, and among them the copies of one edit.
type layers []layer

// A layer is what one copy of an edit wrote.
type layer struct {
	*assignment
	// open means that a paint that reaches goes on after each of these characters, so an insert that lands there is inside it.
	// What an insert lands after is never a purged character (see slot), so the paint's ends need not be kept.
	open bool
	// spared means that these characters are inside the paint, and yet not painted: their author knew of it.
	spared bool
}

// An assignment's key is empty in a register's stack. In a run's, the empty key is for the whole look
// with which a copy inserted the characters, if the copies differ in that.
type assignment struct {
	by         *writer
	key, value string
}

// A writer is one copy of an edit.
type writer struct {
	base     mesh.Vector
	key      uint64
	number   uint64 // among its site's edits
	site     mesh.Site
	strength Strength
}

func (w *writer) isIn(v mesh.Vector) bool { return w.number <= v[w.site] }

func (l layer) holdsAt(v mesh.Vector) bool { return !l.spared && l.by.isIn(v) }

func (l layer) isCopyOf(m layer) bool {
	return l.key == m.key && l.by.key == m.by.key && l.by.base == m.by.base
}

func compareLayers(l, m layer) int {
	return cmp.Or(
		strings.Compare(l.key, m.key),
		cmp.Compare(l.by.base.Sum(), m.by.base.Sum()), cmp.Compare(l.by.key, m.by.key), slices.Compare(l.by.base[:], m.by.base[:]),
		cmp.Compare(l.by.strength, m.by.strength), strings.Compare(l.value, m.value))
}

func stackOf(ls layers) *stack {
	if len(ls) == 0 {
		return nil
	}
	return &stack{ls}
}

func (s *stack) all() layers {
	if s == nil {
		return nil
	}
	return s.layers
}

// with returns the stack that has one more layer. A paint spares what a copy of it has spared.
func (s *stack) with(l layer) *stack {
	old := s.all()
	l.spared = l.spared || slices.ContainsFunc(old, func(m layer) bool { return m.spared && m.isCopyOf(l) })
	i, _ := slices.BinarySearchFunc(old, l, compareLayers)
	return &stack{slices.Concat(old[:i], layers{l}, old[i:])}
}

// reaching returns the stack of an insert, with the given base, that lands after one of this stack's characters.
func (s *stack) reaching(base mesh.Vector) *stack {
	reached := make(layers, 0, 4)
	for copies := range s.all().byEdit() {
		known := slices.ContainsFunc(copies, func(l layer) bool { return l.open && l.by.isIn(base) })
		for _, l := range copies {
			if l.open {
				reached = append(reached, layer{l.assignment, true, known})
			}
		}
	}
	if slices.Equal(reached, s.all()) {
		return s
	}
	return stackOf(slices.Clone(reached))
}

// weight leaves out the assignments, which stacks may share.
func (s *stack) weight() int {
	if s == nil {
		return 0
	}
	return int(unsafe.Sizeof(*s)) + capacity(s.layers)
}

func (a *assignment) weight() int { return bytesPerAssignment + len(a.key) + len(a.value) }

func (ls layers) byKey() iter.Seq[layers] {
	return ls.grouped(func(l, m layer) bool { return l.key == m.key })
}

// byEdit yields the copies of each write.
func (ls layers) byEdit() iter.Seq[layers] { return ls.grouped(layer.isCopyOf) }

func (ls layers) grouped(together func(l, m layer) bool) iter.Seq[layers] {
	return func(yield func(layers) bool) {
		for start, end := 0, 0; start < len(ls); start = end {
			for end = start + 1; end < len(ls) && together(ls[start], ls[end]); {
				end++
			}
			if !yield(ls[start:end]) {
				return
			}
		}
	}
}

func (ls layers) anyIn(v mesh.Vector) bool {
	return slices.ContainsFunc(ls, func(l layer) bool { return l.by.isIn(v) })
}

func (ls layers) allIn(v mesh.Vector) bool {
	return !slices.ContainsFunc(ls, func(l layer) bool { return !l.by.isIn(v) })
}

// replacedAt takes the writes to one key. Those that a version has replace all that are in the result.
func (ls layers) replacedAt(v mesh.Vector) (replaced mesh.Vector) {
	for _, l := range ls {
		if l.holdsAt(v) {
			replaced = replaced.Join(l.by.base)
		}
	}
	return replaced
}

// headAt takes the copies of one write. The last that a version has speaks for them, unless any has been replaced.
func (ls layers) headAt(v, replaced mesh.Vector) (head Head, isHead bool) {
	for _, l := range ls {
		if l.holdsAt(replaced) {
			return Head{}, false
		}
		if l.holdsAt(v) {
			head, isHead = Head{l.value, l.by.strength}, true
		}
	}
	return head, isHead
}

// headsAt takes the writes to one key, and returns their heads in order. There are none only if the version has none of the writes.
func (ls layers) headsAt(v mesh.Vector) (heads []Head) {
	replaced := ls.replacedAt(v)
	for copies := range ls.byEdit() {
		if head, isHead := copies.headAt(v, replaced); isHead {
			heads = append(heads, head)
		}
	}
	slices.Reverse(heads)
	slices.SortStableFunc(heads, func(a, b Head) int { return cmp.Compare(b.Strength, a.Strength) })
	return heads
}

// stillNeeded takes the writes to one key, of which some have not settled, and leaves out the settled ones that are not heads.
// A settled head must stay as it is, since a write in the window may be concurrent with it.
func (ls layers) stillNeeded(settled mesh.Vector) (needed layers) {
	replaced := ls.replacedAt(settled)
	for copies := range ls.byEdit() {
		if _, isHead := copies.headAt(settled, replaced); isHead || !copies.allIn(settled) {
			needed = append(needed, copies...)
		}
	}
	return needed
}
