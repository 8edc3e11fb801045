package clause

import (
	"fmt"
	"reflect"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/prose"
)

// withList is a contract whose every line is in a list.
func withList(size int) *text.Doc {
	d := written(prose.New(1).Contract(size)).doc
	v := stored.Live(d, d.Version())
	p := v.Plan("first:1", 1)
	for i, line := range sheet.Collect(p.Paragraphs(0, p.Len()-1)) {
		p.SetMark(line.From, sheet.NewMark(sheet.ID(fmt.Sprint(i+1)), sheet.Props("").With("list", "legal").With("level", fmt.Sprint(min(i%26, 1)))))
	}
	e := &text.Edit{Base: d.Version()}
	v.Emit(p, text.Editing, e)
	d.Apply(e)
	return d
}

// searchAround types a letter before some words, and then looks for those.
func searchAround(d *text.Doc, at int) (found Found, isHeavy bool) {
	d.Apply(&text.Edit{Base: d.Version(), Seen: d.Version(), Patches: []text.Patch{{At: at, Insert: "x"}}})
	f := d.Freeze()
	defer f.Release()
	q := Question{From: at, To: at + 200, Search: &SearchQuery{Words: f.Text(f.Version(), at, at+45), Limit: 10, Context: 60}}
	answer, _ := Ask(f.Reader(f.Version()), stored.At(f, f.Version()), q, func() error { isHeavy = true; return nil })
	return answer.Found, isHeavy
}

func TestSearchesShareOneCountOfTheParagraphs(t *testing.T) {
	const size = 2 * lightWork
	d := withList(size)
	for i, at := range []int{size - 5000, size - 20_000, size - 90_000} {
		found, isHeavy := searchAround(d, at)
		want, _ := searchAround(withList(size), at)
		if !reflect.DeepEqual(found, want) || found.Matches[0].Label == "" || isHeavy != (i == 0) {
			t.Errorf("search %d found %+v (heavy: %v), want %+v", i, found, isHeavy, want)
		}
	}
}

func BenchmarkSearchInANumberedContract(b *testing.B) {
	d, r := withList(contractSize), prose.New(2)
	for b.Loop() {
		searchAround(d, r.IntN(contractSize-1000))
	}
}

func TestItemsInAListOfTheirOwnLieWithinTheirClause(t *testing.T) {
	const words = "Liability\nIt is liable, except for:\nprofit\ndata\nThe cap is ten.\nLaw\n"
	d := written(words).doc
	v := stored.Live(d, d.Version())
	p := v.Plan("first:1", 1)
	for i, line := range sheet.Collect(p.Paragraphs(0, p.Len()-1)) {
		list, level := []string{"legal", "legal", "decimal:items", "decimal:items", "legal", "legal"}[i], "011110"[i:i+1]
		p.SetMark(line.From, sheet.NewMark(sheet.ID(fmt.Sprint(i+1)), sheet.Props("").With("list", list).With("level", level)))
	}
	e := &text.Edit{Base: d.Version()}
	v.Emit(p, text.Editing, e)
	d.Apply(e)
	f := d.Freeze()
	defer f.Release()
	sections := SectionsOf(f.Reader(f.Version()), stored.At(f, f.Version()).Labels(len(words)))
	for number, want := range map[string]string{"1.1": "It is liable, except for:\nprofit\ndata\n", "1.1(b)": "data\n", "1.2": "The cap is ten.\n"} {
		at, err := sections.Numbered(number, 0, len(words))
		if s := sections.Around(at); err != nil || words[s.From:s.To] != want {
			t.Errorf("%s is %q: %v", number, words[s.From:s.To], err)
		}
	}
}
