package history

import (
	flags "flag"
	"fmt"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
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
// among the same changes, made one after another. If they may have raced, it is a merge among the very edits.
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
	lookout := text.Lookout{Author: "ann", Replaces: patch.Delete > 0}.Pins(patch.At, patch.At+patch.Delete)
	r.apply(document.Edit{Edit: text.Edit{ID: "s", Key: 2, Base: base, Seen: base, Author: s.Author, Pins: append(s.Pins(), lookout...)}})
	lookoutID := text.PinIDOf(2, len(s.Pins()))
	calm.Apply(&text.Edit{Base: base})
	for range 1 + r.rand.IntN(8) {
		r.scribble(lag, calm)
	}
	now := review.TextOf(r.text, r.text.Version())
	if s = now.Find("s", review.Everywhere); s.Outdated {
		return got, want, false
	}
	if got = r.meetingOf(now, s); lag > 0 {
		want = r.text.Meetings(lookoutID, 1, 0, now.Len())[0]
		return got, want, r.text.Apply(&text.Edit{ID: "s", Key: 3, Base: base, Seen: r.text.Version(), Author: s.Author, Patches: []text.Patch{patch}}).Overlap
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

func TestAfterARaceTheHistoryNamesJustTheRivalsThatAMergeWouldHave(t *testing.T) {
	for seed := range *meetings {
		got, want, overlaps := meetAfterScribbles(t, seed, 3)
		if missesAny(got, want) || missesAny(want, got) || overlaps != (len(got.Rivals) > 0) {
			t.Errorf("seed %d: the history has %+v, and a merge %+v. Does that list a conflict? %v", seed, got, want, overlaps)
		}
	}
}

// Cat had not seen Bob's letter, so her insert has a neighbour in common with Ann's, though it lands beyond that letter.
func TestTheHistoryNamesARivalThatARaceHasPutBeyondANeighbour(t *testing.T) {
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
	if met := r.meetingOf(now, now.Find(s.ID, review.Everywhere)); !slices.Equal(met.Rivals, []text.Rival{{ID: "cat", Author: "cat", Text: "c"}}) {
		t.Errorf("the history has %+v", met)
	}
}

func (r *rig) editAsAnn(e text.Edit) {
	e.ID, e.Author.Name, e.Key, e.Base, e.Seen = fmt.Sprint("ann:", len(r.versions)), "ann", uint64(len(r.versions)), r.text.Version(), r.text.Version()
	r.apply(document.Edit{Edit: e})
}

func (r *rig) suggestAsAnn(patches []text.Patch) *review.Suggestion {
	base := r.text.Version()
	s := &review.Suggestion{ID: "s", Mode: review.Suggest, Author: text.Author{Name: "ann"}, Base: base, Guards: review.TextOf(r.text, base).Guards(patches)}
	r.editAsAnn(text.Edit{Pins: s.Pins()})
	return s
}

// Ann replaces a character that her suggestion replaces too, and then types it again.
func TestTheHistoryNamesTheAuthorsOwnReplacement(t *testing.T) {
	r := newRig(t, 0)
	r.editAsAnn(text.Edit{Patches: []text.Patch{{Insert: "pay 300 days"}}})
	patches := []text.Patch{{At: 4, Delete: 3, Insert: "45"}}
	s := r.suggestAsAnn(patches)
	r.editAsAnn(text.Edit{Patches: []text.Patch{{At: 5, Delete: 1, Insert: "6"}}})
	r.editAsAnn(text.Edit{Patches: []text.Patch{{At: 5, Delete: 1, Insert: "0"}}})
	now := review.TextOf(r.text, r.text.Version())
	met := r.meetingOf(now, now.Find(s.ID, review.Everywhere))
	overlaps := r.text.Apply(&text.Edit{Key: 99, Base: s.Base, Seen: r.text.Version(), Author: s.Author, Patches: patches}).Overlap
	if !overlaps || !slices.Equal(met.Rivals, []text.Rival{{ID: "ann:3", Author: "ann", Text: "6", Deleted: "0"}}) {
		t.Errorf("the history has %+v. Does a merge list a conflict? %v", met, overlaps)
	}
}

// meetingOf is for a suggestion of one patch.
func (r *rig) meetingOf(now review.Text, s *review.Suggestion) text.Meeting {
	met, err := r.reader().Meetings(now, s)
	if r.must(err); len(met) == 0 {
		return text.Meeting{}
	}
	return met[0]
}

// race has three sites write, each of which hears of the others late. In their midst Ann suggests something, with a lookout.
func (r *rig) race() (lookout text.PinID) { return r.raceIn(false) }

func (r *rig) raceIn(format11 bool) (lookout text.PinID) {
	r.apply(document.Edit{Edit: text.Edit{ID: "first", Key: 1, Patches: []text.Patch{{Insert: "abcdefghijklmn"}}}})
	seen := [mesh.Sites]mesh.Vector{r.text.Version(), r.text.Version(), r.text.Version()}
	suggestAt := r.rand.IntN(8)
	for i := range suggestAt + 2 + r.rand.IntN(8) {
		site := mesh.Site(r.rand.IntN(mesh.Sites))
		if r.rand.IntN(2) == 0 {
			seen[site] = seen[site].Join(seen[r.rand.IntN(mesh.Sites)])
		}
		e := text.Edit{Site: site, ID: fmt.Sprint("edit:", i), Key: r.rand.Uint64(), Base: seen[site], Seen: seen[site], OfFormat11: format11}
		e.Author.Name = []string{"ann", "bob", "cat"}[r.rand.IntN(3)]
		for at, length := 0, r.text.Len(e.Base); len(e.Patches) == 0 || at <= length && r.rand.IntN(4) == 0; {
			p := text.Patch{At: at + r.rand.IntN(length-at+1)}
			if p.Delete = min(r.rand.IntN(3), length-p.At); p.Delete == 0 || r.rand.IntN(2) == 0 {
				r.letter += 3
				p.Insert = string([]rune{r.letter, r.letter + 1, r.letter + 2}[r.rand.IntN(3):])
			}
			e.Patches, at = append(e.Patches, p), p.At+p.Delete+1
		}
		if p := e.Patches[0]; i == suggestAt {
			s := &review.Suggestion{ID: "s", Mode: review.Suggest, Author: text.Author{Name: "ann"}, Base: e.Base, Guards: review.TextOf(r.text, e.Base).Guards(e.Patches[:1])}
			e.ID, e.Author, e.Patches, e.Pins = s.ID, s.Author, nil, s.Pins()
			lookout, e.Pins = text.PinIDOf(e.Key, len(e.Pins)), append(e.Pins, text.Lookout{Author: "ann"}.Pins(p.At, p.At+p.Delete)...)
		}
		r.apply(document.Edit{Edit: e, UnixMS: r.clock.Wall.UnixMilli() + int64(i)})
		seen[site][site]++
	}
	return lookout
}

// A lookout in a text that forgets nothing reads the merge's own footprints.
func TestTheHistoryMissesNoRivalInARace(t *testing.T) {
	rivals, named := 0, 0
	seeds := []uint64{779, 74199, 74306, 82869, 98734} // In these, the order of deleted characters matters.
	for seed := range *meetings {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		r := newRig(t, seed)
		lookout := r.race()
		now, length := review.TextOf(r.text, r.text.Version()), r.text.Len(r.text.Version())
		s := now.Find("s", review.Everywhere)
		if s.Outdated {
			continue
		}
		got, want := r.meetingOf(now, s), r.text.Meetings(lookout, 1, 0, length)[0]
		if missesAny(got, want) || missesAny(want, got) || got.To > length || slices.Contains(got.Rivals, text.Rival{}) {
			t.Errorf("seed %d: the history has %+v, and a merge %+v, in %d characters", seed, got, want, length)
		}
		rivals, named = rivals+len(want.Rivals), named+len(got.Rivals)
	}
	if t.Logf("%d edits were named, for %d rivals", named, rivals); rivals < int(*meetings)/10 || named > rivals*3/2 {
		t.Error("too few were rivals")
	}
}

func missesAny(got, want text.Meeting) bool {
	return slices.ContainsFunc(want.Rivals, func(r text.Rival) bool {
		return !slices.ContainsFunc(got.Rivals, func(named text.Rival) bool { return named.ID == r.ID })
	})
}

func TestAnEditThatLandedElsewhereInARaceIsNamedJustIfAMergeWould(t *testing.T) {
	names := func(m text.Meeting, id string) bool {
		return !missesAny(m, text.Meeting{Rivals: []text.Rival{{ID: id}}})
	}
	cleared := 0
	for seed := range *meetings / 2 {
		r := newRig(t, seed)
		lookout := r.raceIn(seed%2 == 0)
		now, reader := review.TextOf(r.text, r.text.Version()), r.reader()
		s := now.Find("s", review.Everywhere)
		if s.Outdated || !now.ConflictsOnBase(s) {
			continue
		}
		common, err := reader.commonBase(s)
		r.must(err)
		_, _, suspects, err := reader.meeting(now.Places(s)[0], s, common)
		r.must(err)
		got, want := r.meetingOf(now, s), r.text.Meetings(lookout, 1, 0, now.Len())[0]
		for id := range suspects {
			if names(got, id) != names(want, id) {
				t.Errorf("seed %d: the history has %+v, and a merge %+v", seed, got, want)
			} else if !names(got, id) {
				cleared++
			}
		}
	}
	if t.Logf("%d suspects were cleared", cleared); cleared == 0 {
		t.Error("no race had an innocent suspect")
	}
}
