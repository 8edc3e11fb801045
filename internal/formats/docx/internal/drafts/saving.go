package drafts

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// An editor changes some things whenever it saves a file. Those are nobody's changes, so they are neither suggested nor taken over.

// RecomputedFields are those whose words depend on the layout, the day or the file's name.
var RecomputedFields = markup.SetOf("PAGE NUMPAGES SECTIONPAGES PAGEREF DATE TIME SAVEDATE PRINTDATE FILENAME")

// What fieldOf gives for those.
const PageField, DateField, nameField = "~page", "~date", "~name"

func isRecomputedField(name string) bool {
	return name == PageField || name == DateField || name == nameField
}

func recomputedAs(verb string) string {
	if strings.Contains(verb, "PAGE") {
		return PageField
	} else if verb == "FILENAME" {
		return nameField
	}
	return DateField
}

// pageNumber matches one in figures, as a letter, or in Roman numerals.
var pageNumber = regexp.MustCompile(`(?i)^\s*(\p{Nd}{1,5}|\pL|m*(c[md]|d?c{0,3})(x[cl]|l?x{0,3})(i[xv]|v?i{0,3}))\s*$`)

// WithoutPages gives the words of a header, but for the numbers that fields give its pages.
func WithoutPages(p *wordfile.Part) string {
	var words strings.Builder
	v := DraftOfPart(p).View(IsProposed)
	for a := range v.Within(collate.Span{To: len(v.Words)}) {
		if a.Field != PageField || !pageNumber.MatchString(a.Key) {
			words.WriteString(a.Key)
		}
	}
	return strings.TrimSpace(words.String())
}

// IsFromSaving is true of new words for such a field, of a filler, and of the loss of an empty paragraph that only ended a section.
func IsFromSaving(sent, saved *View, h collate.Hunk) bool {
	if h.Old.Len() == 0 {
		return IsFiller(sent, saved, h)
	}
	if h.New.Len() == 0 {
		return h.Old.Of(sent.Words) == "\n" && (h.Old.From == 0 || sent.Words[h.Old.From-1] == '\n') && sent.LineOf(sent.AtomAt(h.Old.From)).Section != ""
	}
	isRecomputed := func(v *View, s collate.Span) bool {
		for a := range v.Within(s) {
			if !isRecomputedField(a.Field) || a.Field == PageField && !pageNumber.MatchString(s.Of(v.Words)) {
				return false
			}
		}
		return true
	}
	return isRecomputed(sent, h.Old) && isRecomputed(saved, h.New) &&
		(sent.AtomAt(h.Old.From).Field != DateField || haveOneForm(sent.FieldAround(h.Old), saved.FieldAround(h.New)))
}

// IsFiller is true of the empty cells with which LibreOffice fills a row that stopped short of either edge of its table,
// and of the empty paragraph that closes a cell.
func IsFiller(sent, saved *View, h collate.Hunk) bool {
	words := h.New.Of(saved.Words)
	if h.Old.Len() > 0 || words != "\n" && words != "\n\n" {
		return false
	}
	cellAt := func(v *View, at int, edge string) (cell grid.Container, stopsShort bool) {
		if path := v.CellAt(max(0, at)); at >= 0 && len(path) > 0 {
			return path[len(path)-1], v.Doc.Definition(path[len(path)-2].Def)[edge] != ""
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
	return ends || begins || h.Old.From > 0 && saved.ClosesCell(h.New.From)
}

// beginsRow reports whether a byte is the first of one.
func (v *View) beginsRow(at int) bool {
	cell := v.CellAt(at)
	return len(cell) > 0 && (at == 0 || SharedDepth(v.CellAt(at-1), cell) < len(cell)-1)
}

// fillsRow reports whether a byte is the last of a row that says of no room behind it.
func (v *View) fillsRow(at int) bool {
	cell := v.CellAt(at)
	return SharedDepth(cell, v.CellAt(at+1)) < len(cell)-1 && !strings.Contains(v.Doc.Definition(cell[len(cell)-2].Def)[markup.KeyXML], "gridAfter")
}

// ClosesCell reports whether a byte is the empty paragraph that Word needs behind a table which ends a cell, or the file.
func (v *View) ClosesCell(at int) bool {
	if at == 0 || v.Words[at-1] != '\n' || !v.EndsCell(at) && at < len(v.Words)-1 {
		return false
	}
	cell, above := v.CellAt(at), v.CellAt(at-1)
	return len(above) > len(cell) && slices.Equal(above[:len(cell)], cell)
}

// MayShow reports whether some words may have shown a property that ShownLook does not give them. LibreOffice writes what a table's style gives
// into each run, and takes the look of a link from the entries of a table of contents.
func (d *Draft) MayShow(a *Atom, name, value string) bool {
	if d.PieceOf(a).Format.Look.Get(name) != "" {
		return false
	} else if strings.HasPrefix(a.Field, `HYPERLINK \l`) {
		return value == ComparedText[name]
	}
	if d.tableLooks == nil {
		d.tableLooks = map[[3]string]bool{}
		_ = d.File.Each(d.File.Part("styles"), func(style *ooxml.Node) { // Reading the file has checked it.
			style.Walk(func(n *ooxml.Node) bool {
				if n.Name == "rPr" {
					for name, value := range markup.ReadRunProperties(n) {
						d.tableLooks[[3]string{strings.Clone(style.Attr("styleId")), name, value}] = true
					}
				}
				return style.Attr("type") == "table"
			})
		})
	}
	return slices.ContainsFunc(d.LineOf(a).Path, func(c grid.Container) bool {
		return c.Kind == grid.Table && d.tableLooks[[3]string{ooxml.Parse(d.Doc.Definition(c.Def)[markup.KeyXML]).Child("tblPr").Val("tblStyle"), name, value}]
	})
}

// Nothing in a file says whether an editor has worked out the words of a field, or a person has typed them. But an editor can only have
// given a date the day of saving, in the form that it had, and a page one of the file's own. We know the names of months only in English, so in a date that was sent in another language any word passes for one.

var (
	FiguresInField = regexp.MustCompile(`\p{Nd}+`)
	WordsInField   = regexp.MustCompile(`[\pL\pM]+`)
	TimeOfDay      = regexp.MustCompile(`\b[012]?\d(:[0-5]\d){1,2}\b(\pZ*[AaPp]\.?\pZ?[Mm]\b)?`)
)

// haveOneForm reports whether two dates have as many numbers, and as many words. Languages differ in their order.
func haveOneForm(a, b string) bool {
	count := func(date string) [2]int {
		return [2]int{len(FiguresInField.FindAllString(date, -1)), len(WordsInField.FindAllString(date, -1))}
	}
	return count(a) == count(b)
}

// FieldAround gives all the words of the field in which a span begins.
func (v *View) FieldAround(s collate.Span) string {
	field := v.AtomAt(s.From).Field
	for isIn := func(at int) bool { return v.AtomAt(at) != nil && v.AtomAt(at).Field == field }; isIn(s.From-1) || isIn(s.To); {
		s = collate.Span{From: s.From - markup.OneIf(isIn(s.From-1)), To: s.To + markup.OneIf(isIn(s.To))}
	}
	return v.WordsIn(s)
}
