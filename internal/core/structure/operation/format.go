package operation

import (
	"cmp"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// spansOf is for a caller that goes on to change them.
func (p *planner) spansOf(from, to int) ([]sheet.Span, error) {
	spans := slices.Collect(p.Spans(from, to))
	return spans, p.spend(0, workPerThing*len(spans))
}

func (p *planner) format(op Operation) error {
	set, setErr := property.OfText.Parse(op.Set)
	expected, ifErr := property.OfText.Parse(op.If)
	spans, err := p.spansOf(op.From, op.To)
	if err := cmp.Or(setErr, ifErr, err); err != nil {
		return err
	}
	if _, names := op.Set[hiddenKey]; names {
		return problem.New(problem.BadRequest, "hidden is no longer a property, since hidden words are not in the text: use hide and unhide")
	}
	if op.Clear {
		set[vocab.DefKey] = ""
		clearOthers(property.OfText, set)
	}
	var where []sheet.Span
	for _, span := range spans {
		holds := true
		for name, value := range expected {
			holds = holds && property.OfText.Agree(name, span.Look.Get(name), value)
		}
		if last := len(where) - 1; holds && last >= 0 && where[last].To == span.From {
			where[last].To = span.To
		} else if holds {
			where = append(where, span)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(set)) {
		for _, span := range where {
			p.Paint(span.From, span.To, name, set[name])
		}
	}
	return nil
}

func clearOthers(all property.Set, set property.Props) {
	for name := range all.Names() {
		if _, isGiven := set[name]; !isGiven {
			set[name] = ""
		}
	}
}

func (p *planner) stateLook(op Operation) error {
	c := checker{planner: p, counted: map[string]bool{}}
	look, lookErr := c.look(op.Look)
	was, wasErr := c.look(op.Was)
	spans, err := p.spansOf(op.From, op.To)
	if err := cmp.Or(lookErr, wasErr, err); err != nil || len(spans) == 0 {
		return err
	}
	for _, span := range spans {
		if op.Was == nil {
			was = span.Look
		}
		for key, value := range sheet.Changes(was, look) {
			if span.Look.Get(key) == was.Get(key) {
				p.Paint(span.From, span.To, key, value)
			}
		}
		for id := range vocab.RangesIn(was) {
			if look.Get(vocab.RangeKey(id)) == "" {
				p.emptied[id] = true
			}
		}
	}
	vocab.Hold(p.Plan, sheet.Slice{Runs: []text.Run{{Look: look}}})
	return nil
}

// covered returns the paragraphs that have a character in a range, or the one at its start.
func (p *planner) covered(from, to int) (lines []sheet.Paragraph, err error) {
	for line := range p.Paragraphs(from, max(from, to-1)) {
		if err := p.spend(1, line.To-line.From); err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}

func (p *planner) setParagraphs(op Operation) error {
	set, setErr := property.OfParagraph.Parse(op.Set)
	expected, ifErr := property.OfParagraph.Parse(op.If)
	if err := cmp.Or(setErr, ifErr); err != nil {
		return err
	}
	if list := set["list"]; list != "" && list != "none" && p.base.Catalog.List(list) == nil {
		return problem.New(problem.BadRequest, "the document has no list %q: its styles name those that it has", list)
	}
	if style := set["style"]; style != "" {
		set["style"] = p.base.Catalog.StyleFor(style)
	}
	if op.Clear {
		clearOthers(property.OfParagraph, set)
	}
	lines, err := p.covered(op.From, op.To)
	names := slices.Sorted(maps.Keys(set))
	for _, line := range lines {
		if !p.looksLike(line.Props(), expected) {
			continue
		}
		for _, name := range names {
			if line.Props().Get(name) != set[name] {
				p.SetProperty(line.From, name, set[name])
			}
		}
	}
	return err
}

// looksLike reports whether setting some properties would leave a paragraph as it looks.
func (p *planner) looksLike(props sheet.Props, expected property.Props) bool {
	known := p.base.Catalog
	style := known.Style(props.Get("style"))
	for name, value := range expected {
		if name == "style" && known.Style(known.StyleFor(value)) != style ||
			name != "style" && !property.OfParagraph.Agree(name, p.base.Effective(props, name), cmp.Or(value, style.Paragraph[name])) {
			return false
		}
	}
	return true
}
