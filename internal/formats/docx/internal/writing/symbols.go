package writing

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Words that are typed beside a symbol take its look, and so its font, which would draw them as other characters.
// A file therefore gives a symbol font only to the characters that came in it.

// fontOf gives that of a look in a paragraph, be it its own or a style's.
func (e *Exporter) fontOf(look, paragraph text.Look) string {
	font, isKnown := e.fonts[[2]text.Look{look, paragraph}]
	if !isKnown {
		font = cmp.Or(look.Get("font"), wordfile.StylesOf(e.Doc.Catalog).Font(look.Get("style"), paragraph.Get("style")))
		e.fonts[[2]text.Look{look, paragraph}] = font
	}
	return font
}

// appendInTrueFonts writes the words of a piece, in as many runs as their fonts need.
func (e *Exporter) appendInTrueFonts(b []byte, p wordfile.Piece, l *wordfile.Line) []byte {
	font := e.fontOf(p.Format.Look, l.Props)
	if !story.IsSymbolFont(font) && p.Format.By != nil {
		font = e.fontOf(p.Format.Proposed, l.Props)
	}
	if !story.IsSymbolFont(font) {
		return e.appendRun(b, p)
	}
	def := e.Doc.Definition(vocab.DefOf(p.Format.Look))
	own := cmp.Or(def[markup.KeyCharacter], def[markup.KeyGlyph])
	// An import of release 0.2 left a symbol's code in the text, which nothing tells from a typed letter. The self-check asks a person.
	mayBeCodes := own == "" && p.Format.Look.Get("font") == def["font"]
	if mayBeCodes || strings.Trim(p.Text, own) == "" {
		return e.appendRun(b, p)
	}
	words, ordinary := p.Text, p
	ordinary.Format.Look, ordinary.Format.Proposed = e.forWords(p.Format.Look, l), e.forWords(p.Format.Proposed, l)
	// Typing goes on behind a character, or before it at a paragraph's start. Elsewhere the same letter is one of a word.
	from, to := len(words)-len(strings.TrimLeft(words, def[markup.KeyGlyph])), len(words)
	if from == 0 && l.Pieces[0].At == p.At {
		to = len(strings.TrimRight(words, def[markup.KeyGlyph]))
	}
	isGlyph := func(at int) bool {
		r, _ := utf8.DecodeRuneInString(words[at:])
		return at < from || at >= to || story.IsPrivate(r)
	}
	start := 0
	for at := range words + " " {
		if at == len(words) || isGlyph(at) != isGlyph(start) {
			run := ordinary
			if isGlyph(start) {
				run = p
			}
			run.Text, start = words[start:at], at
			b = e.appendRun(b, run)
		}
	}
	return b
}

// forWords gives a look a font that draws words as they are.
func (e *Exporter) forWords(look text.Look, l *wordfile.Line) text.Look {
	if !story.IsSymbolFont(e.fontOf(look, l.Props)) {
		return look
	}
	return look.With("font", wordfile.StylesOf(e.Doc.Catalog).FontForWords(look.Get("style"), l.Props.Get("style")))
}
