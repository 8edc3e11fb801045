package history

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// withoutBot has Bot delete a range, and Eve make some patches. It gives the text before Bot is reverted, and after.
func withoutBot(t *testing.T, first string, deletion text.Patch, eves ...text.Patch) (before, after string) {
	r := newRig(t, 0)
	for i, patch := range append([]text.Patch{{Insert: first}, deletion}, eves...) {
		r.pass(time.Second)
		author := []string{"ann", "bot", "eve"}[min(i, 2)]
		e := document.Edit{Edit: text.Edit{Patches: []text.Patch{patch}}, UnixMS: r.clock.Wall.UnixMilli()}
		e.ID, e.Author.Name, e.Base, e.Seen, e.Key = fmt.Sprint(author, ":", i), author, r.text.Version(), r.text.Version(), r.rand.Uint64()
		r.apply(e)
	}
	undoing, err := r.reader().Undo(Work{"bot", 0, r.text.Version()}, affordAll)
	r.must(err)
	p, err := undoing.Plan(sheet.NewPlan(sheet.Live(r.text, r.text.Version()), "revert", 1))
	r.must(err)
	return p.Base().Text(0, p.Base().Len()), p.Text(0, p.Len())
}

func TestARevertLeavesWordsThatWereRetypedToOneSide(t *testing.T) {
	const first = "Pay the fee or the tax now or else."
	for _, deletion := range []text.Patch{{At: 22, Delete: len(" now")}, {At: 23, Delete: len("now ")}, {At: 5, Delete: len("the fee or ")}} {
		for at := range len(first) - deletion.Delete {
			words := first[at : at+deletion.Delete]
			var keys []text.Patch
			for i, key := range words {
				keys = append(keys, text.Patch{At: at + i, Insert: string(key)})
			}
			for _, typing := range [][]text.Patch{{{At: at, Insert: words}}, keys} {
				if before, after := withoutBot(t, first, deletion, typing...); before == first && after != first || before != first && len(after) != len(first)+deletion.Delete {
					t.Errorf("the revert of %+v turns %q into %q", deletion, before, after)
				}
			}
		}
	}
}

func TestARevertBringsBackAWordThatWasThereTwice(t *testing.T) {
	if _, after := withoutBot(t, "He had had it.", text.Patch{At: 3, Delete: 4}, text.Patch{At: 7, Insert: "had "}); after != "He had had it." {
		t.Errorf("once it has been retyped, the revert leaves %q", after)
	}
	if _, after := withoutBot(t, "He had had it.", text.Patch{At: 3, Delete: 4}, text.Patch{At: 7, Insert: "all "}); after != "He had had all it." {
		t.Errorf("the revert leaves %q", after)
	}
}

func TestARevertLeavesRetypedWordsBesideALaterDeletion(t *testing.T) {
	const first = "Pay now or we surely sue."
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: first})
	r.write("bot", r.text.Version(), text.Patch{At: 3, Delete: len(" now")})
	r.write("ann", r.text.Version(), text.Patch{At: 4, Insert: "now "})
	r.write("bot", r.text.Version(), text.Patch{At: 14, Delete: len("surely ")})
	if got := r.undone("bot", 0); got != first {
		t.Errorf("the revert leaves %q", got)
	}
}
