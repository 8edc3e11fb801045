package clash

import (
	"iter"
	"maps"
	"slices"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A conflict stays with its characters, and a copy, a paste or a revert inserts new ones. So a slice marks the words that
// it takes from an open conflict, as it names a suggestion's pins, and the edit that inserts them lists their paragraph.

const mixedPrefix = vocab.PinPrefix + "M"

// Marking returns the overlay that marks some ranges, which come in order.
func Marking(ranges func(from, to int) iter.Seq2[int, int]) sheet.Overlay {
	return func(from, to int) (spans []sheet.Span) {
		if from >= to {
			return nil
		}
		for from, to := range ranges(max(from, 0), to) {
			if from < to {
				spans = append(spans, sheet.Span{From: from, To: to, Look: text.Look("").With(mixedPrefix+strconv.Itoa(from), vocab.Tag{}.Encode())})
			}
		}
		return spans
	}
}

// LiftMarks takes those marks off a plan, and returns where they were.
func LiftMarks(p *sheet.Plan) (offsets []int) {
	for span := range maps.Values(p.Lift(mixedPrefix)) {
		offsets = append(offsets, span.From)
	}
	slices.Sort(offsets)
	return offsets
}

// ListMixed lists the plan's lines at some offsets.
func ListMixed(p *sheet.Plan, offsets []int) {
	for _, at := range offsets {
		List(p, p.Sheet, p.ParagraphAt(at), MixedWords)
	}
}
