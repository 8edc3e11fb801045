// Package story reads the words of a note, a header, a comment or a text box, and rewrites them in their own XML.
// It knows nothing of documents, so both a Word file's import and the conversion of an old one can use it.
package story

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Story is what some element shows, with all its tracked changes still in it. It keeps the part's window alive: copy what is to last.
type Story struct {
	Pieces  []Piece
	Fields  []Field // in the order in which they end
	Changes []*Change
	// Tracked has the change of each tracked element, by the index that Decide gives that. It is nil for one that is only formatting.
	Tracked []*Change
	// Objects counts the pictures and the like, which have no words.
	Objects int

	holder *ooxml.Node
}

// A Piece is the words of one element.
type Piece struct {
	Tracking
	Words string
	// Note is the kind and the ID of the one whose mark it is, if it is one. Its Words only stand in for that one's number.
	Note [2]string
	// Properties is the XML of those of its run. Only a Copy has it.
	Properties string

	node      *ooxml.Node
	run       *ooxml.Node // that holds it, unless it is a mark
	isWrapped bool        // in a link or a field
	isSymbol  bool        // its run has a symbol font
	wordsFont string      // if so: see FontForWords
}

// Copy shares no memory with the XML that was read.
func (p Piece) Copy() Piece {
	return Piece{Tracking: p.Tracking, Words: strings.Clone(p.Words), Note: p.Note, Properties: strings.Clone(propertiesOf(p.run))}
}

// Tracking has both changes if one deletes what another inserted.
type Tracking struct{ Inserted, Deleted *Change }

// A Change is the neighbouring tracked elements that have one author and date.
type Change struct {
	Revision
	On         *Change // in whose insertion it lies, if any
	HasUnshown bool    // it inserts or deletes an object, or hidden words

	codes            []*Codes // of the fields whose codes it touches
	inserts, deletes []byte   // the first of its words
}

// A Field's result is the pieces [From, To).
type Field struct {
	Code     string
	From, To int
	// IsFixed means that it is locked, or holds another.
	IsFixed bool
	// IsOnlyLocked means that it holds none.
	IsOnlyLocked bool

	hasResult bool
	codes     *Codes
	markers   []*ooxml.Node
	change    *Change // that inserts or deletes its start
}

// Styles is what a file's say of a run, given its own style and its paragraph's.
type Styles struct {
	Hides func(own, textStyle, paragraphStyle string) bool // own is what OwnHiding gives
	Font  func(textStyle, paragraphStyle string) string
}

// WithoutStyles is for a reader that knows none.
var WithoutStyles = Styles{func(own, _, _ string) bool { return own == "true" }, func(_, _ string) string { return "" }}

// HidesRun reports whether Word hides one with some properties.
func (s Styles) HidesRun(rPr *ooxml.Node, paragraphStyle string) bool {
	return s.Hides(OwnHiding(rPr), rPr.Val("rStyle"), paragraphStyle)
}

// OwnFont is the one that a run's properties name, if any.
func OwnFont(rPr *ooxml.Node) string {
	return cmp.Or(rPr.Child("rFonts").Attr("asciiTheme"), rPr.Child("rFonts").Attr("ascii"))
}

// Read goes through an element.
func Read(holder *ooxml.Node, styles Styles) *Story {
	r := reader{Story: Story{holder: holder}, styles: styles, changes: map[*ooxml.Node]*Change{}}
	r.read(holder, context{})
	for _, n := range trackedIn(holder) {
		r.Tracked = append(r.Tracked, r.changes[n])
	}
	return &r.Story
}

// Agreed is the words with every change rejected.
func (s *Story) Agreed() string { return s.trimmed(AsAgreed) }

// Proposed is the words with every change accepted.
func (s *Story) Proposed() string { return s.trimmed(AsProposed) }

func (s *Story) trimmed(counts Reading) string {
	return strings.TrimLeft(strings.TrimSuffix(s.Words(counts), "\n"), "\n")
}

type reader struct {
	Story
	styles  Styles
	changes map[*ooxml.Node]*Change
	open    []Field

	// The next tracked element may go on with one of these, since nothing has been shown after it.
	last, lastOnTop *Change
}

// A context is what the elements around a node say of it.
type context struct {
	Tracking
	paragraphStyle, font    string
	note                    [2]string
	run                     *ooxml.Node
	isHidden, inRun, inLink bool
}

// wordless are the children of a run that are no objects, even if they give no characters.
var wordless = strings.Fields("t delText lastRenderedPageBreak footnoteRef endnoteRef annotationRef commentReference separator continuationSeparator")

func (r *reader) read(n *ooxml.Node, c context) {
	switch characters := Characters(n); {
	case n.Name == "" || strings.HasSuffix(n.Name, "Pr") || n.Name == "rt":
	case n.Name == "br":
		r.add("\n", n, c)
	case n.Local() == "t" || n.Name == "delText":
		r.add(r.drawn(cmp.Or(characters, n.Text()), c.font), n, c)
	case characters != "":
		r.add(characters, n, c)
	case n.Name == "footnoteReference" || n.Name == "endnoteReference":
		c.note = [2]string{strings.Clone(strings.TrimSuffix(n.Name, "Reference")), strings.Clone(n.Attr("id"))}
		c.run = nil
		r.add("*", n, c)
	case OffersForms(n):
		r.children(ShownForm(n), c)
		r.matchOtherForms(n)
	case n.Name == "p":
		r.paragraph(n, c)
	case n.Name == "r" || n.Local() == "r" && n.Child("rPr") != nil: // An equation's may be hidden too.
		r.run(n, c)
	case n.Name == "fldSimple":
		r.beginField(n, c)
		depth := len(r.open)
		r.open[depth-1].addCode(n.Attr("instr"), c.Tracking)
		if r.children(n, c); len(r.open) >= depth {
			r.open = r.open[:depth]
			r.endField()
		}
	case n.Name == "fldChar" || n.Name == "instrText" || n.Name == "delInstrText":
		r.fieldPart(n, c)
	case insertsOrDeletes(n):
		r.children(n, r.within(n, c))
	default:
		if c.inRun && !slices.Contains(wordless, n.Name) {
			r.Objects++
			r.unshown(c)
		}
		for mark := range marksOf(n) {
			c = r.within(mark, c)
		}
		c.inRun, c.inLink = false, c.inLink || n.Name == "hyperlink"
		r.children(n, c)
	}
}

func (r *reader) children(n *ooxml.Node, c context) {
	for child := range n.Children() {
		r.read(child, c)
	}
}

// matchOtherForms has those that are not shown decided with the one that was read.
func (r *reader) matchOtherForms(forms *ooxml.Node) {
	shown := trackedIn(ShownForm(forms))
	for form := range forms.Children() {
		copies := trackedIn(form)
		for i := range min(len(shown), len(copies)) {
			r.changes[copies[i]] = r.changes[shown[i]]
		}
	}
}

func (r *reader) add(words string, n *ooxml.Node, c context) {
	switch {
	case words == "":
	case c.isHidden:
		r.unshown(c)
	default:
		p := Piece{Tracking: c.Tracking, Words: words, Note: c.note, node: n, run: c.run, isWrapped: c.inLink || len(r.open) > 0}
		if p.isSymbol = c.run != nil && IsSymbolFont(c.font); p.isSymbol {
			p.wordsFont = r.styles.FontForWords(c.run.Child("rPr").Val("rStyle"), c.paragraphStyle)
		}
		r.Pieces = append(r.Pieces, p)
		c.noteWords(words)
		r.pass(c)
	}
}

func (r *reader) unshown(c context) {
	for _, change := range []*Change{c.Inserted, c.Deleted} {
		if change != nil {
			change.HasUnshown = true
		}
	}
	r.pass(c)
}

// pass ends the changes that some words or an object are no part of.
func (r *reader) pass(c context) {
	if c.Deleted == nil {
		r.lastOnTop = nil
	}
	if c.Tracking == (Tracking{}) {
		r.last = nil
	}
}

// drawn gives the characters that a font draws for some words.
func (r *reader) drawn(words, font string) string {
	if !IsSymbolFont(font) {
		return words
	}
	for _, code := range words {
		if Symbol(font, code) == "" && code != ' ' {
			r.Objects++
		}
	}
	return Drawn(font, words)
}

func (r *reader) paragraph(p *ooxml.Node, c context) {
	if last := len(r.Pieces) - 1; last >= 0 && r.Pieces[last].Words != "\n" { // It is in a text box.
		r.add("\n", p, c)
	}
	c.paragraphStyle = p.Child("pPr").Val("pStyle")
	r.children(p, c)
	for mark := range marksOf(p) {
		if canJoinNext(p) {
			c = r.within(mark, c)
		} else if r.last != nil && r.last.Author == RevisionOf(mark).Author {
			r.changes[mark] = r.last
		}
	}
	r.add("\n", p, c)
}

// run takes a tracked change of formatting that would hide its words for their deletion, and one that would show them for their insertion.
func (r *reader) run(n *ooxml.Node, c context) {
	hides := func(rPr *ooxml.Node) bool {
		return c.isHidden || r.styles.HidesRun(rPr, c.paragraphStyle)
	}
	rPr := n.Child("rPr")
	switch change := rPr.Child("rPrChange"); {
	case change == nil || hides(rPr) == hides(change.Child("rPr")) || c.Deleted != nil:
		c.isHidden = hides(rPr)
	case hides(rPr):
		c.Deleted = r.changeOf(change, c)
	case c.Inserted == nil:
		c.Inserted = r.changeOf(change, c)
	}
	c.font, c.run, c.inRun = cmp.Or(OwnFont(rPr), r.styles.Font(rPr.Val("rStyle"), c.paragraphStyle)), n, true
	r.children(n, c)
}

// within gives the context of what an element inserts or deletes. The words of a row come and go with it.
func (r *reader) within(n *ooxml.Node, c context) context {
	switch {
	case IsInsertion(n.Name) && c.Inserted != nil:
		r.changes[n] = c.Inserted
	case IsInsertion(n.Name):
		c.Inserted = r.changeOf(n, c)
	case c.Deleted != nil:
		r.changes[n] = c.Deleted
	default:
		c.Deleted = r.changeOf(n, c)
	}
	return c
}

func (r *reader) changeOf(n *ooxml.Node, c context) *Change {
	by, last := RevisionOf(n), &r.last
	if c.Inserted != nil {
		last = &r.lastOnTop
	}
	if len(r.open) > 0 && r.open[0].change != nil && r.open[0].change.Author == by.Author {
		*last = r.open[0].change // Word refuses a field that has lost only some of its parts.
	} else if *last == nil || (*last).Revision != by || (*last).On != c.Inserted {
		*last = &Change{Revision: by, On: c.Inserted}
		r.Changes = append(r.Changes, *last)
	}
	r.changes[n] = *last
	return *last
}

// longestCode bounds what is kept of a field's.
const longestCode = 4 << 10

func (r *reader) fieldPart(n *ooxml.Node, c context) {
	top, part := len(r.open)-1, n.Attr("fldCharType")
	if top >= 0 && part != "begin" {
		r.open[top].markers = append(r.open[top].markers, n)
	}
	switch {
	case part == "begin":
		r.beginField(n, c)
	case top < 0:
	case part == "end":
		r.endCode()
		r.endField()
	case part == "separate":
		r.endCode()
	default:
		f := &r.open[top]
		if f.addCode(n.Text(), c.Tracking); len(f.Code) < longestCode && (c.Inserted == nil || c.Inserted == f.change) {
			f.Code += n.Text()
		}
	}
}

func (r *reader) beginField(n *ooxml.Node, c context) {
	if len(r.open) > 0 {
		outer := &r.open[len(r.open)-1]
		outer.IsFixed, outer.IsOnlyLocked = true, false
	}
	r.open = append(r.open, Field{
		Code: n.Attr("instr"), From: len(r.Pieces), IsFixed: n.Says("fldLock"), IsOnlyLocked: n.Says("fldLock"),
		hasResult: n.Name == "fldSimple", markers: []*ooxml.Node{n}, change: cmp.Or(c.Deleted, c.Inserted),
	})
}

// endCode drops the results of the fields within a code, which Word does not show.
func (r *reader) endCode() {
	f := &r.open[len(r.open)-1]
	if f.hasResult {
		return
	}
	f.hasResult, r.Pieces = true, r.Pieces[:f.From]
	for len(r.Fields) > 0 && r.Fields[len(r.Fields)-1].To > f.From {
		r.Fields = r.Fields[:len(r.Fields)-1]
	}
}

func (r *reader) endField() {
	f := r.open[len(r.open)-1]
	f.To = len(r.Pieces)
	r.Fields, r.open = append(r.Fields, f), r.open[:len(r.open)-1]
}
