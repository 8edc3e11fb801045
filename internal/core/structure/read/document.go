// Package read works out what a sheet shows: its labels, tables, references and notes, and the list To check.
// Nothing here is stored, and nothing depends on a deleted character.
package read

import (
	"cmp"
	"slices"
	"sort"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Document is one version's structure. It reads what it needs when it is asked, and is for one goroutine.
// The sheet must not change meanwhile: open a plan again after each change.
type Document struct {
	Sheet   *sheet.Sheet
	Catalog *catalog.Catalog

	upTo        int
	paragraphs  []sheet.Paragraph // each of these is nil until it is needed
	labels      []numbering.Label
	byID        map[sheet.ID]int
	defs        map[property.Def]property.Props
	contents    map[sheet.ID]sheet.Props
	removed     map[sheet.ID]bool
	ranges      upToAnOffset[vocab.Range]
	objects     upToAnOffset[sheet.Object]
	byCaption   map[string][]int
	landmarks   *landmarks
	typed       *citing
	autoNumbers map[int]string
	inLists     map[int][]sheet.Object // see listFields
	guessed     map[sheet.ID]bool      // those of them whose numbers are a guess
}

// Open reads nothing yet.
func Open(s *sheet.Sheet) *Document { return OpenUpTo(s, s.Len()) }

// OpenUpTo is for the labels and the headings up to an offset, and reads no further.
func OpenUpTo(s *sheet.Sheet, offset int) *Document {
	return &Document{Sheet: s, Catalog: vocab.OpenCatalog(s), upTo: offset}
}

// ParagraphBytes is about the memory that a Document takes for each paragraph.
const ParagraphBytes = 300

// Paragraphs returns them all, of which there is always one. The caller must not change them.
func (d *Document) Paragraphs() []sheet.Paragraph {
	if d.paragraphs == nil {
		d.paragraphs = sheet.Collect(d.Sheet.Paragraphs(0, d.upTo))
	}
	return d.paragraphs
}

// upToAnOffset keeps the last list that was read from the text's start, since the checks of a document each want the same.
type upToAnOffset[T any] struct {
	end    int
	isRead bool
	list   []T
}

func (u *upToAnOffset[T]) get(end int, read func(from, to int) []T) []T {
	if !u.isRead || u.end != end {
		*u = upToAnOffset[T]{end, true, read(0, end)}
	}
	return u.list
}

// ObjectsUpTo gives those that are placed, in the text's order. The caller must not change them.
func (d *Document) ObjectsUpTo(offset int) []sheet.Object {
	return d.objects.get(offset, d.Sheet.Objects)
}

func (d *Document) rangesUpTo(end int) []vocab.Range {
	return d.ranges.get(end, func(from, to int) []vocab.Range { return vocab.Ranges(d.Sheet, from, to) })
}

// Content is the sheet's, but looks each up only once.
func (d *Document) Content(id sheet.ID) sheet.Props {
	content, isKnown := d.contents[id]
	if !isKnown {
		if d.contents == nil {
			d.contents = map[sheet.ID]sheet.Props{}
		}
		content = d.Sheet.Content(id)
		d.contents[id] = content
	}
	return content
}

// IndexAt is the index of the paragraph that holds an offset.
func (d *Document) IndexAt(offset int) int {
	all := d.Paragraphs()
	return sort.Search(len(all)-1, func(i int) bool { return all[i].To >= offset })
}

// ParagraphAt returns the one that holds an offset.
func (d *Document) ParagraphAt(offset int) sheet.Paragraph { return d.Paragraphs()[d.IndexAt(offset)] }

// Find returns the first paragraph that answers to an ID.
func (d *Document) Find(id sheet.ID) (p sheet.Paragraph, found bool) {
	all := d.Paragraphs()
	if d.byID == nil {
		d.byID = make(map[sheet.ID]int, len(all))
		for i, p := range slices.Backward(all) {
			for id := range p.IDs() {
				d.byID[id] = i
			}
		}
	}
	i, found := d.byID[id]
	return all[i], found
}

// IsStructured is false if the whole document is plain text, which may have comments.
func (d *Document) IsStructured() bool {
	if d.Catalog.IsImported() {
		return true
	}
	withoutComments := vocab.WithoutComments(d.Sheet)
	for span := range d.Sheet.Spans(0, d.Sheet.Len()) {
		if withoutComments(span.Look) != "" {
			return true
		}
	}
	return slices.ContainsFunc(d.Paragraphs(), func(p sheet.Paragraph) bool { return p.Props() != "" }) || len(d.Sheet.AllObjects()) > 0
}

// IsLeftOver reports whether a paragraph is the empty line after the text's last \n, and nobody has given it properties.
func (d *Document) IsLeftOver(p sheet.Paragraph) bool {
	return p.From == d.Sheet.Len() && p.Props() == ""
}

// Effective is a paragraph's own property, or else its style's.
func (d *Document) Effective(props sheet.Props, name string) string {
	if own := props.Get(name); own != "" {
		return own
	}
	return d.Catalog.Style(props.Get("style")).Paragraph[name]
}

// Definition returns properties that the caller must not change.
func (d *Document) Definition(def property.Def) property.Props {
	props, known := d.defs[def]
	if !known {
		if d.defs == nil {
			d.defs = map[property.Def]property.Props{}
		}
		props = vocab.Load(vocab.Definition(d.Sheet, def))
		d.defs[def] = props
	}
	return props
}

// allLabels has one for each paragraph.
func (d *Document) allLabels() []numbering.Label {
	if d.labels != nil {
		return d.labels
	}
	type use struct {
		list  *numbering.List
		level int
	}
	all := d.Paragraphs()
	d.labels = make([]numbering.Label, len(all))
	counters, uses := numbering.Counters{}, map[sheet.Props]use{}
	for i, p := range all {
		props := p.Props()
		u, known := uses[props]
		if !known {
			u.list = d.Catalog.List(d.Effective(props, "list"))
			u.level, _ = strconv.Atoi(d.Effective(props, "level"))
			uses[props] = u
		}
		if u.list != nil && p.From == p.To && (d.IsLeftOver(p) || vocab.IsBreak(d.Sheet, p.Mark)) {
			u.list = nil
		}
		d.labels[i] = d.countParagraph(&counters, i, u.list, u.level)
	}
	return d.labels
}

// Label is the computed number or bullet of the paragraph that holds an offset, or "".
func (d *Document) Label(offset int) string {
	return cmp.Or(d.PlaceInList(offset).String(), d.autoNumber(d.IndexAt(offset)))
}

// PlaceInList is that of the paragraph that holds an offset.
func (d *Document) PlaceInList(offset int) numbering.Label { return d.allLabels()[d.IndexAt(offset)] }

// Heading reports whether the paragraph that holds an offset is one.
func (d *Document) Heading(offset int) (h numbering.Heading, isHeading bool) {
	i := d.IndexAt(offset)
	return d.headingOf(d.paragraphs[i], d.allLabels()[i])
}

func (d *Document) headingOf(p sheet.Paragraph, label numbering.Label) (h numbering.Heading, isHeading bool) {
	return numbering.HeadingOf(d.Effective(p.Props(), "outline"), label, p.From < p.To)
}

// TreeAround arranges the paragraphs with some indexes in their containers, with the rest of any table that they lie in.
func (d *Document) TreeAround(first, last int) *grid.Block {
	all := d.Paragraphs()
	isHeld := func(i int) bool { return all[i].Props().Get(vocab.PathKey) != "" }
	for first > 0 && isHeld(first) {
		first--
	}
	for last < len(all)-1 && isHeld(last) {
		last++
	}
	pathOf := func(i int) []grid.Container { return vocab.PathOf(all[i].Props()) }
	return grid.Tree(first, last, pathOf, func(i int) bool { return all[i].From < all[i].To }, d.Definition)
}

// Extent is the range of a block's paragraphs, with their \n.
func (d *Document) Extent(b *grid.Block) (from, to int) {
	return d.paragraphs[b.First].From, min(d.paragraphs[b.Last].To+1, d.Sheet.Len())
}

// Sections says where each ends. It gives none unless the file has rules of its own for numbering its notes.
func (d *Document) Sections() []vocab.PlacedSection {
	recorded, all := vocab.Sections(d.Sheet), d.Paragraphs()
	if len(recorded) == 0 {
		return nil
	}
	if last := all[len(all)-1]; d.IsLeftOver(last) && len(d.Sheet.Objects(last.From, last.To)) == 0 {
		all = all[:len(all)-1]
	}
	lines, taken := make([]vocab.Line, len(all)), map[int]bool{}
	for i, p := range all {
		lines[i] = vocab.Line{To: p.To, Source: vocab.File("").Source(p.Mark), IsHeld: p.Props().Get(vocab.PathKey) != ""}
		if taken[lines[i].Source] { // Concurrent edits have left two lines with one ID.
			lines[i].Source = 0
		}
		taken[lines[i].Source] = true
		lines[i].Continues = i > 0 && lines[i].Source == 0 && vocab.ContinuesSection(d.Sheet, all[i-1].Props(), p.Props())
	}
	return vocab.PlaceSections(recorded, lines, d.HasMoved)
}

// HiddenWords returns the ranges of the text that Word would hide, by their own look, its style, or their paragraph's.
// Those were hidden before format 12, or have been given such a style since. None has a \n.
func (d *Document) HiddenWords() []sheet.Span { return d.hiddenWordsUpTo(d.Sheet.Len()) }

func (d *Document) hiddenWordsUpTo(end int) (hidden []sheet.Span) {
	all, i := d.Paragraphs(), 0
	for span := range d.Sheet.Spans(0, end) {
		for all[i].To < span.From {
			i++
		}
		for _, p := range all[i:] {
			from, to := max(span.From, p.From), min(span.To, p.To)
			if p.From >= span.To {
				break
			}
			if from >= to || !d.Hides(span.Look, p.Props()) {
				continue
			}
			if last := len(hidden) - 1; last >= 0 && hidden[last].To == from {
				hidden[last].To = to
			} else {
				hidden = append(hidden, sheet.Span{From: from, To: to})
			}
		}
	}
	return hidden
}

// Hides reports whether Word would hide a character of a paragraph.
func (d *Document) Hides(look text.Look, paragraph sheet.Props) bool {
	return d.Catalog.Hides(look.Get("hidden"), look.Get("style"), paragraph.Get("style"))
}
