package writing

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// Quote tells a person which change is meant.
func Quote(s *review.Suggestion, in *sheet.Sheet) string {
	var old, new string
	for _, c := range s.Changes() {
		old, new = old+c.Old, new+c.New
	}
	if part := s.Part(); part != nil {
		q := part.Quote(in, vocab.SliceOf(in.Content(part.Holder)))
		old, new = q.Old, q.New
	}
	if old+new == "" && s.Reason != "" {
		return reading.Excerpt(s.Reason)
	}
	return describeChange(old, new)
}

func describeChange(old, new string) string {
	switch old, new = reading.Excerpt(strings.TrimSpace(old)), reading.Excerpt(strings.TrimSpace(new)); {
	case old+new == "":
		return "a change of spaces, paragraphs or objects"
	case old == "":
		return "add “" + new + "”"
	case new == "":
		return "delete “" + old + "”"
	}
	return "replace “" + old + "” with “" + new + "”"
}
