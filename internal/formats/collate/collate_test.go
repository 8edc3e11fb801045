package collate

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func textOf(words string) Text {
	t := Text{Words: words}
	for line := range strings.Lines(words) {
		from := run{all: t.Blocks}.span().To
		t.Blocks = append(t.Blocks, Block{Span: Span{from, from + len(line)}})
	}
	return t
}

func edited(r *rand.Rand, words string) string {
	tokens := strings.SplitAfter(strings.TrimSuffix(words, "\n"), " ")
	for range r.IntN(12) {
		at := r.IntN(len(tokens) + 1)
		added := []string{"the ", "Buyer ", "pays ", "é😀 ", "30, ", "\n", "\n\n"}
		tokens = slices.Replace(tokens, at, min(len(tokens), at+r.IntN(3)), added[r.IntN(len(added))], added[r.IntN(len(added))])
	}
	return strings.Join(tokens, "") + "\n"
}

func TestHunksLeadFromOneTextToTheOtherAndCompose(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		a := edited(r, edited(r, edited(r, "")))
		b := edited(r, a)
		c := edited(r, b)
		both := Compose(Compare(textOf(a), textOf(b)), Compare(textOf(b), textOf(c)))
		if Apply(a, c, Span{0, len(a)}, both) != c || Apply(c, a, Span{0, len(c)}, Invert(both)) != a {
			t.Fatalf("seed %d: %v do not lead from %q to %q", seed, both, a, c)
		}
		for kept := range Kept(both, len(a)) {
			if kept.Old.Of(a) != kept.New.Of(c) || Follow(both, kept.Old.From) != kept.New.From {
				t.Fatalf("seed %d: %v is not kept", seed, kept)
			}
		}
	}
}

func TestHunksAreWhatAPersonWouldMark(t *testing.T) {
	for _, c := range []struct {
		old, new, marked string
		fixed            []Span
	}{
		{"Pay in thirty (30) days.\n", "Pay in sixty (60) days.\n", "thirty (30)→sixty (60);", nil},
		{"The Buyer pays now. The Seller delivers the goods.\n", "The Buyer pays now.\nThe Seller delivers the goods.\n", " →\n;", nil},
		{"Lot 7 is due in 30 days from today.\n", "Lot 6 is due in 45 days from today.\nLot 7 is due in 45 days from today.\n", "→Lot 6 is due in 45 days from today.\n;30→45;", nil},
		{"two months\n", "two years\n", "month→year;", []Span{{8, 9}}},
	} {
		marked := ""
		for _, h := range Compare(textOf(c.old), textOf(c.new), c.fixed...) {
			marked += h.Old.Of(c.old) + "→" + h.New.Of(c.new) + ";"
		}
		if marked != c.marked {
			t.Errorf("got %q, want %q", marked, c.marked)
		}
	}
}

func TestAnInsertionReachesOverTheWordsThatItRepeats(t *testing.T) {
	old, new := "a very good day\n", "a very very good day\n"
	reaches := Reaches(old, new, Compare(textOf(old), textOf(new)))
	if !Meets(reaches, Span{2, 2}) || !Meets(reaches, Span{7, 7}) || Meets(reaches, Span{12, 15}) {
		t.Errorf("it reaches over %v", reaches)
	}
}
