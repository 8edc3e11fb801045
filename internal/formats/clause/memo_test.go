package clause

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestAQuotationHasTheSamePlacesAfterAnySearch(t *testing.T) {
	random, memo, narrowed := rand.New(rand.NewPCG(1, 2)), NewMemo(), 0
	some := func(n int) (words string) {
		for range 1 + random.IntN(n) {
			words += []string{"a", "a", "A", "é", "\n", "\r\n", "’", "'"}[random.IntN(8)]
		}
		return words
	}
	for range 400 {
		words := some(3)
		if random.IntN(4) == 0 {
			words = strings.Repeat(words, 40)
		}
		filler := strings.Repeat("-", 200)
		source, d := Source{Version: filler + some(9) + words + words[:strings.LastIndexAny(words, "aA\r")+1] + filler + some(9) + filler}, text.New()
		d.Apply(&text.Edit{Patches: []text.Patch{{Insert: source.Version}}})
		length := d.Len(d.Version())
		ask := func(q Question) Answer {
			a, _ := Ask(d.Freeze().Reader(d.Version()), nil, q, func() error { return nil })
			return a
		}
		anyRange := func() Question {
			return Question{From: random.IntN(4) / 3 * random.IntN(length), To: length - random.IntN(4)/3*random.IntN(length)}
		}
		for range 4 {
			search := anyRange()
			search.Search = &SearchQuery{Words: words, MatchCase: random.IntN(2) == 0, Limit: 1 + random.IntN(9)}
			memo.Note(source, length, search, ask(search))
			for _, quoted := range []string{words, strings.ToUpper(words), strings.ToLower(words)} {
				q := anyRange()
				q.Quotation = quoted
				narrow := memo.Narrow(source, q)
				if got, want := ask(narrow), ask(q); !reflect.DeepEqual(got, want) {
					t.Fatalf("in %q, %+v gives %+v, and %+v gives %+v", source.Version, narrow, got.Places, q, want.Places)
				}
				if narrow != q {
					narrowed++
				}
			}
		}
	}
	if narrowed < 1000 {
		t.Errorf("only %d questions were narrowed", narrowed)
	}
}
