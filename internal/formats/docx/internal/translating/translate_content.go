package translating

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A Passage is a span of their wording in the document's own terms. Its last line has no end.
type Passage struct {
	Lines []wordfile.Line
	Lost  []string // the kinds of the objects that could not be brought
}

// Passage is for a span that is to lie in one of our lines, and there in some field or none.
func (t *Translator) Passage(r *reading.Reading, theirs *drafts.View, span collate.Span, into *wordfile.Line, field string) (p Passage) {
	var current wordfile.Line
	open := ""
	setField := func(code string) {
		if code == field || !t.canLeadTo(code) {
			code = ""
		}
		if code != open {
			current.Pieces, open = append(current.Pieces, fieldMarkers(open != "", code)...), code
		}
	}
	for a, s := range theirs.Within(span) {
		from, piece := theirs.LineOf(a), theirs.PieceOf(a)
		if current.Pieces == nil {
			current.Props = into.Props
			if rest := strings.IndexByte(theirs.Words[s.From:span.To], '\n'); rest >= 0 {
				current.Props = t.paragraph(theirs.LineOf(theirs.AtomAt(s.From+rest)), into)
			}
		}
		for _, name := range t.Bookmarks[s.From] {
			current.Pieces = append(current.Pieces, writing.PieceOf(vocab.Load(vocab.NamedBookmark(name).With(vocab.OpensKey, "true"))))
		}
		switch setField(a.Field); {
		case piece == nil:
			current.Path = vocab.PathOf(current.Props)
			p.Lines, current = append(p.Lines, current), wordfile.Line{}
		case piece.IsUnseen:
			words, _ := drafts.HiddenStretch(from.Pieces[a.Piece:])
			current.Pieces = append(current.Pieces, writing.WordsPiece(words, t.look(piece.Format.Look, from.Props, current.Props).With("hidden", "true"), true))
		case piece.Text != "":
			current.Pieces = append(current.Pieces, writing.WordsPiece(s.Of(theirs.Words), t.look(piece.Format.Look, from.Props, current.Props), false))
		default:
			if item := t.object(r, piece); item != nil {
				current.Pieces = append(current.Pieces, writing.PieceOf(item))
			} else {
				p.Lost = append(p.Lost, piece.Kind)
			}
		}
	}
	setField("")
	p.Lines = append(p.Lines, current)
	return p
}

// canLeadTo is true of a link, and of a cross-reference to a bookmark that the document has.
func (t *Translator) canLeadTo(field string) bool {
	return strings.HasPrefix(field, `HYPERLINK "`) || drafts.LeadsTo(field) != "" && len(t.plan.Named(vocab.BookmarkName(drafts.LeadsTo(field)))) > 0
}

// fieldMarkers may end one field, and begin one with a code.
func fieldMarkers(ends bool, code string) (markers []wordfile.Piece) {
	add := func(kind, part string) {
		item := property.Props{vocab.KindKey: kind, markup.KeyRun: "true", vocab.OpensKey: reading.TrueIf(kind != vocab.FieldEnd)}
		if kind == vocab.FieldCode {
			item[vocab.TextKey] = " " + code + " "
		} else {
			item[markup.KeyXML] = `<w:fldChar w:fldCharType="` + part + `"/>`
		}
		markers = append(markers, writing.PieceOf(item))
	}
	if ends {
		add(vocab.FieldEnd, "end")
	}
	if code != "" {
		add(vocab.FieldStart, "begin")
		add(vocab.FieldCode, "")
		add(vocab.FieldResult, "separate")
	}
	return markers
}

// object is nil for one that needs more of their file than its pictures, as a chart does.
func (t *Translator) object(r *reading.Reading, p *wordfile.Piece) property.Props {
	if vocab.IsNote(p.Kind) {
		content := vocab.NewNote(t.plan.Base(), p.Kind, "").With(writing.KeyNoteXML, t.noteXML(r, p))
		if own := p.Item[vocab.LabelKey]; own != "" {
			content = content.With(vocab.LabelKey, own).With(sheet.NameKey, vocab.NoteName(p.Kind, true))
		}
		return vocab.Load(vocab.WithSlice(content, t.wordsOfNote(r, *r.NoteOf(p))))
	}
	object := ooxml.Scan(p.Item[markup.KeyXML], "w:").Next()
	xml := story.Decide(object, func(int, *ooxml.Node) story.Verdict { return story.Accepted })
	for _, related := range t.from.RelatedTo(object) {
		id := wordfile.Carry(t.plan, r.File, related)
		if id == "" {
			return nil
		}
		xml = strings.ReplaceAll(xml, `="`+ooxml.Escape(related.ID)+`"`, `="`+id+`"`)
	}
	xml = withNamespaces(writing.Unrepeatable.ReplaceAllString(xml, ""), r.Root)
	s := t.from.StoryOf(xml)
	item := property.Props{vocab.KindKey: p.Kind, markup.KeyXML: xml}.With(property.Props{markup.KeyRun: p.Item[markup.KeyRun], vocab.TextKey: s.Agreed()})
	if words := drafts.DraftOfStory(s.Pieces, s.Fields).View(drafts.IsProposed); len(words.References(words.Trimmed())) > 0 {
		item[sheet.NameKey], item[vocab.SliceKey] = vocab.BoxName, t.WordsOfPart(words, words.Trimmed()).Encode()
	}
	return item
}

// WordsOfPart gives a span of one of their notes or headers, with its own formatting, and a range for each reference and link.
func (t *Translator) WordsOfPart(v *drafts.View, span collate.Span) sheet.Slice {
	words, open := t.Builder.NewStory(), ""
	setField := func(code string) {
		if !drafts.StaysAField(code) && !strings.HasPrefix(code, `HYPERLINK "`) {
			code = ""
		}
		if open != "" && code != open {
			words.Item(sheet.Props("").With(vocab.KindKey, vocab.WrapperEnd))
		}
		if code != "" && code != open {
			words.Item(sheet.Props("").With(vocab.KindKey, vocab.SimpleField).With(vocab.TargetKey, code))
		}
		open = code
	}
	for a, s := range v.Within(span) {
		own, look := markup.ReadRunProperties(ooxml.Parse(a.Run)), text.Look("")
		for _, name := range writing.KeptInNotes {
			look = look.With(name, own[name])
		}
		setField(cmp.Or(a.Code, a.Field))
		words.Lines(s.Of(v.Words), look.With("script", cmp.Or(own["script"], "none")))
	}
	setField("")
	return t.Judged(words.Finish())
}

// withNamespaces has an element declare those that it uses, and that the root of its part declared.
func withNamespaces(element, prologue string) string {
	_, root := ooxml.NewStream(strings.NewReader(prologue)).Root()
	n, declarations := ooxml.Scan(element, "w:").Next(), maps.Collect(root.Attrs())
	for name := range n.Attrs() {
		delete(declarations, name)
	}
	added := ""
	for _, name := range slices.Sorted(maps.Keys(declarations)) {
		if prefix, declares := strings.CutPrefix(name, "xmlns:"); declares && prefix != "w" && (strings.Contains(element, prefix+":") || strings.Contains(element, `"`+prefix+`"`)) {
			added += " " + name + `="` + strings.ReplaceAll(declarations[name], `"`, "&quot;") + `"`
		}
	}
	nameEnd := cmp.Or(max(0, strings.IndexAny(element, " \t\r\n/>")), len(element))
	return element[:nameEnd] + added + element[nameEnd:]
}

// Judged is for some of their new words, whose fields the plan has.
func (t *Translator) Judged(words sheet.Slice) sheet.Slice {
	if t.IsComputed == nil {
		return words
	}
	return vocab.JudgeNumbers(words, func(id sheet.ID) string { return vocab.CodeOf(t.plan.Content(id)) }, t.IsComputed)
}
