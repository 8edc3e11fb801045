package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A passage is a span of their wording in the document's own terms. Its last line has no end.
type passage struct {
	lines []line
	lost  []string // the kinds of the objects that could not be brought
}

// passage is for a span that is to lie in one of our lines, and there in some field or none.
func (t *translator) passage(r *Reading, theirs *view, span collate.Span, into *line, field string) (p passage) {
	var current line
	open := ""
	setField := func(code string) {
		if code == field || !t.canLeadTo(code) {
			code = ""
		}
		if code != open {
			current.pieces, open = append(current.pieces, fieldMarkers(open != "", code)...), code
		}
	}
	for a, s := range theirs.within(span) {
		from, piece := theirs.lineOf(a), theirs.pieceOf(a)
		if current.pieces == nil {
			current.props = into.props
			if rest := strings.IndexByte(theirs.Words[s.From:span.To], '\n'); rest >= 0 {
				current.props = t.paragraph(theirs.lineOf(theirs.atomAt(s.From+rest)), into)
			}
		}
		for _, name := range t.bookmarks[s.From] {
			current.pieces = append(current.pieces, pieceOf(vocab.Load(vocab.NamedBookmark(name).With(vocab.OpensKey, "true"))))
		}
		switch setField(a.field); {
		case piece == nil:
			current.path = vocab.PathOf(current.props)
			p.lines, current = append(p.lines, current), line{}
		case piece.isUnseen:
			words, _ := hiddenStretch(from.pieces[a.piece:])
			current.pieces = append(current.pieces, wordsPiece(words, t.look(piece.format.look, from.props, current.props).With("hidden", "true"), true))
		case piece.text != "":
			current.pieces = append(current.pieces, wordsPiece(s.Of(theirs.Words), t.look(piece.format.look, from.props, current.props), false))
		default:
			if item := t.object(r, piece); item != nil {
				current.pieces = append(current.pieces, pieceOf(item))
			} else {
				p.lost = append(p.lost, piece.kind)
			}
		}
	}
	setField("")
	p.lines = append(p.lines, current)
	return p
}

// canLeadTo is true of a link, and of a cross-reference to a bookmark that the document has.
func (t *translator) canLeadTo(field string) bool {
	return strings.HasPrefix(field, `HYPERLINK "`) || leadsTo(field) != "" && len(t.plan.Named(vocab.BookmarkName(leadsTo(field)))) > 0
}

// fieldMarkers may end one field, and begin one with a code.
func fieldMarkers(ends bool, code string) (markers []piece) {
	add := func(kind, part string) {
		item := property.Props{vocab.KindKey: kind, keyRun: "true", vocab.OpensKey: trueIf(kind != vocab.FieldEnd)}
		if kind == vocab.FieldCode {
			item[vocab.TextKey] = " " + code + " "
		} else {
			item[keyXML] = `<w:fldChar w:fldCharType="` + part + `"/>`
		}
		markers = append(markers, pieceOf(item))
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
func (t *translator) object(r *Reading, p *piece) property.Props {
	if vocab.IsNote(p.kind) {
		content := vocab.NewNote(t.plan.Base(), p.kind, "").With(keyNoteXML, t.noteXML(r, p))
		if own := p.item[vocab.LabelKey]; own != "" {
			content = content.With(vocab.LabelKey, own).With(sheet.NameKey, vocab.NoteName(p.kind, true))
		}
		return vocab.Load(vocab.WithSlice(content, t.wordsOfNote(r, *r.noteOf(p))))
	}
	object := ooxml.Scan(p.item[keyXML], "w:").Next()
	xml := story.Decide(object, func(int, *ooxml.Node) story.Verdict { return story.Accepted })
	for _, related := range t.from.relatedTo(object) {
		id := carry(t.plan, r.file, related)
		if id == "" {
			return nil
		}
		xml = strings.ReplaceAll(xml, `="`+ooxml.Escape(related.ID)+`"`, `="`+id+`"`)
	}
	xml = withNamespaces(unrepeatable.ReplaceAllString(xml, ""), r.root)
	s := t.from.storyOf(xml)
	item := property.Props{vocab.KindKey: p.kind, keyXML: xml}.With(property.Props{keyRun: p.item[keyRun], vocab.TextKey: s.Agreed()})
	if words := draftOfStory(s.Pieces, s.Fields).view(isProposed); len(words.references(words.trimmed())) > 0 {
		item[sheet.NameKey], item[vocab.SliceKey] = vocab.BoxName, t.wordsOfPart(words, words.trimmed()).Encode()
	}
	return item
}

// keptInNotes is the formatting that says something. A colour or a size could make unreadable what a reviewer was shown as plain words.
var keptInNotes = strings.Fields("bold italic underline strike caps small_caps script")

// wordsOfPart gives a span of one of their notes or headers, with its own formatting, and a range for each reference and link.
func (t *translator) wordsOfPart(v *view, span collate.Span) sheet.Slice {
	words, open := t.builder.NewStory(), ""
	setField := func(code string) {
		if !staysAField(code) && !strings.HasPrefix(code, `HYPERLINK "`) {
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
	for a, s := range v.within(span) {
		own, look := readRunProperties(ooxml.Parse(a.run)), text.Look("")
		for _, name := range keptInNotes {
			look = look.With(name, own[name])
		}
		setField(cmp.Or(a.code, a.field))
		words.Lines(s.Of(v.Words), look.With("script", cmp.Or(own["script"], "none")))
	}
	setField("")
	return t.judged(words.Finish())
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
