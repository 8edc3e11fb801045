package clause

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

const sample = `Preamble 😀
# Sale
1. Parties
  1.1. Zoë
2004 was a year, and 3.. is not a number.
#hashtag
1.2 Buyer
## Annex
7. Last`

func TestOutline(t *testing.T) {
	text := []rune(sample)
	var got []string
	headings, _ := New(sample).Outline(0, math.MaxInt, 9, 100)
	for _, h := range headings {
		lines := strings.Count(strings.TrimSuffix(string(text[h.From:h.To]), "\n"), "\n") + 1
		got = append(got, fmt.Sprintf("%d %s: %d lines", h.Level, h.Title, lines))
	}
	want := []string{"1 Sale: 8 lines", "2 1. Parties: 5 lines", "3 1.1. Zoë: 3 lines", "3 1.2 Buyer: 1 lines", "2 Annex: 2 lines", "3 7. Last: 1 lines"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}

	page, next := New(sample).Outline(headings[1].From, math.MaxInt, 2, 1)
	if !slices.Equal(page, headings[1:2]) || next != headings[4].From {
		t.Errorf("a page of one at depth 2: %v, then %d", page, next)
	}
}

func TestSearchIgnoresCaseBeyondASCII(t *testing.T) {
	found := New("İ K ZOË ΟΔΟΣ zoë οδος").Search(Query{Words: "Zoë Οδοσ", To: math.MaxInt, Limit: 9})
	if want := []Match{{From: 4, To: 12, Text: "ZOË ΟΔΟΣ"}, {From: 13, To: 21, Text: "zoë οδος"}}; !slices.Equal(found.Matches, want) {
		t.Errorf("got %v", found.Matches)
	}
}

// places is the plain form of a search, in which matches may overlap.
func places(text, words []rune) (at []int) {
	for i := range len(text) - len(words) + 1 {
		if slices.Equal(text[i:i+len(words)], words) {
			at = append(at, i)
		}
	}
	return at
}

func FuzzAgainstRunes(f *testing.F) {
	f.Add(sample, "e", uint16(3), uint16(90))
	f.Add("aaa", "aa", uint16(0), uint16(9))
	f.Add(strings.Repeat("é😀a", 900)+"needle"+strings.Repeat("€", 700), "needle", uint16(1025), uint16(9000))
	f.Fuzz(func(t *testing.T, s, words string, a, b uint16) {
		if words == "" || !utf8.ValidString(s) || !utf8.ValidString(words) {
			return
		}
		text, runes, size := New(s), []rune(s), utf8.RuneCountInString(words)
		from, to := min(int(min(a, b)), len(runes)), min(int(max(a, b)), len(runes))
		all := places(runes[from:to], []rune(words))

		var want, got []int
		for _, at := range all {
			if len(want) == 0 || from+at >= want[len(want)-1]+size {
				want = append(want, from+at)
			}
		}
		for q := (Query{Words: words, MatchCase: true, From: int(min(a, b)), To: int(max(a, b)), Limit: 2, Context: 3}); ; {
			found := text.Search(q)
			if found.Total != len(want)-len(got) {
				t.Fatalf("total %d after %d of %d", found.Total, len(got), len(want))
			}
			for _, m := range found.Matches {
				got = append(got, m.From)
				if around := string(runes[max(0, m.From-3):min(len(runes), m.To+3)]); m.Before+words+m.After != around {
					t.Fatalf("match %+v in %q", m, around)
				}
			}
			if q.From = found.Next; q.From == 0 {
				break
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("found at %v, want %v", got, want)
		}
		for _, m := range text.Search(Query{Words: words, To: math.MaxInt, Limit: 9}).Matches {
			if m.Text != string(runes[m.From:m.To]) || m.To-m.From != size {
				t.Fatalf("match without case: %+v", m)
			}
		}

		at, err := Locate(words, string(runes[from:to]), from)
		_, ambiguous := errors.AsType[*AmbiguousError](err)
		if ambiguous != (len(all) > 1) || (err == nil) != (len(all) == 1) || err == nil && at != from+all[0] {
			t.Fatalf("located at %d, %v; the places are %v", at, err, all)
		}
	})
}

func BenchmarkContract(b *testing.B) {
	contract := strings.Repeat("12.3 Governing Law\n"+strings.Repeat("The Buyer shall pay Zoë’s costs within thirty days of each written notice. ", 13)+"\n", 3000)
	query := Query{Words: "governing law", To: math.MaxInt, Limit: 10, Context: 60}
	b.Run("index and search", func(b *testing.B) {
		for b.Loop() {
			New(contract).Search(query)
		}
	})
	b.Run("search again", func(b *testing.B) {
		text := New(contract)
		text.Search(query)
		for b.Loop() {
			text.Search(query)
		}
	})
}

func TestMatchesAreNamedForTheirSections(t *testing.T) {
	var got []string
	for _, m := range New(sample).Search(Query{Words: "a", To: math.MaxInt, Limit: 99}).Matches {
		got = append(got, m.Heading)
	}
	if want := []string{"", "Sale", "1. Parties", "1.1. Zoë", "Annex", "7. Last"}; !slices.Equal(slices.Compact(got), want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestEveryPageAgreesWithTheWholeOutline(t *testing.T) {
	text := New(sample)
	all, _ := text.Outline(0, math.MaxInt, 9, 100)
	for from := range len(sample) {
		for to := from; to < len(sample); to++ {
			for depth := 1; depth <= 3; depth++ {
				want := slices.DeleteFunc(slices.Clone(all), func(h Heading) bool { return h.From < from || h.From >= to || h.Level > depth })
				wantNext := 0
				if len(want) > 2 {
					want, wantNext = want[:2], want[2].From
				}
				if got, next := text.Outline(from, to, depth, 2); !slices.Equal(got, want) || next != wantNext {
					t.Fatalf("from %d to %d at depth %d: %v then %d, want %v then %d", from, to, depth, got, next, want, wantNext)
				}
			}
		}
	}
}

func TestMemoryDoesNotGrowWithTheHeadings(t *testing.T) {
	text := New(strings.Repeat("# \n", 1<<20) + "needle")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	text.Outline(0, math.MaxInt, 9, 1)
	text.Search(Query{Words: "needle", MatchCase: true, To: math.MaxInt, Limit: 1})
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 1<<20 {
		t.Errorf("one heading and one match of a 3 MB text allocated %d bytes", allocated)
	}
}
