package vocab

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// Carry gives a plan the contents and the definitions that a slice of another version names, unless it has them.
func Carry(p *sheet.Plan, from *sheet.Sheet, slice sheet.Slice) {
	for _, run := range slice.Runs {
		props := sheet.Mark(run.Look).Props()
		carryDef(p, from, DefOf(run.Look), ForText)
		carryDef(p, from, DefOf(props), ForParagraph)
		for _, c := range PathOf(props) {
			carryDef(p, from, c.Def, ForContainer(c.Kind))
		}
		for id := range RangesIn(run.Look) {
			carryContent(p, from, id)
		}
	}
	for _, o := range slice.Objects {
		carryContent(p, from, o.ID)
	}
}

func carryDef(p *sheet.Plan, from *sheet.Sheet, def property.Def, use Use) {
	if def != 0 && !IsUsed(p.Sheet, def, use) {
		setUsed(p, Define(p, Definition(from, def)), use)
	}
}

func carryContent(p *sheet.Plan, from *sheet.Sheet, id sheet.ID) {
	content := from.Content(id)
	if p.Content(id) != "" || content == "" {
		return
	}
	p.SetContent(id, content)
	opening, closing := Parts(content)
	for _, part := range append(opening, closing...) {
		Define(p, Definition(from, part.Def))
	}
	Carry(p, from, SliceOf(content))
}
