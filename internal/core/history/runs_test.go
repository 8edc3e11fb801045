package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// press has an author press a key just after some words. A backspace is \b.
func (r *rig) press(author, after string, key rune) {
	p := text.Patch{At: strings.Index(r.textAt(r.text.Version()), after) + len(after), Insert: string(key)}
	if key == '\b' {
		p = text.Patch{At: p.At - 1, Delete: 1}
	}
	r.write(author, r.text.Version(), p)
}

func (r *rig) runs(q Query) []*Entry {
	reader := r.reader()
	q.Runs, q.Within, q.RangeAt, q.Limit, q.MaxBytes = true, reader.Version(), reader.Version(), 1000, 1<<20
	page, err := reader.List(q)
	r.must(err)
	slices.Reverse(page.Entries)
	return page.Entries
}

func (r *rig) wantRuns(q Query, want ...string) {
	r.Helper()
	var got []string
	for _, e := range r.runs(q) {
		got = append(got, fmt.Sprint(e.Author.Name, " ", e.Edits, " ", e.Patches))
	}
	if !slices.Equal(got, want) {
		r.Errorf("the runs are %q, and not %q", got, want)
	}
}

func TestTwoPeoplesTypingIsOneChangeEachInWholeWords(t *testing.T) {
	const first = "Pay in 30 days. The fee is due."
	r := newRig(t, 0)
	r.write("eve", r.text.Version(), text.Patch{Insert: first})
	anns, bobs := []string{"30", "3", "35", "35 ", "35 w", "35 wo", "35 wor"}, []string{"The fee", "The fe", "The f", "The fi", "The fin", "The finx", "The fin"}
	for i := range anns {
		r.press("ann", anns[i], rune("\b5 work"[i]))
		r.press("bob", bobs[i], rune("\b\binx\be"[i]))
	}
	ann, bob := "ann 7 [{30 35 work}]", "bob 7 [{fee fine}]"
	r.wantRuns(Query{}, "eve 0 [{ "+first+"}]", ann, bob)
	r.wantRuns(Query{Author: "bob"}, bob)
	r.wantRuns(Query{Author: "ann", Range: &review.Range{To: 20}}, ann)

	r.pass(2 * time.Minute)
	r.press("ann", "work", 's')
	r.press("bob", "wo", 'o')
	r.press("ann", "woorks", 't')
	r.wantRuns(Query{Author: "ann"}, ann, "ann 1 [{work works}]", "ann 1 [{woorks woorkst}]")
}

// Whatever is typed, each run leaves its words in the text, and the runs add up to the whole change.
func TestEveryEditIsInOneRunAndEachRunIsTrue(t *testing.T) {
	eachSeed(t, func(r *rig) {
		r.write("eve", r.text.Version(), text.Patch{Insert: strings.Repeat("some words here ", 8)})
		const edits = 300
		places := []int{10, 60, 100}
		for range edits {
			who := r.rand.IntN(len(places))
			places[who] = max(1, min(places[who]+r.rand.IntN(5)/4*(r.rand.IntN(9)-4), r.text.Len(r.text.Version())))
			p := text.Patch{At: places[who], Insert: string("abcdefg "[r.rand.IntN(8)])}
			if r.rand.IntN(4) == 0 {
				p = text.Patch{At: p.At - 1, Delete: 1}
			}
			places[who] = p.At + len(p.Insert)
			r.write(fmt.Sprint("typist", who), r.text.Version(), p)
		}
		runs, count := r.runs(Query{})[1:], 0
		growth := 0
		for _, e := range runs {
			count, growth = count+e.Edits, growth+len(e.Patches[0].Inserted)-len(e.Patches[0].Deleted)
			if !strings.Contains(r.textAt(e.Version), e.Patches[0].Inserted) {
				r.Errorf("%+v is not in %q", e, r.textAt(e.Version))
			}
		}
		if count != edits || len(runs) > edits/2 || growth != r.text.Len(r.text.Version())-len(r.textAt(r.versions[1])) {
			r.Errorf("%d runs have %d edits, and add %d characters", len(runs), count, growth)
		}
	})
}
