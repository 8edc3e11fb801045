package read

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// NoteWords gives what a note with some content shows: its agreed words, with the Computed ones as they should now read.
func (d *Document) NoteWords(note sheet.Object, content sheet.Props) string {
	words := []rune(vocab.Agreed(d.Sheet, content).Text)
	for _, f := range slices.Backward(d.Computed(note, content)) {
		if f.Value != "" {
			words = slices.Replace(words, f.From, f.To, []rune(f.Value)...)
		}
	}
	return strings.TrimSpace(string(words))
}

// Computed gives a note's references, and the marks of other notes in it. They are in order, and do not overlap.
func (d *Document) Computed(note sheet.Object, content sheet.Props) []Field {
	slice := vocab.Agreed(d.Sheet, content)
	computed, at := d.fieldsIn(note, slice), 0
	for _, run := range slice.Runs {
		if id := sheet.ID(run.Look.Get(vocab.MarkOfKey)); id != "" {
			computed = append(computed, Field{From: at, To: at + run.Length, Value: d.noteOf(sheet.Object{ID: id, Place: d.Sheet.Place(id)})})
		}
		at += run.Length
	}
	slices.SortStableFunc(computed, func(a, b Field) int { return a.From - b.From })
	end := 0
	return slices.DeleteFunc(computed, func(f Field) bool {
		overlaps := f.From < end
		end = max(end, f.To)
		return overlaps
	})
}
