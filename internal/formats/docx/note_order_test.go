package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func threeNotes(t *testing.T) *talks {
	body := para(plain("Rent.")) + para(noted("Tax.", 1)) + para(noted("Fees are due.", 2)) + para(noted("Caps.", 3)) + laterClauses
	file := withNotes(partsOf(t, bodyFile(body)), plain("Net."), plain("Gross."), plain("Monthly."))
	parts := partsOf(t, file) // Word begins the part with the lines above the notes.
	parts[footnotesPart] = strings.Replace(parts[footnotesPart], "<w:footnote ",
		`<w:footnote w:type="separator" w:id="-1"><w:p/></w:footnote><w:footnote w:type="continuationSeparator" w:id="0"><w:p/></w:footnote><w:footnote `, 1)
	return &talks{opened: open(t, zipOf(parts)), theirs: zipOf(parts)}
}

// reorderings each come with the notes that the text then has.
var reorderings = map[string]struct {
	edit  func(n *talks)
	notes string
}{
	"a new one": {func(n *talks) { n.operate(operation.Operation{Op: "add_note", At: len("Rent."), Text: "Ours."}) }, "Ours. Net. Gross. Monthly."},
	"a move":    {func(n *talks) { n.moveClause("Fees are due.\n") }, "Net. Monthly. Gross."},
	"a removal": {func(n *talks) {
		n.operate(operation.Operation{Op: "remove_object", ID: n.paragraph("Tax.").Objects[0].ID})
	}, "Gross. Monthly."},
}

func TestNotesAreNumberedAndStoredInTheOrderOfTheirMarks(t *testing.T) {
	idsOf := func(element, xml string) (ids []string) {
		for _, found := range regexp.MustCompile(`<w:`+element+` (?:xmlns\S* )?w:id="(\d+)`).FindAllStringSubmatch(xml, -1) {
			ids = append(ids, found[1])
		}
		return ids
	}
	for name, c := range reorderings {
		t.Run(name, func(t *testing.T) {
			n := threeNotes(t)
			c.edit(n)
			for what, file := range map[string][]byte{
				"a turn": n.sendLawfully(), "a clean export": n.export(true), "a default export": n.editionAt(0, Outgoing), "the firm's copy": n.export(false),
			} {
				parts := partsOf(t, file)
				marks, stored := idsOf("footnoteReference", parts[mainPart]), idsOf("footnote", parts[footnotesPart])
				for i := range marks {
					n.want("a mark's ID in "+what, marks[i], fmt.Sprint(i+1))
					n.want("a note's ID in "+what, stored[i], fmt.Sprint(i+1))
				}
				notes := regexp.MustCompile(`\[(.*?)]`).FindAllString(resolved(t, file, everyone), -1)
				n.want("the notes of "+what, strings.NewReplacer("[", "", "]", "").Replace(strings.Join(notes, " ")), c.notes)
			}
		})
	}
}

func TestTheirChangeToARenumberedNoteReachesThatNote(t *testing.T) {
	for name, c := range reorderings {
		t.Run(name, func(t *testing.T) {
			n := threeNotes(t)
			c.edit(n)
			other := counterpartyWith(t, n.sendLawfully(), rand.New(rand.NewPCG(1, 1)))
			other.swap(t, footnotesPart, "Monthly", "Yearly")
			n.receive(other.file())
			n.want("their changes", n.changes(), []string{"Counterparty: footnote Monthly→Yearly"})
			n.decideAll(review.Accepted)
			n.wantNote("that note", "Caps.", "Yearly.")
			n.sendLawfully()
		})
	}
}

func TestLibreOfficeShowsEachNoteAtItsMark(t *testing.T) {
	if !*tools {
		t.Skip(`run "make word"`)
	}
	for name, c := range reorderings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := threeNotes(t)
			c.edit(n)
			clean := n.export(true)
			n.wantSame("the clean export", resolved(t, savedByLibreOffice(t, clean, "save"), everyone), resolved(t, clean, everyone))
			n.receive(savedByLibreOffice(t, n.send(), "save"))
			for _, s := range n.at(0).Suggestions {
				n.want("what its reply changes in a note", n.inPart(s), "")
			}
		})
	}
}
