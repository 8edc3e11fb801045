package writing

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A RunReader flattens a header, a note or an object of a clean file into runs.
type RunReader struct {
	gallery *gallery
	related []ooxml.Relationship
	Catalog *catalog.Catalog
	// IsMargin sorts the runs to the left, the centre and the right, by alignments, tabs and cells. Otherwise all are on the left.
	IsMargin bool

	sides     [3][]PrintedRun
	isEnded   [3]bool // whatever comes next on that side begins a line
	side      int
	inCell    bool
	stops     []int // the sides of the paragraph's tab stops that are still ahead
	fields    []printedField
	watermark string
}

const leftSide, centreSide, rightSide = 0, 1, 2

var sidesByName = map[string]int{"center": centreSide, "right": rightSide, "end": rightSide}

type printedField struct {
	code      string
	hasResult bool
}

// count names the field if only paper can give its number.
func (f printedField) count() string {
	return map[string]string{"PAGE": "page", "NUMPAGES": "pages"}[numbering.VerbOf(f.code)]
}

func (r *RunReader) Read(root *ooxml.Node) PrintedMargin {
	r.within(root)
	return PrintedMargin{r.sides[leftSide], r.sides[centreSide], r.sides[rightSide], r.watermark}
}

func (r *RunReader) within(holder *ooxml.Node) {
	for n := range holder.Children() {
		switch words := story.Characters(n); {
		case words == "\t" && r.IsMargin:
			r.tab(n)
		case words != "":
			r.add(PrintedRun{Text: strings.ReplaceAll(words, "\v", "\n")})
		case story.OffersForms(n):
			r.within(story.ShownForm(n))
		default:
			r.element(n)
		}
	}
}

func (r *RunReader) element(n *ooxml.Node) {
	switch n.Name {
	case "pPr", "rPr", "sdtPr":
	case "p":
		r.paragraph(n)
	case "tr":
		r.row(n)
	case "drawing", "pict", "object":
		r.drawing(n)
	case "pgNum":
		r.add(PrintedRun{Count: "page"})
	case "fldSimple":
		if count := (printedField{code: n.Attr("instr")}).count(); count != "" && r.IsMargin {
			r.add(PrintedRun{Count: count})
		} else {
			r.within(n)
		}
	case "instrText", "fldChar":
		r.fieldPart(n)
	default:
		r.within(n)
	}
}

func (r *RunReader) fieldPart(n *ooxml.Node) {
	switch last, part := len(r.fields)-1, n.Attr("fldCharType"); {
	case part == "begin":
		r.fields = append(r.fields, printedField{})
	case last < 0:
	case part == "separate":
		r.fields[last].hasResult = true
	case part == "end":
		count := r.fields[last].count()
		if r.fields = r.fields[:last]; count != "" && r.IsMargin {
			r.add(PrintedRun{Count: count})
		}
	default:
		r.fields[last].code += n.Text()
	}
}

func (r *RunReader) add(run PrintedRun) {
	for _, f := range r.fields {
		if !f.hasResult || r.IsMargin && f.count() != "" {
			return
		}
	}
	side := &r.sides[r.side]
	if r.isEnded[r.side] && len(*side) > 0 {
		*side = append(*side, PrintedRun{Text: "\n"})
	}
	run.Text = strings.Clone(run.Text)
	*side, r.isEnded[r.side] = append(*side, run), false
}

func (r *RunReader) moveTo(side int) {
	if r.IsMargin && !r.inCell {
		r.side = side
	}
}

func (r *RunReader) paragraph(p *ooxml.Node) {
	side, stops, properties := r.side, r.stops, p.Child("pPr")
	align := properties.Val("jc")
	if style := r.Catalog.Style(properties.Val("pStyle")); style != nil {
		align = cmp.Or(align, style.Paragraph["align"])
	}
	r.moveTo(max(side, sidesByName[align]))
	r.stops = nil
	for stop := range properties.Child("tabs").Children() {
		if stop.Name == "tab" && stop.Attr("val") != "clear" {
			r.stops = append(r.stops, sidesByName[stop.Attr("val")])
		}
	}
	r.within(p)
	r.side, r.stops, r.isEnded = side, stops, [3]bool{true, true, true}
}

// tab goes to the next stop. Word's own styles for headers have one in the centre, and one on the right.
func (r *RunReader) tab(n *ooxml.Node) {
	next := r.side + 1
	if n.Name == "ptab" {
		next = sidesByName[n.Attr("alignment")]
	} else if len(r.stops) > 0 {
		next, r.stops = r.stops[0], r.stops[1:]
	}
	if next <= r.side || next > rightSide || r.inCell {
		r.add(PrintedRun{Text: " "})
		return
	}
	r.moveTo(next)
}

// row puts its first cell on the left, its last on the right, and the rest in the centre.
func (r *RunReader) row(row *ooxml.Node) {
	var cells []*ooxml.Node
	row.Walk(func(n *ooxml.Node) bool {
		if n.Name == "tc" {
			cells = append(cells, n)
		}
		return n.Name != "tc"
	})
	side, inCell := r.side, r.inCell
	for i, cell := range cells {
		r.inCell = inCell
		r.moveTo(markup.OneIf(i > 0) + markup.OneIf(i > 0 && i == len(cells)-1))
		r.inCell = inCell || len(cells) > 1
		r.within(cell)
	}
	r.side, r.inCell = side, inCell
}

// drawing adds its pictures and the words of its text boxes. If it has neither, it says what is there instead.
func (r *RunReader) drawing(drawing *ooxml.Node) {
	frame, isShown, side := frameOf(drawing), false, r.side
	drawing.Walk(func(n *ooxml.Node) bool {
		switch local := n.Local(); {
		case isHiddenShape(n):
			isShown = true // No label stands for it either.
			return false
		case local == "positionH":
			r.moveTo(sidesByName[childNamed(n, "align").Text()])
		case local == "txbxContent":
			isShown = true
			r.within(n)
			return false
		case local == "textpath" && n.Attr("string") != "" && r.IsMargin:
			isShown, r.watermark = true, strings.Clone(n.Attr("string"))
		case local == "textpath" && n.Attr("string") != "":
			isShown = true
			r.add(PrintedRun{Text: n.Attr("string")})
		case childNamed(n, "blipFill") != nil || childNamed(n, "imagedata") != nil:
			isShown = true
			r.add(r.gallery.picture(n, frame, r.related))
		}
		return true
	})
	if frame.Undrawn = kindOfDrawing(drawing); !isShown && frame.Undrawn != "" {
		r.add(frame)
	}
	r.side = side
}
