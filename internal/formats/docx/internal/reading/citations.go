package reading

import (
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A reference that a file's change types means the clause that has its number once all that file's changes are accepted.

// MayCite reports whether a change's new words may have the number of a clause.
func MayCite(t *vocab.Tracked) bool { return strings.ContainsAny(t.Inserted.Text, "0123456789IVXLC") }

// AddWitnesses records those meanings in a change. It is given the witnesses of that sheet, and where the new words begin in it.
func AddWitnesses(p *sheet.Plan, t *vocab.Tracked, witnesses []read.Witness, from int) {
	to := from + t.Inserted.Len()
	for _, w := range witnesses[sort.Search(len(witnesses), func(i int) bool { return witnesses[i].To > from }):] {
		if w.From >= to {
			break
		}
		if isRenumbered := w.From <= from; isRenumbered || !w.Disagrees { // Otherwise they may only have moved one that is now out of date.
			place := sheet.Place{State: sheet.Firm, At: min(w.To, to) - from, Side: text.Left, Order: t.Order + len(t.Inserted.Objects)}
			witness := sheet.Object{ID: p.NewID(), Place: place}
			p.SetContent(witness.ID, w.Content)
			t.Inserted.Objects = append(t.Inserted.Objects, witness)
			slices.SortStableFunc(t.Inserted.Objects, func(a, b sheet.Object) int { return a.At - b.At })
		}
	}
}

// mostAcceptedOnImport bounds the changes that an import tries out. The references of a file with more mean what they do when they are accepted.
const mostAcceptedOnImport = 5000

// recordCitations is needed only if some change adds or removes a paragraph, and so may give clauses other numbers.
func (c *changes) recordCitations() {
	inText := slices.DeleteFunc(slices.Clone(c.all), func(change *Change) bool { return change.on != nil })
	renumbers := func(change *Change) bool { return strings.Contains(change.Words+change.Tracked.Inserted.Text, "\n") }
	mayCite := func(change *Change) bool { return MayCite(&change.Tracked) }
	if len(inText) > mostAcceptedOnImport || !slices.ContainsFunc(inText, renumbers) || !slices.ContainsFunc(inText, mayCite) {
		return
	}
	const key = 1<<64 - 2 // Plans that lie on each other need keys of their own.
	accepted := sheet.NewPlan(c.plan.Sheet, "", key)
	for _, change := range slices.Backward(inText) {
		change.Tracked.Accept(accepted, change.From, change.To)
	}
	witnesses, growth := read.Open(accepted.Sheet).Witnesses(), 0
	for _, change := range inText {
		if mayCite(change) {
			AddWitnesses(c.plan, &change.Tracked, witnesses, change.From+growth)
		}
		growth += change.Tracked.Inserted.Len() - (change.To - change.From)
	}
}
