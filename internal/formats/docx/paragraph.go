package docx

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A revision is who made a tracked change, and when.
type revision struct {
	author  string
	unixMS  int64  // 0 if the file does not say
	tie     string // see ties.go
	isLater bool   // it was made in a turn, so the imported file does not have it

	// movedBy is for an insertion among words that another has moved. It is in that place only if both are accepted.
	movedBy *revision
}

// within gives an insertion that lies in another, if there is one.
func (r *revision) within(move *revision) *revision {
	if r == nil || move == nil {
		return cmp.Or(r, move)
	}
	moved := *r
	if moved.movedBy = move; move.author == r.author { // Their cell in our row lies between the two, and must not hide ours.
		moved.movedBy = cmp.Or(r.movedBy, move.movedBy, move)
	}
	return &moved
}

// tracking says whether something is a pending insertion or deletion. It is both if one author has deleted what another inserted.
type tracking struct{ inserted, deleted *revision }

func (t tracking) within(outer tracking) tracking {
	return tracking{t.inserted.within(outer.inserted), cmp.Or(t.deleted, outer.deleted)}
}

func (t tracking) movedBy() *revision {
	if t.inserted == nil {
		return nil
	}
	return t.inserted.movedBy
}

func (t tracking) isLater() bool {
	return t.inserted != nil && t.inserted.isLater || t.deleted != nil && t.deleted.isLater
}

func sameRevision(a, b *revision) bool {
	return a == b || a != nil && b != nil && a.author == b.author && a.unixMS == b.unixMS
}

func (t tracking) same(u tracking) bool {
	return sameRevision(t.inserted, u.inserted) && sameRevision(t.deleted, u.deleted)
}

func readRevision(n *ooxml.Node) *revision {
	by := story.RevisionOf(n)
	return &revision{author: by.Author, unixMS: by.UnixMS}
}

func (b *bodyReader) revision(n *ooxml.Node) *revision {
	id, _ := n.Int("id")
	r := readRevision(n)
	b.origin.lastRevision = max(b.origin.lastRevision, id)
	b.noteAuthor(n, r.author)
	return r
}

// trackingOf reads the marks among the properties of a row, a cell or a paragraph's end.
func (b *bodyReader) trackingOf(properties *ooxml.Node) (t tracking) {
	for n := range properties.Children() {
		if story.IsInsertion(n.Name) {
			t.inserted = t.inserted.within(b.revision(n))
		} else if story.IsDeletion(n.Name) {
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
	text     string
	format   property.Def // of the text, or of the paragraph's end
	def      property.Def // of the paragraph
	source   int          // the paragraph that it lies in
	isHidden bool         // Word would not show it

	props   property.Props // of an item, until it is added
	content sheet.Props
	note    *part
	held    []token      // by hidden words
	codes   *story.Codes // of the field or the link whose code it has, or a piece of that

	itemType, comment string
	rangeName         string // of the start or the end of a bookmark, or the like
	words             string // the start of those of a note or an object that is inserted
	inRun             bool
	isApart           bool // it is a part of a field, and is deleted without the rest
	path              []*container
}

// tokenBytes is about what a token takes at the worst moment of an import: itself, its pins, and its piece in the hashing.
const tokenBytes = 500

func (b *bodyReader) add(t token) {
	b.flushWords()
	t.source = len(b.origin.sources)
	if b.afford(tokenBytes) {
		if t.kind != itemToken && len(b.fields) > 0 {
			b.withinFields = append(b.withinFields, len(b.tokens))
		}
		b.tokens = sheet.Append(b.tokens, t)
	}
}

// addWords joins runs that have one format.
func (b *bodyReader) addWords(words string, format property.Def, isHidden bool, t tracking) {
	if last := b.wordsToken; format != last.format || isHidden != last.isHidden || !t.same(last.tracking) || !sameRevision(t.movedBy(), last.movedBy()) {
		b.flushWords()
	}
	b.takeTie(t)
	if b.words.Len() > 0 {
		t = b.wordsToken.tracking
	}
	b.wordsToken = token{kind: textToken, tracking: t, format: format, isHidden: isHidden}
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
		b.addItem(property.Props{vocab.KindKey: vocab.Bookmark, vocab.TargetKey: name, vocab.OpensKey: "true"}, tracking{})
	}
	b.bookmarks = nil
	b.countFormatChanges(p.Raw)
	b.paragraphStyle = b.catalog.paragraphStyle(pPr.Val("pStyle"))
	b.content(p)
	b.kept[formatChanges] += oneIf(pPr.Child("numPr").Child("ins") != nil)
	mark := pPr.Child("rPr")
	format := b.runDef(mark)
	if b.hides(b.readFormat(mark)) { // What is typed into an empty paragraph is meant to be read.
		format = b.variant(format, property.Props{"hidden": "false"})
		b.kept["hidden paragraph mark"]++
	}
	t := b.trackingOf(mark).within(b.tracked)
	b.takeTie(t)
	b.add(token{kind: endToken, tracking: t, def: b.paragraphDef(pPr), format: format, path: slices.Clone(b.path)})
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
// sameID repeats the last.
const freshID, again, sameID = "\x00", "=", freshID + again

var changeID = regexp.MustCompile(`(PrChange\s(?:[^>]*\s)?\w+:id=")-?\d*"`)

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
		def = b.keep(read(holder).With(property.Props{keyXML: withoutMarks(holder)}))
		cache[strings.Clone(holder.Raw)] = def
	}
	return def
}

func (b *bodyReader) runDef(rPr *ooxml.Node) property.Def {
	return b.define(b.runDefs, rPr, readRunProperties)
}

func (b *bodyReader) paragraphDef(pPr *ooxml.Node) property.Def {
	return b.define(b.paragraphDefs, pPr, func(pPr *ooxml.Node) property.Props {
		return readParagraphProperties(pPr).With(property.Props{vocab.EndsSectionKey: trueIf(pPr.Child("sectPr") != nil)})
	})
}

// variant is a run's definition with some changes.
func (b *bodyReader) variant(def property.Def, changes property.Props) property.Def {
	props := vocab.Load(vocab.Definition(b.plan.Sheet, def))
	return b.keep(props.With(changes).With(property.Props{keyXML: runElements(props, props.With(changes)).String()}))
}

func (b *bodyReader) addItem(props property.Props, t tracking) {
	b.addToken(token{props: props, tracking: t})
}

// addToken completes an item's.
func (b *bodyReader) addToken(t token) {
	if !b.affordCopies(t.props) {
		return
	}
	props := t.props
	t.kind, t.props, t.content, t.itemType = itemToken, nil, vocab.Store(props), props[vocab.KindKey]
	t.comment, t.inRun, t.rangeName = strings.Clone(props[keyComment]), props[keyRun] != "", rangeNameOf(props)
	if t.inRun {
		b.takeTie(t.tracking)
	}
	if t.inserted != nil && vocab.IsShown(t.itemType) {
		t.words = excerpt(props[vocab.TextKey])
		if t.note != nil {
			t.words = excerpt(t.note.wordsWith(t.inserted.author))
		}
		b.afford(characterBytes * len(t.words))
	}
	b.add(t)
}

// rangeNameOf is the same for the two ends of a range. It is "" for any other item.
func rangeNameOf(item property.Props) string {
	if kind := item[vocab.KindKey]; kind != vocab.Bookmark && kind != vocab.Markup || item[keyXML] == "" {
		return ""
	}
	n := ooxml.Scan(item[keyXML], "w:").Next()
	return strings.TrimSuffix(strings.TrimSuffix(n.Local(), "Start"), "End") + " " + n.Attr("id")
}

func excerpt(words string) string {
	if short, _ := sheet.CutRunes(words, longestReason/4); short != words {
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
			b.inline(n, tracking{inserted: b.revision(n)}.within(t))
		case story.IsDeletion(name):
			b.inline(n, tracking{deleted: b.revision(n)}.within(t))
		case !b.formsAreObjects && offersText(n): // An edited paragraph has only that form.
			b.inline(story.ShownForm(n), t)
		case wrapperTypes[name] != "":
			b.wrapper(n, t)
		case name == "bookmarkStart":
			item = property.Props{vocab.KindKey: vocab.Bookmark, vocab.TargetKey: n.Attr("name"), vocab.OpensKey: "true"}
		case name == "commentRangeStart":
			item = property.Props{vocab.KindKey: commentStart, keyComment: n.Attr("id"), vocab.OpensKey: "true"}
		case name == "commentRangeEnd":
			item = property.Props{vocab.KindKey: commentEnd, keyComment: n.Attr("id")}
		case strings.HasSuffix(name, "Start") || strings.HasSuffix(name, "End"):
			b.kept["tracked control"] += oneIf(strings.HasPrefix(name, "customXml") && strings.HasSuffix(name, "Start"))
			item = property.Props{vocab.KindKey: vocab.Markup, vocab.OpensKey: trueIf(strings.HasSuffix(name, "Start"))}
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
	"hyperlink": vocab.Link, "sdt": vocab.Control, "fldSimple": vocab.SimpleField,
	"smartTag": vocab.Wrapper, "customXml": vocab.Wrapper, "dir": vocab.Wrapper, "bdo": vocab.Wrapper,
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
	start := property.Props{vocab.KindKey: wrapperTypes[n.Name], vocab.TargetKey: target, keyXML: open, keyClose: end, vocab.OpensKey: "true"}
	b.addItem(start.With(b.promptOf(n.Child("sdtPr"))), t)
	first, closing := len(b.tokens), property.Props{vocab.KindKey: vocab.WrapperEnd}
	b.inline(content, t)
	if b.flushWords(); n.Name == "fldSimple" && !story.HasWords(n) {
		rPr := n.Child("r").Child("rPr")
		closing[keyImplied] = trueIf(b.addImplied(b.impliedBy(target, nil), rPr, t))
	}
	b.compareStored(b.storedValue(n.Child("sdtPr")), first)
	b.addItem(closing, t)
	if b.refusal != nil {
		return
	}
	if n.Name == "hyperlink" {
		trackWithContent(b.tokens[first-1:])
	}
	if opening := &b.tokens[first-1]; opening.tracking != (tracking{}) && (n.Name == "hyperlink" || n.Name == "fldSimple") {
		opening.codes = &story.Codes{}
		opening.codes.Add(target, opening.inserted != nil, opening.deleted != nil)
	}
}

// promptOf gives the look that words should have which replace a control's prompt, if it shows one.
func (b *bodyReader) promptOf(sdtPr *ooxml.Node) property.Props {
	if readMappings(sdtPr, []mapping{{"prompts", "showingPlcHdr", toggle}})["prompts"] != "true" {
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
func trackWithContent(link []token) {
	content := link[1 : len(link)-1]
	if len(content) > 0 && !slices.ContainsFunc(content, func(t token) bool { return !t.same(content[0].tracking) }) {
		link[0].tracking, link[len(link)-1].tracking = content[0].tracking, content[0].tracking
	}
}
