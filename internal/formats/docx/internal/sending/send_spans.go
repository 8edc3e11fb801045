package sending

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// spanOf says how a cell's properties place it in a span of rows: "restart", "continue", or "" for none.
func spanOf(vMerge *ooxml.Node) string {
	if vMerge == nil {
		return ""
	}
	return cmp.Or(vMerge.Attr("val"), "continue")
}

// findTheirSpans is for after every cell of their wording has been given one in the file.
func (t *tracker) findTheirSpans() {
	t.theirSpans = map[grid.Container]string{}
	for _, l := range t.theirWording.Lines {
		for _, c := range l.Path {
			if ours := t.translator.Containers[c.ID]; c.Kind == grid.Cell && ours != nil {
				head := t.theirWording.Doc.Definition(c.Def)[markup.KeyXML]
				if t.theirSpans[ours[len(ours)-1]] = ""; strings.Contains(head, "vMerge") {
					t.theirSpans[ours[len(ours)-1]] = spanOf(ooxml.Parse(head).Child("tcPr").Child("vMerge"))
				}
			}
		}
	}
}

// WithTheirSpan is given what comes before a cell's blocks. Rejecting our changes must give it the place in a span of rows that it has in their wording.
func (s *sending) WithTheirSpan(cell *grid.Block, before string) string {
	theirs, isTheirs := s.theirSpans[cell.Container]
	if !isTheirs || theirs == "" && !strings.Contains(before, "vMerge") {
		return before
	}
	all := markup.ElementsOf(ooxml.Parse(before), strings.Fields("tcPr *"))
	tcPr, former := markup.ElementsOf(all.Get("tcPr"), markup.CellOrder), markup.ElementsOf(all.Get("tcPr"), markup.CellOrder)
	if spanOf(tcPr.Get("vMerge")) == theirs {
		return before
	}
	former.SetVal("vMerge", theirs)
	former.Set("tcPrChange", "")
	if s.HoldsOnly(cell, func(t wordfile.Tracking) bool { return t.Deleted == s.as }) {
		tcPr = former
	} else {
		tcPr.Set("tcPrChange", s.WithFreshIDs(writing.FormatChange("tcPr", s.as, former)))
	}
	all.Set("tcPr", markup.Wrapped("tcPr", tcPr.String()))
	return all.String()
}
