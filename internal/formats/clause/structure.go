package clause

import (
	"bytes"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A heading is what a line says of itself, or what the document's structure says of it. Its rank is 0 if it is none.
type heading struct {
	rank     int
	numbered bool // it nests under the last heading that is not
	title    []byte
	label    string
	place    numbering.Label // if it has a label
}

func (t *scan) headingOf(offset int, line []byte) heading {
	if t.structure != nil {
		if h, isHeading := t.structure.Heading(offset); isHeading {
			return heading{h.Rank, h.IsClause, bytes.ReplaceAll(line, []byte("\v"), []byte(" ")), h.Label, t.structure.PlaceInList(offset)}
		}
	}
	if rank, title := markedHeading(line); rank > 0 {
		return heading{rank: rank, title: title}
	}
	rank, title := numberedHeading(line)
	return heading{rank: rank, numbered: true, title: title}
}

// levelsBelow reports whether a heading is numbered by the same list as an earlier one, at its level or deeper.
func (h heading) levelsBelow(earlier numbering.Label) (levels int, isInList bool) {
	isInList = h.label != "" && earlier.List != nil && earlier.List.Counter == h.place.List.Counter && earlier.Level <= h.place.Level
	return h.place.Level - earlier.Level, isInList
}

// isItemLike reports whether a label is an item's, and counts as another item's does.
func isItemLike(l, item numbering.Label) bool {
	return l.IsItem() && l.List.Levels[l.Level].Format == item.List.Levels[item.Level].Format
}

// maxParagraphs bounds the memory that labels take. A question that needs more treats the text as plain.
const maxParagraphs = 200_000

// LabelAt is the computed number of the paragraph at an offset, if it has one. Its caller must have a turn at heavy work.
func LabelAt(r *text.Reader, v *stored.Version, offset int) string {
	t := scan{Reader: r, version: v, beginHeavy: func() error { return nil }}
	if t.useFewLabels(offset + 1); t.structure == nil {
		return ""
	}
	return t.structure.Label(offset)
}

// useStructure prepares the labels up to an offset, if the text has any. A label depends on all the paragraphs before it.
func (t *scan) useStructure(upTo int) {
	if t.version == nil || t.version.IsPlain() || !t.spend(upTo) {
		return
	}
	paragraphs := 0
	for piece := range t.Pieces(0, upTo) {
		paragraphs += bytes.Count(piece.Text, []byte{'\n'})
	}
	if paragraphs < maxParagraphs && t.err == nil {
		t.structure = t.version.Labels(upTo)
	}
}

// useFewLabels is useStructure for a question about a few paragraphs. One count of them all serves each version that has the same lines.
func (t *scan) useFewLabels(upTo int) {
	if t.version == nil || t.version.IsPlain() {
		return
	}
	var canKeep bool
	t.structure, canKeep = t.version.KeptLabels(upTo, func() bool { return t.spend(upTo) })
	if canKeep && upTo >= t.Len()/4 { // Otherwise this question would wait too much longer.
		if t.useStructure(t.Len()); t.err == nil {
			t.version.KeepLabels(t.structure)
		}
	}
	if t.structure == nil {
		t.useStructure(upTo)
	}
}
