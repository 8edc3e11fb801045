package structure

import (
	"maps"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Format is the look of some characters: a definition, and the changes made to it since.
type Format struct {
	Def     Def
	Changes Props
}

func (f Format) equal(g Format) bool { return f.Def == g.Def && maps.Equal(f.Changes, g.Changes) }

// TextProps returns the properties that a format comes to, which the caller must not change.
func (d *Document) TextProps(f Format) Props { return d.defs.get(f.Def).With(f.Changes) }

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

func (p paint) encode() fields {
	var w wire.Writer
	w.Count(int(p.Def))
	w.Bool(p.covers)
	if len(p.Changes) > 0 {
		p.Changes.write(&w)
	}
	return fields(w)
}

func decodePaint(data fields) (p paint) {
	p.Def, p.covers, p.Changes = Def(data.int()), data.uint() != 0, data.props()
	return p
}

func (p paint) over(below Format) Format {
	if p.covers {
		return p.Format
	}
	changes := Props{}
	maps.Copy(changes, below.Changes)
	maps.Copy(changes, p.Changes)
	return Format{below.Def, changes}
}

// keys is the set of properties that the paint decides.
func (p paint) keys() (set uint32) {
	if p.covers {
		return ^uint32(0)
	}
	for key := range p.Changes {
		set |= 1 << max(0, textProperties.index(key))
	}
	return set
}

type stroke struct {
	from, to int
	layer    stamp
	paint
}

// strokesOf cuts what some layers' boundaries paint to a range. The lowest layer comes first.
func strokesOf(boundaries []anchor, from, to int) (strokes []stroke) {
	for i, b := range boundaries {
		end := to
		if i+1 < len(boundaries) && boundaries[i+1].group == b.group {
			end = min(to, boundaries[i+1].at)
		}
		if start := max(from, b.at); start < end {
			if p := decodePaint(b.data); p.keys() != 0 {
				strokes = append(strokes, stroke{start, end, b.group, p})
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
	return d.anchors(start, to, text.KindsOf(kindBase))
}

func (d *Document) layers() []anchor { return d.anchors(0, d.text.Len(), text.KindsOf(kindLayer)) }

// Runs covers a range of the text.
func (d *Document) Runs(from, to int) []Run {
	strokes := append(strokesOf(d.baseBoundaries(from, to), from, to), strokesOf(d.layers(), from, to)...)
	edges := edgesOf(strokes, from, to)
	formats := make([]Format, len(edges)-1)
	for _, s := range strokes {
		for i := sort.SearchInts(edges, s.from); edges[i] < s.to; i++ {
			formats[i] = s.over(formats[i])
		}
	}
	var runs []Run
	for i, format := range formats {
		if k := len(runs) - 1; k >= 0 && runs[k].Format.equal(format) {
			runs[k].To = edges[i+1]
		} else {
			runs = append(runs, Run{edges[i], edges[i+1], format})
		}
	}
	return runs
}

// uselessLayers returns the pins of the layers that are empty, or wholly hidden by later ones.
func uselessLayers(layers []anchor, length int) (pins []text.Unpin) {
	strokes := strokesOf(layers, 0, length)
	edges := edgesOf(strokes, 0, length)
	decided := make([]uint32, len(edges))
	useful := map[stamp]bool{}
	for _, s := range slices.Backward(strokes) {
		keys := s.keys()
		for i := sort.SearchInts(edges, s.from); edges[i] < s.to; i++ {
			if keys&^decided[i] != 0 {
				useful[s.layer] = true
				decided[i] |= keys
			}
		}
	}
	for _, boundary := range layers {
		if !useful[boundary.group] {
			pins = boundary.pins.appendTo(pins)
		}
	}
	return pins
}
