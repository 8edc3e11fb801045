package docx

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
)

func TestTheSelfCheckSaysWhereAFileIsWrong(t *testing.T) {
	n := &talks{opened: open(t, dealFile(t)), theirs: dealFile(t)}
	n.replace("by post", "by hand")
	turn, clean := n.sendLawfully(), n.export(true)
	spoiled := func(file []byte, part, old, new string) []byte {
		parts := partsOf(t, file)
		if !strings.Contains(parts[part], old) {
			t.Fatalf("%s has no %q", part, old)
		}
		parts[part] = strings.Replace(parts[part], old, new, 1)
		return zipOf(parts)
	}
	for _, c := range []struct{ part, old, new, fault string }{
		{mainPart, "Signed", "Sealed", "paragraph 9 has “Sealed”, where the agreed text has “Signed”"},
		{mainPart, para(plain("Signed")), "", "paragraph 9 is missing, where the agreed text has “Signed”"},
		{mainPart, para(plain("Signed")), para(plain("Signed")) + para(), "paragraph 10 has no words, where the agreed text has ended"},
		{mainPart, plain("Rent"), vanished("Rent"), "paragraph 2 has no words, where the agreed text has “Rent”"},
		{mainPart, plain("Rent"), styledRun(inFont("Symbol"), "Rent"), "paragraph 2 has “Ρεντ”, where the agreed text has “Rent”"},
		{mainPart, "</w:tr><w:tr>", "", "paragraph 4, which has “Tax”, is not in the row or the cell in which the agreed text has it"},
		{mainPart, " under clause ", " under part ", "under part 2”, where the agreed text has"},
		{mainPart, `Reference w:id="2"`, `Reference w:id="1"`, "“ten euros[Net of tax]”, where the agreed text has “ten euros[Paid each month]”"},
		{footnotesPart, "Net of", "With", "[With tax]"},
	} {
		ofExport, err := CheckExport(t.Context(), spoiled(clean, c.part, c.old, c.new), n.at(0).Sheet, unlimited)
		n.want("the error", err, nil)
		for _, fault := range []string{ofExport, n.faultOfTurn(spoiled(turn, c.part, c.old, c.new))} {
			if !strings.Contains(fault, c.fault) {
				t.Errorf("with %q for %q, the fault is %q", c.new, c.old, fault)
			}
		}
	}
	n.want("the fault of a deletion with other words", n.faultOfTurn(spoiled(turn, mainPart, "post", "mail")),
		"with our changes rejected and theirs accepted, paragraph 7 has “Notices go by mail”, where their last file has “Notices go by post”")
}

func TestTheSelfCheckPassesCleanExportsOfEveryFile(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		for seed := range uint64(*turnSeeds) {
			n, r := &talks{opened: open(t, file)}, rand.New(rand.NewPCG(seed, 61))
			for round := range 3 {
				fault, err := CheckExport(t.Context(), n.exportAt(0, true), n.at(0).Sheet, unlimited)
				if fault != "" || err != nil {
					t.Fatalf("seed %d, round %d: %s %v", seed, round, fault, err)
				}
				if round == 0 && seed > 0 {
					n.decideAll(pick(r, review.Accepted, review.Rejected))
				}
				n.edit(r, 5)
			}
		}
	})
}

func TestAReplyWhoseSuggestionsWouldNotGiveTheirWordingSaysSo(t *testing.T) {
	first := bodyFile(paragraphsOfLines("Fees are due.\nTax is extra.\n"))
	n := &talks{opened: open(t, first), theirs: first}
	sent, err := n.read(n.send())
	returned, failure := n.read(bodyFile(paragraphsOfLines("Fees are not due.\nTax is never extra.\n")))
	n.want("the errors", fmt.Sprint(err, failure), "<nil> <nil>")
	d := n.Docs[0]
	reply := Reply{Step: 2, OurNames: []string{ourFirm}, Files: func() (*Reading, *Reading, error) { return sent, returned, nil }}
	r, err := receiving.CompareReply(t.Context(), n.at(0), review.TextOf(d, d.Version()), n.version(0, d.Version()).Plan("reply", n.nextKey()), reply)
	n.want("the error", err, nil)
	r.Made = r.Made[:1] // as if the comparison had missed the second
	n.want("the error of the check", r.NoticeWrongResult(), nil)
	n.want("the last reason", r.Made[len(r.Made)-1].Reason,
		receiving.NotTheirWording+"paragraph 2 has “Tax is extra.”, where their file has “Tax is never extra.”. Compare with their file once you have decided them.")
}

func TestWordsBeforeALastEndThatTheyDeleteStayInTheNextTurn(t *testing.T) {
	struck := wrapped("pPr", wrapped("rPr", "<w:del"+byOlga+"/>"))
	n := exchange(t, bodyFile(paragraphsOfLines("Fees\nRead the terms\nSigned\n")),
		bodyFile(para(plain("Fees"))+para(struck, plain("Read the terms"))+para(struck, del(1, inRun("<w:delText>Signed</w:delText>")))))
	n.sendLawfully()
	n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
	n.want("the text", n.Text(0), "Fees\nRead the terms\n")
	n.sendLawfully()
}
