package stories

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAFormatDoesNotSpreadToTheNextReplacement(t *testing.T) {
	for _, c := range []struct {
		edits [][2]string
		want  string
	}{
		{[][2]string{{"Buyer", "Tenant"}, {" pays", " shall pay"}}, "The {bold|Tenant} shall pay"},
		{[][2]string{{" pays", " owes"}, {"Buyer", "Tenant"}, {" owes", " lends"}, {"Tenant", "Bank"}}, "The {bold|Bank} lends"},
		{[][2]string{{"Buyer", ""}, {" pays", "rent"}}, "The rent"},
		{[][2]string{{"The ", "A "}, {"Buyer", "Tenant"}}, "A {bold|Tenant} pays"},
	} {
		s := begin(t, "The Buyer pays\n")
		s.do(0, "Buyer", bold)
		for _, edit := range c.edits {
			s.replace(0, edit[0], edit[1])
			s.Age(0)
		}
		s.want(c.want)
	}
}

// looksOf has each character's font, and for a \n its paragraph's style.
func looksOf(s *sites) (looks []any) {
	for _, p := range s.Open(0).View(0, 1<<30, 1000).Paragraphs {
		looks = append(looks, make([]any, p.To-p.From)...)
		for _, r := range p.Runs {
			for at := r.From; at < r.To; at++ {
				looks[at] = r.Format["font"]
			}
		}
		looks = append(looks, p.Format["style"])
	}
	return looks
}

// The model gives each new character the look that docs/structure.md promises it.
func TestReplacementsKeepTheirLooksHoweverManyFollow(t *testing.T) {
	for seed := range uint64(10 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 3))
		s := importOf(slices.Repeat([][]string{{"aa", "bb", "cc"}}, 6))
		_ = s.Request(0, nil, op{Op: "format", From: 3, To: 11, Set: look{"font": "layer"}})
		model, letter := looksOf(s), '一'
		for range 60 {
			all := s.Open(0).Paragraphs()
			first := r.IntN(len(all) - 1)
			from, to, words, looks := all[first].From, 0, "", []any(nil)
			write := func(like int) {
				n := 1 + r.IntN(4)
				letter++
				words, looks = words+strings.Repeat(string(letter), n), append(looks, slices.Repeat([]any{model[like]}, n)...)
			}
			if r.IntN(8) > 0 {
				from += r.IntN(all[first].To - from)
				to = min(all[first].To, from+1+r.IntN(3))
				write(from)
			} else {
				for _, p := range all[first:min(len(all)-1, first+1+r.IntN(3))] {
					write(p.From)
					to, words, looks = p.To+1, words+"\n", append(looks, model[p.To])
				}
			}
			before := s.Text(0)
			s.Patch(0, from, to-from, words)
			if r.IntN(10) == 0 {
				s.Age(0)
			}
			if model = slices.Replace(model, from, to, looks...); !slices.Equal(looksOf(s), model) {
				t.Fatalf("seed %d: %q became %q, with\n%v, not\n%v", seed, before, s.Text(0), looksOf(s), model)
			}
		}
	}
}

func TestRewrittenParagraphsTakeThePropertiesOfThoseWithTheSameWords(t *testing.T) {
	for rewritten, want := range map[string]string{
		"A\nnew\nB\nC\n": "<0>{font|A} <0>{font|new} <1>{font|B} <2>{font|C}",
		"A\nC\n":         "<0>{font|A} <2>{font|C}",
		"B\nX\nY\n":      "<1>{font|B} <2>{font|X} <2>{font|Y}",
		"X\n":            "<0>{font|X}",
	} {
		s := story{t, importOf([][]string{{"A"}, {"B"}, {"C"}, {"End"}})}
		s.replace(0, "A\nB\nC\n", rewritten)
		s.want(append(strings.Fields(want), "<3>{font|End}")...)
	}
}

func TestRewritingARowKeepsItsCells(t *testing.T) {
	s := begin(t, "a\nb\nc\nd\nend\n")
	s.do(0, "a\nb\nc\nd\n", op{Op: "make_table", Columns: 2})
	s.replace(0, "a\nb\n", "w\nx\n")
	s.replace(0, "c\nd", "y\nz")
	s.want("[0+1]w", "[1+1]x", "[0+1]y", "[1+1]z", "end")
}

func TestWordsTypedAtTheEdgeOfAFormatKeepTheirLook(t *testing.T) {
	s := begin(t, "The Buyer pays\n")
	s.do(0, "Buyer", bold)
	s.replace(0, "B", "")
	s.insertAfter(0, "The ", "Sub")
	s.want("The Sub{bold|uyer} pays")
	s.insertAfter(0, "Sub", "\n")
	s.want("The Sub", "{bold|uyer} pays")

	s = begin(t, "The Buyer pays\n")
	s.do(0, "Buyer", bold)
	s.insertAfter(0, "Buyer", "Sub")
	s.replace(0, " p", "")
	s.want("The {bold|BuyerSub}ays")
}
