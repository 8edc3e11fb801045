package drafts

import (
	"cmp"
	"iter"
	"net/url"
	"regexp"
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A Draft is a body in the form in which a negotiation compares it, whether it was read from a file or is about to be written as one.
// That form has only what a reader sees, so it does not matter how an editor has split the runs, or what it has renumbered.
type Draft struct {
	Doc   *read.Document // for its styles, lists and definitions
	File  wordfile.File
	Lines []wordfile.Line
	Atoms []Atom
	lead  int // see partDraft: the characters that it lacks at its start

	looks      map[[2]text.Look]text.Look // see ShownLook
	shapes     map[sheet.Props]Shape
	ownStyles  *wordfile.CatalogReader // see inherited
	tableLooks map[[3]string]bool      // see MayShow
	targets    map[string]ooxml.Relationship
}

// An Atom is some words, an object, a stretch of hidden words, or the end of a paragraph.
type Atom struct {
	wordfile.Tracking
	Key         string    // what is compared: the words, or one character that stands for the rest
	Field       string    // see fieldOf
	Run         string    // in a note or a header, the XML of the properties of its words
	Code        string    // in a note or a header: that of its field, if an export is to write that as one
	Recoding    *recoding // of its field, if that has a tracked change in its code
	Line, Piece int32     // An end lies behind its line's last piece.
}

func (d *Draft) LineOf(a *Atom) *wordfile.Line { return &d.Lines[a.Line] }

// PieceOf is nil for the end of a paragraph.
func (d *Draft) PieceOf(a *Atom) *wordfile.Piece {
	if pieces := d.Lines[a.Line].Pieces; int(a.Piece) < len(pieces) {
		return &pieces[a.Piece]
	}
	return nil
}

// An Alphabet gives objects that are alike one character, from a plane for private use.
type Alphabet map[string]string

func (a Alphabet) letter(likeness string) string {
	if a[likeness] == "" {
		a[likeness] = string(rune(FirstLetter + len(a)))
	}
	return a[likeness]
}

const FirstLetter = 0xf0000

// InOurObjects says which words of a text box, or the like, go out. Its tracked changes came with the import, and stay behind if that was ours.
func InOurObjects(importIsOurs bool) story.Reading {
	if importIsOurs {
		return story.AsAgreed
	}
	return story.AsProposed
}

// NewDraft gives a stretch of hidden words an atom only if it counts.
func NewDraft(doc *read.Document, f wordfile.File, lines []wordfile.Line, letters Alphabet, inObjects story.Reading, counts func(hidden string, t wordfile.Tracking) bool) *Draft {
	d := &Draft{Doc: doc, File: f, Lines: lines, looks: map[[2]text.Look]text.Look{}, shapes: map[sheet.Props]Shape{}}
	pieces := len(lines)
	for _, l := range lines {
		pieces += len(l.Pieces)
	}
	d.Atoms = make([]Atom, 0, pieces)
	var open fieldStack
	for i, l := range lines {
		passed := 0
		for j, p := range l.Pieces {
			open.pass(p)
			a := Atom{Tracking: p.Tracking, Field: open.top(), Recoding: open.recoding(), Line: int32(i), Piece: int32(j)}
			switch {
			case j < passed:
			case p.IsUnseen && p.IsShown():
				words, n := HiddenStretch(l.Pieces[j:])
				if passed = j + n; counts(words, p.Tracking) {
					a.Key = letters.letter(vocab.Hidden + words)
				}
			case p.Text != "" && j == len(l.Pieces)-1:
				a.Key = strings.Map(AsWritten, strings.TrimSuffix(p.Text, "\r"))
			case p.Text != "":
				a.Key = strings.Map(AsWritten, p.Text)
			case p.Kind == vocab.PageBreak:
				a.Key = "\f"
			case p.IsShown():
				a.Key = letters.letter(d.likeness(p, inObjects))
			}
			if a.Key != "" {
				d.Atoms = append(d.Atoms, a)
			}
		}
		if !l.IsUnseen {
			d.Atoms = append(d.Atoms, Atom{Tracking: l.Mark, Key: "\n", Line: int32(i), Piece: int32(len(l.Pieces))})
		}
	}
	return d
}

// AsWritten is what a character of the text reads as, once a file has had it.
func AsWritten(r rune) rune {
	switch {
	case r == '\r':
		return '\v'
	case r < ' ' && r != '\t' && r != '\v' && r != '\f', r == 0xfffe, r == 0xffff:
		return 0xfffd
	}
	return r
}

// HiddenStretch gives the words of the first pieces, which are hidden and tracked alike, and counts those.
func HiddenStretch(pieces []wordfile.Piece) (words string, n int) {
	var b strings.Builder
	for i, p := range pieces {
		if !p.IsShown() {
			continue
		}
		if !p.IsUnseen || !p.Same(pieces[0].Tracking) {
			break
		}
		b.WriteString(p.Text)
		n = i + 1
	}
	return b.String(), n
}

// likeness is what tells an object from another. A note's words are compared apart.
func (d *Draft) likeness(p wordfile.Piece, counts story.Reading) string {
	if vocab.IsNote(p.Kind) {
		return p.Kind
	}
	object := ooxml.Parse(p.Item[markup.KeyXML])
	pictures := map[string]bool{}
	for _, r := range d.RelatedTo(object) {
		pictures[d.File.Checksum(r.Target)] = r.Type == "image"
	}
	first := ""
	for checksum, isPicture := range pictures {
		if isPicture {
			first = max(first, checksum)
		}
	}
	return first + " " + d.wordsOfObject(p, counts)
}

// WordsOf gives those of an object, with its tracked changes accepted.
func (d *Draft) WordsOf(object wordfile.Piece) string {
	return d.wordsOfObject(object, story.AsProposed)
}

func (d *Draft) wordsOfObject(object wordfile.Piece, counts story.Reading) string {
	if object.Kind == "equation" {
		return story.Formula(ooxml.Scan(object.Item[markup.KeyXML], "w:").Next(), wordfile.StylesOf(d.Doc.Catalog), counts)
	}
	return strings.Join(strings.Fields(d.StoryOf(object.Item[markup.KeyXML]).Words(counts)), " ")
}

func (d *Draft) StoryOf(object string) *story.Story {
	return story.Read(cmp.Or(ooxml.Scan(object, "w:").Next(), &ooxml.Node{}), wordfile.StylesOf(d.Doc.Catalog))
}

// RelatedTo gives the main part's relationships that an object names.
func (d *Draft) RelatedTo(object *ooxml.Node) (related []ooxml.Relationship) {
	if d.targets == nil {
		d.targets = map[string]ooxml.Relationship{}
		all, _ := d.File.Relationships(d.File.MainPart) // Opening the file has read them.
		for _, r := range all {
			d.targets[r.ID] = r
		}
	}
	object.Walk(func(n *ooxml.Node) bool {
		for name, value := range n.Attrs() {
			if r, found := d.targets[value]; found && strings.Contains(name, ":") && !strings.HasPrefix(name, "w:") {
				related = append(related, r)
			}
		}
		return true
	})
	return related
}

// A fieldStack has the fields and the wrappers that are open.
type fieldStack []stackedField

// A recoding is a tracked change of a field's code.
type recoding struct {
	By  *wordfile.Revision
	Was string // what fieldOf gives without it
}

func (s fieldStack) recoding() *recoding {
	if len(s) == 0 {
		return nil
	}
	return s[len(s)-1].recoding
}

type stackedField struct {
	recoding *recoding
	codes    story.Codes
	name     string
	isLocked bool // so no editor works out its words
}

func (s fieldStack) top() string {
	if len(s) == 0 {
		return ""
	}
	return s[len(s)-1].name
}

func (s *fieldStack) pass(p wordfile.Piece) {
	isLocked := strings.Contains(p.Item[markup.KeyXML], "fldLock") && ooxml.Scan(p.Item[markup.KeyXML], "w:").Peek().Says("fldLock")
	var codes story.Codes
	var recoded *recoding
	push := func(code string) {
		name := fieldOf(code, s.top())
		if isLocked && isRecomputedField(name) {
			name = otherField
		}
		*s = append(*s, stackedField{recoded, codes, name, isLocked})
	}
	switch top := len(*s) - 1; {
	case p.Kind == "":
	case p.Kind == vocab.Link:
		push(`HYPERLINK "` + p.Item[vocab.TargetKey] + `"`)
	case p.Kind == vocab.SimpleField:
		push(p.Item[vocab.TargetKey])
	case p.Kind == vocab.FieldStart || vocab.OpensWrapper(p.Kind):
		push("")
	case top >= 0 && p.Kind == vocab.FieldCode:
		codes, isLocked, recoded, *s = (*s)[top].codes, (*s)[top].isLocked, (*s)[top].recoding, (*s)[:top]
		codes.Add(p.Item[vocab.TextKey], p.Inserted != nil, p.Deleted != nil)
		if by := cmp.Or(p.Inserted, p.Deleted, cmp.Or(recoded, &recoding{}).By); by != nil {
			recoded = &recoding{by, fieldOf(codes.Agreed, "")}
		}
		push(cmp.Or(codes.Proposed, codes.Agreed, p.Item[vocab.TextKey])) // A field that is deleted has only the second.
	case top >= 0 && (p.Kind == vocab.FieldEnd || p.Kind == vocab.WrapperEnd):
		*s = (*s)[:top]
	}
}

// otherField is the field of words that lie in one which leads nowhere, or in a control.
const otherField = "-"

// fieldOf gives the plainest code of a link or of a cross-reference. Any other field is taken for the one around it.
func fieldOf(code, around string) string {
	words := strings.Fields(code)
	switch {
	case len(words) > 0 && RecomputedFields[strings.ToUpper(words[0])]:
		return recomputedAs(strings.ToUpper(words[0]))
	case len(words) < 2:
	case strings.EqualFold(words[0], "HYPERLINK"):
		address := strings.Trim(words[1], `"`)
		if i := slices.Index(words, `\l`); i > 0 && i+1 < len(words) {
			address = strings.TrimPrefix(address, `\l`) + "#" + strings.Trim(words[i+1], `"`)
		}
		if anchor, isWithin := strings.CutPrefix(address, "#"); isWithin {
			return `HYPERLINK \l "` + anchor + `"`
		}
		return `HYPERLINK "` + address + `"`
	case words[0] == "REF" || words[0] == "NOTEREF":
		return strings.Join(words, " ")
	}
	return cmp.Or(around, otherField)
}

// LeadsTo is the address or the bookmark in what fieldOf gives, without what editors add to it or take from it.
func LeadsTo(field string) string {
	words := append(strings.Fields(strings.Replace(field, `\l `, "", 1)), "", "")
	return escapedLetters.ReplaceAllStringFunc(strings.Trim(words[1], `"/`), func(escaped string) string {
		letters, _ := url.PathUnescape(escaped) // The pattern matches only what is sound.
		return letters
	})
}

// escapedLetters are those of an address that are not ASCII. LibreOffice spells them out.
var escapedLetters = regexp.MustCompile(`(?i)(%[89a-f][0-9a-f])+`)

// A View is a draft with each of its tracked changes accepted or rejected.
type View struct {
	*Draft
	collate.Text
	Shown  []int32 // the indexes of its atoms
	Starts []int   // of those, and then the text's end

	shows func(wordfile.Tracking) bool // nil if its atoms were picked one by one
}

func IsAgreed(t wordfile.Tracking) bool   { return t.Inserted == nil }
func IsProposed(t wordfile.Tracking) bool { return t.Deleted == nil }

// Accepting shows what is left if some authors' changes are accepted, and all others rejected.
func Accepting(accepts func(author string) bool) func(wordfile.Tracking) bool {
	return func(t wordfile.Tracking) bool {
		if move := t.MovedBy(); move != nil && !accepts(move.Author) {
			return false
		}
		return (t.Inserted == nil || accepts(t.Inserted.Author)) && (t.Deleted == nil || !accepts(t.Deleted.Author))
	}
}

func (d *Draft) View(shows func(wordfile.Tracking) bool) *View {
	v := d.ViewOf(func(i int) bool { return shows(d.Atoms[i].Tracking) })
	v.shows = shows
	return v
}

func (d *Draft) ViewOf(shows func(atom int) bool) *View {
	v := &View{Draft: d, Shown: make([]int32, 0, len(d.Atoms)), Starts: make([]int, 0, len(d.Atoms)+1)}
	var words strings.Builder
	bytes := 0
	for i := range d.Atoms {
		bytes += len(d.Atoms[i].Key)
	}
	words.Grow(bytes)
	var paragraphs []placedBlock
	for i, from := 0, 0; i < len(d.Atoms); i++ {
		if a := &d.Atoms[i]; shows(i) {
			v.Shown, v.Starts = append(v.Shown, int32(i)), append(v.Starts, words.Len())
			if words.WriteString(a.Key); a.Key == "\n" {
				paragraphs, from = append(paragraphs, d.blockOf(a, collate.Span{From: from, To: words.Len()})), words.Len()
			}
		}
	}
	v.Starts, v.Text = append(v.Starts, words.Len()), collate.Text{Words: words.String(), Blocks: blocksOf(paragraphs, 0)}
	return v
}

type placedBlock struct {
	collate.Block
	path []grid.Container
}

// blockOf gives a blank paragraph no look, since those are too alike for that to tell which is which.
func (d *Draft) blockOf(end *Atom, words collate.Span) placedBlock {
	b := placedBlock{collate.Block{Span: words}, WithoutWrappers(d.LineOf(end).Path)}
	if words.Len() > 1 {
		b.Look = uint64(vocab.DefOf(d.LineOf(end).Props))
	}
	return b
}

func WithoutWrappers(path []grid.Container) []grid.Container {
	isWrapper := func(c grid.Container) bool { return c.Kind == grid.BlockWrapper }
	if slices.ContainsFunc(path, isWrapper) {
		return slices.DeleteFunc(slices.Clone(path), isWrapper)
	}
	return path
}

func blocksOf(paragraphs []placedBlock, depth int) (blocks []collate.Block) {
	for len(paragraphs) > 0 {
		first, n := paragraphs[0], 1
		b := first.Block
		if len(first.path) > depth {
			for n < len(paragraphs) && len(paragraphs[n].path) > depth && paragraphs[n].path[depth] == first.path[depth] {
				n++
			}
			b.To, b.Look, b.Parts = paragraphs[n-1].To, 0, blocksOf(paragraphs[:n], depth+1)
		}
		blocks, paragraphs = append(blocks, b), paragraphs[n:]
	}
	return blocks
}

// IndexAt is that of the atom which has a byte, among those shown.
func (v *View) IndexAt(at int) int { return sort.SearchInts(v.Starts, at+1) - 1 }

// AtomAt is nil beyond the text.
func (v *View) AtomAt(at int) *Atom {
	if at < 0 || at >= len(v.Words) {
		return nil
	}
	return &v.Atoms[v.Shown[v.IndexAt(at)]]
}

// Within yields the atoms that have bytes of a span, each with those bytes.
func (v *View) Within(s collate.Span) iter.Seq2[*Atom, collate.Span] {
	return func(yield func(*Atom, collate.Span) bool) {
		for i := v.IndexAt(s.From); s.Len() > 0 && v.Starts[i] < s.To; i++ {
			if !yield(&v.Atoms[v.Shown[i]], collate.Span{From: max(s.From, v.Starts[i]), To: min(s.To, v.Starts[i+1])}) {
				return
			}
		}
	}
}

// A Match is some bytes that two views have in common, and that lie in one atom of each.
type Match struct {
	collate.Hunk
	OldAtom, NewAtom *Atom
}

// Matches yields all that lies between the hunks that turn one view into another.
func Matches(old, new *View, hunks []collate.Hunk) iter.Seq[Match] {
	return func(yield func(Match) bool) {
		for kept := range collate.Kept(hunks, len(old.Words)) {
			shift, j := kept.New.From-kept.Old.From, new.IndexAt(kept.New.From)
			for a, s := range old.Within(kept.Old) {
				for s.Len() > 0 {
					part := collate.Span{From: s.From, To: min(s.To, new.Starts[j+1]-shift)}
					if !yield(Match{collate.Hunk{Old: part, New: collate.Span{From: part.From + shift, To: part.To + shift}}, a, &new.Atoms[new.Shown[j]]}) {
						return
					}
					s.From, j = part.To, j+markup.OneIf(part.To+shift == new.Starts[j+1])
				}
			}
		}
	}
}

// A TrackedChange is the atoms [first, end) of a draft, as far as they are in only one of two views.
type TrackedChange struct {
	collate.Hunk // whose By counts the changes from 1
	Revision     *wordfile.Revision
	First, End   int
}

// Changes gives those that turn one view into another. A deletion and an insertion by one author that touch are one, whatever their dates.
func (d *Draft) Changes(old, new func(wordfile.Tracking) bool) (all []TrackedChange) {
	var at collate.Hunk
	for i, a := range d.Atoms {
		wasThere, isThere := old(a.Tracking), new(a.Tracking)
		at = collate.Hunk{Old: collate.Span{From: at.Old.To, To: at.Old.To + len(a.Key)*markup.OneIf(wasThere)}, New: collate.Span{From: at.New.To, To: at.New.To + len(a.Key)*markup.OneIf(isThere)}, By: len(all) + 1}
		if wasThere == isThere {
			continue
		}
		by := cmp.Or(a.Deleted, a.Inserted)
		if last := len(all) - 1; last >= 0 && all[last].Old.To == at.Old.From && all[last].Revision.Author == by.Author {
			if c := &all[last]; wordfile.SameRevision(c.Revision, by) || wasThere && c.Old.Len() == 0 || isThere && c.New.Len() == 0 {
				c.Old.To, c.New.To, c.End, c.Revision = at.Old.To, at.New.To, i+1, by
				continue
			}
		}
		all = append(all, TrackedChange{at, by, i, i + 1})
	}
	return all
}

// Insertions are the spans that a view with every change accepted has from those.
func (v *View) Insertions() (spans []collate.Span) {
	for _, c := range v.Changes(IsAgreed, IsProposed) {
		if c.New.Len() > 0 {
			spans = append(spans, c.New)
		}
	}
	return spans
}

func HunksOf(changes []TrackedChange) []collate.Hunk {
	hunks := make([]collate.Hunk, len(changes))
	for i, c := range changes {
		hunks[i] = c.Hunk
	}
	return hunks
}

// WordsIn leaves out the objects of a span.
func (v *View) WordsIn(s collate.Span) string {
	return strings.Map(func(r rune) rune {
		if r >= FirstLetter || r == '\f' {
			return -1
		}
		return r
	}, s.Of(v.Words))
}

// HunkWith finds the one whose new words have a byte.
func HunkWith(hunks []collate.Hunk, at int) (_ collate.Hunk, found bool) {
	if i := sort.Search(len(hunks), func(i int) bool { return hunks[i].New.To > at }); i < len(hunks) && hunks[i].New.From <= at {
		return hunks[i], true
	}
	return collate.Hunk{}, false
}
