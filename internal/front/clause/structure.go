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

// maxParagraphs bounds the memory that labels take. A text with more is treated as plain.
const maxParagraphs = 200_000

// useStructure is for a text that has some. Labels depend on all the paragraphs, so the question is then a heavy one.
func (t *scan) useStructure(pinned structure.Text) {
	if pinned != nil && structure.Has(pinned) && t.spend(t.Len()) {
		t.structure = structure.Open(pinned)
		if t.structure.CountParagraphs() > maxParagraphs {
			t.structure = nil
		}
	}
}
