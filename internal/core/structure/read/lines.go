package read

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// Clause is the Kind of some new paragraphs that may have the wrong headings.
const Clause = "clause"

// LinesToCheck gives the items that are whole paragraphs. Each reaches from the start of one to the end of one.
func (d *Document) LinesToCheck() []Item { return append(d.tablesToCheck(), d.clausesToCheck()...) }

// doubtOfLine is the ID of the edit that had to choose which line a paragraph became, or "".
func doubtOfLine(p sheet.Paragraph) string {
	if doubt := p.Props().Get(vocab.DoubtKey); !strings.HasPrefix(doubt, vocab.NewLines) {
		return doubt
	}
	return ""
}

func (d *Document) clausesToCheck() (items []Item) {
	all := d.Paragraphs()
	for i := 0; i < len(all); i++ {
		from, doubt := all[i].From, all[i].Props().Get(vocab.DoubtKey)
		edit, isNew := strings.CutPrefix(doubt, vocab.NewLines)
		if !isNew {
			continue
		}
		for i+1 < len(all) && all[i+1].Props().Get(vocab.DoubtKey) == doubt {
			i++
		}
		it := Item{ID: "C" + strconv.Itoa(from), Kind: Clause, Reason: NewClause, Edit: edit}
		if edit, isOfRow := strings.CutPrefix(doubt, vocab.InRow); isOfRow {
			it.Kind, it.Reason, it.Edit = Table, InRow, edit
		}
		items = append(items, d.itemOn(from, all[i].To, it))
	}
	return items
}
