package pins

import (
	"maps"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Format is the look of some characters: a definition, and the changes made to it since.
type Format struct {
	Def     Def
	Changes Props
}

func (f Format) equal(g Format) bool { return f.Def == g.Def && maps.Equal(f.Changes, g.Changes) }

// Run is a stretch of one format. It may cross paragraphs.
type Run struct {
	From, To int
	Format   Format
}

// A paint is what a layer does to the characters from one of its boundaries to the next.
type paint struct {
	covers bool // it hides all that lies below, and starts from Def
	Format
}

func decodePaint(data fields) (p paint) {
	p.Def, p.covers, p.Changes = Def(data.int()), data.uint() != 0, data.props()
	return p
}

func (p paint) isEmpty() bool { return !p.covers && len(p.Changes) == 0 }

type stroke struct {
	from, to int
	layer    stamp
	paint
}

// strokesOf cuts what some layers' boundaries paint to a range. The lowest layer comes first.
func strokesOf(boundaries []anchor, from, to int) (strokes []stroke) {
	for i, b := range boundaries {
		next := anchor{at: endless}
		if i+1 < len(boundaries) && boundaries[i+1].group == b.group {
			next = boundaries[i+1]
		}
		for s := range b.holdsUpTo(next) {
			if start, end := max(from, s.from), min(to, s.to); start < end {
				if p := decodePaint(b.data); !p.isEmpty() {
					strokes = append(strokes, stroke{start, end, b.group, p})
				}
			}
		}
	}
	return strokes
}

// edgesOf returns the offsets between which no stroke starts or ends.
func edgesOf(strokes []stroke, from, to int) []int {
	edges := []int{from, to}
	for _, s := range strokes {
		edges = append(edges, s.from, s.to)
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// baseBoundaries returns those in a range and the last one before it, for which it looks back in ever longer stretches.
func (d *Document) baseBoundaries(from, to int) []anchor {
	from, to = d.paragraphAt(from).From, d.paragraphAt(to).To
	start := from
	for stretch := 1024; start > 0; stretch *= 4 {
		end := start
		start = d.paragraphAt(max(0, start-stretch)).From
		if len(d.anchors(start, end-1, text.KindsOf(kindBase))) > 0 {
			break
		}
	}
	return d.anchors(start, d.paragraphAt(d.reachOfStandIns(to, text.KindsOf(kindBase))).To, text.KindsOf(kindBase))
}

func (d *Document) layers() []anchor { return d.anchors(0, d.text.Len(), text.KindsOf(kindLayer)) }

// undecided is the stretches for which no stroke has yet given some property. It finds the next in about constant time.
type undecided []int32

func (u undecided) next(i int) int {
	for u[i] != 0 {
		u[i] += u[i+int(u[i])]
		i += int(u[i])
	}
	return i
}

// defKey stands for a format's definition among its properties.
const defKey = ""

// eachVisible visits each property of each stretch between edges once, with the highest stroke that gives it.
func eachVisible(strokes []stroke, edges []int, visit func(s *stroke, stretch int, key string)) {
	byKey := map[string]undecided{}
	decide := func(s *stroke, key string) {
		u := byKey[key]
		if u == nil {
			u = make(undecided, len(edges))
			byKey[key] = u
		}
		for i := u.next(sort.SearchInts(edges, s.from)); edges[i] < s.to; i = u.next(i) {
			visit(s, i, key)
			u[i] = 1
		}
	}
	for i := range slices.Backward(strokes) {
		s := &strokes[i]
		if s.covers {
			decide(s, defKey)
		}
		if s.layer == 0 { // Nothing lies below the base layer, and it has no changes.
			continue
		}
		for name := range property.OfText.Names() {
			if _, given := s.Changes[name]; given || s.covers {
				decide(s, name)
			}
		}
	}
}

// formatsOf has one for each stretch between edges.
func formatsOf(strokes []stroke, edges []int) []Format {
	formats := make([]Format, len(edges)-1)
	eachVisible(strokes, edges, func(s *stroke, i int, key string) {
		value, given := s.Changes[key]
		switch {
		case key == defKey:
			formats[i].Def = s.Def
		case given && formats[i].Changes == nil:
			formats[i].Changes = Props{key: value}
		case given:
			formats[i].Changes[key] = value
		}
	})
	return formats
}

// Runs covers a range of the text.
func (d *Document) Runs(from, to int) []Run {
	strokes := append(strokesOf(d.baseBoundaries(from, to), from, to), strokesOf(d.layers(), from, to)...)
	edges := edgesOf(strokes, from, to)
	formats := formatsOf(strokes, edges)
	runs := make([]Run, 0, len(formats))
	for i, format := range formats {
		if k := len(runs) - 1; k >= 0 && runs[k].Format.equal(format) {
			runs[k].To = edges[i+1]
		} else {
			runs = append(runs, Run{edges[i], edges[i+1], format})
		}
	}
	return runs
}
