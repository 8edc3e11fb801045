package structure

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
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

// View shows the paragraphs that touch a range, up to a limit.
func (d *Document) View(from, to, limit int) View {
	all := d.Paragraphs()
	first, wanted := indexAt(all, from), indexAt(all, to)
	last := min(wanted, first+limit-1, indexAt(all, all[first].From+read.ViewLength))
	v := View{Word: d.IsImported(), Structured: Has(d.text), Tables: map[string]TableView{}}
	if last < wanted {
		v.Next = all[last+1].From
	}
	from, to = all[first].From, all[last].To
	rest, tree := d.text.Text(from, to), d.treeAround(first, last)
	extent := func(b *Block) (from, to int) { return all[b.First].From, min(all[b.Last].To+1, d.text.Len()) }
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
			Format: property.OfParagraph.Look(props), Cells: tree.Views(i, v.Tables, extent),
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
			each(run.From, run.To, func(p *ParagraphView, from, to int) {
				p.Runs = read.AppendRun(p.Runs, RunView{From: from, To: to, Format: look})
			})
		}
	}
	items := d.Items(from, to)
	repeated := 0
	for _, field := range d.Fields(items) {
		firstEnd := d.paragraphAt(field.From).To
		if repeated > read.MostRepeated {
			field.To = min(field.To, firstEnd)
		}
		each(field.From, field.To, func(p *ParagraphView, from, to int) {
			if from > firstEnd {
				repeated += read.FieldBytes + len(field.Target)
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

func (d *Document) objects(items []Item) (objects []Object) {
	changes := d.Renumberings(items)
	for _, it := range items {
		if IsObject(it.Type()) {
			words := renumbered(it.Props[ItemText], changes[it.Order])
			objects = append(objects, Object{ID: strconv.Itoa(it.Order), At: it.At, Kind: it.Type(), Label: d.noteLabels()[it.Order], Text: words})
		}
	}
	return objects
}
