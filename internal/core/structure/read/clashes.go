package read

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// Wording is the Kind of a paragraph that may read as nobody meant.
const Wording = "wording"

// clashesToCheck has an item on each such paragraph. One that has gone is loose.
func (d *Document) clashesToCheck() (items []Item) {
	for _, c := range clash.Items(d.Sheet) {
		it := Item{ID: clash.Prefix + c.ID, Kind: Wording, State: sheet.Loose.String(), Text: c.Words, Edit: c.Edit, Reason: Reason(c.Reason)}
		if line, found := d.Find(c.Paragraph); found {
			it = d.itemOn(line.From, line.To, it)
		}
		items = append(items, it)
	}
	return items
}

// HasMoved reports whether the paragraph with a number in the imported file has ever been moved.
func (d *Document) HasMoved(source int) bool {
	return clash.HasMoved(d.Sheet, vocab.File("").ParagraphID(source))
}
