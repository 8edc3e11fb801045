package spend

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// pageOfThreeNodes deals a ledger out unevenly. One of the nodes is out of time after every day.
func pageOfThreeNodes(q Query, ledger Ledger) Page {
	var pages []Page
	for node, within := range []time.Duration{0, -1, 0} {
		q.Within = within
		page, _ := q.Page(func(day time.Time, docs *Documents, visit func(Key, Charges)) error {
			dealt := 0
			return ledger(day, docs, func(key Key, charges Charges) {
				if dealt++; min(dealt%100, 2) == node {
					visit(key, charges)
				}
			})
		})
		pages = append(pages, page)
	}
	merged, _ := q.Merge(pages)
	return merged
}

func TestPagesOfAnySizeAddUpToTheSameRows(t *testing.T) {
	days := []time.Time{time.Unix(0, 0).UTC(), time.Unix(60, 0).UTC(), time.Unix(120, 0).UTC()}
	ledger := func(day time.Time, _ *Documents, visit func(Key, Charges)) error {
		random := rand.New(rand.NewPCG(uint64(day.Unix()), 0))
		for range 2000 {
			key := Key{Doc: fmt.Sprint("d", random.IntN(9)), Agent: fmt.Sprint("a", random.IntN(5)), Model: []string{"", "m"}[random.IntN(2)]}
			visit(key, Charges{Tokens: 3, Count: 1, AreMeasured: key.Model != ""})
		}
		return nil
	}
	for by, perDay := range map[string]int{"day": 1, "model": 2, "doc,agent": 45} {
		grouping, _ := ParseGrouping(by)
		all, _ := Query{Days: days, By: grouping, Limit: 1000}.Page(ledger)
		whole, next := all.Rows, all.Next
		var tokens int64
		for _, row := range whole {
			tokens += row.Tokens
		}
		if len(whole) != 3*perDay || tokens != 3*2000*3 || next != "" {
			t.Errorf("by %s: %d rows of %d tokens", by, len(whole), tokens)
		}
		for _, limit := range []int{1, 2, 7, 45} {
			var paged []Row
			for q := (Query{Days: days, By: grouping, Limit: limit}); len(paged) == 0 || q.After != ""; {
				page := pageOfThreeNodes(q, ledger)
				paged, q.After = append(paged, page.Rows...), page.Next
			}
			if !slices.Equal(paged, whole) {
				t.Errorf("by %s, in pages of %d: %v, want %v", by, limit, paged, whole)
			}
		}
	}
}

func TestAPageThatIsOutOfTimeEndsWithItsDay(t *testing.T) {
	days := []time.Time{time.Unix(0, 0).UTC(), time.Unix(60, 0).UTC(), time.Unix(120, 0).UTC()}
	ledger := func(day time.Time, _ *Documents, visit func(Key, Charges)) error {
		if day != days[1] {
			visit(Key{}, Charges{Tokens: 3, Count: 1})
		}
		return nil
	}
	var pages [][]Row
	for q := (Query{Days: days, Limit: 1000, Within: -1}); len(pages) == 0 || q.After != "" && len(pages) < 9; {
		page, _ := q.Page(ledger)
		pages, q.After = append(pages, page.Rows), page.Next
	}
	want := [][]Row{{{days[0], Key{}, 3, 1, 0, 3, Split{}, 0, 3, 0}}, nil, {{days[2], Key{}, 3, 1, 0, 3, Split{}, 0, 3, 0}}}
	if !slices.EqualFunc(pages, want, slices.Equal) {
		t.Errorf("the pages are %v, want %v", pages, want)
	}
}

func TestARowKeepsMeasuredTokensApartFromDeclaredOnes(t *testing.T) {
	ledger := func(_ time.Time, _ *Documents, visit func(Key, Charges)) error {
		visit(Key{Agent: "a", Model: "m"}, Charges{Tokens: 500, Count: 1, AreMeasured: true})
		visit(Key{Agent: "a"}, Charges{Tokens: 20, Count: 1, AreMeasured: true}) // A call need not name its model.
		visit(Key{Agent: "a"}, Charges{Tokens: 1, Count: 1, AreMeasured: false})
		return nil
	}
	page, _ := Query{Days: []time.Time{time.Unix(0, 0).UTC()}, By: Grouping{Agent: true}, Limit: 10}.Page(ledger)
	rows := page.Rows
	if want := []string{"1970-01-01T00:00:00Z", "", "a", "", "521", "3", "520", "1"}; len(rows) != 1 || !slices.Equal(rows[0].Cells(), want) {
		t.Errorf("the rows are %v, want %v", rows, want)
	}
}

func TestNoCellIsAFormula(t *testing.T) {
	if got := (Row{Key: Key{Model: "=cmd()"}}).Cells()[3]; got != "'=cmd()" {
		t.Error(got)
	}
}

func TestAFormulaAfterALeadingTabIsEscapedToo(t *testing.T) {
	for model, want := range map[string]string{"\t=6*7": "'\t'=6*7", "\r=6*7": "'\r'=6*7", "\tm": "'\tm", "gpt-5": "gpt-5"} {
		if got := (Row{Key: Key{Model: model}}).Cells()[3]; got != want {
			t.Errorf("%q is written as %q, want %q", model, got, want)
		}
	}
}

func TestPagesThatCoverSomeOfTheDocumentsAddUpToTheSameRows(t *testing.T) {
	days := []time.Time{time.Unix(0, 0).UTC(), time.Unix(60, 0).UTC()}
	for _, oneIn := range []int{1, 3000} {
		ledger := func(day time.Time, docs *Documents, visit func(Key, Charges)) error {
			random := rand.New(rand.NewPCG(uint64(day.Unix()), 0))
			for range 12_000 {
				key, isWanted := Key{Doc: fmt.Sprint("d", random.IntN(5000)), Agent: fmt.Sprint("a", random.IntN(2))}, random.IntN(oneIn) == 0
				if (docs == nil || key.Doc >= docs.First && !docs.IsPast(key.Doc)) && isWanted {
					visit(key, Charges{Tokens: 3, Count: 1})
				}
			}
			return nil
		}
		q := Query{Days: days, By: Grouping{Doc: true, Agent: true}, Limit: 100_000}
		whole, _ := q.Page(func(day time.Time, _ *Documents, visit func(Key, Charges)) error { return ledger(day, nil, visit) })
		var paged []Row
		pages := 0
		for q.Limit = 1000; pages == 0 || q.After != ""; pages++ {
			page, _ := q.Page(ledger)
			page, _ = q.Merge([]Page{page, {}})
			paged, q.After = append(paged, page.Rows...), page.Next
		}
		if len(paged) == 0 || !slices.Equal(paged, whole.Rows) || pages < 4 {
			t.Errorf("with one charge in %d wanted, %d pages have %d rows, which are not the %d", oneIn, pages, len(paged), len(whole.Rows))
		}
	}
}

func TestAPageFromANodeThatSendsNoSplitIsUnknown(t *testing.T) {
	earlier, present := Row{Tokens: 12, Measured: 10, Declared: 2}, Row{Tokens: 5, Measured: 5, Split: Split{Input: 3, Unknown: 2}}
	merged, err := Query{Limit: 1}.Merge([]Page{{Rows: []Row{earlier}}, {Rows: []Row{present}}})
	if want := (Split{Input: 3, Unknown: 12}); err != nil || merged.Rows[0].Split != want {
		t.Errorf("the sum is %+v, %v, and should have %+v", merged, err, want)
	}
}
