package docx

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func (o opened) rewordNote(words string) {
	o.Helper()
	o.operate(operation.Operation{Op: "edit_note", ID: string(o.notesAt(0)[0].ID), Text: words})
}

func TestARestoreGivesBackAnyVersionOfANegotiation(t *testing.T) {
	for seed := range uint64(3 * *turnSeeds) {
		n, r := theirDraft(t), rand.New(rand.NewPCG(seed, 54))
		var sheets []*sheet.Sheet
		var words []string
		keep := func() { sheets, words = append(sheets, n.Open(0).Sheet), append(words, n.agreed()) }
		for range 3 {
			keep()
			other := counterpartyWith(t, n.send(), r)
			for _, part := range []string{mainPart, notesPart, "word/header9.xml"} {
				other.reword(part, r.IntN(2) == 0)
			}
			n.receive(other.file())
			keep()
			for _, s := range n.at(0).Suggestions {
				if s = n.suggestion(s.ID); s != nil && !s.Outdated && r.IntN(4) > 0 {
					n.decide(s.ID, pick(r, review.Accepted, review.Accepted, review.Rejected))
				}
			}
		}
		for _, i := range r.Perm(len(sheets)) {
			n.restore(sheets[i])
			n.wantSame(fmt.Sprint("seed ", seed, ", version ", i), n.agreed(), words[i])
			n.sendLawfully()
		}
	}
}

func TestARestoreLeavesTheirUndecidedChangeInANote(t *testing.T) {
	for ours, c := range map[string]struct{ old, listed, note string }{
		"Net of tax.":   {"tax", "Counterparty: footnote tax→duty", "Net of duty."},
		"Gross of tax.": {"tax", "Counterparty: footnote tax→duty", "Net of duty."},
		"Net of VAT.":   {"VAT", "Counterparty (outdated): footnote →duty", "Net of tax."},
	} {
		n := theirDraft(t)
		first := n.Open(0).Sheet
		n.rewordNote(ours)
		other := n.other()
		other.swap(t, notesPart, c.old, "duty")
		n.receive(other.file())
		n.restore(first)
		n.want("the list", n.changes(), []string{c.listed})
		n.sendLawfully()
		if s := n.at(0).Suggestions[0]; !s.Outdated {
			n.decide(s.ID, review.Accepted)
		}
		n.want("the note", n.notesAt(0)[0].Text, c.note)
	}
}
