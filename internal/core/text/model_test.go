package text

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// model is the merge rule as the textbook has it: an item for each character,
// origins that name characters and are compared by position, and no purging.
type model struct {
	version mesh.Vector
	items   []*item
	inserts map[uint64][]*item // by key
	applied []*modelPatch
	pins    map[PinID]*modelPin
	limits  sceneLimits
	modelValues
}

type item struct {
	char        rune
	left, right *item // nil at the ends of the document
	edit        *Edit
	ins, del    []stamp
	firstDel    []stamp // those whose sites had seen no other
	index       int
}

type stamp struct {
	site mesh.Site
	n    uint64
	key  uint64
}

func newModel(start mesh.Vector) *model {
	values := modelValues{looks: map[*item][]modelWrite{}, registers: map[string][]modelWrite{}}
	return &model{version: start, limits: defaultLimits.scene, inserts: map[uint64][]*item{}, pins: map[PinID]*modelPin{}, modelValues: values}
}

func anyIn(stamps []stamp, v mesh.Vector) bool {
	return slices.ContainsFunc(stamps, func(s stamp) bool { return s.n <= v[s.site] })
}

func (m *model) visible(v mesh.Vector) []*item {
	items := make([]*item, 0, len(m.items))
	for _, x := range m.items {
		if anyIn(x.ins, v) && !anyIn(x.del, v) {
			items = append(items, x)
		}
	}
	return items
}

func (m *model) text(v mesh.Vector) string {
	var text strings.Builder
	for _, x := range m.visible(v) {
		text.WriteRune(x.char)
	}
	return text.String()
}

func (m *model) passages(v mesh.Vector, from, to int) (passages []Passage) {
	conflicts := m.conflictsAt(v)
	for i, x := range m.visible(v) {
		p := Passage{i, i + 1, x.edit.Author, slices.ContainsFunc(conflicts, func(c modelConflict) bool { return c.from <= i && i < c.to })}
		if i < from || i >= to {
			continue
		} else if k := len(passages) - 1; k >= 0 && passages[k].Author == p.Author && passages[k].Overlap == p.Overlap {
			passages[k].To++
		} else {
			passages = append(passages, p)
		}
	}
	return passages
}

func (m *model) apply(e *Edit) (overlap bool) {
	seen := e.Seen.Join(e.Base)
	seen[e.Site] = m.version[e.Site]
	m.version[e.Site]++
	me := stamp{e.Site, m.version[e.Site], e.Key}
	base := m.visible(e.Base)
	defer m.applyPins(e, me, base)
	defer m.applyValues(e, me, base)
	inserts := map[int]string{}
	for _, p := range e.Patches {
		inserts[p.At] += p.Insert
		for _, x := range base[p.At : p.At+p.Delete] {
			if !anyIn(x.del, seen) {
				x.firstDel = append(x.firstDel, me)
			}
			x.del = append(x.del, me)
		}
	}
	if earlier, isCopy := m.inserts[e.Key]; isCopy {
		for _, x := range earlier {
			x.ins = append(x.ins, me)
		}
		return m.applyPatches(e, me, base)
	}
	for _, p := range e.Patches {
		var left *item
		if p.At > 0 {
			left = base[p.At-1]
		}
		m.insert(e, me, left, inserts[p.At])
		delete(inserts, p.At)
	}
	return m.applyPatches(e, me, base)
}

func (m *model) insert(e *Edit, me stamp, left *item, text string) {
	var right *item
	for _, x := range m.items[indexOr(left, -1)+1:] {
		if anyIn(x.ins, e.Base) {
			right = x
			break
		}
	}
	var run []*item
	for _, char := range text {
		left = &item{char: char, left: left, right: right, edit: e, ins: []stamp{me}}
		run = append(run, left)
	}
	if len(run) == 0 {
		return
	}
	// Only the first character can have rivals: nobody else has seen the rest's left origins.
	m.items = slices.Insert(m.items, m.position(run[0]), run...)
	m.inserts[e.Key] = append(m.inserts[e.Key], run...)
	for i, x := range m.items {
		x.index = i
	}
}

func indexOr(x *item, end int) int {
	if x == nil {
		return end
	}
	return x.index
}

// position is YjsMod, which orders as FugueMax does.
func (m *model) position(x *item) (at int) {
	left, right := indexOr(x.left, -1), indexOr(x.right, len(m.items))
	scanning := false
	for i := left + 1; ; i++ {
		if !scanning {
			at = i
		}
		if i == right {
			return at
		}
		o := m.items[i]
		theirLeft, theirRight := indexOr(o.left, -1), indexOr(o.right, len(m.items))
		if theirLeft < left || theirLeft == left && theirRight == right && x.edit.Key < o.edit.Key {
			return at
		} else if theirLeft == left {
			scanning = theirRight < right
		}
	}
}

// patched applies patches that all refer to text, or reports that they are out of order or range.
func patched(text string, patches []Patch) (string, bool) {
	var out []rune
	chars, done := []rune(text), 0
	for _, p := range patches {
		if p.At < done || p.At+p.Delete > len(chars) {
			return "", false
		}
		out = append(append(out, chars[done:p.At]...), []rune(p.Insert)...)
		done = p.At + p.Delete
	}
	return string(append(out, chars[done:]...)), true
}
