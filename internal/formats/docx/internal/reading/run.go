package reading

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// run reads one. A tracked change of its formatting that would hide its words, or show them, is read as what it is to a reader:
// the words as they were are deleted, and the words as they would be are inserted.
func (b *bodyReader) run(r *ooxml.Node, t wordfile.Tracking) {
	rPr := r.Child("rPr")
	if !b.checkProperties(rPr) {
		return
	}
	change := rPr.Child("rPrChange")
	former := change.Child("rPr")
	if change == nil || b.hides(b.readFormat(former)) == b.hides(b.readFormat(rPr)) {
		b.runContent(r, rPr, t)
		return
	}
	by := b.revision(change)
	proposed := ooxml.Scan(strings.Replace(rPr.Raw, change.Raw, "", 1), b.stream.Prefix()).Next()
	for n := range r.Children() {
		words := story.Characters(n)
		if words == "" || t.Deleted != nil {
			b.runChild(n, former, t)
			continue
		}
		b.addCharacters(words, n, former, wordfile.Tracking{Inserted: t.Inserted, Deleted: by})
		b.addCharacters(words, n, proposed, wordfile.Tracking{Inserted: by})
	}
	if story.HasWords(r) && t.Deleted == nil {
		b.kept[FormatChanges]--
	}
}

func (b *bodyReader) runContent(r, rPr *ooxml.Node, t wordfile.Tracking) {
	for n := range r.Children() {
		b.runChild(n, rPr, t)
	}
}

// hides reports whether Word would hide a run of the paragraph that is being read.
func (b *bodyReader) hides(run runFormat) bool {
	table := b.nearest(grid.Table)
	return catalog.IsHidden(run.hiding, run.styleHides, b.paragraphStyle.Text["hidden"] == "true", table != nil && table.hides)
}

// A runFormat is what a run's properties say, whichever paragraph it lies in.
type runFormat struct {
	def        property.Def
	font       string
	hiding     string
	styleHides bool
}

// readFormat defines nothing.
func (b *bodyReader) readFormat(rPr *ooxml.Node) runFormat {
	id := rPr.Val("rStyle")
	f := runFormat{font: strings.Clone(story.OwnFont(rPr)), hiding: story.OwnHiding(rPr), styleHides: b.catalog.TextStyleHides(id)}
	if style := b.catalog.Catalog.Styles[id]; style != nil {
		f.font = cmp.Or(f.font, style.Text["font"])
	}
	return f
}

// formatOf reads and defines each once.
func (b *bodyReader) formatOf(rPr *ooxml.Node) runFormat {
	def := b.runDef(rPr)
	f, known := b.runFormats[def]
	if !known {
		f = b.readFormat(rPr)
		f.def = def
		b.runFormats[def] = f
	}
	return f
}

func (b *bodyReader) runChild(n, rPr *ooxml.Node, t wordfile.Tracking) {
	if b.refusal != nil {
		return
	}
	if words := story.Characters(n); words != "" {
		b.addCharacters(words, n, rPr, t)
		return
	}
	if !b.formsAreObjects && OffersText(n) {
		b.runContent(story.ShownForm(n), rPr, t)
		return
	}
	var item Token
	switch n.Name {
	case "", "rPr", "t", "delText", "lastRenderedPageBreak":
		return
	case "ruby":
		b.ruby(n, rPr, t)
		return
	case "fldChar":
		item.props = b.fieldPart(n, rPr, t)
	case "instrText", "delInstrText":
		item = b.fieldCode(n, t)
	case "footnoteReference", "endnoteReference":
		item = b.note(n, t)
	case "commentReference":
		item.props = property.Props{vocab.KindKey: CommentReference, markup.KeyComment: n.Attr("id")}
	case "br":
		item.props = property.Props{vocab.KindKey: vocab.PageBreak}
	default:
		n = b.withChangesOf(t.Inserted, n)
		item.props = b.object(n)
	}
	kind := item.props[vocab.KindKey]
	item.Tracking, item.isHidden = t, vocab.IsShown(kind) && b.hides(b.readFormat(rPr))
	item.props[markup.KeyRun], item.props[markup.KeyRunXML] = "true", markup.Wrapped("rPr", withoutMarks(rPr))
	if kind != vocab.FieldCode {
		item.props[markup.KeyXML] = n.Raw
	}
	b.addToken(item)
}

// addCharacters gives a character that the file has written in a way of its own a definition which says how.
func (b *bodyReader) addCharacters(words string, n, rPr *ooxml.Node, t wordfile.Tracking) {
	run := b.formatOf(rPr)
	format, isHidden := run.def, b.hides(run)
	written := func(character, xml string) {
		b.addWords(character, b.variant(format, property.Props{markup.KeyCharacter: character, markup.KeyCharacterXML: xml}), isHidden, t)
	}
	if n.Name == "t" && !b.keepsSpaces && !strings.Contains(n.Tag, "preserve") && strings.Trim(words, " \t") != words {
		b.kept["space that Word drops"]++
	}
	font := cmp.Or(run.font, b.paragraphStyle.Text["font"])
	switch {
	case n.Name == "sym" || n.Name == "ptab" || n.Name == "br" && n.Attr("clear") != "":
		written(words, n.Raw)
	case story.IsSymbolFont(font) && (n.Name == "t" || n.Name == "delText"):
		for _, r := range words {
			code := fmt.Sprintf("%04X", r)
			if symbol := story.Symbol(font, r); symbol != "" && symbol != string(r) && b.refusal == nil {
				written(symbol, `<w:sym w:font="`+font+`" w:char="F0`+code[2:]+`"/>`)
			} else if b.refusal == nil {
				b.kept["symbol"] += markup.OneIf(symbol == "" && r != ' ')
				b.addWords(string(r), b.variant(format, property.Props{markup.KeyGlyph: string(r)}), isHidden, t)
			}
		}
	default:
		b.addWords(words, format, isHidden, t)
	}
}

// ruby takes the words that have a guide above them into the text. The guide stays in the wrapper around them.
func (b *bodyReader) ruby(n, rPr *ooxml.Node, t wordfile.Tracking) {
	base := cmp.Or(n.Child("rubyBase"), ooxml.Parse("<w:rubyBase/>").Child("rubyBase"))
	guide, _, _ := strings.Cut(n.Raw[len(n.Tag):], base.Raw)
	guide = strings.TrimSuffix(guide, n.Close())
	open := "<w:r>" + markup.Wrapped("rPr", withoutMarks(rPr)) + n.Open() + guide + base.Open()
	b.kept["phonetic guide"]++
	b.addItem(property.Props{vocab.KindKey: vocab.Wrapper, markup.KeyXML: open, markup.KeyClose: base.Close() + n.Close() + "</w:r>", vocab.OpensKey: "true"}, t)
	b.inline(base, t)
	b.addItem(property.Props{vocab.KindKey: vocab.WrapperEnd}, t)
}

// unshownCharacters are what Word works out when it lays out the page, by the names under which an import lists them.
var unshownCharacters = map[string]string{
	"pgNum": "page number", "dayShort": "date", "dayLong": "date", "monthShort": "date", "monthLong": "date", "yearShort": "date", "yearLong": "date",
	"subDoc": LinkedDocument,
}

// withChangesOf accepts the changes within an object by whoever inserts it, if anyone does. Word tracks the words
// of a new text box as well as the box, and they are decided together.
func (b *bodyReader) withChangesOf(inserter *wordfile.Revision, object *ooxml.Node) *ooxml.Node {
	if inserter == nil || !trackedElement.MatchString(object.Raw) {
		return object
	}
	decided := story.Decide(object, func(_ int, change *ooxml.Node) story.Verdict {
		return story.Accepted * story.Verdict(markup.OneIf(b.revision(change).Author == inserter.Author))
	})
	return ooxml.Scan(decided, b.stream.Prefix()).Next()
}

// object describes something that we keep without understanding it.
func (b *bodyReader) object(n *ooxml.Node) property.Props {
	kind := "object"
	switch {
	case strings.HasPrefix(n.Local(), "oMath"):
		kind = "equation"
	case n.Name == "sym":
		kind = "symbol"
	case strings.Contains(n.Raw, "txbxContent"):
		kind = "text_box"
	case n.Name == "drawing" || n.Name == "pict" || n.Local() == "AlternateContent":
		kind = "picture"
	}
	b.kept[cmp.Or(unshownCharacters[n.Name], strings.ReplaceAll(kind, "_", " "))]++
	b.countRevisions(n, "tracked change in an object")
	return property.Props{vocab.KindKey: kind, vocab.TextKey: story.Read(n, b.catalog.ForStories()).Agreed()}
}

// withHiddenFolded makes one item of each stretch of hidden tokens that are tracked alike.
func withHiddenFolded(tokens []Token) []Token {
	folded := tokens[:0]
	for i := 0; i < len(tokens); {
		first, end := tokens[i], i+1
		if first.isHidden {
			for end < len(tokens) && tokens[end].isHidden && tokens[end].Same(first.Tracking) {
				end++
			}
			first = Token{kind: itemToken, Tracking: first.Tracking, ItemType: vocab.Hidden, inRun: true, held: slices.Clone(tokens[i:end])}
		}
		folded, i = append(folded, first), end
	}
	return folded
}

func OffersText(n *ooxml.Node) bool {
	return story.OffersForms(n) && story.HoldsText(story.ShownForm(n))
}
