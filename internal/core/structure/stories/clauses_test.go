package stories

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/problem"
)

func withHeadings(t *testing.T) story {
	s := begin(t, "Price\nPay now.\nTerm\nOne year.\n")
	for _, heading := range []string{"Price", "Term"} {
		s.do(0, heading, op{Op: "paragraph", Set: look{"style": "Heading1"}})
		s.do(0, heading, bold)
	}
	s.do(0, "One year.", op{Op: "format", Set: look{"italic": true}})
	return s
}

func TestLinesBesideAHeadingFollowItsClause(t *testing.T) {
	const price, term = "<Heading1>{bold|Price}\nPay now.", "<Heading1>{bold|Term}\n{italic|One year.}"
	s := withHeadings(t)
	s.insertAfter(0, "Pay now.\n", "Tax\nIt is extra.\n")
	s.want(price, "<Heading1>{bold|Tax}", "{italic|It is extra.}", term)
	for _, name := range []string{"place", "remove_object"} {
		if err := s.Request(0, nil, op{Op: name, ID: s.Open(0).ToCheck()[0].ID}); !problem.Has(err, problem.OutOfRange) {
			t.Errorf("%s: %v", name, err)
		}
	}
	s.settle(read.NewClause, "Tax\nIt is extra.", op{Op: "confirm"})

	s = withHeadings(t)
	s.insertAfter(0, "Pay now.", "\nTax\nIt is extra.")
	s.want(price, "Tax", "It is extra.", term)
	s.settle(read.NewClause, "Tax\nIt is extra.", op{Op: "confirm"})

	s = withHeadings(t)
	s.insertAfter(0, "Term", "\nFrom May.")
	s.insertAfter(0, "Pay now.", "\nIn cash.")
	s.want(price, "In cash.", "<Heading1>{bold|Term}", "{italic|From May.}", "{italic|One year.}")
	if items := s.Open(0).ToCheck(); len(items) > 0 {
		t.Errorf("the list has %+v", items)
	}
}

func TestLinesBeforeANumberedClauseAreOneAndThoseAmongItemsAreItems(t *testing.T) {
	s := begin(t, "Price\nNow.\nIn cash.\nTerm\nA year.\n")
	s.do(0, "Price\nNow.\nIn cash.\nTerm\nA year.", level(1))
	s.do(0, "Price", level(0))
	s.do(0, "Term", level(0))
	s.insertAfter(0, "Now.\n", "Here.\nIn full.\n")
	s.insertAfter(0, "In cash.\n", "Tax\nExtra.\n")
	s.want("1. Price", "1.1 Now.", "1.2 Here.", "1.3 In full.", "1.4 In cash.", "2. Tax", "2.1 Extra.", "3. Term", "3.1 A year.")
	s.settle(read.NewClause, "Tax\nExtra.", op{Op: "confirm"})
}

// However much is quoted around them, several new lines before a heading are listed, only the first can be a heading, and no old line changes.
func TestNewLinesBeforeAHeadingMakeAtMostOne(t *testing.T) {
	for seed := range uint64(10 * *seeds) {
		r, s, added := rand.New(rand.NewPCG(seed, 11)), withHeadings(t), ""
		for i := range 2 + r.IntN(3) {
			added += fmt.Sprintf("new%d\n", i)
		}
		old, was := s.Text(0), sketch(s.Open(0).View(0, 1<<30, 1000))
		at := strings.Index(old, "Term")
		from, to := []int{at, at - 1, len("Price\n"), 0}[r.IntN(4)], []int{at, at + len("Term"), at + len("Term\n"), len(old)}[r.IntN(4)]
		s.Patch(0, from, to-from, old[from:at]+added+old[at:to])
		is, rest := sketch(s.Open(0).View(0, 1<<30, 1000)), ""
		for line := range strings.Lines(is) {
			if !strings.Contains(line, "new") || strings.Contains(line, "Heading") && !strings.Contains(line, "new0") {
				rest += line
			}
		}
		if items := s.Open(0).ToCheck(); rest != was || len(items) != 1 || items[0].Text+"\n" != added {
			t.Fatalf("seed %d: the list has %+v, for\n%s", seed, items, is)
		}
	}
}
