package history

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// deleteAroundTyping has a typist write "(new)" at some offsets of a passage, which the rivals all replace on the same base.
func deleteAroundTyping(t *testing.T, length int, typedAt []int, insert string, rivals ...string) *rig {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: "A" + strings.Repeat("x", length) + "B"})
	base := r.text.Version()
	var typed []text.Patch
	for _, at := range typedAt {
		typed = append(typed, text.Patch{At: 1 + at, Insert: "(new)"})
	}
	r.write("typist", base, typed...)
	for _, author := range rivals {
		r.write(author, base, text.Patch{At: 1, Delete: length, Insert: insert})
	}
	return r
}

// wantDeletionBetweenTyping looks at each character that was typed. Only the brackets are beside what the author deleted.
func (r *rig) wantDeletionBetweenTyping(author string) {
	r.Helper()
	present, reader := r.textAt(r.text.Version()), r.reader()
	for at := strings.Index(present, "(") + 1; at < len(present)-1; at++ {
		entries := r.list(reader, Query{Range: &review.Range{From: at, To: at + 1}})
		listed := slices.ContainsFunc(entries, func(e *Entry) bool { return e.Author.Name == author })
		if want := present[at] == '(' || present[at] == ')'; want && !listed {
			r.Errorf("in %q, the history of character %d lacks the deletion", present, at)
		} else if listed && !want {
			r.Errorf("in %q, the history of character %d has a deletion that was elsewhere", present, at)
		}
	}
}

func TestARangeHasEachPieceOfADeletionThatARivalHadMadeToo(t *testing.T) {
	for _, insert := range []string{"", "other"} {
		for _, rivals := range [][]string{{"second"}, {"first", "second"}} {
			deleteAroundTyping(t, 46, []int{1, 11, 12, 29, 45}, insert, rivals...).wantDeletionBetweenTyping("second")
			deleteAroundTyping(t, 100_000, []int{1, 50_000, 50_030, 99_999}, insert, rivals...).wantDeletionBetweenTyping("second")
		}
	}
}

func TestARangeHasAShortPieceOfALongDeletionThatARivalHadMadeToo(t *testing.T) {
	deleteAroundTyping(t, 100_000, []int{50_001, 50_011}, "", "first", "second").wantDeletionBetweenTyping("second")
}

func TestADeletionThatARivalHadMadeTooHasFewLocators(t *testing.T) {
	const length = 3 * maxFurtherLocators
	var everywhere []int
	for at := range length {
		everywhere = append(everywhere, at)
	}
	r := deleteAroundTyping(t, length, everywhere, "", "first", "second")
	reader := r.reader()
	r.must(reader.rows.backwards(traceRows, 0, reader.Version().Sum(), func(_ span, trace []byte) (bool, error) {
		reader.steps.decode(trace)
		if last := reader.steps.list[len(reader.steps.list)-1]; last.end-last.start > maxFurtherLocators+3 {
			t.Errorf("it has %d", last.end-last.start)
		}
		return false, nil
	}))
	for _, at := range []int{2, 6 * maxFurtherLocators, 5*length - 10} {
		entries := r.list(reader, Query{Range: &review.Range{From: at, To: at + 6}})
		if !slices.ContainsFunc(entries, func(e *Entry) bool { return e.Author.Name == "second" }) {
			t.Errorf("the history at %d lacks it", at)
		}
	}
}

func TestARevertLeavesWordsThatAreBackBesideADeletionThatARivalHadMadeToo(t *testing.T) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: "You shall, as agreed, not pay."})
	r.write("bot", r.text.Version(), text.Patch{At: 21, Delete: 4})
	base, aside := r.text.Version(), text.Patch{At: 9, Delete: 12}
	r.write("ann", base, text.Patch{At: 13, Insert: " also"}, text.Patch{At: 21, Insert: " not"})
	r.write("carol", base, aside)
	r.write("bot", base, aside)
	if got := r.undone("bot", 0); got != "You shall also not pay." {
		t.Errorf("undoing gives %q", got)
	}
}
