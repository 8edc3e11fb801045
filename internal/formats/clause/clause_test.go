package clause

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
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

// version is one version of a real document.
type version struct {
	doc *text.Doc
	at  mesh.Vector
}

func written(s string) version {
	d := text.New()
	d.Apply(&text.Edit{Patches: []text.Patch{{Insert: s}}})
	return version{d, d.Version()}
}

func (v version) ask(q Question) Answer {
	f := v.doc.FreezeFor(v.at)
	defer f.Release()
	answer, err := Ask(f.Reader(v.at), nil, q, func() error { return nil })
	if err != nil {
		panic(err)
	}
	return answer
}

func (v version) outline(from, to, depth, limit int) ([]Heading, int) {
	page := v.ask(Question{From: from, To: to, Outline: &OutlineQuery{depth, limit}}).Outline
	return page.Headings, page.Next
}

func (v version) search(q SearchQuery) Found {
	return v.ask(Question{To: math.MaxInt, Search: &q}).Found
}

func TestOutline(t *testing.T) {
	text := []rune(sample)
	var got []string
	headings, _ := written(sample).outline(0, math.MaxInt, 9, 100)
	for _, h := range headings {
		lines := strings.Count(strings.TrimSuffix(string(text[h.From:h.To]), "\n"), "\n") + 1
		got = append(got, fmt.Sprintf("%d %s: %d lines", h.Level, h.Title, lines))
	}
	want := []string{"1 Sale: 8 lines", "2 1. Parties: 5 lines", "3 1.1. Zoë: 3 lines", "3 1.2 Buyer: 1 lines", "2 Annex: 2 lines", "3 7. Last: 1 lines"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}

	page, next := written(sample).outline(headings[1].From, math.MaxInt, 2, 1)
	if !slices.Equal(page, headings[1:2]) || next != headings[4].From {
		t.Errorf("a page of one at depth 2: %v, then %d", page, next)
	}
}

func TestATableOfContentsIsNotInTheOutline(t *testing.T) {
	headings, _ := written("1. Rent\t1\n1.1 Review\t12\r\n1. Rent\n1.1 Review in 2030\n").outline(0, math.MaxInt, 9, 100)
	if len(headings) != 2 || headings[0].Title != "1. Rent" || headings[1].Title != "1.1 Review in 2030" {
		t.Errorf("got %v", headings)
	}
}

func TestSearchIgnoresCaseBeyondASCII(t *testing.T) {
	found := written("İ K ZOË ΟΔΟΣ zoë οδος").search(SearchQuery{Words: "Zoë Οδοσ", Limit: 9})
	if want := []Match{{From: 4, To: 12, Text: "ZOË ΟΔΟΣ"}, {From: 13, To: 21, Text: "zoë οδος"}}; !slices.Equal(found.Matches, want) {
		t.Errorf("got %v", found.Matches)
	}
}

func TestMatchesAreNamedForTheirSections(t *testing.T) {
	var got []string
	for _, m := range written(sample).search(SearchQuery{Words: "a", Limit: 99}).Matches {
		got = append(got, m.Heading)
	}
	if want := []string{"", "Sale", "1. Parties", "1.1. Zoë", "Annex", "7. Last"}; !slices.Equal(slices.Compact(got), want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestEveryPageAgreesWithTheWholeOutline(t *testing.T) {
	text := written(sample)
	all, _ := text.outline(0, math.MaxInt, 9, 100)
	for from := range len(sample) {
		for to := from; to < len(sample); to++ {
			for depth := 1; depth <= 3; depth++ {
				want := slices.DeleteFunc(slices.Clone(all), func(h Heading) bool { return h.From < from || h.From >= to || h.Level > depth })
				wantNext := 0
				if len(want) > 2 {
					want, wantNext = want[:2], want[2].From
				}
				if got, next := text.outline(from, to, depth, 2); !slices.Equal(got, want) || next != wantNext {
					t.Fatalf("from %d to %d at depth %d: %v then %d, want %v then %d", from, to, depth, got, next, want, wantNext)
				}
			}
		}
	}
}

func TestMemoryDoesNotGrowWithTheHeadings(t *testing.T) {
	text := written(strings.Repeat("# \n", 1<<20) + "needle")
	text.search(SearchQuery{Words: "needle", Limit: 1}) // The first search builds the summaries.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	text.outline(0, math.MaxInt, 9, 1)
	text.search(SearchQuery{Words: "needle", MatchCase: true, Limit: 1})
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 1<<20 {
		t.Errorf("one heading and one match of a 3 MB text allocated %d bytes", allocated)
	}
}

func TestOnlyHeavyQuestionsWaitAndARefusalEndsThem(t *testing.T) {
	v := written(strings.Repeat("1.1 The Buyer shall pay.\n", 40_000) + "a needle in the hay")
	v.search(SearchQuery{Words: "a needle", Limit: 1})
	refused := errors.New("refused")
	for words, want := range map[string]error{"needle in the hay": nil, "the buyer": refused} {
		calls := 0
		question := Question{To: math.MaxInt, Search: &SearchQuery{Words: words, Limit: 1}}
		_, err := Ask(v.doc.Freeze().Reader(v.at), nil, question, func() error { calls++; return refused })
		if err != want || calls > 1 {
			t.Errorf("%q: %v after %d calls", words, err, calls)
		}
	}
}

func TestAShortTextWithAMatchAtEveryCharacterIsHeavy(t *testing.T) {
	v, refused := written(strings.Repeat("a", 100_000)), errors.New("refused")
	question := Question{To: math.MaxInt, Search: &SearchQuery{Words: "a", Limit: 1}}
	if _, err := Ask(v.doc.Freeze().Reader(v.at), nil, question, func() error { return refused }); err != refused {
		t.Errorf("it took no turn: %v", err)
	}
}

func TestALineEndThatLiesInTwoLeavesIsOne(t *testing.T) {
	for shift := range 3 {
		s := strings.Repeat("x", shift) + strings.Repeat("a\r\n", 5000)
		for _, words := range []string{"\n", "\na", "a\n", "a\r\na"} {
			q := Question{To: len(s), Search: &SearchQuery{Words: words, Limit: 10_000}}
			if got, want := written(s).ask(q), oracle(s).answer(q); !reflect.DeepEqual(got, want) {
				t.Errorf("%q has %d matches, want %d, or they differ", words, got.Found.Total, want.Found.Total)
			}
		}
	}
}
