package review

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A letter of a file is agreed, or inserted by one tracked change, or deleted by one, or both.
type letter struct {
	rune
	insertedBy, deletedBy string
}

// touchingChanges makes a file whose changes all touch, and some of whose insertions have deletions within them.
func touchingChanges(r *rand.Rand) (letters []letter, changes []*Suggestion) {
	agreed := 0
	write := func(insertedBy, deletedBy string) (words string) {
		for range 1 + r.IntN(2) {
			letters = append(letters, letter{'а' + rune(len(letters)), insertedBy, deletedBy})
			if words += string(letters[len(letters)-1].rune); insertedBy == "" {
				agreed++
			}
		}
		return words
	}
	begin := func() *Suggestion {
		n := len(changes) + 1
		s := &Suggestion{ID: fmt.Sprint(ImportedChangePrefix, n), Author: text.Author{Name: fmt.Sprint("author", n)}, Mode: Suggest, Extra: "file"}
		s.Guards, changes = []Guard{{Range: Range{agreed, agreed}, Tracked: &vocab.Tracked{}}}, append(changes, s)
		return s
	}
	write("", "")
	group := Range{From: agreed}
	for range 1 + r.IntN(3) {
		s, inserted := begin(), ""
		g := &s.Guards[0]
		if s.Rank = len(changes); r.IntN(2) == 0 {
			g.Words = write("", s.ID)
			g.To = agreed
		}
		for pieces := r.IntN(4); pieces > 0 || g.Words+inserted == ""; pieces-- {
			if r.IntN(2) == 0 {
				inserted += write(s.ID, "")
				continue
			}
			top := begin()
			top.On, top.Within, top.Guards[0].Words = s.ID, len([]rune(inserted)), write(s.ID, top.ID)
			top.Guards[0].Patches, top.Guards[0].Range = []text.Patch{{Delete: top.length()}}, g.Range
			inserted += top.Guards[0].Words
		}
		g.Patches, g.Tracked.Inserted = []text.Patch{{Delete: g.To - g.From, Insert: inserted}}, sheet.Words(inserted, "")
	}
	group.To = agreed
	write("", "")
	for _, s := range changes {
		if g := &s.Guards[0]; s.On == "" && g.Words == "" {
			g.Range, g.Offset, g.AtStart, g.AtEnd = group, g.From-group.From, true, true
		} else if s.On == "" {
			s.Group = &group
		}
	}
	return letters, changes
}

// asWordShows is the agreed text once some changes have been accepted.
func asWordShows(letters []letter, verdicts map[string]Act) string {
	var words strings.Builder
	for _, l := range letters {
		if (l.insertedBy == "" || verdicts[l.insertedBy] == Accepted) && verdicts[l.deletedBy] != Accepted {
			words.WriteRune(l.rune)
		}
	}
	return words.String()
}

// decideAll answers each request, and those that the answers make.
func (s *paper) decideAll(t *testing.T, verdicts map[string]Act) {
	for requests := s.newest().Requests(); len(requests) > 0; requests = s.newest().Requests() {
		decision := Decide(s.Doc, requests[0], func(mesh.Vector) bool { return true })
		if decision.Verdict == Cleared {
			s.edit(decision.Edit)
			continue
		}
		if earlier, found := verdicts[decision.Subject]; found {
			t.Fatalf("%s was %s, and then %s", decision.Subject, earlier, decision.Verdict)
		}
		planned := ""
		if decision.Accepts != nil {
			p := decision.Accepts.Plan(sheet.Live(s.Doc, s.Version()), 1)
			planned = p.Text(0, p.Len())
		}
		s.edit(decision.Edit)
		if verdicts[decision.Subject] = decision.Verdict; planned != "" && planned != s.newest().Quote(Everywhere) {
			t.Fatalf("%s was planned as %q, and gave %q", decision.Subject, planned, s.newest().Quote(Everywhere))
		}
	}
}

func TestDeletionsWithinInsertionsAreDecidedAsInWordInAnyOrder(t *testing.T) {
	for seed := range uint64(3000) {
		r, verdicts := rand.New(rand.NewPCG(seed, 1)), map[string]Act{}
		letters, changes := touchingChanges(r)
		s, pins := newPaper(asWordShows(letters, nil)), []text.Pin(nil)
		for _, change := range changes {
			pins = append(pins, change.Pins()...)
		}
		s.edit(text.Edit{Pins: pins})
		for listed := s.newest().Suggestions(Whole(), ""); len(listed) > 0; listed = s.newest().Suggestions(Whole(), "") {
			if i := slices.IndexFunc(listed, func(s *Suggestion) bool { return s.Outdated }); i >= 0 {
				t.Fatalf("seed %d: after %v, %s is outdated", seed, verdicts, listed[i].ID)
			}
			for _, i := range r.Perm(len(listed))[:1+r.IntN(len(listed))] { // None of these has seen another's verdict.
				s.edit(text.Edit{Pins: listed[i].RequestPins([]Act{Accepted, Accepted, Rejected}[r.IntN(3)], text.Author{Name: "ann"})})
			}
			s.decideAll(t, verdicts)
			if got, want := s.newest().Quote(Everywhere), asWordShows(letters, verdicts); got != want {
				t.Fatalf("seed %d: after %v the text is %q, and Word's is %q", seed, verdicts, got, want)
			}
		}
		for _, change := range changes {
			if verdict := verdicts[change.ID]; verdict != Accepted && verdict != Rejected {
				t.Fatalf("seed %d: %s has the verdict %q", seed, change.ID, verdict)
			}
		}
		for pin := range s.newest().pinsFrom(0, openHead, openBound, margin) {
			t.Fatalf("seed %d: %+v is left", seed, pin)
		}
	}
}
