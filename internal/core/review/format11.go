package review

import (
	"iter"
	"slices"
	"strconv"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Up to format 11, a guard's Pins held its structure. A document's conversion turns those of each pending suggestion into a vocab.Tracked.

// Fragments yields what a conversion must keep, by the names under which Plan looks for it.
func (s *Suggestion) Fragments() iter.Seq2[string, pins.Fragment] {
	return func(yield func(string, pins.Fragment) bool) {
		for i, g := range s.Guards {
			if g.Tracked != nil || s.Extra == "" && !g.restoresCells() {
				continue
			}
			fragment := pins.Fragment{Pins: slices.Clone(g.Pins)}
			for _, p := range g.Patches {
				fragment.Text = p.Insert
				for k := range fragment.Pins {
					fragment.Pins[k].At -= p.At
				}
			}
			if s.Extra == "" {
				fragment.Pins = slices.DeleteFunc(fragment.Pins, hasNoData)
			}
			if !yield(s.fragmentName(i), fragment) {
				return
			}
		}
	}
}

func (s *Suggestion) fragmentName(guard int) string {
	if s.Extra != "" {
		return s.ID
	}
	return s.ID + separator + strconv.Itoa(guard)
}

// restoresCells is true of a revert's insert that has the marks of its paragraphs. Any other pin of a revert has no data.
func (g Guard) restoresCells() bool {
	return slices.ContainsFunc(g.Pins, func(pin text.Pin) bool { return !hasNoData(pin) })
}

func hasNoData(pin text.Pin) bool { return pin.Data == "" }

// acceptOldChange is for a file's tracked change. It reports whether the conversion kept that.
func (s *Suggestion) acceptOldChange(p *sheet.Plan) bool {
	change, found := format11.ChangeOf(p.Base(), s.fragmentName(0))
	if found {
		words := s.Guards[0].replaced()
		format11.DecodeDetail(s.Extra).Complete(change, p.Base(), words.To).Accept(p, words.From, words.To)
	}
	return found
}

// restoreOldCells is for a plan that has a revert's words. It gives their lines the marks that they had.
func (s *Suggestion) restoreOldCells(p *sheet.Plan) {
	shift := 0
	for i, g := range s.Guards {
		if g.restoresCells() {
			change, _ := format11.ChangeOf(p.Base(), s.fragmentName(i))
			for line := range change.Inserted.Open().Paragraphs(0, change.Inserted.Len()) {
				if line.To < change.Inserted.Len() && line.Mark != "" {
					p.SetMark(g.replaced().From+shift+line.To, line.Mark)
				}
			}
		}
		for _, patch := range g.Patches {
			shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
		}
	}
}
