package sheet

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Restore makes the plan equal to another sheet of the same document, and changes only what differs.
// The patches turn the plan's text into that sheet's. Any that do so give the same result.
func (p *Plan) Restore(then *Sheet, patches []text.Patch) {
	p.restoreWords(then, patches)
	p.restoreLooks(then, 0, p.Len())
	p.restoreMarks(then)
	p.restoreObjects(then)
	for id, content := range then.Contents() { // What lies within a note has one, and no place.
		if p.Content(id) != content {
			p.SetContent(id, content)
		}
	}
	for key, value := range then.Values("") {
		if p.Value(key) != value {
			p.SetValue(key, value)
		}
	}
}

// Along returns a plan with the same base and the same sheet as p, which gets there by other patches.
// A guarded replacement uses it to change only the words that differ. It reads from the first change to the last.
func (p *Plan) Along(patches []text.Patch) *Plan {
	q := NewPlan(p.Base(), p.edit, p.key)
	q.named, q.shown = p.named, p.shown
	q.restoreWords(p.Sheet, patches)
	var placed []ID
	p.draft.writes.Ascend(func(w text.Write) bool {
		if id, isPlace := strings.CutPrefix(w.Key, placePrefix); isPlace {
			placed = append(placed, ID(id))
		} else {
			q.draft.write(w.Key, w.Value)
		}
		return true
	})
	from, to := p.changedRange(p.Len(), 0)
	from, to = q.changedRange(from, to)
	from, to = min(from, to), max(from, to)
	q.restoreLooks(p.Sheet, from, to)
	wanted := slices.Collect(p.Paragraphs(from, to))
	for i, line := range slices.Collect(q.Paragraphs(from, to)) {
		q.setMark(line, wanted[i].Mark)
	}
	places := map[ID]Place{}
	for _, o := range p.Objects(from, to) {
		placed, places[o.ID] = append(placed, o.ID), o.Place
	}
	for _, id := range placed {
		place, found := places[id]
		if !found {
			place = p.Place(id)
		}
		q.SetPlace(id, place)
	}
	return q
}

// changedRange widens a range, so that the plan is the base's start before it and the base's end behind it.
func (p *Plan) changedRange(from, to int) (int, int) {
	for start, x := range p.draft.pieces.within(0, p.Len()) {
		isAsItWas := x.base != isNew && x.paints == "" && x.pins == nil
		if !isAsItWas || x.base != start {
			from = min(from, start)
		}
		if !isAsItWas || p.Base().Len()-x.base != p.Len()-start {
			to = max(to, start+x.length)
		}
	}
	return from, to
}

func (p *Plan) restoreWords(then *Sheet, patches []text.Patch) {
	shift := 0
	for _, patch := range patches {
		at, length := patch.At+shift, utf8.RuneCountInString(patch.Insert)
		slice := then.Slice(at, at+length)
		slice.Objects = nil
		p.Replace(at, at+patch.Delete, slice)
		shift += length - patch.Delete
	}
}

func (p *Plan) restoreLooks(then *Sheet, from, to int) {
	present := slices.Collect(p.Spans(from, to))
	for wanted := range then.Spans(from, to) {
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
	slices.SortFunc(wanted, InTextOrder)
	for _, o := range wanted {
		if present[o.ID] != o.Place {
			p.SetPlace(o.ID, o.Place)
		}
		delete(present, o.ID)
	}
	for _, o := range all {
		if _, isNew := present[o.ID]; isNew {
			p.SetPlace(o.ID, Place{State: Gone})
		}
	}
}
