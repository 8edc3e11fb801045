package text

import (
	"slices"
	"unicode/utf8"
)

// applyValues must follow the edit's patches.
func (m *merge) applyValues() {
	v := m.edit.Values
	if m.hasValues = m.hasValues || !v.IsEmpty(); !m.hasValues {
		return
	}
	if m.isCopy() {
		m.compareLooks()
	} else if v != nil && len(v.Looks) > 0 {
		m.forEachInsertedRun(m.setLook)
	}
	if m.change.SetsValues = v.setsRegisters(); m.change.SetsValues {
		by := m.writer(m.dot)
		by.strength = v.Strength
		m.paintAll(by)
		m.writeRegisters(by)
	}
}

// ownLooks returns a leaf's looks, which may be changed. It remembers the last, or each run of a paste would copy them again.
func (m *merge) ownLooks(a address) *leafLooks {
	if m.looks == nil || m.looks != m.leafAt(a).looks {
		anchors := m.ownAnchors(a)
		if anchors.looks == nil {
			anchors.looks = new(leafLooks)
		}
		m.looks = anchors.looks
	}
	return m.looks
}

// writer describes this edit, or a copy of it.
func (m *merge) writer(d dot) *writer {
	return &writer{base: m.edit.Base, key: m.edit.Key, number: m.version[d.site()] - d.age(m.version), site: d.site()}
}

// forEachInsertedRun visits all that the edit inserts, as ranges of the characters that leaves store, with the looks that it gives them.
func (m *merge) forEachInsertedRun(visit func(a address, from, to int, look Look)) {
	var run Run
	var runs []Run
	if m.edit.Values != nil {
		runs = m.edit.Values.Looks
	}
	finder := m.newCharFinder()
	growth := 0
	for rest := m.edit.Patches; len(rest) > 0; {
		var p Patch
		p, rest = firstPatch(rest)
		length := utf8.RuneCountInString(p.Insert)
		for at, end := p.At+growth, p.At+growth+length; at < end; {
			for run.Length == 0 {
				if run = (Run{Length: end - at}); len(runs) > 0 {
					run, runs = runs[0], runs[1:]
				}
			}
			a, char := finder.find(at)
			n := min(run.Length, finder.segmentEnd()-char)
			visit(a, char, char+n, run.Look)
			at, run.Length = at+n, run.Length-n
		}
		growth += length - p.Delete
	}
}

// setLook uses the leaf's own string for a look that it has already, or in time every run would have a copy.
func (m *merge) setLook(a address, from, to int, look Look) {
	if look == "" {
		return
	}
	runs := &m.ownLooks(a).folded
	if i := slices.IndexFunc(*runs, func(r storedRun[Look]) bool { return r.value == look }); i >= 0 {
		look = (*runs)[i].value
	} else {
		m.weight.looksChanged += len(look)
	}
	runs.set(from, to, look)
}

// compareLooks is for a copy. Where its looks differ from those of the earlier copies, each copy's is stacked.
func (m *merge) compareLooks() {
	m.forEachInsertedRun(func(a address, from, to int, look Look) {
		for from < to {
			looks := m.leafAt(a).looks.lists()
			first, old := looks.folded.at(from), looks.stacks.at(from)
			end := min(to, looks.folded.endAt(from), looks.stacks.endAt(from))
			if differ := old != nil && old.layers[0].key == ""; differ || look != first {
				s := old.with(layer{assignment: &assignment{by: m.writer(m.dot), value: string(look)}})
				for _, d := range m.original {
					if d != never && !differ {
						s = s.with(layer{assignment: &assignment{by: m.writer(d), value: string(first)}})
					}
				}
				m.ownLooks(a).stacks.set(from, end, m.weighed(s))
			}
			from = end
		}
	})
}

// weighed accounts for a new stack.
func (m *merge) weighed(s *stack) *stack {
	m.weight.estimated += s.weight()
	m.weight.looksChanged += s.weight()
	return s
}

// paintsReaching returns the stack for an insert at c, and how many characters the leaf stores before there.
func (m *merge) paintsReaching(c *cursor) (reached *stack, char int) {
	l := m.leafAt(c.address)
	char = l.storedBefore(c.place)
	before := char
	for a := c.address; before == 0 && a != (address{}); before = l.stored {
		a = m.preceding(a)
		l = m.leafAt(a)
	}
	if before == 0 {
		return nil, char
	}
	left := l.looks.lists().stacks.at(before - 1)
	if reached = left.reaching(m.edit.Base); reached != left {
		m.weighed(reached)
	}
	return reached, char
}

// painter stacks one edit's paints. Runs that had one stack, and get the same layer, have one stack again.
type painter struct {
	*merge
	stacked map[stacking]*stack
}

type stacking struct {
	*stack
	layer
}

func (m *merge) paintAll(by *writer) {
	p, assignments := painter{m, map[stacking]*stack{}}, map[assignment]*assignment{}
	for _, paint := range m.edit.Values.Paints {
		m.abandonIfStopped()
		a := assignment{by, paint.Key, paint.Value}
		if assignments[a] == nil {
			assignments[a] = new(a)
			m.weight.looksChanged += a.weight()
		}
		if paint.From < paint.To {
			p.paint(paint, assignments[a])
		}
	}
}

func (p *painter) paint(paint Paint, value *assignment) {
	own := p.insertName()
	for a, at := p.leafOf(&p.base, paint.From); at < paint.To; a = p.following(a) {
		l, char := p.leafAt(a), 0
		// Neighbours with one layer are stacked together, since an edited leaf has many segments.
		var last struct {
			from, to int
			layer
		}
		stack := func(from, to int, next layer) {
			if from == to {
				return
			}
			if from != last.to || next != last.layer {
				p.stack(a, last.from, last.to, last.layer)
				last.from, last.layer = from, next
			}
			last.to = to
		}
		for s, body := range l.all() {
			if at >= paint.To {
				break
			}
			n := p.lengthAt(&p.base, l.dots, s, body)
			if from, to := char+max(paint.From-at, 0), char+min(paint.To-at, n); from < to {
				openTo := to - bit(paint.Reaches && at+n >= paint.To)
				stack(from, openTo, layer{assignment: value, open: paint.Reaches})
				stack(openTo, to, layer{assignment: value})
			} else if paint.Reaches && at > paint.From {
				stack(char, char+s.length(), layer{assignment: value, open: true, spared: l.dots[s.ins] == own})
			}
			at, char = at+n, char+s.length()
		}
		p.stack(a, last.from, last.to, last.layer)
	}
}

func (p *painter) stack(a address, from, to int, l layer) {
	if from == to {
		return
	}
	p.ownLooks(a).stacks.update(from, to, func(old *stack) *stack {
		step := stacking{old, l}
		if p.stacked[step] == nil {
			p.stacked[step] = p.weighed(old.with(l))
		}
		return p.stacked[step]
	})
}
