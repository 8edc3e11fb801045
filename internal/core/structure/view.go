package structure

import (
	"maps"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// View is some paragraphs as a client sees them. docs/structure.md describes it.
type View struct {
	Word       bool                 `json:"word" jsonschema:"the document came from a Word file"`
	Structured bool                 `json:"structured" jsonschema:"false if the whole document is plain text"`
	Paragraphs []ParagraphView      `json:"paragraphs"`
	Tables     map[string]TableView `json:"tables,omitempty"`
	Next       int                  `json:"next,omitzero" jsonschema:"the from of the next page; absent on the last"`
	// DeletedEnds are left to the caller, since two documents that read alike may differ in them.
	DeletedEnds []DeletedEnd `json:"deleted_ends,omitempty"`
}

// ParagraphView is one paragraph of a View.
type ParagraphView struct {
	From    int        `json:"from"`
	To      int        `json:"to"`
	Text    string     `json:"text"`
	Label   string     `json:"label,omitzero"`
	Format  Look       `json:"format,omitempty"`
	Runs    []RunView  `json:"runs,omitempty"`
	Fields  []Field    `json:"fields,omitempty"`
	Objects []Object   `json:"objects,omitempty"`
	Cells   []CellView `json:"cells,omitempty"`
}

// RunView is a stretch with formatting of its own.
type RunView struct {
	From   int  `json:"from"`
	To     int  `json:"to"`
	Format Look `json:"format"`
}

// Object is an item that a reader should know of.
type Object struct {
	ID    string `json:"id"`
	At    int    `json:"at"`
	Kind  string `json:"kind"`
	Label string `json:"label,omitzero"`
	Text  string `json:"text,omitzero"`
}

// CellView is a cell that holds a paragraph.
type CellView struct {
	Table      string `json:"table"`
	Row        string `json:"row"`
	Cell       string `json:"cell"`
	Column     int    `json:"column"`
	ColumnSpan int    `json:"column_span"`
	RowSpan    int    `json:"row_span"`
	Covered    bool   `json:"covered,omitzero" jsonschema:"the cell above spans it"`
	Shade      string `json:"shade,omitzero"`
}

// TableView is a table that some cell names.
type TableView struct {
	From    int       `json:"from"`
	To      int       `json:"to"`
	Widths  []float64 `json:"widths" jsonschema:"in points"`
	Borders bool      `json:"borders"`
}

// viewLength is the characters after which a page ends, however few paragraphs it has.
const viewLength = 1 << 20

// A field is shown in each paragraph that it crosses. Once those repeats come to mostRepeated bytes, a view shows each further field only in its first.
const (
	mostRepeated = 4 << 20
	fieldBytes   = 128
)

// View shows the paragraphs that touch a range, up to a limit.
func (d *Document) View(from, to, limit int) View {
	all := d.Paragraphs()
	first, wanted := indexAt(all, from), indexAt(all, to)
	last := min(wanted, first+limit-1, indexAt(all, all[first].From+viewLength))
	v := View{Word: d.IsImported(), Structured: Has(d.text), Tables: map[string]TableView{}}
	if last < wanted {
		v.Next = all[last+1].From
	}
	from, to = all[first].From, all[last].To
	rest, tree := d.text.Text(from, to), d.treeAround(first, last)
	for i := first; i <= last; i++ {
		p, l := &all[i], d.allLabels()[i]
		var words string
		words, rest, _ = strings.Cut(rest, "\n")
		props := d.Props(p)
		if l.List != nil {
			props = l.List.Levels[l.Level].Paragraph.With(props).With(Props{"list": d.effective(p, "list"), "level": strconv.Itoa(l.Level)})
		}
		v.Paragraphs = append(v.Paragraphs, ParagraphView{
			From: p.From, To: p.To, Text: words, Label: l.String(),
			Format: property.OfParagraph.Look(props), Cells: d.cellViews(tree.Holding(i), v.Tables),
		})
	}
	// each visits the part of a range that lies in each paragraph.
	each := func(from, to int, visit func(p *ParagraphView, from, to int)) {
		for i := indexAt(all, from); i <= last && all[i].From < to; i++ {
			if start, end := max(from, all[i].From), min(to, all[i].To); start < end {
				visit(&v.Paragraphs[i-first], start, end)
			}
		}
	}
	looks := map[Def]Look{}
	for _, run := range d.Runs(from, to) {
		look, known := looks[run.Format.Def]
		if !known || len(run.Format.Changes) > 0 {
			look = property.OfText.Look(d.TextProps(run.Format))
		}
		if len(run.Format.Changes) == 0 {
			looks[run.Format.Def] = look
		}
		if look != nil {
			each(run.From, run.To, func(p *ParagraphView, from, to int) { p.addRun(RunView{from, to, look}) })
		}
	}
	items := d.Items(from, to)
	repeated := 0
	for _, field := range d.Fields(items) {
		firstEnd := d.paragraphAt(field.From).To
		if repeated > mostRepeated {
			field.To = min(field.To, firstEnd)
		}
		each(field.From, field.To, func(p *ParagraphView, from, to int) {
			if from > firstEnd {
				repeated += fieldBytes + len(field.Target)
			}
			field.From, field.To = from, to
			p.Fields = append(p.Fields, field)
		})
	}
	for _, object := range d.objects(items) {
		p := &v.Paragraphs[indexAt(all, object.At)-first]
		p.Objects = append(p.Objects, object)
	}
	return v
}

// addRun joins runs that differ only in what a client cannot see.
func (p *ParagraphView) addRun(run RunView) {
	if k := len(p.Runs) - 1; k >= 0 && p.Runs[k].To == run.From && maps.Equal(p.Runs[k].Format, run.Format) {
		p.Runs[k].To = run.To
		return
	}
	p.Runs = append(p.Runs, run)
}

func (d *Document) objects(items []Item) (objects []Object) {
	changes := d.Renumberings(items)
	for _, it := range items {
		if IsObject(it.Type()) {
			words := renumbered(it.Props[ItemText], changes[it.Order])
			objects = append(objects, Object{strconv.Itoa(it.Order), it.At, it.Type(), d.noteLabels()[it.Order], words})
		}
	}
	return objects
}

// cellViews also adds the cells' tables to those given.
func (d *Document) cellViews(path []*Block, tables map[string]TableView) (cells []CellView) {
	var view CellView
	for _, b := range path {
		switch id := strconv.FormatUint(b.ID, 36); b.Kind {
		case Table:
			view.Table = d.nameTable(b, "t"+id, tables)
		case Row:
			view.Row = "r" + id
		case Cell:
			view.Cell, view.Column, view.ColumnSpan, view.RowSpan = "c"+id, b.Column, b.Span, max(1, b.RowSpan)
			view.Covered, view.Shade = b.Covered, d.defs.get(b.Def)[CellShade]
			cells = append(cells, view)
		}
	}
	return cells
}

// nameTable gives each part its own name, if a paragraph has come to lie in the middle of a table.
func (d *Document) nameTable(b *Block, name string, tables map[string]TableView) string {
	view := TableView{From: d.paragraphs[b.First].From, To: min(d.paragraphs[b.Last].To+1, d.text.Len())}
	if known, taken := tables[name]; taken && known.From != view.From {
		name += "-" + strconv.Itoa(view.From)
	}
	if _, taken := tables[name]; !taken {
		view.Borders = b.Def == 0 || d.defs.get(b.Def)[TableBorders] != ""
		for _, width := range b.Widths {
			view.Widths = append(view.Widths, float64(width)/20)
		}
		tables[name] = view
	}
	return name
}
