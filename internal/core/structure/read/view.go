package read

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// StructuredKey names the register that says that an edit has stated more than comments.
const StructuredKey = "structured"

// View is some paragraphs as a client sees them. docs/structure.md describes it.
type View struct {
	Word         bool                      `json:"word" jsonschema:"the document came from a Word file"`
	Structured   bool                      `json:"structured" jsonschema:"false if the whole document is plain text"`
	HadStructure bool                      `json:"had_structure,omitzero" jsonschema:"it is plain text now, but any edit may bring its structure back, and a watch does not flag that"`
	Paragraphs   []ParagraphView           `json:"paragraphs"`
	Tables       map[string]grid.TableView `json:"tables,omitempty"`
	Next         int                       `json:"next,omitzero" jsonschema:"the from of the next page; absent on the last"`
}

// ParagraphView is one paragraph of a View.
type ParagraphView struct {
	ID      sheet.ID        `json:"id,omitzero" jsonschema:"absent if nothing has needed to name it yet"`
	From    int             `json:"from"`
	To      int             `json:"to"`
	Text    string          `json:"text"`
	Label   string          `json:"label,omitzero"`
	Number  string          `json:"number,omitzero" jsonschema:"its label in full, as a cross-reference gives it"`
	Format  property.Look   `json:"format,omitempty"`
	Runs    []RunView       `json:"runs,omitempty"`
	Fields  []Field         `json:"fields,omitempty"`
	Objects []Object        `json:"objects,omitempty"`
	Cells   []grid.CellView `json:"cells,omitempty"`
}

// RunView is a stretch with formatting of its own.
type RunView struct {
	From   int           `json:"from"`
	To     int           `json:"to"`
	Format property.Look `json:"format"`
}

// Object is a thing of no width that a reader should know of.
type Object struct {
	ID    string `json:"id"`
	At    int    `json:"at"`
	Kind  string `json:"kind"`
	Label string `json:"label,omitzero"`
	Text  string `json:"text,omitzero"`
}

// ViewLength is the characters after which a page ends, however few paragraphs it has.
const ViewLength = 1 << 20

// A field is shown in each paragraph that it crosses. Once those repeats come to MostRepeated bytes, a view shows each further field only in its first.
const (
	MostRepeated = 4 << 20
	FieldBytes   = 128
)

// A page is the paragraphs of a View that is being made.
type page []ParagraphView

// each visits the part of a range that lies in each paragraph.
func (pg page) each(from, to int, visit func(p *ParagraphView, from, to int)) {
	for i := pg.indexAt(from); i < len(pg) && pg[i].From < to; i++ {
		if start, end := max(from, pg[i].From), min(to, pg[i].To); start < end {
			visit(&pg[i], start, end)
		}
	}
}

func (pg page) indexAt(offset int) int {
	return sort.Search(len(pg)-1, func(i int) bool { return pg[i].To >= offset })
}

// View shows the paragraphs that touch a range, up to a limit.
func (d *Document) View(from, to, limit int) View {
	all := d.Paragraphs()
	first, wanted := d.IndexAt(from), d.IndexAt(to)
	last := min(wanted, first+limit-1, d.IndexAt(all[first].From+ViewLength))
	v := View{Word: d.Catalog.IsImported(), Structured: d.IsStructured(), Tables: map[string]grid.TableView{}}
	v.HadStructure = !v.Structured && d.Sheet.Value(StructuredKey) != ""
	if last < wanted {
		v.Next = all[last+1].From
	}
	from, to = all[first].From, all[last].To
	rest, tree := d.Sheet.Text(from, to), d.TreeAround(first, last)
	v.Paragraphs = make([]ParagraphView, 0, last+1-first)
	for i := first; i <= last; i++ {
		p := ParagraphView{ID: all[i].ID(), From: all[i].From, To: all[i].To, Label: d.Label(all[i].From), Format: d.formatOf(i)}
		p.Number = d.allLabels()[i].InFull()
		p.Text, rest, _ = strings.Cut(rest, "\n")
		p.Cells = tree.Views(i, v.Tables, d.Extent)
		v.Paragraphs = append(v.Paragraphs, p)
	}
	d.addRuns(v.Paragraphs, from, to)
	d.addFields(v.Paragraphs, from, to)
	for _, o := range d.Sheet.Objects(from, to) {
		if kind := vocab.KindOf(d.Sheet, o.ID); vocab.IsShown(kind) {
			p := &v.Paragraphs[page(v.Paragraphs).indexAt(o.At)]
			object := Object{ID: string(o.ID), At: o.At, Kind: kind, Text: d.wordsOf(o)}
			if vocab.IsNote(kind) {
				object.Label = d.noteOf(o)
			}
			p.Objects = append(p.Objects, object)
		}
	}
	return v
}

// formatOf is a paragraph's own properties, with those that its list's level adds.
func (d *Document) formatOf(i int) property.Look {
	stored, l := d.Paragraphs()[i].Props(), d.allLabels()[i]
	props := vocab.Load(stored)
	if l.List != nil && !l.IsOfField {
		props = l.List.Levels[l.Level].Paragraph.With(props).With(property.Props{"list": d.Effective(stored, "list"), "level": strconv.Itoa(l.Level)})
	}
	return property.OfParagraph.Look(props)
}

func (d *Document) addRuns(pg page, from, to int) {
	looks := map[text.Look]property.Look{}
	for span := range d.Sheet.Spans(from, to) {
		formatting := vocab.Formatting(span.Look)
		look, known := looks[formatting]
		if !known {
			look = property.OfText.Look(vocab.Load(formatting))
			looks[formatting] = look
		}
		if look != nil {
			pg.each(span.From, span.To, func(p *ParagraphView, from, to int) { p.Runs = AppendRun(p.Runs, RunView{from, to, look}) })
		}
	}
}

// AppendRun joins runs that differ only in what a client cannot see.
func AppendRun(runs []RunView, run RunView) []RunView {
	if k := len(runs) - 1; k >= 0 && runs[k].To == run.From && maps.Equal(runs[k].Format, run.Format) {
		runs[k].To = run.To
		return runs
	}
	return append(runs, run)
}

// addFields puts the inner first, of those that begin together.
func (d *Document) addFields(pg page, from, to int) {
	fields, repeated := d.Fields(from, to), 0
	slices.Reverse(fields)
	slices.SortStableFunc(fields, func(a, b Field) int { return a.From - b.From })
	for _, field := range fields {
		firstEnd := pg[pg.indexAt(field.From)].To
		if repeated > MostRepeated {
			field.To = min(field.To, firstEnd)
		}
		pg.each(field.From, field.To, func(p *ParagraphView, from, to int) {
			if from > firstEnd {
				repeated += FieldBytes + len(field.Target)
			}
			field.From, field.To = from, to
			p.Fields = append(p.Fields, field)
		})
	}
}

// wordsOf gives an object's, with its references as they should now read.
func (d *Document) wordsOf(o sheet.Object) string {
	content := d.Sheet.Content(o.ID)
	if vocab.IsNote(content.Get(vocab.KindKey)) || content.Get(sheet.NameKey) == vocab.BoxName {
		return d.NoteWords(o, content)
	}
	return cmp.Or(vocab.Agreed(d.Sheet, content).Text, content.Get(vocab.TextKey))
}
