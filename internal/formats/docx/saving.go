package docx

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// An editor changes some things whenever it saves a file. Those are nobody's changes, so they are neither suggested nor taken over.

// recomputedFields are those whose words depend on the layout, the day or the file's name.
var recomputedFields = setOf("PAGE NUMPAGES SECTIONPAGES PAGEREF DATE TIME SAVEDATE PRINTDATE FILENAME")

// What fieldOf gives for those.
const pageField, dateField, nameField = "~page", "~date", "~name"

func isRecomputedField(name string) bool {
	return name == pageField || name == dateField || name == nameField
}

func recomputedAs(verb string) string {
	if strings.Contains(verb, "PAGE") {
		return pageField
	} else if verb == "FILENAME" {
		return nameField
	}
	return dateField
}

// pageNumber matches one in figures, as a letter, or in Roman numerals.
var pageNumber = regexp.MustCompile(`(?i)^\s*(\p{Nd}{1,5}|\pL|m*(c[md]|d?c{0,3})(x[cl]|l?x{0,3})(i[xv]|v?i{0,3}))\s*$`)

// withoutPages gives the words of a header, but for the numbers that fields give its pages.
func (p *part) withoutPages() string {
	var words strings.Builder
	v := p.draft().view(isProposed)
	for a := range v.within(collate.Span{To: len(v.Words)}) {
		if a.field != pageField || !pageNumber.MatchString(a.key) {
			words.WriteString(a.key)
		}
	}
	return strings.TrimSpace(words.String())
}

// isFromSaving is true of new words for such a field, of a filler, and of the loss of an empty paragraph that only ended a section.
func isFromSaving(sent, saved *view, h collate.Hunk) bool {
	if h.Old.Len() == 0 {
		return isFiller(sent, saved, h)
	}
	if h.New.Len() == 0 {
		return h.Old.Of(sent.Words) == "\n" && (h.Old.From == 0 || sent.Words[h.Old.From-1] == '\n') && sent.lineOf(sent.atomAt(h.Old.From)).section != ""
	}
	isRecomputed := func(v *view, s collate.Span) bool {
		for a := range v.within(s) {
			if !isRecomputedField(a.field) || a.field == pageField && !pageNumber.MatchString(s.Of(v.Words)) {
				return false
			}
		}
		return true
	}
	return isRecomputed(sent, h.Old) && isRecomputed(saved, h.New) &&
		(sent.atomAt(h.Old.From).field != dateField || haveOneForm(sent.fieldAround(h.Old), saved.fieldAround(h.New)))
}

// isNobodys reports whether one of their hunks is only from saving.
func (c comparison) isNobodys(h collate.Hunk) bool {
	return h.By == 0 && isFromSaving(c.sent, c.wording, h)
}

// isFiller is true of the empty cells with which LibreOffice fills a row that stopped short of either edge of its table,
// and of the empty paragraph that closes a cell.
func isFiller(sent, saved *view, h collate.Hunk) bool {
	words := h.New.Of(saved.Words)
	if h.Old.Len() > 0 || words != "\n" && words != "\n\n" {
		return false
	}
	cellAt := func(v *view, at int, edge string) (cell grid.Container, stopsShort bool) {
		if path := v.cellAt(max(0, at)); at >= 0 && len(path) > 0 {
			return path[len(path)-1], v.doc.Definition(path[len(path)-2].Def)[edge] != ""
		}
		return cell, false
	}
	fills := func(edge string, was, added, beside int) bool {
		_, stoppedShort := cellAt(sent, was, edge)
		filler, stopsShort := cellAt(saved, added, edge)
		neighbour, _ := cellAt(saved, beside, edge)
		return stoppedShort && !stopsShort && cmp.Compare(filler.Line, neighbour.Line) == added-beside
	}
	ends := fills(grid.RowEnd, h.Old.From-1, h.New.From, h.New.From-1) && saved.fillsRow(h.New.From)
	begins := fills(grid.RowStart, h.Old.From, h.New.To-1, h.New.To) && sent.beginsRow(h.Old.From) && saved.beginsRow(h.New.To-1)
	if words == "\n\n" {
		return ends && begins
	}
	return ends || begins || h.Old.From > 0 && saved.closesCell(h.New.From)
}

// beginsRow reports whether a byte is the first of one.
func (v *view) beginsRow(at int) bool {
	cell := v.cellAt(at)
	return len(cell) > 0 && (at == 0 || sharedDepth(v.cellAt(at-1), cell) < len(cell)-1)
}

// fillsRow reports whether a byte is the last of a row that says of no room behind it.
func (v *view) fillsRow(at int) bool {
	cell := v.cellAt(at)
	return sharedDepth(cell, v.cellAt(at+1)) < len(cell)-1 && !strings.Contains(v.doc.Definition(cell[len(cell)-2].Def)[keyXML], "gridAfter")
}

// addsFillers is true of a file that says LibreOffice has saved it. In any other, an empty cell that we lack is one that we have deleted.
func (f file) addsFillers() (adds bool) {
	_ = f.Each("docProps/app.xml", func(n *ooxml.Node) { // Properties that cannot be read name no editor.
		adds = adds || n.Local() == "Application" && strings.Contains(n.Text(), "LibreOffice")
	})
	return adds
}

// closesCell reports whether a byte is the empty paragraph that Word needs behind a table which ends a cell, or the file.
func (v *view) closesCell(at int) bool {
	if at == 0 || v.Words[at-1] != '\n' || !v.endsCell(at) && at < len(v.Words)-1 {
		return false
	}
	cell, above := v.cellAt(at), v.cellAt(at-1)
	return len(above) > len(cell) && slices.Equal(above[:len(cell)], cell)
}

// mayShow reports whether some words may have shown a property that shownLook does not give them. LibreOffice writes what a table's style gives
// into each run, and takes the look of a link from the entries of a table of contents.
func (d *draft) mayShow(a *atom, name, value string) bool {
	if d.pieceOf(a).format.look.Get(name) != "" {
		return false
	} else if strings.HasPrefix(a.field, `HYPERLINK \l`) {
		return value == comparedText[name]
	}
	if d.tableLooks == nil {
		d.tableLooks = map[[3]string]bool{}
		_ = d.file.Each(d.file.part("styles"), func(style *ooxml.Node) { // Reading the file has checked it.
			style.Walk(func(n *ooxml.Node) bool {
				if n.Name == "rPr" {
					for name, value := range readRunProperties(n) {
						d.tableLooks[[3]string{strings.Clone(style.Attr("styleId")), name, value}] = true
					}
				}
				return style.Attr("type") == "table"
			})
		})
	}
	return slices.ContainsFunc(d.lineOf(a).path, func(c grid.Container) bool {
		return c.Kind == grid.Table && d.tableLooks[[3]string{ooxml.Parse(d.doc.Definition(c.Def)[keyXML]).Child("tblPr").Val("tblStyle"), name, value}]
	})
}
