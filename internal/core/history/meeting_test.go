package history

import (
	flags "flag"
	"fmt"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

var meetings = flags.Uint64("meetings", 1500, "how many random histories a suggestion's rivals are sought in")

// scribble makes a short edit on a base that may lack so many edits. Another text gets what it changed, with no race.
func (r *rig) scribble(lag int, calm *text.Doc) {
	base := r.versions[max(1, len(r.versions)-1-r.rand.IntN(lag+1))]
	p := text.Patch{At: r.rand.IntN(r.text.Len(base) + 1)}
	if p.Delete = min(r.rand.IntN(3), r.text.Len(base)-p.At); p.Delete == 0 || r.rand.IntN(2) == 0 {
		r.letter += 2
		p.Insert = string([]rune{r.letter, r.letter + 1}[r.rand.IntN(2):])
	}
	author := []string{"ann", "bob", "cat"}[r.rand.IntN(3)]
	e := text.Edit{
		ID: fmt.Sprint(author, ":", len(r.versions)), Key: r.rand.Uint64(), Base: base, Seen: r.text.Version(), Author: text.Author{Name: author}, Patches: []text.Patch{p},
	}
	trial, _ := text.Decode(r.text.Freeze().Encode())
	r.apply(document.Edit{Edit: e})
	calm.Apply(&text.Edit{ID: e.ID, Key: e.Key, Base: e.Seen, Author: e.Author, Patches: trial.Apply(&e).Patches})
}

// meetAfterScribbles has Ann suggest something, and everybody write. It gives what the history says it meets, and what a merge on its base does
// among the same changes, made one after another.
func meetAfterScribbles(t *testing.T, seed uint64, lag int) (got, want text.Meeting, overlaps bool) {
	r := newRig(t, seed)
	r.apply(document.Edit{Edit: text.Edit{ID: "first", Key: 1, Patches: []text.Patch{{Insert: "abcdefghijklmn"}}}})
	calm, _ := text.Decode(r.text.Freeze().Encode())
	for range lag {
		r.scribble(lag, calm)
	}
	base := r.text.Version()
	patch := text.Patch{At: 4, Delete: r.rand.IntN(4), Insert: "45"}
	s := &review.Suggestion{ID: "s", Mode: review.Suggest, Author: text.Author{Name: "ann"}, Base: base, Guards: review.TextOf(r.text, base).Guards([]text.Patch{patch})}
	r.apply(document.Edit{Edit: text.Edit{ID: "s", Key: 2, Base: base, Seen: base, Author: s.Author, Pins: s.Pins()}})
	calm.Apply(&text.Edit{Base: base})
	for range 1 + r.rand.IntN(8) {
		r.scribble(lag, calm)
	}
	now := review.TextOf(r.text, r.text.Version())
	if s = now.Find("s", review.Everywhere); s.Outdated {
		return got, want, false
	}
	got, isWhole, err := r.reader().meeting(now.Places(s)[0], s)
	if r.must(err); !isWhole {
		t.Errorf("seed %d: some history is missing", seed)
	}
	overlaps = calm.Apply(&text.Edit{ID: "s", Key: 3, Base: base, Seen: r.text.Version(), Author: s.Author, Patches: []text.Patch{patch}}).Overlap
	for c := range calm.Freeze().Conflicts(calm.Version(), 0) {
		if last := len(c.Rivals) - 1; c.Rivals[last].ID == "s" {
			want = text.Meeting{From: c.From, To: c.To + patch.Delete - len(patch.Insert), Rivals: c.Rivals[:last]}
		}
	}
	return got, want, overlaps
}

func TestTheHistoryNamesTheRivalsThatAMergeWouldHave(t *testing.T) {
	met := 0
	for seed := range *meetings {
		got, want, overlaps := meetAfterScribbles(t, seed, 0)
		if !slices.Equal(got.Rivals, want.Rivals) || overlaps && (got.From != want.From || got.To != want.To) {
			t.Errorf("seed %d: the history has %+v, and a merge %+v", seed, got, want)
		}
		met += len(want.Rivals)
	}
	if met < int(*meetings)/10 {
		t.Errorf("only %d edits were met", met)
	}
}

func TestTheHistoryMissesNoEditThatTookEffectBesideASuggestion(t *testing.T) {
	for seed := range *meetings {
		got, want, _ := meetAfterScribbles(t, seed, 3)
		isMissed := func(r text.Rival) bool {
			return !slices.ContainsFunc(got.Rivals, func(named text.Rival) bool { return named.ID == r.ID })
		}
		if slices.ContainsFunc(want.Rivals, isMissed) {
			t.Errorf("seed %d: the history has %+v, and a merge %+v", seed, got, want)
		}
	}
}

// Cat had not seen Bob's letter, so her insert has a neighbour in common with Ann's, though it lands beyond that letter.
func TestBugTheHistoryMissesARivalThatARaceHasPutBeyondANeighbour(t *testing.T) {
	known.Bug(t, "old-suggestion-1", "a merge lists a conflict")
	r := newRig(t, 0)
	edit := func(author string, base int, e text.Edit) {
		e.ID, e.Author.Name, e.Key, e.Base, e.Seen = author, author, uint64(len(r.versions)), r.versions[base], r.text.Version()
		r.apply(document.Edit{Edit: e})
	}
	edit("first", 0, text.Edit{Patches: []text.Patch{{Insert: "xy"}}})
	edit("bob", 1, text.Edit{Patches: []text.Patch{{At: 1, Insert: "b"}}})
	patches := []text.Patch{{At: 1, Insert: "a"}}
	s := &review.Suggestion{ID: "ann", Mode: review.Suggest, Author: text.Author{Name: "ann"}, Base: r.versions[2], Guards: review.TextOf(r.text, r.versions[2]).Guards(patches)}
	edit("ann", 2, text.Edit{Pins: s.Pins()})
	edit("cat", 1, text.Edit{Patches: []text.Patch{{At: 1, Insert: "c"}}})
	now := review.TextOf(r.text, r.text.Version())
	met, err := r.reader().Meetings(now, now.Find(s.ID, review.Everywhere))
	if r.must(err); len(met) == 0 && r.text.Apply(&text.Edit{Key: 9, Base: s.Base, Seen: r.text.Version(), Author: s.Author, Patches: patches}).Overlap {
		t.Error("a merge lists a conflict, and the history none")
	}
}
