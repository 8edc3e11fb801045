package stories

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
)

var raised = op{Op: "format", Set: look{"script": "super"}}

func TestARewritesNewWordsAreNotStruckOutOrRaisedByANeighbour(t *testing.T) {
	s := begin(t, "The fee is 100 200 euros.\n")
	s.do(0, "100", op{Op: "format", Set: look{"strike": true}})
	s.replace(0, "The fee is 100 200 euros.", "The fee is 300 euros.")
	s.want("The fee is 300 euros.")

	s = begin(t, "The area is 90 m2.\n")
	s.do(0, "2", raised)
	s.replace(0, "90 m2.", "90 m2 net.")
	s.want("The area is 90 m{script|2} net.")
}

// The law: what a writer of flat text leaves raised or struck out is what was so before, and no figure loses its power, or the line is listed.
// Work on another line, or on other words than raised ones, lists nothing.
func TestAWriterOfFlatTextChangesNoRaisedOrStruckWordsUnlisted(t *testing.T) {
	const power, struck, area, other = "The limit is 106 units.", "The Client may not assign.", "The area is 90 m2 on the 4th floor.", "Fees are 100 euros."
	for _, c := range []struct {
		line, old, new string
		isListed       bool
	}{
		{power, "106", "107", true}, {power, "6", "7", true}, {power, "10", "20", true}, {power, "106", "1060", true}, {power, "106", "5000", true},
		{power, "106", "106.5", true}, {power, "units", "pieces", false}, {power, "The limit", "The cap", false}, {power, power + "\n", "", false},
		{struck, "assign", "assign or sublet", true}, {struck, "not", "never", true}, {struck, "not ", "", false}, {struck, struck + "\n", "", false},
		{area, "90", "95", false}, {area, "4th", "5th", false}, {area, "floor", "storey", false},
		{other, "100", "200", false}, {other, other + "\n", "", false},
	} {
		for _, quoting := range []string{"the line", "the words", "what differs"} {
			r := startWith(1, strings.Join([]string{power, other, struck, area, ""}, "\n"), true)
			words := r.Text(0)
			format := func(before, part string, set look) op {
				from := strings.Index(words, before+part) + len(before)
				return op{Op: "format", From: from, To: from + len(part), Set: set}
			}
			r.operate(0, r.Docs[0].Version(), operation.Request{Operations: []op{
				format("is 10", "6", raised.Set), format(" m", "2", raised.Set), format("4", "th", raised.Set), format("may ", "not ", look{"strike": true}),
			}})
			old, new, at := c.old, c.new, strings.Index(words, c.line)
			if quoting == "the line" {
				old, new = c.line+"\n", strings.Replace(c.line+"\n", old, new, 1)
			}
			for at += strings.Index(words[at:], old); quoting == "what differs" && old != "" && new != "" && old[0] == new[0]; at++ {
				old, new = old[1:], new[1:]
			}
			r.author = text.Author{Name: "bot", Agent: true}
			r.plain(0, r.Docs[0].Version(), text.Patch{At: at, Delete: len(old), Insert: new})
			if items := r.Open(0).ToCheck(); (len(items) > 0) != c.isListed {
				t.Errorf("%q for %q, quoting %s, gives\n%s\nand lists %+v", c.new, c.old, quoting, sketch(r.Open(0).View(0, 1000, 10)), items)
			}
		}
	}
}

func TestAPersonWhoTypesInAPowerListsNothing(t *testing.T) {
	r := startWith(1, "106\n", true)
	r.operate(0, r.Docs[0].Version(), operation.Request{Operations: []op{{Op: "format", From: 2, To: 3, Set: raised.Set}}})
	r.plain(0, r.Docs[0].Version(), text.Patch{At: 3, Insert: "7"})
	r.plain(0, r.Docs[0].Version(), text.Patch{At: 2, Delete: 1})
	r.plain(0, r.Docs[0].Version(), text.Patch{At: 2, Delete: 1, Insert: "8"})
	if items := r.Open(0).ToCheck(); len(items) > 0 {
		t.Errorf("%+v", items)
	}
}

func TestANoteIsListedIfItsSentenceChangesPlacesWithOneThatEndsAlike(t *testing.T) {
	const repay, middle, pay = "The Supplier shall repay any credit within thirty days.", " Either party may terminate on written notice. ", "The Client shall pay the fees within thirty days."
	s := begin(t, repay+middle+pay+"\n")
	if err := s.Request(0, nil, op{Op: "add_note", At: len(repay), Text: "Or ninety."}); err != nil {
		t.Fatal(err)
	}
	s.replace(0, repay+middle+pay, pay+middle+repay)
	s.settle(read.Moved, "Or ninety.", op{Op: "confirm"})
}

func TestBugARewriteOfAnItalicNameMakesTheWordsAfterItItalic(t *testing.T) {
	known.Bug(t, "italic-rewrite-1", `italic\|Brown may`)
	s := begin(t, "In Smith shall apply here.\n")
	s.do(0, "Smith", op{Op: "format", Set: look{"italic": true}})
	s.replace(0, "In Smith shall apply here.", "In Brown may govern here.")
	s.want("In Brown may govern here.") // Most of the words that were replaced were upright.
}
