package stories

import (
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func TestAnEditReachesTheEndOfATableThatHasLostItsLastLineEnd(t *testing.T) {
	s := start("Fee\n200\nTax\n30\n")
	operate := func(o operation.Operation) {
		if err := s.Request(0, nil, o); err != nil {
			t.Fatal(err)
		}
	}
	operate(operation.Operation{Op: "make_table", To: 15, Columns: 2})
	s.Patch(0, 14, 1, "")
	operate(operation.Operation{Op: "insert_column"})
	before := s.Text(0)
	s.Patch(0, len(before), 0, "\nnet")
	s.Patch(0, len(before), 4, " gross")
	if got := s.Text(0); got != before+" gross" {
		t.Errorf("the text is %q", got)
	}
}

// Most edits of so short a text touch one of its ends. The sites panic at one whose pins lie outside it.
func TestEveryEditOfAShortTableFits(t *testing.T) {
	for seed := range uint64(500) {
		s := start("a\nb\nc\nd\n")
		if err := s.Request(0, nil, operation.Operation{Op: "make_table", To: 8, Columns: 2}); err != nil {
			t.Fatal(err)
		}
		s.Sync()
		s.Storm(rand.New(rand.NewPCG(seed, 0)), 25)
	}
}
