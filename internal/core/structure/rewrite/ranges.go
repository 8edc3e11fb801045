package rewrite

import (
	"maps"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// touchedRanges are the links, fields and controls whose words some patches change.
type touchedRanges struct {
	words map[sheet.ID]string // those that each had in the lines that the patches touch
	tags  map[sheet.ID]vocab.Tag
}

// readRanges reads whole lines only where a patch is in a range.
func readRanges(s *sheet.Sheet, patches []text.Patch, looks []text.Look) (t touchedRanges) {
	touched := map[sheet.ID]bool{}
	var within []bounds
	for i, patch := range patches {
		isInRange := false
		note := func(look text.Look) {
			for id := range vocab.RangesIn(look) {
				touched[id], isInRange = true, true
			}
		}
		note(looks[i])
		for span := range s.Spans(patch.At, patch.At+patch.Delete) {
			note(span.Look)
		}
		if isInRange {
			within = append(within, bounds{patch.At, patch.At + patch.Delete})
		}
	}
	if within == nil {
		return t
	}
	t = touchedRanges{map[sheet.ID]string{}, map[sheet.ID]vocab.Tag{}}
	for _, r := range rangesInLines(s, within) {
		if touched[r.ID] && vocab.IsListedRange(vocab.KindOf(s, r.ID)) {
			t.words[r.ID], t.tags[r.ID] = t.words[r.ID]+s.Text(r.From, r.To), r.Tag
		}
	}
	return t
}

// rangesInLines returns those of the lines that touch some places, which are in order.
func rangesInLines(s *sheet.Sheet, places []bounds) (ranges []vocab.Range) {
	end := 0
	for _, place := range places {
		if place.to >= end {
			from := s.ParagraphAt(max(place.from, end)).From
			end = s.ParagraphAt(place.to).To + 1
			ranges = append(ranges, vocab.Ranges(s, from, end)...)
		}
	}
	return ranges
}

// mend is for a plan in which the patches have been made.
func (t touchedRanges) mend(p *sheet.Plan, patches []text.Patch) {
	if len(t.words) == 0 {
		return
	}
	var places []bounds
	shift := 0
	for _, patch := range patches {
		length := utf8.RuneCountInString(patch.Insert)
		places, shift = append(places, bounds{patch.At + shift, patch.At + shift + length}), shift+length-patch.Delete
	}
	parts, words := map[sheet.ID][]vocab.Range{}, map[sheet.ID]string{}
	for _, r := range rangesInLines(p.Sheet, places) {
		if _, isTouched := t.words[r.ID]; isTouched {
			parts[r.ID], words[r.ID] = append(parts[r.ID], r), words[r.ID]+p.Text(r.From, r.To)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.words)) {
		was, content := t.words[id], p.Content(id)
		switch {
		case words[id] == was:
			continue
		case vocab.SpellsAddress(content) && vocab.AddressIn(content, words[id]) == "":
			for _, r := range parts[id] {
				p.Paint(r.From, r.To, vocab.RangeKey(id), "")
			}
			parts[id] = nil
		case content.Get(vocab.PlaceholderKey) != "" && t.tags[id].Words == vocab.Fingerprint(was):
			for _, r := range parts[id] {
				fillIn(p, r, text.Look(content.Get(vocab.OwnLookKey)))
			}
		}
		if parts[id] == nil && !p.State(id).IsPlaced() {
			p.SetPlace(id, sheet.Place{State: sheet.Loose, By: p.Edit()})
		}
	}
}

// fillIn gives the words that have taken a prompt's place the control's own look.
func fillIn(p *sheet.Plan, r vocab.Range, formatting text.Look) {
	for _, span := range slices.Collect(p.Spans(r.From, r.To)) {
		look := formatting
		for id, tag := range vocab.RangesIn(span.Look) {
			look = look.With(vocab.RangeKey(id), tag)
		}
		p.SetLook(span.From, span.To, look)
	}
}
