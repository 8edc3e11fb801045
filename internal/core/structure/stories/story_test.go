package stories

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

var seeds = flag.Int("seeds", 20, "random runs")

type (
	op   = operation.Operation
	look = property.Look
)

// story is a document whose places are named by quoting them.
type story struct {
	*testing.T
	*sites
}

func begin(t *testing.T, content string) story { return story{t, start(content)} }

func (s story) find(site mesh.Site, words string) (from, to int) {
	s.Helper()
	before, _, found := strings.Cut(s.Text(site), words)
	if !found {
		s.Fatalf("%q is not in %q", words, s.Text(site))
	}
	from = utf8.RuneCountInString(before)
	return from, from + utf8.RuneCountInString(words)
}

func (s story) do(site mesh.Site, words string, o op) {
	s.Helper()
	o.From, o.To = s.find(site, words)
	o.At = o.From
	if err := s.Request(site, nil, o); err != nil {
		s.Fatal(err)
	}
}

func (s story) replace(site mesh.Site, old, new string) {
	s.Helper()
	from, to := s.find(site, old)
	s.Patch(site, from, to-from, new)
}

func (s story) insertAfter(site mesh.Site, words, new string) {
	s.Helper()
	_, to := s.find(site, words)
	s.Patch(site, to, 0, new)
}

// want compares every site with a sketch: {bold|words} for a run, and before a paragraph its label, style, and [column+span] if it is in a cell.
func (s story) want(lines ...string) {
	s.Helper()
	s.Sync()
	for site := range mesh.Site(mesh.Sites) {
		if got := sketch(s.Open(site).View(0, 1<<30, 1000)); got != strings.Join(lines, "\n") {
			s.Fatalf("site %d has\n%s\nwant\n%s", site, got, strings.Join(lines, "\n"))
		}
	}
}

func sketch(v read.View) string {
	var lines []string
	for _, p := range v.Paragraphs {
		line, words, at := "", []rune(p.Text), 0
		for _, c := range p.Cells {
			line += fmt.Sprintf("[%d+%d]", c.Column, c.ColumnSpan)
		}
		if p.Label != "" {
			line += p.Label + " "
		}
		if style, ok := p.Format["style"]; ok {
			line += fmt.Sprintf("<%s>", style)
		}
		for _, r := range p.Runs {
			keys := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Format)), func(key string) bool { return r.Format[key] == false })
			line += string(words[at:r.From-p.From]) + "{" + strings.Join(keys, ",") + "|" + string(words[r.From-p.From:r.To-p.From]) + "}"
			at = r.To - p.From
		}
		lines = append(lines, line+string(words[at:]))
	}
	return strings.TrimSuffix(strings.Join(lines, "\n"), "\n")
}

var (
	bold   = op{Op: "format", Set: look{"bold": true}}
	unbold = op{Op: "format", Set: look{"bold": nil}}
)

func level(n float64) op { return op{Op: "paragraph", Set: look{"list": "legal", "level": n}} }

func TestConcurrentFormatsOfDifferentPropertiesBothHold(t *testing.T) {
	s := begin(t, "The Buyer shall pay\n")
	s.do(0, "The Buyer", bold)
	s.do(1, "Buyer shall", op{Op: "format", Set: look{"italic": true}})
	s.do(2, "shall pay", bold)
	s.want("{bold|The }{bold,italic|Buyer}{italic| }{bold,italic|shall}{bold| pay}")
}

func TestTheCausallyLaterChangeWins(t *testing.T) {
	s := begin(t, "The Buyer shall pay\n")
	for i := range 20 { // whatever the hashes of the IDs are
		s.do(mesh.Site(i%3), "Buyer shall", bold)
		s.do(mesh.Site(i%3), "pay", op{Op: "paragraph", Set: look{"style": "Title"}})
		s.want("<Title>The {bold|Buyer shall} pay")
		s.do(mesh.Site((i+1)%3), "shall", unbold)
		s.do(mesh.Site((i+2)%3), "pay", op{Op: "paragraph", Set: look{"style": nil}})
		s.want("The {bold|Buyer }shall pay")
	}
}

func TestPlainEditsKeepTheFormattingAroundThem(t *testing.T) {
	start := func() story {
		s := begin(t, "The Buyer pays\nSeller\n")
		s.do(0, "Buyer", bold)
		s.do(0, "Seller", bold)
		return s
	}
	s := start()
	s.replace(0, "Buyer", "Purchaser")
	s.want("The {bold|Purchaser} pays", "{bold|Seller}")
	s.Age(0)
	s.replace(0, "Purchaser", "Lessee")
	s.replace(0, "pays", "owes")
	s.want("The {bold|Lessee} owes", "{bold|Seller}")

	s = start()
	s.replace(0, " pays", " owes")
	s.replace(0, "The ", "A ")
	s.want("A {bold|Buyer} owes", "{bold|Seller}")

	s = start()
	s.insertAfter(0, "The ", "first ")
	s.insertAfter(0, "Buyer", "s")
	s.insertAfter(0, "pays\n", "A ")
	s.want("The first {bold|Buyers} pays", "{bold|A Seller}")

	s = start()
	s.replace(0, "The Buyer", "He")
	s.insertAfter(0, "Sel", "\n")
	s.want("He pays", "{bold|Sel}", "{bold|ler}")
}

func TestSplitsAndJoins(t *testing.T) {
	s := begin(t, "intro\nmore\nPrice\nPay now. Pay later.\nTerm\n")
	s.do(0, "Price", level(0))
	s.do(0, "Pay now", level(1))
	s.do(0, "Term", level(0))
	s.want("intro", "more", "1. Price", "1.1 Pay now. Pay later.", "2. Term")

	s.insertAfter(1, "Pay now.", "\n")
	s.insertAfter(2, "Price", "\nTax")
	s.want("intro", "more", "1. Price", "2. Tax", "2.1 Pay now.", "2.2  Pay later.", "3. Term")

	// The half that had the mark goes, and the other half still has its properties.
	s.replace(0, " Pay later.\n", "")
	s.replace(1, "more\n", "")
	s.want("intro", "1. Price", "2. Tax", "2.1 Pay now.", "3. Term")

	// So it does when an edit of structure has cleared the dead marks away.
	s.do(0, "Tax", level(1))
	s.replace(1, "Term\n", "Notice\n")
	s.want("intro", "1. Price", "1.1 Tax", "1.2 Pay now.", "2. Notice")
}

func TestTables(t *testing.T) {
	start := func() story {
		s := begin(t, "a\nb\nc\nd\nend\n")
		s.do(0, "a\nb\nc\nd\n", op{Op: "make_table", Columns: 2})
		s.want("[0+1]a", "[1+1]b", "[0+1]c", "[1+1]d", "end")
		return s
	}
	s := start()
	s.do(0, "a", op{Op: "insert_column", After: true})
	s.do(1, "d", op{Op: "insert_row", After: true})
	s.want("[0+1]a", "[1+1]", "[2+1]b", "[0+1]c", "[1+1]", "[2+1]d", "[0+2]", "[2+1]", "end")

	s = start()
	s.do(0, "a", op{Op: "delete_column"})
	s.insertAfter(1, "b", "\nb2")
	s.want("[0+1]b", "[0+1]b2", "[0+1]d", "end")

	s = start()
	s.do(0, "a", op{Op: "merge_cells"})
	s.want("[0+2]a", "[0+2]b", "[0+1]c", "[1+1]d", "end")
	s.do(0, "c", op{Op: "delete_row"})
	s.want("[0+1]a", "[0+1]b", "end")
	s.do(0, "a", op{Op: "delete_table"})
	s.Patch(0, 0, 0, "first\n")
	s.want("first", "end")
}

func TestRefusals(t *testing.T) {
	s := begin(t, "a\nb\nc")
	for _, c := range []struct {
		op   op
		code problem.Code
	}{
		{op{Op: "dance"}, problem.BadRequest},
		{op{Op: "format", To: 1, Set: look{"bold": "yes"}}, problem.BadRequest},
		{op{Op: "format", To: 1, Set: look{"xml": "<w:b/>"}}, problem.BadRequest},
		{op{Op: "format", To: 6, Set: look{"bold": true}}, problem.OutOfRange},
		{op{Op: "paragraph", Set: look{"level": 9.0}}, problem.BadRequest},
		{op{Op: "paragraph", Set: look{"list": "7"}}, problem.BadRequest},
		{op{Op: "make_table", To: 4, Columns: 3}, problem.BadRequest},
		{op{Op: "make_table", To: 5, Columns: 3}, problem.OutOfRange},
		{op{Op: "insert_row"}, problem.OutOfRange},
		{op{Op: "remove_object", ID: "1"}, problem.OutOfRange},
	} {
		if err := s.Request(0, nil, c.op); !problem.Has(err, c.code) {
			t.Errorf("%+v: %v, want %s", c.op, err, c.code)
		}
	}
}

func TestRandomEditsConvergeOnValidTables(t *testing.T) {
	t.Run("anywhere", func(t *testing.T) { wantValidTablesAfter(t, (*sites).Storm) })
	t.Run("in tables", func(t *testing.T) { wantValidTablesAfter(t, (*sites).TableStorm) })
}

func wantValidTablesAfter(t *testing.T, storm func(*sites, *rand.Rand, int)) {
	for seed := range uint64(*seeds) {
		s := start(strings.Repeat("The Buyer shall pay.\n", 8))
		storm(s, rand.New(rand.NewPCG(seed, 1)), 200)
		view := s.Open(0).View(0, 1<<30, 5000)
		if err := checkGrids(view); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for site := range mesh.Site(mesh.Sites) {
			if s.Age(site); !reflect.DeepEqual(s.Open(site).View(0, 1<<30, 5000), view) {
				t.Fatalf("seed %d: site %d differs", seed, site)
			}
		}
	}
}

func TestTheStartOfATextHasTheLabelsOfTheWhole(t *testing.T) {
	labelled, shortened := 0, 0
	for seed := range uint64(*seeds) {
		s := start(strings.Repeat("The Buyer shall pay.\n", 8))
		s.Storm(rand.New(rand.NewPCG(seed, 0)), 200)
		version := s.Sheet(0)
		whole := read.Open(version)
		for i, p := range whole.Paragraphs() {
			for _, offset := range []int{p.From, p.To} {
				start := read.OpenUpTo(version, offset)
				for _, before := range whole.Paragraphs()[:i+1] {
					got, _ := start.Heading(before.From)
					want, _ := whole.Heading(before.From)
					if got != want || start.Label(before.To) != whole.Label(before.To) {
						t.Fatalf("seed %d: opened up to %d, the paragraph at %d is %+v and not %+v", seed, offset, before.From, got, want)
					}
				}
				if len(start.Paragraphs()) < len(whole.Paragraphs()) {
					shortened++
				}
			}
			if whole.Label(p.From) != "" {
				labelled++
			}
		}
	}
	if labelled == 0 || shortened == 0 {
		t.Fatalf("%d paragraphs had labels, and %d texts were shortened", labelled, shortened)
	}
}

// checkGrids wants each row's cells to lie side by side, and to fill their table.
func checkGrids(v read.View) error {
	var before []grid.CellView
	for _, p := range v.Paragraphs {
		shared := 0
		for shared < min(len(before), len(p.Cells)) && before[shared] == p.Cells[shared] {
			shared++
		}
		sameRow := shared < min(len(before), len(p.Cells)) && before[shared].Table == p.Cells[shared].Table && before[shared].Row == p.Cells[shared].Row
		for i := shared; i < len(before); i++ {
			if c := before[i]; !(i == shared && sameRow) && c.Column+c.ColumnSpan != len(v.Tables[c.Table].Widths) {
				return fmt.Errorf("a row stops short, before %d", p.From)
			}
		}
		for i := shared; i < len(p.Cells); i++ {
			column := 0
			if i == shared && sameRow {
				column = before[i].Column + before[i].ColumnSpan
			}
			if c := p.Cells[i]; c.Column != column || c.ColumnSpan < 1 {
				return fmt.Errorf("the cell at %d is misplaced", p.From)
			}
		}
		before = p.Cells
	}
	return nil
}

// Each layer here lies within the one before, so all are of use, and each covers nearly every stretch.
func BenchmarkNestedLayers(b *testing.B) {
	const layers = 10_000
	s := start(strings.Repeat("x", 2*layers))
	var operations []op
	for i := range layers {
		operations = append(operations, op{Op: "format", From: i, To: 2*layers - i, Set: look{"bold": i%2 == 0}})
	}
	s.Request(0, nil, operations...)
	for b.Loop() {
		s.Open(0).View(0, 2*layers, 1)
	}
}
