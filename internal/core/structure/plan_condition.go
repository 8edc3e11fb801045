package structure

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/problem"
)

// An operation with a condition acts only where some properties still have the values that it expects. It must also lose to
// the changes that its base lacks. Their authors saw what it takes back, so their stamps have a greater counter than that has.
// It therefore takes a stamp just above that of what it takes back, and not the next.

// roomForConditions is what an edit leaves free above the stamps that it has seen. A layer with a condition takes at most one step of it.
const roomForConditions = 16 * stampStep

var errConditionWithPatches = problem.New(problem.BadRequest, "an operation with if must be in a request with no patches")

// paragraphHas reports whether setting some properties would leave a paragraph as it looks.
func (p *plan) paragraphHas(paragraph *Paragraph, expected Props) bool {
	style := p.style(p.own(paragraph, "style"))
	for key, value := range expected {
		if key == "style" && p.style(p.styleFor(value)) != style ||
			key != "style" && !property.OfParagraph.Agree(key, p.effective(paragraph, key), cmp.Or(value, style.Paragraph[key])) {
			return false
		}
	}
	return true
}

func (p *plan) setParagraphsIf(drafts []draft, set Props, condition Look) error {
	expected, err := property.OfParagraph.Parse(condition)
	if err != nil {
		return err
	}
	for i := range drafts {
		if !p.paragraphHas(&drafts[i].Paragraph, expected) {
			continue
		}
		for key, value := range set {
			drafts[i].set(change{key, value, drafts[i].mark.stampOf(key) + 1})
		}
	}
	return nil
}

// readStrokes finds those that the conditions of a request's formats can meet. From then on, the plan adds its own to them.
func (p *plan) readStrokes(operations []Operation) {
	from, to := p.text.Len(), 0
	for _, op := range operations {
		if op.Op == "format" && len(op.If) > 0 {
			from, to = min(from, max(op.From, 0)), max(to, min(op.To, p.text.Len()))
		}
	}
	if from >= to {
		return
	}
	layers := p.layers()
	p.strokes = append(strokesOf(p.baseBoundaries(from, to), from, to), strokesOf(layers, from, to)...)
	p.taken = map[stamp]bool{}
	for _, boundary := range layers {
		p.taken[boundary.group] = true
	}
}

// Passing over so many strokes, or reading so many, counts as one paragraph's work.
const strokesPassed, strokesRead = 20_000, 20

func (p *plan) paintIf(from, to int, with paint, condition Look) error {
	expected, err := property.OfText.Parse(condition)
	if err != nil || from == to || with.isEmpty() {
		return err
	}
	var strokes []stroke
	for _, s := range p.strokes {
		if s.from < to && from < s.to {
			s.from, s.to = max(s.from, from), min(s.to, to)
			strokes = append(strokes, s)
		}
	}
	if err := p.spend(len(p.strokes)/strokesPassed + len(strokes)/strokesRead); err != nil {
		return err
	}
	slices.SortStableFunc(strokes, func(a, b stroke) int { return cmp.Compare(a.layer, b.layer) })
	edges := edgesOf(strokes, from, to)
	stamps := make([]stamp, len(edges)-1)
	eachVisible(strokes, edges, func(s *stroke, i int, key string) {
		if _, given := with.Changes[key]; given || with.covers {
			stamps[i] = max(stamps[i], s.layer)
		}
	})
	var where stretches
	below := stampStep // Lesser stamps are the import's.
	for i, format := range formatsOf(strokes, edges) {
		props, holds := p.TextProps(format), true
		for key, value := range expected {
			holds = holds && property.OfText.Agree(key, props[key], value)
		}
		if holds {
			where, below = append(where, stretch{edges[i], edges[i+1]}), max(below, stamps[i])
		}
	}
	// A stamp also names its layer, so it needs the whole hash of the edit's ID. The edit's layers lie side by side, where others' are least likely to meet them.
	layer := below + 1 + p.stamp%stampStep + stamp(len(p.taken))
	for p.taken[layer] {
		layer++
	}
	p.addLayer(layer, where.with(nil), with)
	return nil
}
