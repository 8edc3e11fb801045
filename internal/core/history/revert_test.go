package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func (r *rig) undoing(author string) ([]text.Patch, error) {
	return r.patchesToUndo(r.reader(), author, 0)
}

func affordAll(int) error { return nil }

func (r *rig) patchesToUndo(reader *Reader, author string, sinceMS int64) ([]text.Patch, error) {
	undoing, err := reader.Undo(Work{author, sinceMS, reader.Version()}, affordAll)
	if err != nil {
		return nil, err
	}
	p, err := undoing.Plan(sheet.NewPlan(sheet.Live(r.text, r.text.Version()), "undo", 1))
	if err != nil {
		return nil, err
	}
	return p.Patches(), nil
}

func TestUndoingPutsBackWordsUnlessOthersDeletedAllThatTookTheirPlace(t *testing.T) {
	type swap struct{ author, old, new string } // A "|" in the old words ends some that only say where they are.
	const was = "1. Pay in 30 days. 2. Capped. 3. English law."
	for name, c := range map[string]struct {
		swaps []swap
		want  string
	}{
		"a deletion after a replacement": {
			[]swap{{"bot", "1. Pay in 30 days. ", "1. Pay. "}, {"bot", "2. Capped. ", ""}, {"ann", "1. Pay. ", "1. Pay now. "}},
			"1. Pay now. 2. Capped. 3. English law.",
		},
		"a deletion before a replacement": {
			[]swap{{"bot", "2. Capped. ", ""}, {"bot", "3. ", "2. "}, {"ann", "2. ", "(b) "}},
			"1. Pay in 30 days. 2. Capped. (b) English law.",
		},
		"two replacements side by side": {
			[]swap{{"bot", "30 ", "two "}, {"bot", "days", "weeks"}, {"ann", "two ", "14 "}},
			"1. Pay in 14 days. 2. Capped. 3. English law.",
		},
		"a replacement that has lost its first part": {
			[]swap{{"bot", "30 days", "some long weeks"}, {"ann", "long ", "(net) "}, {"ann", "some ", ""}},
			"1. Pay in 30 days(net) . 2. Capped. 3. English law.",
		},
		"a replacement that has lost all its parts": {
			[]swap{{"bot", "30 days", "some long weeks"}, {"ann", "long ", "two "}, {"ann", "some ", ""}, {"ann", "weeks", "months"}},
			"1. Pay in two months. 2. Capped. 3. English law.",
		},
		"a typed replacement that has lost its first key": {
			[]swap{{"bot", "30", "4"}, {"bot", "4|", "5"}, {"ann", "4", ""}},
			was,
		},
		"a typed replacement that is all gone": {
			[]swap{{"bot", "0", ""}, {"bot", "3", ""}, {"bot", "in |", "4"}, {"bot", "4|", "5"}, {"ann", "45", "60"}},
			"1. Pay in 60 days. 2. Capped. 3. English law.",
		},
	} {
		r := newRig(t, 0)
		r.write("ann", r.text.Version(), text.Patch{Insert: was})
		for _, s := range c.swaps {
			lead, old, hasLead := strings.Cut(s.old, "|")
			if !hasLead {
				lead, old = "", s.old
			}
			at := strings.Index(r.textAt(r.text.Version()), lead+old) + len(lead)
			r.write(s.author, r.text.Version(), text.Patch{At: at, Delete: len(old), Insert: s.new})
		}
		if got := r.undone("bot", 0); got != c.want {
			t.Errorf("%s: undoing gives %q", name, got)
		}
	}
}

// takeBack makes a restore, or accepts a revert.
func (r *rig) takeBack(taken TakenBack, patches ...text.Patch) {
	r.pass(time.Second)
	now := r.text.Version()
	r.apply(document.Edit{UnixMS: r.clock.Wall.UnixMilli(), Facts: document.Facts{document.FactTakesBack: taken.Encode()}, Edit: text.Edit{
		ID: fmt.Sprint("ann:", len(r.versions)), Author: text.Author{Name: "ann"}, Key: r.rand.Uint64(), Base: now, Seen: now, Patches: patches,
	}})
}

// wantNothingToUndo has somebody take back the author's edit by one that changes only what differs, as a restore does.
func wantNothingToUndo(t *testing.T, was string, bot text.Patch, restore ...text.Patch) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: was})
	r.write("bot", r.text.Version(), bot)
	r.write("ann", r.text.Version(), restore...)
	if restored, got := r.textAt(r.text.Version()), r.undone("bot", 0); restored != was || got != was {
		t.Errorf("undoing turns %q into %q", restored, got)
	}
}

func TestUndoingSparesWordsThatAreBackWithSomeOfTheAuthorsCharacters(t *testing.T) {
	wantNothingToUndo(t, "Pay in 30 days.", text.Patch{At: 7, Delete: 7, Insert: "45 days"}, text.Patch{At: 7, Delete: 2, Insert: "30"})
	wantNothingToUndo(t, "Pay in 30 days.", text.Patch{At: 4, Delete: 10, Insert: "in 6 weeks"},
		text.Patch{At: 7, Delete: 1, Insert: "30"}, text.Patch{At: 9, Delete: 5, Insert: "days"})
	wantNothingToUndo(t, "2. Liability is capped.", text.Patch{At: 3, Delete: 20, Insert: "The Seller is liable."},
		text.Patch{At: 3, Delete: 10, Insert: "Liability"}, text.Patch{At: 17, Delete: 6, Insert: "capped"})
}

func TestUndoingSparesAnInsertThatARestoreKeptInPlaceOfItsLike(t *testing.T) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: "Fees and costs."})
	kept := r.text.Version()
	r.write("bot", kept, text.Patch{At: 9, Insert: "all "})
	r.takeBack(TakenBack{Base: r.text.Version(), Kept: kept}, text.Patch{At: 8, Delete: 4})
	r.write("bot", r.text.Version(), text.Patch{Insert: "Since: "})
	if got := r.undone("bot", 0); got != "Fees and costs." {
		t.Errorf("undoing gives %q", got)
	}
}

func TestRevertsSinceDifferentTimesPutEachWordBackOnce(t *testing.T) {
	const was = "one two three four"
	for _, isLaterFirst := range []bool{false, true} {
		r := newRig(t, 0)
		r.write("ann", r.text.Version(), text.Patch{Insert: was})
		r.write("bot", r.text.Version(), text.Patch{At: 4, Delete: 4})
		times := []int64{0, r.clock.Wall.UnixMilli() + 1}
		r.write("bot", r.text.Version(), text.Patch{At: 4, Delete: 6})
		if isLaterFirst {
			slices.Reverse(times)
		}
		patches, err := r.patchesToUndo(r.reader(), "bot", times[0])
		r.must(err)
		r.takeBack(TakenBack{Author: "bot", SinceMS: times[0]}, patches...)
		if got := r.undone("bot", times[1]); got != was {
			t.Errorf("a second revert, since %d, gives %q", times[1], got)
		}
	}
}

// modelDeletion follows one of the author's deletions by the rules of docs/history.md.
type modelDeletion struct {
	letters   string // of others
	at        int
	heirs     string // what is left of the letters that the author wrote in their place
	replaced  bool
	overruled bool // Others deleted the last heir, or the letters on both sides.
	unsure    bool // The letters may be put back even so, as when more of the author's words nearby count as part of their replacement.
}

func (d *modelDeletion) follow(p text.Patch, present []rune, own bool) {
	end := p.At + p.Delete
	deleted, withSides := string(present[p.At:end]), string(present[max(p.At-1, 0):min(end+1, len(present))])
	isSpanned, losesHeirs := p.At < d.at && d.at < end, strings.ContainsAny(deleted, d.heirs)
	d.heirs = withoutLetters(d.heirs, deleted)
	switch {
	case d.overruled:
	case own && p.Insert != "":
		if losesHeirs || p.Delete == 0 && strings.ContainsAny(withSides, d.heirs) || !d.replaced && (isSpanned || p.Delete == 0 && p.At == d.at) {
			d.heirs, d.replaced = d.heirs+p.Insert, true
		}
		d.unsure = d.unsure || strings.ContainsAny(withSides, d.heirs) || losesHeirs || p.At <= d.at && d.at <= end
	case !own && d.heirs == "" && p.Delete > 0:
		d.overruled = d.replaced || isSpanned
		d.unsure = d.unsure || d.replaced && !losesHeirs // The author had deleted the last heir, and nothing says just where that leaves the letters.
	}
	if d.at > p.At {
		d.at = max(d.at, end) + len([]rune(p.Insert)) - p.Delete
	}
}

func withoutLetters(words, letters string) string {
	return string(slices.DeleteFunc([]rune(words), func(c rune) bool { return strings.ContainsRune(letters, c) }))
}

func (r *rig) newLetters(count int) (letters string) {
	for range count {
		letters, r.letter = letters+string(r.letter), r.letter+1
	}
	return letters
}

func TestUndoingAgreesWithAModel(t *testing.T) {
	for seed := range uint64(1000) {
		r := newRig(t, seed)
		original := r.newLetters(20)
		r.write("ann", r.text.Version(), text.Patch{Insert: original})
		var deletions []*modelDeletion
		var written, deleted string
		for range 2 + r.rand.IntN(14) {
			present, author := []rune(r.textAt(r.text.Version())), []string{"ann", "bot"}[r.rand.IntN(2)]
			p := text.Patch{At: r.rand.IntN(len(present) + 1)}
			p.Delete = min(r.rand.IntN(5), len(present)-p.At)
			p.Insert = r.newLetters(max(r.rand.IntN(3)*r.rand.IntN(4), 1-p.Delete))
			old := string(present[p.At : p.At+p.Delete])
			d := &modelDeletion{letters: withoutLetters(old, written), at: p.At, heirs: p.Insert, replaced: p.Insert != ""}
			d.unsure = d.letters != old
			for _, earlier := range deletions {
				d.unsure = d.unsure || earlier.replaced && p.At <= earlier.at && earlier.at <= p.At+p.Delete
				earlier.follow(p, present, author == "bot")
			}
			if author == "bot" {
				deletions, written, deleted = append(deletions, d), written+p.Insert, deleted+d.letters
			}
			r.write(author, r.text.Version(), p)
		}

		undone := r.undone("bot", 0)
		if withoutLetters(undone, deleted) != withoutLetters(r.textAt(r.text.Version()), written) {
			t.Fatalf("seed %d: the author's inserts are left, or somebody else's work has changed", seed)
		}
		if !slices.IsSorted([]rune(withoutLetters(undone, withoutLetters(undone, original)))) {
			t.Fatalf("seed %d: the original letters are out of order", seed)
		}
		for i, d := range deletions {
			if !d.overruled && withoutLetters(d.letters, undone) != "" {
				t.Fatalf("seed %d: deletion %d is not put back", seed, i)
			}
			if d.overruled && !d.unsure && strings.ContainsAny(undone, d.letters) {
				t.Fatalf("seed %d: deletion %d is put back, though others have overruled it", seed, i)
			}
		}

		// Accepting some suggestions of each revert puts nothing back twice. It can overrule a replacement that is in several parts.
		for isFirst := true; ; isFirst = false {
			patches, err := r.undoing("bot")
			if r.must(err); len(patches) == 0 {
				break
			}
			if seed%2 == 0 {
				patches = patches[r.rand.IntN(len(patches)):][:1]
			} else if !isFirst {
				t.Fatalf("seed %d: a revert that was accepted whole leaves something to undo", seed)
			}
			r.takeBack(TakenBack{Author: "bot"}, patches...)
		}
		if last := r.textAt(r.text.Version()); last != withoutLetters(undone, withoutLetters(deleted, last)) {
			t.Fatalf("seed %d: several reverts give something that one does not", seed)
		}
	}
}

// undoReplacementsSideBySide makes as many places as may be undone, each of some replacements.
func undoReplacementsSideBySide(t *testing.T, each int) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: strings.Repeat("a", maxPlaces*(each+1))})
	for offset := range each {
		var replacements []text.Patch
		for i := range maxPlaces {
			replacements = append(replacements, text.Patch{At: i*(each+1) + offset, Delete: 1, Insert: "x"})
		}
		r.write("bot", r.text.Version(), replacements...)
	}
	if patches, err := r.undoing("bot"); err != nil || len(patches) != maxPlaces {
		t.Errorf("undoing gives %d patches: %v", len(patches), err)
	}
}

func TestUndoingHasRoomForPlacesOfSeveralReplacements(t *testing.T) {
	undoReplacementsSideBySide(t, 5)
}

func TestUndoingHasRoomForPlacesOfManyReplacements(t *testing.T) {
	undoReplacementsSideBySide(t, 20)
}

func TestUndoingIsLimitedByPlacesHoweverTheyWereMade(t *testing.T) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: strings.Repeat("ab ", maxPlaces+1)})
	var replacements, deletions []text.Patch
	for i := range maxPlaces {
		replacements, deletions = append(replacements, text.Patch{At: 3 * i, Delete: 1, Insert: "x"}), append(deletions, text.Patch{At: 3*i + 1, Delete: 1})
	}
	r.write("bot", r.text.Version(), replacements...)
	r.write("bot", r.text.Version(), deletions...)
	if patches, err := r.undoing("bot"); err != nil || len(patches) != maxPlaces {
		t.Errorf("undoing gives %d patches: %v", len(patches), err)
	}
	r.write("bot", r.text.Version(), text.Patch{At: 2*maxPlaces + 1, Delete: 1})
	if _, err := r.undoing("bot"); !errors.Is(err, ErrTooMuch) {
		t.Errorf("undoing one place more gives %v", err)
	}
}
