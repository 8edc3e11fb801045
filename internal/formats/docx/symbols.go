package docx

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Words that are typed beside a symbol take its look, and so its font, which would draw them as other characters.
// A file therefore gives a symbol font only to the characters that came in it.

// fontOf gives that of a look in a paragraph, be it its own or a style's.
func (e *exporter) fontOf(look, paragraph text.Look) string {
	font, isKnown := e.fonts[[2]text.Look{look, paragraph}]
	if !isKnown {
		font = cmp.Or(look.Get("font"), stylesOf(e.doc.Catalog).Font(look.Get("style"), paragraph.Get("style")))
		e.fonts[[2]text.Look{look, paragraph}] = font
	}
	return font
}

// appendInTrueFonts writes the words of a piece, in as many runs as their fonts need.
func (e *exporter) appendInTrueFonts(b []byte, p piece, l *line) []byte {
	font := e.fontOf(p.format.look, l.props)
	if !story.IsSymbolFont(font) && p.format.by != nil {
		font = e.fontOf(p.format.proposed, l.props)
	}
	if !story.IsSymbolFont(font) {
		return e.appendRun(b, p)
	}
	def := e.doc.Definition(vocab.DefOf(p.format.look))
	own := cmp.Or(def[keyCharacter], def[keyGlyph])
	// An import of release 0.2 left a symbol's code in the text, which nothing tells from a typed letter. The self-check asks a person.
	mayBeCodes := own == "" && p.format.look.Get("font") == def["font"]
	if mayBeCodes || strings.Trim(p.text, own) == "" {
		return e.appendRun(b, p)
	}
	words, ordinary := p.text, p
	ordinary.format.look, ordinary.format.proposed = e.forWords(p.format.look, l), e.forWords(p.format.proposed, l)
	// Typing goes on behind a character, or before it at a paragraph's start. Elsewhere the same letter is one of a word.
	from, to := len(words)-len(strings.TrimLeft(words, def[keyGlyph])), len(words)
	if from == 0 && l.pieces[0].at == p.at {
		to = len(strings.TrimRight(words, def[keyGlyph]))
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
			run.text, start = words[start:at], at
			b = e.appendRun(b, run)
		}
	}
	return b
}

// forWords gives a look a font that draws words as they are.
func (e *exporter) forWords(look text.Look, l *line) text.Look {
	if !story.IsSymbolFont(e.fontOf(look, l.props)) {
		return look
	}
	return look.With("font", stylesOf(e.doc.Catalog).FontForWords(look.Get("style"), l.props.Get("style")))
}
