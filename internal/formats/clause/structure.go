package clause

import (
	"bytes"

	"quillmesh.dev/quillmesh/internal/core/structure"
)

// A heading is what a line says of itself, or what the document's structure says of it. Its rank is 0 if it is none.
type heading struct {
	rank     int
	numbered bool // it nests under the last heading that is not
	title    []byte
	label    string
}

func (t *scan) headingOf(offset int, line []byte) heading {
	if t.structure != nil {
		if h, isHeading := t.structure.Heading(offset); isHeading {
			return heading{h.Rank, h.IsClause, bytes.ReplaceAll(line, []byte("\v"), []byte(" ")), h.Label}
		}
	}
	if rank, title := markedHeading(line); rank > 0 {
		return heading{rank: rank, title: title}
	}
	rank, title := numberedHeading(line)
	return heading{rank: rank, numbered: true, title: title}
}

// maxParagraphs bounds the memory that labels take. A question that needs more treats the text as plain.
const maxParagraphs = 200_000

// useStructure prepares the labels up to an offset, if the text has any. A label depends on all the paragraphs before it.
func (t *scan) useStructure(upTo int) {
	if t.pinned == nil || !structure.Has(t.pinned) {
		return
	}
	d := structure.OpenUpTo(t.pinned, upTo)
	if t.spend(d.Text().Len()) && d.CountParagraphs() <= maxParagraphs {
		t.structure = d
	}
}
