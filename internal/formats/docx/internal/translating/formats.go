package translating

import (
	"math"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/survey"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// WithTheirFont gives a look of ours the font that its words have in their wording.
func (t *Translator) WithTheirFont(ours, theirs text.Look, ourLine, theirLine *wordfile.Line) text.Look {
	if ours.Get("font") == theirs.Get("font") || ours.Get("font") == "" && len(ourLine.Path) > 0 {
		return ours
	}
	is, was := t.into.FontOf(ours, ourLine.Props), t.from.FontOf(theirs, theirLine.Props)
	if is == "" || strings.EqualFold(is, was) || story.IsSymbolFont(is) || story.IsSymbolFont(was) {
		return ours
	}
	return ours.With("font", theirs.Get("font"))
}

// WithTheirLengths is WithTheirFont for a paragraph's indents and spacing.
func (t *Translator) WithTheirLengths(ours, theirs sheet.Props) sheet.Props {
	for _, name := range []string{"indent", "first_line", "before", "after"} {
		if ours.Get(name) == theirs.Get(name) || ours.Get(name) == "" && ours.Get(vocab.PathKey) != "" {
			continue
		}
		if was := t.from.LengthOf(theirs, name); math.Abs(was-t.into.LengthOf(ours, name)) > survey.Rounding {
			ours = ours.With(name, theirs.Get(name))
		}
	}
	return ours
}
