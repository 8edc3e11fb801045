package read

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// An edit that moves or rewrites some words brings along the notes and links that it saw on them, though a person may have removed one since.
// So a removal that leaves the words is recorded, and the thing is listed whenever it is in the text, until somebody brings it back on purpose.

// Removals gives the registers that a plan must write, by their keys. An empty value ends a removal.
func Removals(p *sheet.Plan, paints []text.Paint, strength text.Strength) map[string]string {
	values := map[string]string{}
	note := func(id sheet.ID, isRemoved bool) {
		if key := vocab.RemovedPrefix + string(id); isRemoved && strength == text.Editing {
			values[key] = "1"
		} else if !isRemoved && p.Value(key) != "" {
			values[key] = ""
		}
	}
	for _, paint := range paints {
		if name, isRange := strings.CutPrefix(paint.Key, vocab.RangePrefix); isRange && vocab.IsListedRange(vocab.KindOf(p.Sheet, sheet.ID(name))) {
			note(sheet.ID(name), paint.Value == "" && p.State(sheet.ID(name)) == sheet.Gone)
		}
	}
	var deleted, inserted []sheet.Span
	growth := 0
	for _, patch := range p.Patches() {
		length := utf8.RuneCountInString(patch.Insert)
		if patch.Delete > 0 { // A cut takes the objects at either end too.
			deleted = append(deleted, sheet.Span{From: patch.At - 1, To: patch.At + patch.Delete + 1})
		}
		inserted, growth = append(inserted, sheet.Span{From: patch.At + growth, To: patch.At + growth + length}), growth+length-patch.Delete
	}
	for _, id := range p.Placed() {
		switch state := p.State(id); {
		case state != sheet.Gone && strength == text.Undoing:
			note(id, false)
		case !vocab.IsShown(vocab.KindOf(p.Sheet, id)):
		case state == sheet.Gone:
			if was := p.Base().Place(id); was.State == sheet.Loose || was.State.IsPlaced() && !isAmong(was.Char(), deleted) {
				note(id, true)
			}
		case p.Value(vocab.RemovedPrefix+string(id)) == "":
		case state == sheet.Loose || !isAmong(p.Place(id).Char(), inserted):
			note(id, false)
		}
	}
	return values
}

// isAmong takes spans that are in order.
func isAmong(char int, spans []sheet.Span) bool {
	i, _ := slices.BinarySearchFunc(spans, char, func(s sheet.Span, char int) int { return s.To - 1 - char })
	return i < len(spans) && spans[i].From <= char
}

func (d *Document) wasRemoved(id sheet.ID) bool {
	if d.removed == nil {
		d.removed = map[sheet.ID]bool{}
		for key := range d.Sheet.Values(vocab.RemovedPrefix) {
			d.removed[sheet.ID(key[len(vocab.RemovedPrefix):])] = true
		}
	}
	return d.removed[id]
}
