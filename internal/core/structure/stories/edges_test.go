package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// settle does an operation to the only item that is listed.
func (s story) settle(reason read.Reason, words string, o op) {
	s.Helper()
	s.Sync()
	items := s.Open(0).ToCheck()
	if len(items) != 1 || items[0].Reason != reason || items[0].Text != words {
		s.Fatalf("the list has %+v", items)
	}
	o.ID = items[0].ID
	if err := s.Request(0, nil, o); err != nil || len(s.Open(0).ToCheck()) > 0 {
		s.Fatalf("%v; the list has %+v", err, s.Open(0).ToCheck())
	}
}

func TestAParagraphBetweenTwoPartsOfATableIsListed(t *testing.T) {
	torn := func() story {
		s := begin(t, "one two\nb\nend\n")
		s.do(0, "one two\nb", op{Op: "paragraph", Set: look{"align": "center"}})
		s.Sync()
		s.do(0, "one two\nb\n", op{Op: "make_table", Columns: 2})
		s.replace(1, " ", "\n")
		s.Sync()
		s.Edit(0, func(p *sheet.Plan) { p.SetProperty(len("one\n"), vocab.PathKey, "") }) // as release 0.3 left it
		return s
	}
	s := torn()
	s.settle(read.Torn, "two", op{Op: "place"})
	s.want("[0+1]one", "[0+1]two", "[1+1]b", "end")
	s = torn()
	s.settle(read.Torn, "two", op{Op: "confirm"})
	s.want("[0+1]one", "two", "[0+1]b", "end")
}

func TestEveryPartOfAParagraphThatBecomesACellIsInTheTable(t *testing.T) {
	const cells = "c1 c2 c3\nc4 c5 c6\nc7 c8 c9\n"
	for seed := range uint64(400) {
		r, s := rand.New(rand.NewPCG(seed, 10)), begin(t, "intro\n"+cells+"end\n")
		if r.IntN(2) == 0 { // They get IDs.
			s.do(0, cells, op{Op: "paragraph", Set: look{"align": "center"}})
			s.Sync()
		}
		s.do(0, cells, op{Op: "make_table", Columns: 1 + 2*r.IntN(2)})
		for line := range strings.Lines(cells) {
			if words := line[3*r.IntN(2):][:5]; r.IntN(2) == 0 {
				s.Patch(1, strings.Index(s.Text(1), words)+2, r.IntN(2), []string{"\n", "\nc0\n"}[r.IntN(2)])
			}
		}
		s.Sync()
		items, view := s.Open(0).ToCheck(), s.Open(0).View(0, 1<<30, 1000)
		for _, p := range view.Paragraphs {
			isListed := slices.ContainsFunc(items, func(it read.Item) bool { return *it.At <= p.From && p.To <= it.To })
			if isWrong := strings.Contains(p.Text, "c") != (len(p.Cells) > 0); isWrong || isListed {
				t.Fatalf("seed %d: %q is listed: %v, in\n%s", seed, p.Text, isListed, sketch(view))
			}
		}
	}
}

func TestSentencesThatHaveTakenARowsPlaceCanLeaveTheTable(t *testing.T) {
	rewritten := func() story {
		s := begin(t, "Tea\n10\nRum\n20\nend\n")
		s.do(0, "Tea\n10\nRum\n20\n", op{Op: "make_table", Columns: 2})
		s.replace(0, "Tea\n10\nRum\n20\n", "Tea\n10\nPrices are net.\nTax is due.\n")
		return s
	}
	s := rewritten()
	s.settle(read.InCell, "Prices are net.\nTax is due.", op{Op: "place", At: s.Sheet(0).Len()})
	s.want("[0+1]Tea", "[1+1]10", "Prices are net.", "Tax is due.", "end")
	s = rewritten()
	s.settle(read.InCell, "Prices are net.\nTax is due.", op{Op: "confirm"})
	s.want("[0+1]Tea", "[1+1]10", "[0+1]Prices are net.", "[1+1]Tax is due.", "end")
}

// A table is written again with some rows left out and sentences around it.
func TestSentencesBesideARewrittenTableAreOutsideItOrListed(t *testing.T) {
	for seed := range uint64(50 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 9))
		columns, old, kept := 1+r.IntN(3), "", ""
		for row := range 2 + r.IntN(3) {
			stays := r.IntN(3) > 0
			for column := range columns {
				cell := fmt.Sprintf("r%dc%d\n", row, column)
				if old += cell; stays {
					kept += cell
				}
			}
		}
		sentences := func(words string) (all string) {
			for i := range r.IntN(4) {
				all += fmt.Sprintf("%s %d.\n", words, i)
			}
			return all
		}
		s := begin(t, "intro\n"+old+"end\n")
		s.do(0, old, op{Op: "make_table", Columns: columns})
		left, right := []string{"", "intro\n"}[r.IntN(2)], []string{"", "end\n"}[r.IntN(2)]
		written := sentences("See below") + kept + sentences("Tax is due")
		s.replace(0, left+old+right, left+written+right)
		items, view := s.Open(0).ToCheck(), s.Open(0).View(0, 1<<30, 1000)
		for _, p := range view.Paragraphs {
			isListed := slices.ContainsFunc(items, func(it read.Item) bool { return *it.At <= p.From && p.To <= it.To })
			if isWrong := strings.HasPrefix(p.Text, "r") != (len(p.Cells) > 0); isWrong && !isListed || isListed && written == kept {
				t.Fatalf("seed %d: %q is listed: %v, in\n%s", seed, p.Text, isListed, sketch(view))
			}
		}
	}
}
