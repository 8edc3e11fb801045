package survey

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A reader goes through one part, and through the notes that it refers to.
type reader struct {
	*File
	Text
	words     []byte
	lineStart int
	fields    []*field
}

// A place is where the reader is.
type place struct {
	setting
	part, prefix               string
	paragraphStyle, tableStyle string
	cell, row, table           *facts
	grid                       *grid // of that table
	isInner                    bool  // in a note or an object
	isInNote                   bool
}

func (p *place) track(mark *ooxml.Node) {
	if story.IsInsertion(mark.Name) && (mark.Name != "moveTo" || p.insertedBy == "") { // Words that are moved keep their author.
		p.insertedBy = story.RevisionOf(mark).Author
	}
}

func (f *File) read(where, part string) *Text {
	r := &reader{File: f, Text: Text{editor: f.editor, isOurs: f.IsOurs, struck: map[use]bool{}, whole: &facts{values: values{}}}}
	p := place{setting: setting{where: where}, part: part}
	if f.Has(part) {
		s, stop := f.StreamAhead(part)
		defer stop()
		s.Root()
		p.prefix = s.Prefix()
		r.Blocks = r.blocks(s, p)
		f.err = cmp.Or(f.err, s.Err())
	}
	if r.lineStart < len(r.words) || len(r.Blocks) == 0 {
		r.Blocks = append(r.Blocks, r.endLine(p))
	}
	if len(r.fields) > 0 {
		r.whole.values["field"] = endless
	}
	r.Words = string(r.words)
	return new(r.Text)
}

const spanBytes = 200

func (r *reader) write(words string, p place) {
	if words == "" || r.isInCode() || !r.Afford(3*len(words)) {
		return
	}
	if len(r.fields) > 0 && p.of[ofParagraph] == nil {
		p.of[ofField] = r.fields[len(r.fields)-1].facts
	}
	if r.words = append(r.words, words...); len(r.spans) == 0 || r.spans[len(r.spans)-1].setting != p.setting {
		r.spans = append(r.spans, span{setting: p.setting})
		r.Afford(spanBytes)
	}
	r.spans[len(r.spans)-1].end = len(r.words)
}

func (r *reader) endLine(p place) (line collate.Block) {
	open := r.fields
	r.fields = nil
	if p.of[ofCell], p.of[ofRow], p.of[ofTable] = p.cell, p.row, p.table; p.isInner {
		r.write(innerEnd, p)
	} else {
		r.write("\n", p)
		line.Span, r.lineStart = collate.Span{From: r.lineStart, To: len(r.words)}, len(r.words)
	}
	r.fields = open
	return line
}

// blocks reads the rest of the element that was last entered.
func (r *reader) blocks(s *ooxml.Stream, p place) (all []collate.Block) {
	within := func(p place) []collate.Block {
		s.Enter()
		defer s.Leave()
		return r.blocks(s, p)
	}
	endWords := func(all []collate.Block, p place) []collate.Block { // Word keeps the end of a paragraph that has no other to join.
		if !p.isInner && r.lineStart < len(r.words) {
			return append(all, r.endLine(p))
		}
		return all
	}
	for n := s.Peek(); n != nil && r.Afford(0); n = s.Peek() {
		switch name := n.Name; {
		case name == "p":
			all = append(all, r.paragraph(s.Next(), p)...)
		case name == "tbl" || name == "tr" || name == "tc":
			all = endWords(all, p)
			inner := r.enter(name, p)
			if parts := endWords(within(inner), inner); len(parts) > 0 {
				all = append(all, collate.Block{Span: collate.Span{From: parts[0].From, To: parts[len(parts)-1].To}, Parts: parts})
			}
			if name == "tbl" {
				inner.grid.addEdges(inner.table)
			}
		case name == "body" || name == "sdtContent" || name == "customXml":
			all = append(all, within(p)...)
		case name == "sdt":
			r.control(p, func(p place) { all = append(all, within(p)...) })
		case story.OffersForms(n):
			r.forms(s.Next(), p, func(form *ooxml.Node, p place) { all = append(all, r.blocksOf(form.Raw, p)...) })
		case !r.properties(s.Next(), &p):
			for s.Peek() != nil {
				r.noteStruck(s.Next(), p)
			}
		}
	}
	return all
}

func (r *reader) blocksOf(holder string, p place) []collate.Block {
	s := ooxml.Scan(holder, p.prefix)
	s.Enter()
	return r.blocks(s, p)
}

// inner reads a note or a text box, whose fields are its own.
func (r *reader) inner(holder, where string, p place) {
	if open := r.fields; !r.isInCode() {
		r.fields = nil
		r.blocksOf(holder, place{setting: setting{where: where, insertedBy: p.insertedBy, isUnread: p.isUnread}, part: p.part, prefix: p.prefix, isInner: true, isInNote: p.isInNote})
		r.fields = open
	}
}

// enter begins a table, a row or a cell.
func (r *reader) enter(name string, p place) place {
	made := &facts{values: values{}}
	switch r.Afford(8 * factBytes); name {
	case "tbl":
		p.table, p.tableStyle, p.grid = made, " table", &grid{}
		made.own, made.values["gridCol"] = values{"gridCol": "absent"}, "absent"
	case "tr":
		if p.row = made; p.grid != nil {
			*p.grid = append(*p.grid, gridRow{facts: made})
		}
	default:
		if p.cell = made; p.row != nil {
			p.row.words++
			p.row.basis = strconv.Itoa(p.row.words)
		}
		if p.grid != nil && len(*p.grid) > 0 {
			row := &(*p.grid)[len(*p.grid)-1]
			row.cells = append(row.cells, made)
		}
	}
	return p
}

// properties reads what lies between blocks. It reports false if that says that the row or the cell around it is deleted.
func (r *reader) properties(n *ooxml.Node, p *place) (stays bool) {
	switch of := map[string]*facts{"tblPr": p.table, "trPr": p.row, "tblPrEx": p.row, "tcPr": p.cell}[n.Name]; {
	case of != nil:
		if n.Name == "tblPr" {
			p.tableStyle = strings.Clone(cmp.Or(n.Val("tblStyle"), p.tableStyle))
			r.inheritTable(of.values, p.tableStyle)
		}
		of.values.set("", n)
		of.by, of.may = changerOf(n), r.givenByTable(p.tableStyle)
		for mark := range n.Children() {
			if p.track(mark); story.IsDeletion(mark.Name) {
				return false
			}
		}
	case n.Name == "tblGrid" && p.table != nil:
		p.table.own, p.table.values["gridCol"] = nil, ""
		for column := range n.Children() {
			if column.Name == "gridCol" {
				p.table.words++
				p.table.basis = strconv.Itoa(p.table.words)
				p.table.values.put("gridCol "+p.table.basis, column.Attr("w"))
			}
		}
	case n.Name == "sdtPr":
		r.bind(n, *p)
	case n.Name == "sectPr":
		r.section(n)
	case n.Name == "background":
		r.whole.values.add("", n)
	case !isMarkup(n):
		unread := *p
		unread.isUnread = true
		r.object(n, unread)
	}
	return true
}

func (r *reader) inheritTable(v values, style string) {
	for _, s := range r.ancestry("table", style) {
		v.set("", s.Child("tblPr")).set("tblStylePr ", s.Child("tcPr"))
		for part := range s.Children() {
			for properties := range part.Children() {
				if part.Name == "tblStylePr" {
					v.set("tblStylePr "+part.Attr("type")+" ", properties)
				}
			}
		}
	}
	r.Afford(factBytes * len(v))
}

func (r *reader) section(sectPr *ooxml.Node) {
	if sectPr != nil && r.Afford(20*factBytes) {
		r.sections = append(r.sections, &facts{values: values{}.set("", sectPr), by: changerOf(sectPr)})
	}
}

// paragraph gives no block if its end is deleted.
func (r *reader) paragraph(n *ooxml.Node, p place) []collate.Block {
	pPr := n.Child("pPr")
	p.paragraphStyle = pPr.Val("pStyle")
	from := len(r.words)
	r.inline(n, p)
	for mark := range pPr.Child("rPr").Children() {
		if p.track(mark); story.IsDeletion(mark.Name) {
			r.noteStruck(pPr, p)
			return nil
		}
	}
	if r.section(pPr.Child("sectPr")); r.isInCode() {
		return nil
	}
	if p.of[ofParagraph] = r.factsOfParagraph(pPr, p); from == len(r.words) { // Its end gives it its height.
		p.of[ofObject] = r.once("end", pPr.Child("rPr"), p, func(made *facts) {
			run := r.factsOfRun(pPr.Child("rPr"), p)
			made.values["blank"], made.basis = run.values["sz"], run.basis
		})
	}
	if pPr.Child("sectPr") != nil {
		r.whole.values["sections"] = strconv.Itoa(len(r.sections))
	}
	line := r.endLine(p)
	if line.Len() > 1 {
		line.Look = xxhash.Sum64String(p.of[ofParagraph].written)
	}
	return []collate.Block{line}
}
