package writing

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// These lists say what a clean export lets out of the body, a header, a footer or a note. Whatever is on none of them stays behind.
var (
	// holders go out with whatever of their content is on the lists.
	holders = markup.SetOf("p r tbl tr tc sdt sdtContent dir bdo ruby rt rubyBase footnote endnote txbxContent")
	// Besides its own elements, an equation may have these around its words.
	equationHolders = markup.SetOf("r sdt sdtContent smartTag customXml hyperlink fldSimple")
	// Of these only the content goes out.
	unwrapped = markup.SetOf("smartTag customXml")
	marks     = markup.SetOf(`bookmarkStart bookmarkEnd tab ptab br cr noBreakHyphen softHyphen sym symEx pgNum
		footnoteReference endnoteReference footnoteRef endnoteRef separator continuationSeparator`)
	// Layout and objects go out as they came, but for what reviewing left in them, and their descriptions.
	layout  = markup.SetOf("pPr rPr sectPr tblPrEx tblGrid trPr tcPr rubyPr background")
	objects = markup.SetOf("drawing pict object contentPart")
	// An embedded file leaves only its picture, since no reviewer could look into it.
	embeddings = markup.SetOf("OLEObject objectEmbed objectLink control altChunk")
	// Between the body's paragraphs nothing goes out that could hold words, since those are not in the agreed text.
	wordless = markup.SetOf("bookmarkStart bookmarkEnd sectPr tblPr tblPrEx tblGrid trPr tcPr sdtPr background")
	// A control keeps nothing that could take the place of its words, such as a binding, a date or a list to choose from.
	controlProperties = markup.SetOf("rPr alias id docPartObj")
	attributes        = markup.SetOf(`id type name anchor instr fldCharType dirty space val font char clear alignment relativeTo leader
		customMarkFollows colFirst colLast Requires Ignorable`)
	// liveFields number things, or link. Any other could bring in words when the file is opened, so only its present words go out.
	liveFields = markup.SetOf(`PAGE NUMPAGES SECTION SECTIONPAGES PAGEREF NOTEREF STYLEREF TOC LISTNUM AUTONUM AUTONUMLGL AUTONUMOUT
		HYPERLINK SYMBOL EQ ADVANCE FORMCHECKBOX FORMDROPDOWN`)
	// selfContainedFields hold what they show, so they stay behind if they are hidden. A hidden LISTNUM still changes the numbers after it.
	selfContainedFields = markup.SetOf("SYMBOL EQ FORMCHECKBOX FORMDROPDOWN")

	descriptions = markup.SetOf("descr title alt tooltip tblCaption tblDescription helpText statusText gfxdata printerSettings")
)

// A sieve rewrites one part for a clean export, some whole elements at a time. It holds no tree, so a paragraph may be of any length.
// Any tracked change that it meets counts as rejected.
type sieve struct {
	hiddenStyles map[string]bool    // whether each style hides, with the default one under "". It is nil if none does
	tableStyles  map[string]bool    // those of the tables that have gone out, with "" for the default one
	notes        map[[2]string]bool // those whose references have gone out, by kind and ID
	named        map[string]bool    // the IDs of the relationships that have gone out

	in     *ooxml.Stream
	prefix string
	out    []byte
	cuts   []span // of out, which turned out not to be wanted
	fields []*openField
	shown  int // counts the words and objects that have gone out
	forms  int // how many calls of shownForm are open

	inHiddenShape bool
}

type span struct{ from, to int }

// hiding says whether the text at some place is hidden, and whether that of its paragraph's style is.
type hiding struct{ run, paragraph bool }

// within is for the start of an element's content.
func (s *sieve) within(name string, outer hiding) hiding {
	if name == "p" {
		return hiding{paragraph: s.hiddenStyles[""]}
	}
	outer.run = name == "r" && outer.paragraph
	return outer
}

// sift returns what may go out of some elements, which visit goes through.
func (s *sieve) sift(xml, prefix string, visit func(*sieve)) (string, error) {
	s.in, s.prefix, s.out, s.cuts = ooxml.Scan(xml, prefix), prefix, s.out[:0], s.cuts[:0]
	visit(s)
	for i := len(s.fields) - 1; i >= 0 && !s.fields[i].isSettled; i-- {
		s.settle(s.fields[i])
	}
	slices.SortFunc(s.cuts, func(a, b span) int { return cmp.Or(a.from-b.from, a.to-b.to) })
	var kept strings.Builder
	kept.Grow(len(s.out))
	at := 0
	for _, cut := range s.cuts {
		kept.Write(s.out[at:cut.from])
		at = cut.to
	}
	kept.Write(s.out[at:])
	return kept.String(), s.in.Err()
}

func (s *sieve) write(xml string) { s.out = append(s.out, xml...) }

func (s *sieve) blocks() { s.content(hiding{}) }

// content goes through the rest of an element that holds text.
func (s *sieve) content(hidden hiding) {
	for n := s.in.Peek(); n != nil; n = s.in.Peek() {
		hidden = s.node(n, hidden)
	}
}

// between goes through what lies outside the body's paragraphs.
func (s *sieve) between() {
	for n := s.in.Peek(); n != nil; n = s.in.Peek() {
		if wordless[n.Local()] {
			s.node(n, hiding{})
		} else {
			s.in.Next()
		}
	}
}

// node writes what may go out of the next one, and says whether the text after it is hidden.
func (s *sieve) node(n *ooxml.Node, hidden hiding) hiding {
	start := len(s.out)
	switch name := n.Local(); {
	case name == "fldChar" || name == "instrText" || name == "delInstrText":
		s.fieldPart(n, hidden)
	case hidden.run && name != "rPr":
		s.in.Next()
	case name == "t" || name == "delText":
		s.words()
	case name == "hyperlink" || name == "fldSimple":
		s.wrapper(hidden)
	case name == "AlternateContent":
		s.shownForm(func() { s.content(hidden) })
	case holders[name]:
		s.write(listedTag(s.in.Enter()))
		s.content(s.within(name, hidden))
		s.write(s.in.Leave())
	case unwrapped[name] || story.IsDeletion(n.Name):
		s.in.Enter()
		s.content(hidden)
		s.in.Leave()
	case marks[name]:
		s.mark()
	case name == "sdtPr":
		s.write(s.in.Enter().Tag)
		s.only(controlProperties)
		s.write(s.in.Leave())
	case name == "oMath" || name == "oMathPara":
		s.shown++
		s.equationPart(n, n.Prefix(), hidden)
	case name == "tblPr":
		s.copy(n)
		s.tableStyles[ooxml.Parse(string(s.out[start:])).Child(name).Val("tblStyle")] = true
	case objects[name]:
		s.shown++
		s.copy(n)
	case layout[name]:
		s.copy(n)
		hidden = s.hidingAfter(name, s.out[start:], hidden)
	default:
		s.in.Next()
	}
	return hidden
}

// equationPart is like copy, but leaves out what hidden runs hold. An equation's own elements have a prefix.
func (s *sieve) equationPart(n *ooxml.Node, prefix string, hidden hiding) hiding {
	rest := func(hidden hiding) hiding {
		for n := s.in.Peek(); n != nil; n = s.in.Peek() {
			hidden = s.equationPart(n, prefix, hidden)
		}
		return hidden
	}
	switch start := len(s.out); {
	case n.Local() == "rPr":
		s.copy(n)
		hidden = s.hidingAfter(n.Name, s.out[start:], hidden)
	case story.IsDeletion(n.Name):
		s.in.Enter()
		hidden = rest(hidden)
		s.in.Leave()
	case hidden.run:
		s.in.Next()
	case equationHolders[n.Name] || strings.HasPrefix(n.Name, cmp.Or(prefix, ":")):
		s.name(n)
		s.write(undescribedTag(s.in.Enter()))
		rest(s.within(n.Local(), hidden))
		s.write(s.in.Leave())
	default:
		s.copy(n)
	}
	return hidden
}

// shownForm writes the next node, in which a file offers one thing in several forms. A reviewer is shown only the one that Word shows,
// whose content visit goes through, or else the character that the agreed text has for it: see story.Characters.
func (s *sieve) shownForm(visit func()) {
	if s.forms < mostFormsReread {
		whole, outer := s.in.Next(), s.in
		if characters := story.Characters(whole); characters != "" {
			s.shown++
			s.element(story.Fallback(whole).Child("t"), "t", characters)
			return
		}
		s.in = ooxml.Scan(whole.Raw, s.prefix)
		defer func() { s.in = outer }()
	}
	s.forms++
	forms := s.in.Enter()
	for isFound, form := false, s.in.Peek(); form != nil; form = s.in.Peek() {
		if isFound || !story.CanShow(forms, form) {
			s.in.Next()
			continue
		}
		needsTags := form.Local() == "Choice" && !form.IsEmpty()
		if isFound = true; needsTags {
			s.write(listedTag(forms) + listedTag(form))
		}
		s.in.Enter()
		visit()
		if end := s.in.Leave(); needsTags {
			s.write(end + forms.Close())
		}
	}
	s.in.Leave()
	s.forms--
}

// mostFormsReread is how deep within each other they are looked at for a character: in a paragraph, and in its text box.
const mostFormsReread = 2

// hidingAfter reads the properties of a run or a paragraph.
func (s *sieve) hidingAfter(name string, xml []byte, hidden hiding) hiding {
	if name != "pPr" && name != "rPr" || len(s.hiddenStyles) == 0 && !strings.Contains(string(xml), "vanish") {
		return hidden
	}
	properties := ooxml.Parse(string(xml)).Child(name)
	if properties != nil && s.prefix != "w:" && properties.Prefix() == "w:" { // An edited paragraph has the file's elements within ours.
		properties = ooxml.Scan(properties.Raw, s.prefix).Next()
	}
	if name == "pPr" {
		hides, isDefined := s.hiddenStyles[properties.Val("pStyle")]
		return hiding{paragraph: hides || !isDefined && s.hiddenStyles[""]}
	}
	style := properties.Val("rStyle")
	hidden.run = catalog.IsHidden(markup.ReadMappings(properties, markup.RunMappings)["hidden"], style != "" && s.hiddenStyles[style], hidden.paragraph)
	return hidden
}

func (s *sieve) words() {
	n := s.in.Next()
	if words := n.Text(); words != "" {
		s.element(n, "t", words)
		if strings.TrimSpace(words) != "" {
			s.shown++
		}
	}
}

// element writes some text in n's namespace.
func (s *sieve) element(n *ooxml.Node, name, text string) {
	s.out = AppendElement(s.out, n.Prefix()+name, text)
}

func (s *sieve) mark() {
	n := s.in.Next()
	if kind, isReference := strings.CutSuffix(n.Local(), "Reference"); isReference {
		s.notes[[2]string{strings.Clone(kind), strings.Clone(n.Attr("id"))}] = true
	}
	s.write(listedTag(n))
	if !n.IsEmpty() {
		s.write(n.Close())
	}
}

// wrapper keeps only the content of a link that has no words, or of a field that is not live.
func (s *sieve) wrapper(hidden hiding) {
	n, from, shown := s.in.Enter(), len(s.out), s.shown
	s.write(n.TagWith(func(local, value string) (string, bool) {
		if local == "instr" && numbering.VerbOf(n.Attr("instr")) == "HYPERLINK" {
			value = ooxml.Escape(new(tipFilter).pass(n.Attr("instr")))
		}
		return value, attributes[local]
	}))
	tag := span{from, len(s.out)}
	s.content(hidden)
	end, code := s.in.Leave(), n.Attr("instr")
	if n.Local() == "hyperlink" {
		code = "HYPERLINK"
	}
	if !staysLive(code, s.shown > shown) {
		s.cuts = append(s.cuts, tag)
		return
	}
	s.write(end)
	s.name(n)
}

func staysLive(code string, hasWords bool) bool {
	verb := numbering.VerbOf(code)
	return numbering.RefersToNumber(code) || liveFields[verb] && (hasWords || verb != "HYPERLINK")
}

// An openField has begun and not yet ended. It is written, and cut out again if its code or its words turn out to call for that.
type openField struct {
	code      string
	parts     []span
	shown     int // when it began
	inner     int // the fields that are open within its code
	hasResult bool
	isSettled bool // it reaches over several paragraphs, so what it has written so far is final
	isCut     bool
	isVisible bool // one of its parts is not hidden
	tips      tipFilter
}

// A tipFilter empties the screen tip in a link's code, which may come in pieces. One without quotation marks becomes an empty one with them.
type tipFilter struct {
	before    [2]rune // the last two characters outside quotation marks, without spaces
	isQuoted  bool
	isEscaped bool
	isBare    bool // it is passing a tip without quotation marks
}

func (t *tipFilter) pass(code string) string {
	var kept strings.Builder
	for _, r := range code {
		isTip, isContent := t.before == [2]rune{'\\', 'o'}, t.isQuoted && (r != '"' || t.isEscaped)
		t.isEscaped, t.isBare = isContent && r == '\\' && !t.isEscaped, t.isBare && r != ' '
		switch {
		case isContent && isTip, t.isBare:
			continue
		case isContent || r == ' ':
		case r == '"' && !t.isQuoted:
			t.isQuoted = true
		case isTip && !t.isQuoted && r != '\\':
			t.isBare, t.before = true, [2]rune{}
			kept.WriteString(`""`)
			continue
		default:
			t.isQuoted, t.before = false, [2]rune{t.before[1], unicode.ToLower(r)}
		}
		kept.WriteRune(r)
	}
	return kept.String()
}

func (s *sieve) fieldPart(n *ooxml.Node, hidden hiding) {
	var f *openField
	if len(s.fields) > 0 {
		f = s.fields[len(s.fields)-1]
	}
	kind, from := n.Attr("fldCharType"), len(s.out)
	switch {
	case kind == "begin" && (f == nil || f.hasResult):
		f = &openField{shown: s.shown}
		s.fields = append(s.fields, f)
	case f == nil || f.hasResult && kind != "end":
		s.in.Next()
		return
	case kind == "begin":
		f.inner, f.code = f.inner+1, "? " // Its code is not known until it is opened.
	}
	switch {
	case f.isCut || f.inner > 0:
		s.in.Next()
	case n.Local() == "fldChar":
		s.write(listedTag(s.in.Enter()))
		form := len(s.out)
		if s.only(map[string]bool{"ffData": true}); len(s.out) > form {
			s.out = append(s.out[:form], undescribed(markup.Parsed(string(s.out[form:])))...)
		}
		s.write(s.in.Leave())
	default:
		code := s.in.Next().Text()
		f.code = vocab.JoinCode(f.code, code)
		if tipless := f.tips.pass(code); numbering.VerbOf(f.code) == "HYPERLINK" {
			code = tipless
		}
		s.element(n, "instrText", code)
	}
	f.isVisible = f.isVisible || !hidden.run
	f.parts = append(f.parts, span{from, len(s.out)})
	switch {
	case kind == "end" && f.inner > 0:
		f.inner--
	case kind == "end":
		s.settle(f)
		s.fields = s.fields[:len(s.fields)-1]
	case kind == "separate" && f.inner == 0:
		f.hasResult = true
	}
}

// settle is for when a field ends, or its first paragraph does.
func (s *sieve) settle(f *openField) {
	hasWords := s.shown > f.shown
	isHidden := !f.isVisible && !hasWords && selfContainedFields[numbering.VerbOf(f.code)]
	if !f.isSettled && (isHidden || !staysLive(f.code, hasWords)) {
		f.isCut, s.cuts = true, append(s.cuts, f.parts...)
	}
	f.isSettled, f.parts = true, nil
}

// only copies some of the rest of an element.
func (s *sieve) only(names map[string]bool) {
	for n := s.in.Peek(); n != nil; n = s.in.Peek() {
		if names[n.Local()] {
			s.copy(n)
		} else {
			s.in.Next()
		}
	}
}

// copy writes the next node of some layout or of an object.
func (s *sieve) copy(n *ooxml.Node) {
	switch {
	case n.Name == "":
		if text := s.in.Next().Raw; text[0] != '<' || strings.HasPrefix(text, "<![CDATA[") {
			s.write(text)
		}
	case s.inHiddenShape && isShapeContent(n):
		s.write(emptied(s.in.Next()))
	case n.Local() == "txbxContent":
		s.write(listedTag(s.in.Enter()))
		s.blocks()
		s.write(s.in.Leave())
	case n.Local() == "AlternateContent":
		s.shownForm(s.copyRest)
	case n.Name == "delText":
		s.words()
	case story.IsDeletion(n.Name):
		s.in.Enter()
		s.copyRest()
		s.in.Leave()
	case story.IsInsertion(n.Name) || story.IsDeletion(n.Name) || isReviewMarkup(n.Name) || descriptions[n.Name] || embeddings[n.Local()]:
		s.in.Next()
	default:
		s.name(n)
		afterwards, speaksForHolder := s.inHiddenShape || hidesHolder(n), n.Local() == "nvPicPr"
		s.inHiddenShape = afterwards || hidesItself(n)
		s.write(undescribedTag(s.in.Enter()))
		s.copyRest()
		s.write(s.in.Leave())
		s.inHiddenShape = afterwards || speaksForHolder && s.inHiddenShape
	}
}

func (s *sieve) copyRest() {
	for n := s.in.Peek(); n != nil; n = s.in.Peek() {
		s.copy(n)
	}
}

// name notes the relationships that an element may name. Word's own attributes name none.
func (s *sieve) name(n *ooxml.Node) { noteNames(s.named, n) }

// noteNames is given a part's relationships, by their IDs.
func noteNames(named map[string]bool, n *ooxml.Node) {
	for attr, value := range n.Attrs() {
		if strings.Contains(attr, ":") && !strings.HasPrefix(attr, "w:") {
			if _, isRelationship := named[value]; isRelationship {
				named[strings.Clone(value)] = true
			}
		}
	}
}

func listedTag(n *ooxml.Node) string {
	return n.TagWith(func(local, value string) (string, bool) { return value, attributes[local] })
}

// undescribedTag also empties a picture's name, which is often that of its file.
func undescribedTag(n *ooxml.Node) string {
	if !strings.Contains(n.Name, ":") {
		return n.Tag // Word's own descriptions are elements.
	}
	isPicture := n.Local() == "docPr" || n.Local() == "cNvPr"
	return n.TagWith(func(local, value string) (string, bool) {
		if isPicture && local == "name" {
			return "", true
		}
		return value, !descriptions[local]
	})
}
