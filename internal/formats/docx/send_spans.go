package docx

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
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
	for _, l := range t.theirWording.lines {
		for _, c := range l.path {
			if ours := t.translator.containers[c.ID]; c.Kind == grid.Cell && ours != nil {
				head := t.theirWording.doc.Definition(c.Def)[keyXML]
				if t.theirSpans[ours[len(ours)-1]] = ""; strings.Contains(head, "vMerge") {
					t.theirSpans[ours[len(ours)-1]] = spanOf(ooxml.Parse(head).Child("tcPr").Child("vMerge"))
				}
			}
		}
	}
}

// withTheirSpan is given what comes before a cell's blocks. Rejecting our changes must give it the place in a span of rows that it has in their wording.
func (s *sending) withTheirSpan(cell *grid.Block, before string) string {
	theirs, isTheirs := s.theirSpans[cell.Container]
	if !isTheirs || theirs == "" && !strings.Contains(before, "vMerge") {
		return before
	}
	all := elementsOf(ooxml.Parse(before), strings.Fields("tcPr *"))
	tcPr, former := elementsOf(all.get("tcPr"), cellOrder), elementsOf(all.get("tcPr"), cellOrder)
	if spanOf(tcPr.get("vMerge")) == theirs {
		return before
	}
	former.setVal("vMerge", theirs)
	former.set("tcPrChange", "")
	if s.holdsOnly(cell, func(t tracking) bool { return t.deleted == s.as }) {
		tcPr = former
	} else {
		tcPr.set("tcPrChange", s.withFreshIDs(formatChange("tcPr", s.as, former)))
	}
	all.set("tcPr", wrapped("tcPr", tcPr.String()))
	return all.String()
}
