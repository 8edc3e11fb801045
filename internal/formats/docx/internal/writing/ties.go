package writing

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// tieOf is empty for a suggestion that is written as one change. Each reference that it changes in part adds one.
func tieOf(s *review.Suggestion, parts []*Alteration, references int) string {
	changes := references
	for _, a := range parts {
		changes += markup.OneIf(a.restyle == nil && a.paints == nil)
	}
	switch {
	case changes < 2:
		return ""
	case s.Extra != "": // The paragraphs that are copied from its file have this one.
		return cmp.Or(reading.DecodeExtra(s.Extra).Tie, vocab.Fingerprint(s.ID))
	}
	return vocab.Fingerprint(s.ID)
}

// withOwnTie puts that at the end of the first paragraph that is written anew with a tracked change.
func (e *Exporter) withOwnTie(paragraph string) string {
	content, isWhole := strings.CutSuffix(paragraph, "</w:p>")
	if !e.needsOwnTie || !isWhole || !strings.Contains(content, " w:author=") {
		return paragraph
	}
	e.needsOwnTie = false
	return content + reading.TieXML(wordfile.Tracking{Inserted: &wordfile.Revision{Tie: reading.OwnTie}}, wordfile.Tracking{}) + "</w:p>"
}
