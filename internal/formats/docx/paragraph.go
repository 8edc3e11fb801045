package docx

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A revision is who made a tracked change, and when.
type revision struct {
	author string
	unixMS int64 // 0 if the file does not say
}

// tracking says whether something is a pending insertion or deletion. It is both if one author has deleted what another inserted.
type tracking struct{ inserted, deleted *revision }

func (t tracking) within(outer tracking) tracking {
	return tracking{cmp.Or(t.inserted, outer.inserted), cmp.Or(t.deleted, outer.deleted)}
}

func sameRevision(a, b *revision) bool { return a == b || a != nil && b != nil && *a == *b }

func (t tracking) same(u tracking) bool {
	return sameRevision(t.inserted, u.inserted) && sameRevision(t.deleted, u.deleted)
}

func authorOf(n *ooxml.Node) string {
	return strings.Clone(cmp.Or(shorten(n.Attr("author")), "Unknown"))
}

// readRevision leaves out a date whose year, in UTC, is one that RFC 3339 cannot write.
func readRevision(n *ooxml.Node) *revision {
	r := &revision{author: authorOf(n)}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05"} {
		if date, err := time.Parse(layout, n.Attr("date")); err == nil && date.UTC().Year() >= 0 && date.UTC().Year() <= 9999 {
			r.unixMS = date.UnixMilli()
		}
	}
	return r
}

func (b *bodyReader) revision(n *ooxml.Node) *revision {
	id, _ := n.Int("id")
	b.origin.lastRevision = max(b.origin.lastRevision, id)
	return readRevision(n)
}

// trackingOf reads the marks among the properties of a row, a cell or a paragraph's end.
func (b *bodyReader) trackingOf(properties *ooxml.Node) (t tracking) {
	for n := range properties.Children() {
		if isInsertion(n.Name) {
			t.inserted = b.revision(n)
		} else if isDeletion(n.Name) {
			t.deleted = b.revision(n)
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

// A token is a piece of the body, with its tracked changes still in it.
type token struct {
	kind tokenKind
	tracking
	text   string
	format structure.Def // of the text, or of the paragraph's end
	def    structure.Def // of the item or the paragraph
	source int           // the paragraph that it lies in

	itemType, comment string
	rangeName         string // of the start or the end of a bookmark, or the like
	words             string // the start of those of a note or an object that is inserted
	opens, inRun      bool
	path              []*container
}

// tokenBytes is about what a token takes at the worst moment of an import: itself, its pins, and its piece in the hashing.
const tokenBytes = 500

func (b *bodyReader) add(t token) {
	b.flushWords()
	t.source = len(b.origin.sources)
	if b.afford(tokenBytes) {
		b.tokens = append(b.tokens, t)
	}
}

// addWords joins runs that have one format.
func (b *bodyReader) addWords(words string, format structure.Def, t tracking) {
	if format != b.wordsToken.format || !t.same(b.wordsToken.tracking) {
		b.flushWords()
	}
	b.wordsToken = token{kind: textToken, tracking: t, format: format}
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
	s := source{offset: offset, length: len(p.Raw), tag: strings.Clone(p.Open()), before: b.strays}
	if section := pPr.Child("sectPr"); section != nil {
		s.section = strings.Clone(section.Raw)
		s.endsAgreedSection = b.trackingOf(pPr.Child("rPr")) == tracking{}
	}
	b.affordAgain(2*len(s.tag) + 2*len(s.section))
	b.afford(tokenBytes + 40*len(b.path))
	b.origin.sources, b.strays = append(b.origin.sources, s), nil
	if s.endsAgreedSection && isBare(p) {
		b.catalog.catalog.Breaks = append(b.catalog.catalog.Breaks, len(b.origin.sources))
	}
	for _, name := range b.bookmarks {
		b.addItem(structure.Props{structure.ItemType: structure.Bookmark, structure.ItemTarget: name, structure.ItemOpens: "true"}, tracking{})
	}
	b.bookmarks = nil
	b.countFormatChanges(p.Raw)
	b.inline(p, b.tracked)
	mark := pPr.Child("rPr")
	b.add(token{kind: endToken, tracking: b.trackingOf(mark).within(b.tracked), def: b.paragraphDef(pPr), format: b.runDef(mark), path: slices.Clone(b.path)})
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

// freshID stands in the XML for the ID of a tracked change, which must differ each time that the XML is written.
const freshID = "\x00"

var changeID = regexp.MustCompile(`(PrChange\s(?:[^>]*\s)?\w+:id=")-?\d*"`)

// withoutMarks is some properties without those that a token or a source holds.
func withoutMarks(holder *ooxml.Node) string {
	var xml strings.Builder
	for n := range holder.Children() {
		switch {
		case n.Name == "" || n.Name == "sectPr" || isInsertion(n.Name) || isDeletion(n.Name):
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

func (b *bodyReader) define(cache map[string]structure.Def, holder *ooxml.Node, read func(*ooxml.Node) structure.Props) structure.Def {
	if holder == nil || !b.checkProperties(holder) {
		return 0
	}
	def, known := cache[holder.Raw]
	if !known && b.afford(tokenBytes+len(holder.Raw)) {
		def = b.keep(read(holder).With(structure.Props{keyXML: withoutMarks(holder)}))
		cache[strings.Clone(holder.Raw)] = def
	}
	return def
}

func (b *bodyReader) runDef(rPr *ooxml.Node) structure.Def {
	return b.define(b.runDefs, rPr, readRunProperties)
}

func (b *bodyReader) paragraphDef(pPr *ooxml.Node) structure.Def {
	return b.define(b.paragraphDefs, pPr, readParagraphProperties)
}

func (b *bodyReader) addItem(props structure.Props, t tracking) {
	words := ""
	if t.inserted != nil && structure.IsObject(props[structure.ItemType]) {
		words = excerpt(props[structure.ItemText])
		b.afford(characterBytes * len(words))
	}
	b.add(token{
		kind: itemToken, tracking: t, words: words, def: b.keep(props), itemType: props[structure.ItemType],
		comment: strings.Clone(props[keyComment]), opens: props[structure.ItemOpens] != "", inRun: props[keyRun] != "",
		rangeName: rangeNameOf(props),
	})
}

// rangeNameOf is the same for the two ends of a range. It is "" for any other item.
func rangeNameOf(item structure.Props) string {
	if kind := item[structure.ItemType]; kind != structure.Bookmark && kind != structure.Markup || item[keyXML] == "" {
		return ""
	}
	n := ooxml.Scan(item[keyXML], "w:").Next()
	return strings.TrimSuffix(strings.TrimSuffix(n.Local(), "Start"), "End") + " " + n.Attr("id")
}

func excerpt(words string) string {
	if short := head(words, longestReason/4); short != words {
		return short + "…"
	}
	return words
}

// The types of item that only this package reads.
const (
	commentStart     = "comment_start"
	commentEnd       = "comment_end"
	commentReference = "comment_reference"
)

// inline reads the content of a paragraph, or of a wrapper within one.
func (b *bodyReader) inline(holder *ooxml.Node, t tracking) {
	for n := range holder.Children() {
		item := structure.Props(nil)
		switch name := n.Name; {
		case b.refusal != nil:
			return
		case name == "r":
			b.run(n, t)
		case name == "" || name == "proofErr" || strings.HasSuffix(name, "Pr") || strings.HasPrefix(name, "move") && strings.Contains(name, "Range"):
			// An edited paragraph does without these. A move becomes a deletion and an insertion.
		case isInsertion(name):
			b.inline(n, tracking{inserted: b.revision(n)}.within(t))
		case isDeletion(name):
			b.inline(n, tracking{deleted: b.revision(n)}.within(t))
		case wrapperTypes[name] != "":
			b.wrapper(n, t)
		case name == "bookmarkStart":
			item = structure.Props{structure.ItemType: structure.Bookmark, structure.ItemTarget: n.Attr("name"), structure.ItemOpens: "true"}
		case name == "commentRangeStart":
			item = structure.Props{structure.ItemType: commentStart, keyComment: n.Attr("id"), structure.ItemOpens: "true"}
		case name == "commentRangeEnd":
			item = structure.Props{structure.ItemType: commentEnd, keyComment: n.Attr("id")}
		case strings.HasSuffix(name, "Start") || strings.HasSuffix(name, "End"):
			item = structure.Props{structure.ItemType: structure.Markup, structure.ItemOpens: trueIf(strings.HasSuffix(name, "Start"))}
		default:
			item = b.object(n)
		}
		if item != nil {
			item[keyXML] = n.Raw
			b.addItem(item, t)
		}
	}
}

var wrapperTypes = map[string]string{
	"hyperlink": structure.Link, "sdt": structure.Control, "fldSimple": structure.SimpleField,
	"smartTag": structure.Wrapper, "customXml": structure.Wrapper, "dir": structure.Wrapper, "bdo": structure.Wrapper,
}

func (b *bodyReader) wrapper(n *ooxml.Node, t tracking) {
	properties := elementsOf(n, nil)
	properties.nodes = slices.DeleteFunc(properties.nodes, func(c *ooxml.Node) bool { return !strings.HasSuffix(c.Name, "Pr") })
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
	b.addItem(structure.Props{structure.ItemType: wrapperTypes[n.Name], structure.ItemTarget: target, keyXML: open, keyClose: end, structure.ItemOpens: "true"}, t)
	first, closing := len(b.tokens), structure.Props{structure.ItemType: structure.WrapperEnd}
	b.inline(content, t)
	if n.Name == "sdt" || n.Name == "fldSimple" {
		closing[structure.ItemWords] = b.fingerprint(first, t)
	}
	b.addItem(closing, t)
	if n.Name == "hyperlink" && b.refusal == nil {
		trackWithContent(b.tokens[first-1:])
	}
}

// trackWithContent makes a link part of the change that inserts or deletes all of it, since Word cannot track the link itself.
func trackWithContent(link []token) {
	content := link[1 : len(link)-1]
	if len(content) > 0 && !slices.ContainsFunc(content, func(t token) bool { return !t.same(content[0].tracking) }) {
		link[0].tracking, link[len(link)-1].tracking = content[0].tracking, content[0].tracking
	}
}

// fingerprint is that of the words from a token on, as the text will have them while it has the item that follows. Long ones have none.
func (b *bodyReader) fingerprint(first int, item tracking) string {
	b.flushWords()
	if len(b.tokens)-first > mostFingerprinted {
		return ""
	}
	var words strings.Builder
	for _, t := range b.tokens[first:] {
		if t.kind == endToken || words.Len()+len(t.text) > structure.LongestFingerprinted {
			return ""
		}
		if t.inserted == nil || t.deleted == nil && sameRevision(t.inserted, item.inserted) {
			words.WriteString(t.text)
		}
	}
	return structure.Fingerprint(words.String())
}

// mostFingerprinted is in tokens. It keeps fields within fields from taking quadratic time.
const mostFingerprinted = 100

// fieldPart describes a fldChar. It keeps track of where the words of each open field begin.
func (b *bodyReader) fieldPart(n *ooxml.Node, t tracking) structure.Props {
	kind, top := cmp.Or(fieldParts[n.Attr("fldCharType")], structure.Markup), len(b.results)-1
	item := structure.Props{structure.ItemType: kind, structure.ItemOpens: trueIf(kind != structure.FieldEnd)}
	b.flushWords()
	switch {
	case kind == structure.FieldStart:
		b.results = append(b.results, len(b.tokens))
	case kind == structure.FieldResult && top >= 0:
		b.results[top] = len(b.tokens)
	case kind == structure.FieldEnd && top >= 0:
		item[structure.ItemWords], b.results = b.fingerprint(b.results[top], t), b.results[:top]
	}
	return item
}

var fieldParts = map[string]string{"begin": structure.FieldStart, "separate": structure.FieldResult, "end": structure.FieldEnd}

func (b *bodyReader) run(r *ooxml.Node, t tracking) {
	rPr := r.Child("rPr")
	for n := range r.Children() {
		if !b.checkProperties(rPr) {
			return
		}
		if words := charactersOf(n); words != "" {
			b.addWords(words, b.runDef(rPr), t)
			continue
		}
		item := structure.Props{}
		switch n.Name {
		case "", "rPr", "t", "delText", "lastRenderedPageBreak":
			continue
		case "fldChar":
			item = b.fieldPart(n, t)
		case "instrText", "delInstrText":
			item[structure.ItemType], item[structure.ItemText], item[structure.ItemOpens] = structure.FieldCode, n.Text(), "true"
		case "footnoteReference", "endnoteReference":
			item = b.note(n, t)
		case "commentReference":
			item[structure.ItemType], item[keyComment] = commentReference, n.Attr("id")
		case "br":
			item[structure.ItemType] = "page_break"
		default:
			item = b.object(n)
		}
		item[keyRun], item[keyRunXML] = "true", wrapped("rPr", withoutMarks(rPr))
		if item[structure.ItemType] != structure.FieldCode {
			item[keyXML] = n.Raw
		}
		b.addItem(item, t)
	}
}

func (b *bodyReader) note(reference *ooxml.Node, t tracking) structure.Props {
	kind := structure.Footnote
	if reference.Name == "endnoteReference" {
		kind = structure.Endnote
	}
	id := reference.Attr("id")
	note := b.notes[[2]string{kind, id}]
	item := structure.Props{structure.ItemType: kind, structure.ItemFormat: b.formats[kind]}
	read := note.agreed
	if t.inserted != nil && t.inserted.author == note.author {
		read, item[keyNote], item[keyAuthor] = note.accepted, id, note.author
	}
	item[structure.ItemText] = read.words
	isFollowed := read.referenceCount > 0 && b.noteReferences+read.referenceCount <= mostNoteReferences
	if isFollowed && b.affordAgain(tokenBytes*read.referenceCount+len(read.references)) {
		b.noteReferences += read.referenceCount
		item[structure.ItemReferences], item[keyNote] = read.references, id
	}
	if own := reference.Attr("customMarkFollows"); own == "1" || own == "true" {
		item[structure.ItemLabel] = "*"
	}
	return item
}

// object describes something that we keep without understanding it.
func (b *bodyReader) object(n *ooxml.Node) structure.Props {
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
	b.kept[strings.ReplaceAll(kind, "_", " ")]++
	b.countRevisions(n, "tracked change in an object")
	return structure.Props{structure.ItemType: kind, structure.ItemText: wordsOf(n, nobody)}
}
