package pins

import (
	"cmp"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A stamp is a counter in its upper half, and a hash of an edit's ID in its lower. The import's have a counter of 0.
type stamp uint64

const stampStep stamp = 1 << 32

// pathKey is the property that says which tables and wrappers hold a paragraph.
const pathKey = "in"

// lentKey is on the marks that a plain edit has copied from the paragraphs which it replaced.
const lentKey = "lent"

// forgottenKey has the least and the greatest source of the imported marks that lie dead in a paragraph, and from which no new \n is to inherit.
const forgottenKey = "forgotten"

// A mark holds all of a paragraph's properties. A change replaces the marks that it saw by one, so
// only concurrent changes leave several, which merge property by property.
type mark struct {
	def     Def
	source  int      // the paragraph's number in the import, from 1; 0 for one made since
	changes []change // sorted by key
}

type change struct {
	key, value string
	stamp      stamp
}

func (m mark) encode() string {
	var w wire.Writer
	w.Count(int(m.def))
	w.Count(m.source)
	for _, c := range m.changes {
		w.Text(c.key)
		w.Text(c.value)
		w.Uint(uint64(c.stamp))
	}
	return string(w)
}

func decodeMark(data fields) mark {
	m := mark{def: Def(data.int()), source: data.int()}
	for data != "" {
		m.changes = append(m.changes, change{data.text(), data.text(), stamp(data.uint())})
	}
	return m
}

// with keeps, for each key, the change with the greatest stamp.
func (m mark) with(changes ...change) mark {
	m.changes = slices.Concat(m.changes, changes)
	slices.SortFunc(m.changes, func(a, b change) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(b.stamp, a.stamp), cmp.Compare(a.value, b.value))
	})
	m.changes = slices.CompactFunc(m.changes, func(a, b change) bool { return a.key == b.key })
	return m
}

func (m mark) merge(other mark) mark {
	m.def, m.source = max(m.def, other.def), max(m.source, other.source)
	return m.with(other.changes...)
}

// inherited is the mark of a paragraph that was split from this one.
func (m mark) inherited() mark {
	m.source = 0
	return m
}

func (m mark) changed(key string) (string, bool) {
	for _, c := range m.changes {
		if c.key == key {
			return c.value, true
		}
	}
	return "", false
}

// Paragraph is a line of the text. Its \n is at To, unless it is the last.
type Paragraph struct {
	From, To int

	mark   mark
	marked bool // it has a mark of its own
	// first is the first mark that lies in the paragraph, which is dead unless it is the paragraph's own.
	first  mark
	hasAny bool
	// deleted are the sources of the dead marks at its very start: paragraphs that were deleted there. They are sorted.
	deleted []int
}

// Source is the paragraph's number in the import, from 1, or 0 for one made since.
func (p *Paragraph) Source() int { return p.mark.source }

// Def is the definition that the paragraph's properties began as.
func (p *Paragraph) Def() Def { return p.mark.def }

// mayBeRewritten is true of a paragraph that was written in the place of one that lies deleted after it, or was split from that.
func (p *Paragraph) mayBeRewritten() bool {
	_, isLent := p.mark.changed(lentKey)
	return !p.marked || isLent
}

// Paragraphs returns all the paragraphs, of which there is always one. It goes through the whole text, once.
func (d *Document) Paragraphs() []Paragraph {
	if d.paragraphs != nil {
		return d.paragraphs
	}
	all := make([]Paragraph, 0, d.lines)
	from := 0
	for to := range lineEnds(d.text) {
		all = append(all, Paragraph{From: from, To: to})
		from = to + 1
	}
	i := 0
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindMark)) {
		for i < len(all)-1 && all[i].To < pin.At {
			i++
		}
		all[i].add(pin)
	}
	inherit(all)
	disownRepeats(all)
	// Deleting the text's last \n does not take the last paragraph's look away.
	if last := &all[len(all)-1]; !last.marked && last.From < last.To && len(last.deleted) == 0 {
		last.mark = last.first
	}
	d.paragraphs = all
	return all
}

// inherit completes some paragraphs, to which their pins have been added.
func inherit(all []Paragraph) {
	var next mark
	for i := len(all) - 1; i >= 0; i-- {
		p := &all[i]
		slices.Sort(p.deleted)
		if !p.marked {
			p.mark = next.inherited()
		}
		if p.hasAny {
			next = p.first
		}
	}
}

// disownRepeats leaves a source to the first paragraph that has it. Two restores at once may both bring one back.
func disownRepeats(all []Paragraph) {
	taken := make([]bool, len(all))
	for i := range all {
		source := all[i].mark.source
		if taken = append(taken, make([]bool, max(0, source+1-len(taken)))...); taken[source] {
			all[i].mark = all[i].mark.inherited()
		}
		taken[source] = true
	}
}

func (p *Paragraph) add(pin text.PlacedPin) {
	m := decodeMark(fields(pin.Data))
	switch {
	case pin.Dead || pin.At != p.To:
		if pin.At == p.From {
			p.deleted = append(p.deleted, m.source)
		}
		if !p.hasAny {
			p.first = m
		}
	case !p.marked:
		if !p.hasAny {
			p.first = m
		}
		p.mark, p.marked = m, true
	default:
		ownIsFirst := p.first.encode() == p.mark.encode()
		p.mark = p.mark.merge(m)
		if ownIsFirst {
			p.first = p.mark
		}
	}
	p.hasAny = true
}

// indexAt is the index of the paragraph that holds an offset.
func indexAt(all []Paragraph, offset int) int {
	return sort.Search(len(all)-1, func(i int) bool { return all[i].To >= offset })
}

func (d *Document) paragraphAt(offset int) *Paragraph {
	all := d.Paragraphs()
	return &all[indexAt(all, offset)]
}

// Props returns a paragraph's own properties, which the caller must not change.
func (d *Document) Props(p *Paragraph) Props {
	changes := Props{}
	for _, c := range p.mark.changes {
		if c.key != pathKey && c.key != lentKey && c.key != forgottenKey {
			changes[c.key] = d.meaning(c.key, c.value)
		}
	}
	return d.defs.get(p.mark.def).With(changes)
}

func (d *Document) own(p *Paragraph, key string) string {
	value, changed := p.mark.changed(key)
	if changed {
		return d.meaning(key, value)
	}
	return d.defs.get(p.mark.def)[key]
}

// meaning is the value that a change to a paragraph's property stands for in this document.
func (d *Document) meaning(key, value string) string {
	if key == "style" {
		return d.styleFor(value)
	}
	return value
}

// effective is a paragraph's own property, or else its style's.
func (d *Document) effective(p *Paragraph, key string) string {
	value := d.own(p, key)
	if value != "" {
		return value
	}
	return d.style(d.own(p, "style")).Paragraph[key]
}

// Path is the containers that hold a paragraph, outermost first.
func (p *Paragraph) Path() (path []Container) {
	encoded, _ := p.mark.changed(pathKey)
	for data := fields(encoded); data != ""; {
		path = append(path, Container{Kind: ContainerKind(data.int()), ID: data.uint(), Def: Def(data.int()), Line: data.uint()})
	}
	return path
}
