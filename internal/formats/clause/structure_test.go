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
