package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// writeAsRivals has each letter of a short text written by an author of that name. Some others then change it, in one edit or several, all on one base.
func (r *rig) writeAsRivals() (was []rune, rivals [][]text.Patch) {
	was = []rune(r.newLetters(10))
	for at, letter := range was {
		r.write(string(letter), r.text.Version(), text.Patch{At: at, Insert: string(letter)})
	}
	base := r.text.Version()
	var edits []func()
	for author := range 2 + r.rand.IntN(4) {
		var patches []text.Patch
		for at := 0; len(patches) == 0 || at < len(was) && r.rand.IntN(2) == 0; {
			p := text.Patch{At: at + r.rand.IntN(len(was)-at)}
			p.Delete = min(r.rand.IntN(7), len(was)-p.At)
			p.Insert = r.newLetters(max(r.rand.IntN(2)*r.rand.IntN(4), 1-p.Delete))
			patches, at = append(patches, p), p.At+max(p.Delete+r.rand.IntN(2), 1)
		}
		for some := range slices.Chunk(patches, 1+r.rand.IntN(len(patches))) {
			edits = append(edits, func() { r.write(fmt.Sprint(author), base, some...) })
		}
		rivals = append(rivals, patches)
	}
	for _, i := range r.rand.Perm(len(edits)) {
		edits[i]()
	}
	return was, rivals
}

func TestRevertingAllRivalsInAnyOrderGivesTheEarlierText(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5000) {
		r := newRig(t, seed)
		r.letter = 'A'
		was, rivals := r.writeAsRivals()
		order := r.rand.Perm(len(rivals))
		for _, author := range order {
			patches, err := r.undoing(fmt.Sprint(author))
			r.must(err)
			for _, p := range slices.Backward(patches) {
				r.takeBack(TakenBack{Author: fmt.Sprint(author)}, p)
			}
		}
		if got := r.textAt(r.text.Version()); got != string(was) {
			t.Fatalf("seed %d: reverting %v in the order %v gives %q", seed, rivals, order, got)
		}
	}
}

func TestTheHistoryOfAReplacementHasWhoWroteTheOldWords(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		r := newRig(t, seed)
		r.letter = 'A'
		was, rivals := r.writeAsRivals()
		present := []rune(r.textAt(r.text.Version()))
		for _, p := range slices.Concat(rivals...) {
			for _, letter := range p.Insert {
				at, authors := slices.Index(present, letter), ""
				for _, e := range listAcross(Query{Within: r.text.Version(), Range: &review.Range{From: at, To: at + 1}, Limit: 1 + r.rand.IntN(3)}, r) {
					authors += e.Author.Name
				}
				if lacked := withoutLetters(string(was[p.At:p.At+p.Delete]), authors); lacked != "" {
					t.Fatalf("seed %d: after %v, the history of %c lacks who wrote %s", seed, rivals, letter, lacked)
				}
				if strings.ContainsAny(authors, string(present)) {
					t.Fatalf("seed %d: after %v, the history of %c has who wrote letters that nobody changed: %s", seed, rivals, letter, authors)
				}
			}
		}
	}
}

func TestTheHistoryOfEitherRivalsWordsLacksTheOther(t *testing.T) {
	for seed := range uint64(8) { // The order of the rivals' words differs.
		r := newRig(t, seed)
		r.write("ann", r.text.Version(), text.Patch{Insert: "In  days."})
		r.write("zoe", r.text.Version(), text.Patch{At: 3, Insert: "30"})
		base, rivals := r.text.Version(), []string{"45", "61"}
		for _, days := range rivals {
			r.write(days, base, text.Patch{At: 3, Delete: 2, Insert: days})
		}
		for _, days := range rivals {
			at := strings.Index(r.textAt(r.text.Version()), days)
			var authors []string
			for _, e := range r.list(r.reader(), Query{Range: &review.Range{From: at, To: at + 2}}) {
				authors = append(authors, e.Author.Name)
			}
			if !slices.Equal(authors, []string{"ann", "zoe", days}) { // Ann made the place.
				t.Errorf("seed %d: %s was made by %q", seed, days, authors)
			}
		}
	}
}

func TestWordsThatWereTypedAgainAreStillBackOnceTheirDeletionIsReverted(t *testing.T) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: "It has no duty."})
	r.write("bot", r.text.Version(), text.Patch{At: 7, Delete: 2})
	r.write("ann", r.text.Version(), text.Patch{At: 7, Insert: "n"})
	r.write("ann", r.text.Version(), text.Patch{At: 8, Insert: "o"})
	r.write("rogue", r.text.Version(), text.Patch{At: 7, Delete: 2})
	r.takeBack(TakenBack{Author: "rogue"}, text.Patch{At: 7, Insert: "no"})
	if got := r.undone("bot", 0); got != "It has no duty." {
		t.Errorf("undoing gives %q", got)
	}
}
