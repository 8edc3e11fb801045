package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A draft is a body in the form in which a negotiation compares it, whether it was read from a file or is about to be written as one.
// That form has only what a reader sees, so it does not matter how an editor has split the runs, or what it has renumbered.
type draft struct {
	doc   *read.Document // for its styles, lists and definitions
	file  file
	lines []line
	atoms []atom
	lead  int // see partDraft: the characters that it lacks at its start

	looks      map[[2]text.Look]text.Look // see shownLook
	shapes     map[sheet.Props]shape
	ownStyles  *catalogReader     // see inherited
	tableLooks map[[3]string]bool // see mayShow
	targets    map[string]ooxml.Relationship
}

// An atom is some words, an object, a stretch of hidden words, or the end of a paragraph.
type atom struct {
	tracking
	key         string    // what is compared: the words, or one character that stands for the rest
	field       string    // see fieldOf
	run         string    // in a note or a header, the XML of the properties of its words
	code        string    // in a note or a header: that of its field, if an export is to write that as one
	recoding    *recoding // of its field, if that has a tracked change in its code
	line, piece int32     // An end lies behind its line's last piece.
}

func (d *draft) lineOf(a *atom) *line { return &d.lines[a.line] }

// pieceOf is nil for the end of a paragraph.
func (d *draft) pieceOf(a *atom) *piece {
	if pieces := d.lines[a.line].pieces; int(a.piece) < len(pieces) {
		return &pieces[a.piece]
	}
	return nil
}

// An alphabet gives objects that are alike one character, from a plane for private use.
type alphabet map[string]string

func (a alphabet) letter(likeness string) string {
	if a[likeness] == "" {
		a[likeness] = string(rune(firstLetter + len(a)))
	}
	return a[likeness]
}

const firstLetter = 0xf0000

// inOurObjects says which words of a text box, or the like, go out. Its tracked changes came with the import, and stay behind if that was ours.
func inOurObjects(importIsOurs bool) story.Reading {
	if importIsOurs {
		return story.AsAgreed
	}
	return story.AsProposed
}

// newDraft gives a stretch of hidden words an atom only if it counts.
func newDraft(doc *read.Document, f file, lines []line, letters alphabet, inObjects story.Reading, counts func(hidden string, t tracking) bool) *draft {
	d := &draft{doc: doc, file: f, lines: lines, looks: map[[2]text.Look]text.Look{}, shapes: map[sheet.Props]shape{}}
	pieces := len(lines)
	for _, l := range lines {
		pieces += len(l.pieces)
	}
	d.atoms = make([]atom, 0, pieces)
	var open fieldStack
	for i, l := range lines {
		passed := 0
		for j, p := range l.pieces {
			open.pass(p)
			a := atom{tracking: p.tracking, field: open.top(), recoding: open.recoding(), line: int32(i), piece: int32(j)}
			switch {
			case j < passed:
			case p.isUnseen && p.isShown():
				words, n := hiddenStretch(l.pieces[j:])
				if passed = j + n; counts(words, p.tracking) {
					a.key = letters.letter(vocab.Hidden + words)
				}
			case p.text != "" && j == len(l.pieces)-1:
				a.key = strings.Map(asWritten, strings.TrimSuffix(p.text, "\r"))
			case p.text != "":
				a.key = strings.Map(asWritten, p.text)
			case p.kind == vocab.PageBreak:
				a.key = "\f"
			case p.isShown():
				a.key = letters.letter(d.likeness(p, inObjects))
			}
			if a.key != "" {
				d.atoms = append(d.atoms, a)
			}
		}
		if !l.isUnseen {
			d.atoms = append(d.atoms, atom{tracking: l.mark, key: "\n", line: int32(i), piece: int32(len(l.pieces))})
		}
	}
	return d
}

// asWritten is what a character of the text reads as, once a file has had it.
func asWritten(r rune) rune {
	switch {
	case r == '\r':
		return '\v'
	case r < ' ' && r != '\t' && r != '\v' && r != '\f', r == 0xfffe, r == 0xffff:
		return 0xfffd
	}
	return r
}

// hiddenStretch gives the words of the first pieces, which are hidden and tracked alike, and counts those.
func hiddenStretch(pieces []piece) (words string, n int) {
	var b strings.Builder
	for i, p := range pieces {
		if !p.isShown() {
			continue
		}
		if !p.isUnseen || !p.same(pieces[0].tracking) {
			break
		}
		b.WriteString(p.text)
		n = i + 1
	}
	return b.String(), n
}

// likeness is what tells an object from another. A note's words are compared apart.
func (d *draft) likeness(p piece, counts story.Reading) string {
	if vocab.IsNote(p.kind) {
		return p.kind
	}
	object := ooxml.Parse(p.item[keyXML])
	pictures := map[string]bool{}
	for _, r := range d.relatedTo(object) {
		pictures[d.file.Checksum(r.Target)] = r.Type == "image"
	}
	first := ""
	for checksum, isPicture := range pictures {
		if isPicture {
			first = max(first, checksum)
		}
	}
	return first + " " + d.wordsOfObject(p, counts)
}

// wordsOf gives those of an object, with its tracked changes accepted.
func (d *draft) wordsOf(object piece) string { return d.wordsOfObject(object, story.AsProposed) }

func (d *draft) wordsOfObject(object piece, counts story.Reading) string {
	if object.kind == "equation" {
		return story.Formula(ooxml.Scan(object.item[keyXML], "w:").Next(), stylesOf(d.doc.Catalog), counts)
	}
	return strings.Join(strings.Fields(d.storyOf(object.item[keyXML]).Words(counts)), " ")
}

func (d *draft) storyOf(object string) *story.Story {
	return story.Read(cmp.Or(ooxml.Scan(object, "w:").Next(), &ooxml.Node{}), stylesOf(d.doc.Catalog))
}

// relatedTo gives the main part's relationships that an object names.
func (d *draft) relatedTo(object *ooxml.Node) (related []ooxml.Relationship) {
	if d.targets == nil {
		d.targets = map[string]ooxml.Relationship{}
		all, _ := d.file.Relationships(d.file.main) // Opening the file has read them.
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
	by  *revision
	was string // what fieldOf gives without it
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

func (s *fieldStack) pass(p piece) {
	isLocked := strings.Contains(p.item[keyXML], "fldLock") && ooxml.Scan(p.item[keyXML], "w:").Peek().Says("fldLock")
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
	case p.kind == "":
	case p.kind == vocab.Link:
		push(`HYPERLINK "` + p.item[vocab.TargetKey] + `"`)
	case p.kind == vocab.SimpleField:
		push(p.item[vocab.TargetKey])
	case p.kind == vocab.FieldStart || vocab.OpensWrapper(p.kind):
		push("")
	case top >= 0 && p.kind == vocab.FieldCode:
		codes, isLocked, recoded, *s = (*s)[top].codes, (*s)[top].isLocked, (*s)[top].recoding, (*s)[:top]
		codes.Add(p.item[vocab.TextKey], p.inserted != nil, p.deleted != nil)
		if by := cmp.Or(p.inserted, p.deleted, cmp.Or(recoded, &recoding{}).by); by != nil {
			recoded = &recoding{by, fieldOf(codes.Agreed, "")}
		}
		push(cmp.Or(codes.Proposed, codes.Agreed, p.item[vocab.TextKey])) // A field that is deleted has only the second.
	case top >= 0 && (p.kind == vocab.FieldEnd || p.kind == vocab.WrapperEnd):
		*s = (*s)[:top]
	}
}

// otherField is the field of words that lie in one which leads nowhere, or in a control.
const otherField = "-"

// fieldOf gives the plainest code of a link or of a cross-reference. Any other field is taken for the one around it.
func fieldOf(code, around string) string {
	words := strings.Fields(code)
	switch {
	case len(words) > 0 && recomputedFields[strings.ToUpper(words[0])]:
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

// leadsTo is the address or the bookmark in what fieldOf gives, without what editors add to it or take from it.
func leadsTo(field string) string {
	words := append(strings.Fields(strings.Replace(field, `\l `, "", 1)), "", "")
	return escapedLetters.ReplaceAllStringFunc(strings.Trim(words[1], `"/`), func(escaped string) string {
		letters, _ := url.PathUnescape(escaped) // The pattern matches only what is sound.
		return letters
	})
}

// escapedLetters are those of an address that are not ASCII. LibreOffice spells them out.
var escapedLetters = regexp.MustCompile(`(?i)(%[89a-f][0-9a-f])+`)

// A view is a draft with each of its tracked changes accepted or rejected.
type view struct {
	*draft
	collate.Text
	shown  []int32 // the indexes of its atoms
	starts []int   // of those, and then the text's end

	shows func(tracking) bool // nil if its atoms were picked one by one
}

func isAgreed(t tracking) bool   { return t.inserted == nil }
func isProposed(t tracking) bool { return t.deleted == nil }

// accepting shows what is left if some authors' changes are accepted, and all others rejected.
func accepting(accepts func(author string) bool) func(tracking) bool {
	return func(t tracking) bool {
		if move := t.movedBy(); move != nil && !accepts(move.author) {
			return false
		}
		return (t.inserted == nil || accepts(t.inserted.author)) && (t.deleted == nil || !accepts(t.deleted.author))
	}
}

func (d *draft) view(shows func(tracking) bool) *view {
	v := d.viewOf(func(i int) bool { return shows(d.atoms[i].tracking) })
	v.shows = shows
	return v
}

func (d *draft) viewOf(shows func(atom int) bool) *view {
	v := &view{draft: d, shown: make([]int32, 0, len(d.atoms)), starts: make([]int, 0, len(d.atoms)+1)}
	var words strings.Builder
	bytes := 0
	for i := range d.atoms {
		bytes += len(d.atoms[i].key)
	}
	words.Grow(bytes)
	var paragraphs []placedBlock
	for i, from := 0, 0; i < len(d.atoms); i++ {
		if a := &d.atoms[i]; shows(i) {
			v.shown, v.starts = append(v.shown, int32(i)), append(v.starts, words.Len())
			if words.WriteString(a.key); a.key == "\n" {
				paragraphs, from = append(paragraphs, d.blockOf(a, collate.Span{From: from, To: words.Len()})), words.Len()
			}
		}
	}
	v.starts, v.Text = append(v.starts, words.Len()), collate.Text{Words: words.String(), Blocks: blocksOf(paragraphs, 0)}
	return v
}

type placedBlock struct {
	collate.Block
	path []grid.Container
}

// blockOf gives a blank paragraph no look, since those are too alike for that to tell which is which.
func (d *draft) blockOf(end *atom, words collate.Span) placedBlock {
	b := placedBlock{collate.Block{Span: words}, withoutWrappers(d.lineOf(end).path)}
	if words.Len() > 1 {
		b.Look = uint64(vocab.DefOf(d.lineOf(end).props))
	}
	return b
}

func withoutWrappers(path []grid.Container) []grid.Container {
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

// indexAt is that of the atom which has a byte, among those shown.
func (v *view) indexAt(at int) int { return sort.SearchInts(v.starts, at+1) - 1 }

// atomAt is nil beyond the text.
func (v *view) atomAt(at int) *atom {
	if at < 0 || at >= len(v.Words) {
		return nil
	}
	return &v.atoms[v.shown[v.indexAt(at)]]
}

// within yields the atoms that have bytes of a span, each with those bytes.
func (v *view) within(s collate.Span) iter.Seq2[*atom, collate.Span] {
	return func(yield func(*atom, collate.Span) bool) {
		for i := v.indexAt(s.From); s.Len() > 0 && v.starts[i] < s.To; i++ {
			if !yield(&v.atoms[v.shown[i]], collate.Span{From: max(s.From, v.starts[i]), To: min(s.To, v.starts[i+1])}) {
				return
			}
		}
	}
}

// A match is some bytes that two views have in common, and that lie in one atom of each.
type match struct {
	collate.Hunk
	old, new *atom
}

// matches yields all that lies between the hunks that turn one view into another.
func matches(old, new *view, hunks []collate.Hunk) iter.Seq[match] {
	return func(yield func(match) bool) {
		for kept := range collate.Kept(hunks, len(old.Words)) {
			shift, j := kept.New.From-kept.Old.From, new.indexAt(kept.New.From)
			for a, s := range old.within(kept.Old) {
				for s.Len() > 0 {
					part := collate.Span{From: s.From, To: min(s.To, new.starts[j+1]-shift)}
					if !yield(match{collate.Hunk{Old: part, New: collate.Span{From: part.From + shift, To: part.To + shift}}, a, &new.atoms[new.shown[j]]}) {
						return
					}
					s.From, j = part.To, j+oneIf(part.To+shift == new.starts[j+1])
				}
			}
		}
	}
}

// A trackedChange is the atoms [first, end) of a draft, as far as they are in only one of two views.
type trackedChange struct {
	collate.Hunk // whose By counts the changes from 1
	by           *revision
	first, end   int
}

// changes gives those that turn one view into another. A deletion and an insertion by one author that touch are one, whatever their dates.
func (d *draft) changes(old, new func(tracking) bool) (all []trackedChange) {
	var at collate.Hunk
	for i, a := range d.atoms {
		wasThere, isThere := old(a.tracking), new(a.tracking)
		at = collate.Hunk{Old: collate.Span{From: at.Old.To, To: at.Old.To + len(a.key)*oneIf(wasThere)}, New: collate.Span{From: at.New.To, To: at.New.To + len(a.key)*oneIf(isThere)}, By: len(all) + 1}
		if wasThere == isThere {
			continue
		}
		by := cmp.Or(a.deleted, a.inserted)
		if last := len(all) - 1; last >= 0 && all[last].Old.To == at.Old.From && all[last].by.author == by.author {
			if c := &all[last]; sameRevision(c.by, by) || wasThere && c.Old.Len() == 0 || isThere && c.New.Len() == 0 {
				c.Old.To, c.New.To, c.end, c.by = at.Old.To, at.New.To, i+1, by
				continue
			}
		}
		all = append(all, trackedChange{at, by, i, i + 1})
	}
	return all
}

// insertions are the spans that a view with every change accepted has from those.
func (v *view) insertions() (spans []collate.Span) {
	for _, c := range v.changes(isAgreed, isProposed) {
		if c.New.Len() > 0 {
			spans = append(spans, c.New)
		}
	}
	return spans
}

func hunksOf(changes []trackedChange) []collate.Hunk {
	hunks := make([]collate.Hunk, len(changes))
	for i, c := range changes {
		hunks[i] = c.Hunk
	}
	return hunks
}

// wordsIn leaves out the objects of a span.
func (v *view) wordsIn(s collate.Span) string {
	return strings.Map(func(r rune) rune {
		if r >= firstLetter || r == '\f' {
			return -1
		}
		return r
	}, s.Of(v.Words))
}

// proposedProps are those that a line has if a tracked change of them is accepted.
func (l *line) proposedProps() sheet.Props {
	if l.restyle != nil {
		return l.restyle.props
	}
	return l.props
}
