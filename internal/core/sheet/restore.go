package sheet

import (
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Restore makes the plan equal to another sheet of the same document, and changes only what differs.
// The patches turn the plan's text into that sheet's. Any that do so give the same result.
func (p *Plan) Restore(then *Sheet, patches []text.Patch) {
	shift := 0
	for _, patch := range patches {
		at, length := patch.At+shift, utf8.RuneCountInString(patch.Insert)
		slice := then.Slice(at, at+length)
		slice.Objects = nil
		p.Replace(at, at+patch.Delete, slice)
		shift += length - patch.Delete
	}
	p.restoreLooks(then)
	p.restoreMarks(then)
	p.restoreObjects(then)
	for key, value := range then.Values("") {
		if p.Value(key) != value {
			p.SetValue(key, value)
		}
	}
}

func (p *Plan) restoreLooks(then *Sheet) {
	present := slices.Collect(p.Spans(0, p.Len()))
	for wanted := range then.Spans(0, then.Len()) {
		for at := wanted.From; at < wanted.To; {
			end := min(wanted.To, present[0].To)
			p.repaint(Span{at, end, present[0].Look}, wanted.Look)
			if at = end; end == present[0].To {
				present = present[1:]
			}
		}
	}
}

// restoreMarks first removes what has been set since, which may show on several lines that have one ID.
func (p *Plan) restoreMarks(then *Sheet) {
	wanted := slices.Collect(then.Paragraphs(0, then.Len()))
	var since []string
	for _, line := range wanted {
		for id := range line.IDs() {
			for name, value := range p.setUnder(id) {
				if line.Props().Get(name) != value {
					since = append(since, propertyKey(id, name))
				}
			}
		}
	}
	for _, key := range since {
		p.draft.write(key, "")
	}
	for i, line := range slices.Collect(p.Paragraphs(0, p.Len())) {
		p.setMark(line, wanted[i].Mark)
	}
}

func (p *Plan) restoreObjects(then *Sheet) {
	present := map[ID]Place{}
	all := p.AllObjects()
	for _, o := range all {
		present[o.ID] = o.Place
	}
	wanted := then.AllObjects()
	slices.SortFunc(wanted, inTextOrder)
	for _, o := range wanted {
		if present[o.ID] != o.Place {
			p.SetPlace(o.ID, o.Place)
		}
		if content := then.Content(o.ID); p.Content(o.ID) != content {
			p.SetContent(o.ID, content)
		}
		delete(present, o.ID)
	}
	for _, o := range all {
		if _, isNew := present[o.ID]; isNew {
			p.SetPlace(o.ID, Place{State: Gone})
		}
	}
}
