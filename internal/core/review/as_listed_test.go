package review

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// wantAsListed accepts the only suggestion, and holds the verdict and the text against the list.
func (s *paper) wantAsListed(t *testing.T, story any) Act {
	t.Helper()
	listed, promised := s.newest().Suggestions(Whole(), "")[0], s.newest().Quote(Everywhere)
	want := Outdated
	if !listed.Outdated {
		want = Accepted
		for _, c := range slices.Backward(listed.Changes()) {
			promised = promised[:c.At] + c.New + promised[c.At+len(c.Old):]
		}
	}
	if got := s.give(Accepted, listed.ID); got != want || s.newest().Quote(Everywhere) != promised {
		t.Errorf("%v: the list promised %s and %q, but it is %s, with %q", story, want, promised, got, s.newest().Quote(Everywhere))
	}
	return want
}

// Words go and come back as slices anywhere, or as bare text within the suggestion's own, as a restore or a revert of plain text writes them.
func TestAcceptingGivesWhatTheListShows(t *testing.T) {
	const letters = "abcdefghijklmnopqrstuvwxyz"
	verdicts := map[Act]int{}
	for seed := uint64(0); seed < 3000 && !t.Failed(); seed++ {
		r, s := rand.New(rand.NewPCG(seed, 3)), newPaper(letters)
		at, length := r.IntN(12), r.IntN(12)
		s.suggestAs("a:1", "ann", s.newest().Guards([]text.Patch{{At: at, Delete: length, Insert: "1"}}))
		if length > 2 && r.IntN(2) == 0 {
			from := at + 1 + r.IntN(length-2)
			s.write(text.Patch{At: from, Insert: s.cut(from, from+1+r.IntN(at+length-1-from)).Text})
			verdicts[s.wantAsListed(t, seed)]++
			continue
		}
		for range 1 + r.IntN(3) {
			from := r.IntN(len(letters))
			if r.IntN(4) == 0 {
				s.write(text.Patch{At: from, Insert: "$"})
				continue
			}
			slice := s.cut(from, from+1+r.IntN(min(8, len(letters)-from)))
			s.edit(s.pasting([]int{from, from, r.IntN(s.Len(s.Version()) + 1)}[r.IntN(3)], slice))
		}
		verdicts[s.wantAsListed(t, seed)]++
	}
	if verdicts[Accepted] < 300 || verdicts[Outdated] < 300 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

func TestASuggestionWithAnEditBesideItIsAcceptedAndListsTheConflict(t *testing.T) {
	for _, why := range []string{"too old", "from a file", "changed back"} {
		s := newPaper("pay 300 days")
		suggestion := Suggestion{ID: "a:1", Mode: Suggest, Author: text.Author{Name: "ann"}, Base: s.Version()}
		suggestion.Guards = s.newest().Guards([]text.Patch{{At: 4, Delete: 3, Insert: "45"}})
		if why == "from a file" {
			clear(suggestion.Base[:])
			suggestion.Rank, suggestion.Group = 1, &Range{4, 7}
		}
		s.edit(text.Edit{Pins: suggestion.Pins()})
		s.write(text.Patch{At: 4, Insert: "$"})
		switch why {
		case "too old":
			s.Settle(s.Version())
		case "changed back":
			s.write(text.Patch{At: 6, Insert: s.cut(6, 7).Text})
		}
		if verdict, listed := s.wantAsListed(t, why), s.conflicts(); verdict != Accepted || len(listed) != 1 || listed[0].From != 4 || listed[0].To != 7 {
			t.Errorf("%s: it is %s, with the conflicts %+v", why, verdict, listed)
		}
	}
}

// A restore of " $30" before " days" may as well write "$30 " after the space.
func TestASuggestionComesBackBeyondANeighbourThatIsWrittenAgain(t *testing.T) {
	for author, conflicts := range map[string]int{"": 0, "ann": 1} { // The edits have no author.
		s := newPaper("pay $30 days")
		s.suggestAs("a:1", author, s.newest().Guards([]text.Patch{{At: 5, Delete: 2, Insert: "45"}}))
		slice := s.cut(4, 7)
		s.write(text.Patch{At: 3, Delete: 1})
		s.write(text.Patch{At: 4, Insert: " "})
		s.edit(s.pasting(4, slice))
		if verdict := s.wantAsListed(t, "restored"); verdict != Accepted || len(s.conflicts()) != conflicts {
			t.Errorf("%q: it is %s, with the conflicts %v", author, verdict, s.listing())
		}
	}
}
