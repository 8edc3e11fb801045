package stories

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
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

func TestBugARewriteOfAPowerKeepsItRaisedOrIsListed(t *testing.T) {
	known.Bug(t, "raised-1", "The limit is 107")
	s := begin(t, "The limit is 106 units.\n")
	s.do(0, "6", raised)
	s.replace(0, "is 106 units", "is 107 units")
	if len(s.Open(0).ToCheck()) == 0 {
		s.want("The limit is 10{script|7} units.")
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
