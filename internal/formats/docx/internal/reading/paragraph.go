package reading

import (
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (b *bodyReader) revision(n *ooxml.Node) *wordfile.Revision {
	id, _ := n.Int("id")
	r := wordfile.ReadRevision(n)
	b.origin.LastRevision = max(b.origin.LastRevision, id)
	b.noteAuthor(n, r.Author)
	return r
}

// trackingOf reads the marks among the properties of a row, a cell or a paragraph's end.
func (b *bodyReader) trackingOf(properties *ooxml.Node) (t wordfile.Tracking) {
	for n := range properties.Children() {
		if story.IsInsertion(n.Name) {
			t.Inserted = t.Inserted.Within(b.revision(n))
		} else if story.IsDeletion(n.Name) {
			t.Deleted = b.revision(n)
		}
	}
	return t
}

type tokenKind uint8

const (
	textToken tokenKind = iota
	itemToken
	endToken // of a paragraph
)

// A Token is a piece of the body, with its tracked changes still in it.
type Token struct {
	kind tokenKind
	wordfile.Tracking
	text     string
	format   property.Def // of the text, or of the paragraph's end
	def      property.Def // of the paragraph
	source   int          // the paragraph that it lies in
	isHidden bool         // Word would not show it

	props   property.Props // of an item, until it is added
	content sheet.Props
	note    *wordfile.Part
	held    []Token      // by hidden words
	codes   *story.Codes // of the field or the link whose code it has, or a piece of that

	ItemType, comment string
	rangeName         string // of the start or the end of a bookmark, or the like
	Words             string // the start of those of a note or an object that is inserted
	inRun             bool
	isApart           bool // it is a part of a field, and is deleted without the rest
	path              []*container
}

// tokenBytes is about what a token takes at the worst moment of an import: itself, its pins, and its piece in the hashing.
const tokenBytes = 500

func (b *bodyReader) add(t Token) {
	b.flushWords()
	t.source = len(b.origin.Sources)
	if b.afford(tokenBytes) {
		if t.kind != itemToken && len(b.fields) > 0 {
			b.withinFields = append(b.withinFields, len(b.tokens))
		}
		b.tokens = sheet.Append(b.tokens, t)
	}
}

// addWords joins runs that have one format.
func (b *bodyReader) addWords(words string, format property.Def, isHidden bool, t wordfile.Tracking) {
	if last := b.wordsToken; format != last.format || isHidden != last.isHidden || !t.Same(last.Tracking) || !wordfile.SameRevision(t.MovedBy(), last.MovedBy()) {
		b.flushWords()
	}
	b.takeTie(t)
	if b.words.Len() > 0 {
		t = b.wordsToken.Tracking
	}
	b.wordsToken = Token{kind: textToken, Tracking: t, format: format, isHidden: isHidden}
	b.words.WriteString(words)
}

// characterBytes is what a byte of text takes in its several copies.
const characterBytes = 8

func (b *bodyReader) flushWords() {
	if b.words.Len() > 0 {
		t := b.wordsToken
		t.text = b.words.String()
		b.words.Reset()
		b.afford(characterBytes * len(t.text))
		b.add(t)
	}
}

func (b *bodyReader) paragraph() {
	offset := b.stream.Offset()
	p := b.stream.Next()
	if b.stream.Err() != nil {
		return
	}
	pPr := p.Child("pPr")
	s := wordfile.Source{Offset: offset, Length: len(p.Raw), Tag: strings.Clone(p.Open()), Before: b.strays}
	if section := pPr.Child("sectPr"); section != nil {
		s.Section = strings.Clone(section.Raw)
		s.EndsAgreedSection = b.trackingOf(pPr.Child("rPr")) == wordfile.Tracking{}
	}
	b.affordAgain(2*len(s.Tag) + 2*len(s.Section))
	b.afford(tokenBytes + 40*len(b.path))
	b.origin.Sources, b.strays = append(b.origin.Sources, s), nil
	if s.EndsAgreedSection && isBare(p) {
		b.catalog.Catalog.Breaks = append(b.catalog.Catalog.Breaks, len(b.origin.Sources))
	}
	for _, name := range b.bookmarks {
		b.addItem(property.Props{vocab.KindKey: vocab.Bookmark, vocab.TargetKey: name, vocab.OpensKey: "true"}, wordfile.Tracking{})
	}
	b.bookmarks = nil
	b.countFormatChanges(p.Raw)
	b.paragraphStyle = b.catalog.ParagraphStyle(pPr.Val("pStyle"))
	b.content(p)
	b.kept[FormatChanges] += markup.OneIf(pPr.Child("numPr").Child("ins") != nil)
	mark := pPr.Child("rPr")
	format := b.runDef(mark)
	if b.hides(b.readFormat(mark)) { // What is typed into an empty paragraph is meant to be read.
		format = b.variant(format, property.Props{"hidden": "false"})
		b.kept["hidden paragraph mark"]++
	}
	t := b.trackingOf(mark).Within(b.tracked)
	b.takeTie(t)
	b.add(Token{kind: endToken, Tracking: t, def: b.paragraphDef(pPr), format: format, path: slices.Clone(b.path)})
}

// isBare is true of a paragraph that has only properties and bookmarks.
func isBare(p *ooxml.Node) bool {
	for n := range p.Children() {
		if n.Name != "" && n.Name != "pPr" && !strings.HasPrefix(n.Name, "bookmark") {
			return false
		}
	}
	return true
}

var ChangeID = regexp.MustCompile(`(PrChange\s(?:[^>]*\s)?\w+:id=")-?\d*"`)

// withoutMarks is some properties without those that a token or a source holds.
func withoutMarks(holder *ooxml.Node) string {
	var xml strings.Builder
	for n := range holder.Children() {
		switch {
		case n.Name == "" || n.Name == "sectPr" || story.IsInsertion(n.Name) || story.IsDeletion(n.Name):
		case n.Name == "rPr":
			xml.WriteString(n.Open() + withoutMarks(n) + n.Close())
		default:
			xml.WriteString(n.Raw)
		}
	}
	return xml.String()
}

// largestProperties bounds what an export repeats for each piece into which edits have cut a run or a paragraph.
const largestProperties = 32 << 10

// checkProperties reports whether to go on.
func (b *bodyReader) checkProperties(holder *ooxml.Node) bool {
	if holder != nil && len(holder.Raw) > largestProperties && b.refusal == nil {
		b.refusal = problem.New(problem.TooLarge, "this Word file cannot be taken: a paragraph or a run has over %d bytes of properties", largestProperties)
	}
	return b.refusal == nil
}

func (b *bodyReader) define(cache map[string]property.Def, holder *ooxml.Node, read func(*ooxml.Node) property.Props) property.Def {
	if holder == nil || !b.checkProperties(holder) {
		return 0
	}
	def, known := cache[holder.Raw]
	if !known && b.afford(tokenBytes+len(holder.Raw)) {
		def = b.keep(read(holder).With(property.Props{markup.KeyXML: withoutMarks(holder)}))
		cache[strings.Clone(holder.Raw)] = def
	}
	return def
}

func (b *bodyReader) runDef(rPr *ooxml.Node) property.Def {
	return b.define(b.runDefs, rPr, markup.ReadRunProperties)
}

func (b *bodyReader) paragraphDef(pPr *ooxml.Node) property.Def {
	return b.define(b.paragraphDefs, pPr, func(pPr *ooxml.Node) property.Props {
		return markup.ReadParagraphProperties(pPr).With(property.Props{vocab.EndsSectionKey: TrueIf(pPr.Child("sectPr") != nil)})
	})
}

// variant is a run's definition with some changes.
func (b *bodyReader) variant(def property.Def, changes property.Props) property.Def {
	props := vocab.Load(vocab.Definition(b.plan.Sheet, def))
	return b.keep(props.With(changes).With(property.Props{markup.KeyXML: markup.RunElements(props, props.With(changes)).String()}))
}

func (b *bodyReader) addItem(props property.Props, t wordfile.Tracking) {
	b.addToken(Token{props: props, Tracking: t})
}

// addToken completes an item's.
func (b *bodyReader) addToken(t Token) {
	if !b.affordCopies(t.props) {
		return
	}
	props := t.props
	t.kind, t.props, t.content, t.ItemType = itemToken, nil, vocab.Store(props), props[vocab.KindKey]
	t.comment, t.inRun, t.rangeName = strings.Clone(props[markup.KeyComment]), props[markup.KeyRun] != "", wordfile.RangeNameOf(props)
	if t.inRun {
		b.takeTie(t.Tracking)
	}
	if t.Inserted != nil && vocab.IsShown(t.ItemType) {
		t.Words = Excerpt(props[vocab.TextKey])
		if t.note != nil {
			t.Words = Excerpt(t.note.WordsWith(t.Inserted.Author))
		}
		b.afford(characterBytes * len(t.Words))
	}
	b.add(t)
}

func Excerpt(words string) string {
	if short, _ := sheet.CutRunes(words, LongestReason/4); short != words {
		return short + "…"
	}
	return words
}

// The types of item that only this package reads.
const (
	CommentStart     = "comment_start"
	CommentEnd       = "comment_end"
	CommentReference = "comment_reference"
)

// inline reads the content of a paragraph, or of a wrapper within one.
func (b *bodyReader) inline(holder *ooxml.Node, t wordfile.Tracking) {
	for n := range holder.Children() {
		item := property.Props(nil)
		switch name := n.Name; {
		case b.refusal != nil:
			return
		case name == "r":
			b.run(n, t)
		case b.readTie(n):
		case name == "" || name == "proofErr" || strings.HasSuffix(name, "Pr") || strings.HasPrefix(name, "move") && strings.Contains(name, "Range"):
			// An edited paragraph does without these. A move becomes a deletion and an insertion.
		case story.IsInsertion(name):
			b.inline(n, wordfile.Tracking{Inserted: b.revision(n)}.Within(t))
		case story.IsDeletion(name):
			b.inline(n, wordfile.Tracking{Deleted: b.revision(n)}.Within(t))
		case !b.formsAreObjects && OffersText(n): // An edited paragraph has only that form.
			b.inline(story.ShownForm(n), t)
		case WrapperTypes[name] != "":
			b.wrapper(n, t)
		case name == "bookmarkStart":
			item = property.Props{vocab.KindKey: vocab.Bookmark, vocab.TargetKey: n.Attr("name"), vocab.OpensKey: "true"}
		case name == "commentRangeStart":
			item = property.Props{vocab.KindKey: CommentStart, markup.KeyComment: n.Attr("id"), vocab.OpensKey: "true"}
		case name == "commentRangeEnd":
			item = property.Props{vocab.KindKey: CommentEnd, markup.KeyComment: n.Attr("id")}
		case strings.HasSuffix(name, "Start") || strings.HasSuffix(name, "End"):
			b.kept["tracked control"] += markup.OneIf(strings.HasPrefix(name, "customXml") && strings.HasSuffix(name, "Start"))
			item = property.Props{vocab.KindKey: vocab.Markup, vocab.OpensKey: TrueIf(strings.HasSuffix(name, "Start"))}
		default:
			item = b.object(n)
		}
		if item != nil {
			item[markup.KeyXML] = n.Raw
			b.addItem(item, t)
		}
	}
}

var WrapperTypes = map[string]string{
	"hyperlink": vocab.Link, "sdt": vocab.Control, "fldSimple": vocab.SimpleField,
	"smartTag": vocab.Wrapper, "customXml": vocab.Wrapper, "dir": vocab.Wrapper, "bdo": vocab.Wrapper,
}

func (b *bodyReader) wrapper(n *ooxml.Node, t wordfile.Tracking) {
	properties := markup.ElementsOf(n, nil)
	properties.Nodes = slices.DeleteFunc(properties.Nodes, func(c *ooxml.Node) bool { return !strings.HasSuffix(c.Name, "Pr") })
	open, end, content := n.Open()+properties.String(), n.Close(), n
	target := n.Attr("instr")
	switch n.Name {
	case "sdt":
		content, target = n.Child("sdtContent"), n.Child("sdtPr").Val("alias")
		if content != nil {
			open, end = open+content.Open(), content.Close()+end
		}
	case "hyperlink":
		target = b.links[n.Attr("id")]
		if anchor := n.Attr("anchor"); anchor != "" {
			target += "#" + anchor
		}
	}
	start := property.Props{vocab.KindKey: WrapperTypes[n.Name], vocab.TargetKey: target, markup.KeyXML: open, markup.KeyClose: end, vocab.OpensKey: "true"}
	b.addItem(start.With(b.promptOf(n.Child("sdtPr"))), t)
	first, closing := len(b.tokens), property.Props{vocab.KindKey: vocab.WrapperEnd}
	b.inline(content, t)
	if b.flushWords(); n.Name == "fldSimple" && !story.HasWords(n) {
		rPr := n.Child("r").Child("rPr")
		closing[markup.KeyImplied] = TrueIf(b.addImplied(b.impliedBy(target, nil), rPr, t))
	}
	b.compareStored(b.storedValue(n.Child("sdtPr")), first)
	b.addItem(closing, t)
	if b.refusal != nil {
		return
	}
	if n.Name == "hyperlink" {
		trackWithContent(b.tokens[first-1:])
	}
	if opening := &b.tokens[first-1]; opening.Tracking != (wordfile.Tracking{}) && (n.Name == "hyperlink" || n.Name == "fldSimple") {
		opening.codes = &story.Codes{}
		opening.codes.Add(target, opening.Inserted != nil, opening.Deleted != nil)
	}
}

// promptOf gives the look that words should have which replace a control's prompt, if it shows one.
func (b *bodyReader) promptOf(sdtPr *ooxml.Node) property.Props {
	if markup.ReadMappings(sdtPr, []markup.Mapping{{Key: "prompts", Element: "showingPlcHdr", Words: markup.Toggle}})["prompts"] != "true" {
		return nil
	}
	return property.Props{vocab.PlaceholderKey: "true", vocab.OwnLookKey: string(b.builder.Look(b.runDef(sdtPr.Child("rPr"))))}
}

// content reads that of a paragraph. If it is the prompt of a control around the paragraph, its words get a range that has no XML.
func (b *bodyReader) content(p *ooxml.Node) {
	i := slices.IndexFunc(b.path, func(c *container) bool { return c.prompt != nil })
	if i < 0 {
		b.inline(p, b.tracked)
		return
	}
	b.addItem(b.path[i].prompt.With(property.Props{vocab.KindKey: vocab.Control, vocab.OpensKey: "true"}), b.tracked)
	b.inline(p, b.tracked)
	b.addItem(property.Props{vocab.KindKey: vocab.WrapperEnd}, b.tracked)
}

// trackWithContent makes a link part of the change that inserts or deletes all of it, since Word cannot track the link itself.
func trackWithContent(link []Token) {
	content := link[1 : len(link)-1]
	if len(content) > 0 && !slices.ContainsFunc(content, func(t Token) bool { return !t.Same(content[0].Tracking) }) {
		link[0].Tracking, link[len(link)-1].Tracking = content[0].Tracking, content[0].Tracking
	}
}
