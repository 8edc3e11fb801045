package operation

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A person sees the objects and the links in what they delete, so those go, and are not listed.
// What a person cannot see, such as a bookmark, goes only with its whole paragraph, or to follow words that are cut.

// liftObjects takes all the objects off the characters that some patches delete. It returns, for each patch, those that must be put back.
func (p *planner) liftObjects(patches []Patch, pastes []*paste) [][]spared {
	isPasted := map[sheet.ID]bool{}
	for _, x := range pastes {
		for i := 0; x != nil && i < len(x.Objects); i++ {
			isPasted[x.Objects[i].ID] = true
		}
	}
	all := make([][]spared, len(patches))
	for i, patch := range patches {
		from, to := patch.At, patch.At+patch.Delete
		for _, o := range p.Base().ObjectsOn(from, to) {
			if isPutBack := p.request.Undo && isPasted[o.ID]; !isPutBack && !p.goes(o, from, to, patch.Cut || isPasted[o.ID]) {
				all[i] = append(all[i], spared{o, o.At == from || o.At < to && o.Side == text.Right})
			}
			p.SetPlace(o.ID, sheet.Place{State: sheet.Gone})
		}
	}
	return all
}

func (p *planner) goes(o sheet.Object, from, to int, isCut bool) bool {
	content, line := p.Content(o.ID), p.Base().ParagraphAt(o.At)
	switch {
	case from <= line.From && line.To < to:
		return true
	case isCut: // A clause's bookmark stays while the clause has any words.
		return !line.Has(sheet.ID(content.Get(vocab.ParagraphKey))) || from <= line.From && line.To <= to
	}
	return from < o.At && o.At < to && vocab.IsShown(content.Get(vocab.KindKey))
}

// A spared is an object whose character has been deleted, and that stays.
type spared struct {
	sheet.Object
	comesFirst bool // it goes before the new words, and not after them
}

// putBack is for the words [from, to), which have taken the place of the objects' characters.
func (p *planner) putBack(objects []spared, from, to int) {
	for _, o := range objects {
		switch o.At = to; {
		case o.comesFirst:
			o.At = from
		case from == to && !p.isLineStart(to):
			o.Side = text.Left
		}
		if p.isLineStart(o.At) {
			o.Side = text.Right
		}
		p.SetPlace(o.ID, o.Place)
	}
}

// releaseRanges is for the links and the fields of which some patches have left no words.
func (p *planner) releaseRanges(patches []Patch) {
	emptied := map[sheet.ID]bool{}
	for _, patch := range patches {
		from, to := patch.At, patch.At+patch.Delete
		for _, r := range vocab.Ranges(p.Base(), from, to) {
			if key := vocab.RangeKey(r.ID); p.Base().LookAt(r.From-1).Get(key) == "" || p.Base().LookAt(r.To).Get(key) == "" {
				emptied[r.ID] = true
			}
		}
	}
	p.release(emptied)
}

// release sets those of some ranges Gone that have no words.
func (p *planner) release(emptied map[sheet.ID]bool) {
	if len(emptied) == 0 {
		return
	}
	for span := range p.Spans(0, p.Len()) {
		for id := range vocab.RangesIn(span.Look) {
			delete(emptied, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(emptied)) {
		if p.State(id) == sheet.Loose {
			p.SetPlace(id, sheet.Place{State: sheet.Gone})
		}
	}
}

// listRemoved leaves loose whatever the plan has removed.
func (p *planner) listRemoved() {
	for _, id := range p.Placed() {
		if p.State(id) == sheet.Gone && p.Base().Place(id).State != sheet.Gone {
			p.SetPlace(id, sheet.Place{State: sheet.Loose})
		}
	}
}
