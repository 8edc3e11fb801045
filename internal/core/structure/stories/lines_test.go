package stories

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestCellsThatAreGivenEachOthersValuesStayCells(t *testing.T) {
	values := []string{"", "10", "20", "30", "40", "Yes"}
	for seed := range uint64(30 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 5))
		cells := []string{"Roof", "", "", "Walls", "", "", "Drains", "", ""}
		fill := func(n int) string {
			for range n {
				cells[3*r.IntN(3)+1+r.IntN(2)] = values[r.IntN(len(values))]
			}
			return strings.Join(cells, "\n")
		}
		table := fill(20)
		s := begin(t, "Who pays what\n"+table+"\nAll sums are net\nEnd\n")
		s.do(0, table+"\n", op{Op: "make_table", Columns: 3})
		top, end := "Who pays what", "All sums are net"
		switch changed := fill(1 + r.IntN(4)); r.IntN(3) {
		case 0:
			s.replace(0, table, changed)
		case 1:
			s.replace(0, table+"\n", changed+"\n")
		case 2:
			s.replace(0, top+"\n"+table+"\n"+end+"\n", top+" now\n"+changed+"\n"+end+" now\n")
			top, end = top+" now", end+" now"
		}
		for i := range cells {
			cells[i] = []string{"[0+1]", "[1+1]", "[2+1]"}[i%3] + cells[i]
		}
		s.want(top, strings.Join(cells, "\n"), end, "End")
	}
}

func TestLinesThatMoveAroundATableLeaveItWhole(t *testing.T) {
	for rewritten, want := range map[string]string{
		"Top\nNet\na\nb\nc\nd\n": "Top Net [0+1]a [1+1]b [0+1]c [1+1]d",
		"Net\nTop\na\nb\nc\nd\n": "Net Top [0+1]a [1+1]b [0+1]c [1+1]d",
		"a\nb\nc\nd\nTop\nNet\n": "[0+1]a [1+1]b [0+1]c [1+1]d Top Net",
		"a\nb\nc\nd\nNet\nNew\n": "[0+1]a [1+1]b [0+1]c [1+1]d Net New",
		"Top\nc\nd\na\nb\nNet\n": "Top [0+1]c [1+1]d [0+1]a [1+1]b Net",
		"Top\nb\na\nd\nc\nNet\n": "Top [0+1]b [1+1]a [0+1]d [1+1]c Net",
		"Top\na\nb\nNet\nc\nd\n": "Top [0+1]a [1+1]b [1+1]Net [0+1]c [1+1]d",
	} {
		s := begin(t, "Top\na\nb\nc\nd\nNet\nEnd\n")
		s.do(0, "a\nb\nc\nd\n", op{Op: "make_table", Columns: 2})
		s.replace(0, "Top\na\nb\nc\nd\nNet\n", rewritten)
		s.want(append(strings.Fields(want), "End")...)
	}
	s := begin(t, "Top\na\nb\nNet\nEnd\n")
	s.do(0, "a\nb\n", op{Op: "make_table", Columns: 2})
	s.replace(0, "a\nb\nNet\n", "Net\na\nb\n")
	s.want("Top", "Net", "[0+1]a", "[1+1]b", "End")
}

func TestSentencesAboveATableThatLosesARowStayAboveIt(t *testing.T) {
	s := begin(t, "Top\na\nb\nc\nd\ne\nf\nNet\nEnd\n")
	s.do(0, "a\nb\nc\nd\ne\nf\n", op{Op: "make_table", Columns: 2})
	s.replace(0, "Top\na\nb\nc\nd\ne\nf\nNet\n", "Top\nOne\nTwo\na\nb\ne\nf\nNet\n")
	s.want("Top", "One", "Two", "[0+1]a", "[1+1]b", "[0+1]e", "[1+1]f", "Net", "End")
}

// stylesOf gives each paragraph's words and its style, but for the last.
func stylesOf(s story) (styles string) {
	all := s.Open(0).View(0, 1<<30, 1000).Paragraphs
	for _, p := range all[:len(all)-1] {
		styles += p.Text + p.Format["style"].(string)
	}
	return styles
}

func TestClausesThatOnePatchReordersKeepTheirProperties(t *testing.T) {
	for seed := range uint64(10 * *seeds) {
		r, s := rand.New(rand.NewPCG(seed, 6)), story{t, importOf([][]string{{"A"}, {"B"}, {"C"}, {"D"}, {"E"}, {"F"}})}
		for range 3 {
			old, new, want := s.Text(0)[:10], "", ""
			for _, i := range r.Perm(5) {
				new, want = new+"ABCDE"[i:i+1]+"\n", want+"ABCDE"[i:i+1]+"01234"[i:i+1]
			}
			if s.replace(0, old, new); stylesOf(s) != want+"F5" {
				t.Fatalf("after %q became %q, the styles are %s", old, new, stylesOf(s))
			}
		}
	}
}

func TestClausesKeepTheirPropertiesThoughThePatchThatReordersThemLeavesTheLastEnd(t *testing.T) {
	for seed := range uint64(10 * *seeds) {
		r, s := rand.New(rand.NewPCG(seed, 7)), story{t, importOf([][]string{{"A"}, {"B"}, {"C"}, {"D"}, {"E"}, {"F"}})}
		for range 3 {
			old, new, want := s.Text(0)[:9], "", ""
			for _, i := range r.Perm(5) {
				new, want = new+"ABCDE"[i:i+1]+"\n", want+"ABCDE"[i:i+1]+"01234"[i:i+1]
			}
			if s.replace(0, old, new[:9]); stylesOf(s) != want+"F5" {
				t.Fatalf("after %q became %q, the styles are %s", old, new[:9], stylesOf(s))
			}
		}
	}
}

func TestATableStaysWholeWhenALinePassesItAndThePatchLeavesTheLastEnd(t *testing.T) {
	for _, c := range [][3]string{
		{"a\nb\nNet", "Net\na\nb", "Top Net [0+1]a [1+1]b End"},
		{"Top\na\nb", "a\nb\nTop", "[0+1]a [1+1]b Top Net End"},
		{"a\nb", "b\na", "Top [0+1]b [1+1]a Net End"},
	} {
		s := begin(t, "Top\na\nb\nNet\nEnd\n")
		s.do(0, "a\nb\n", op{Op: "make_table", Columns: 2})
		s.replace(0, c[0], c[1])
		s.want(strings.Fields(c[2])...)
	}
}
