package decider

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// desk is one site's document, and a decider whose decisions take a while to reach it.
type desk struct {
	t        *testing.T
	doc      *text.Doc
	docket   *Docket
	inFlight []Ruling
	verdicts map[string][]review.Act
	keys     uint64
}

func newDesk(t *testing.T, words string) *desk {
	k := &desk{t: t, doc: text.New(), verdicts: map[string][]review.Act{}}
	k.apply(text.Edit{Patches: []text.Patch{{Insert: words}}})
	k.docket = NewDocket(k.doc.Version())
	return k
}

func (k *desk) apply(e text.Edit) {
	k.keys++
	e.Key, e.Seen = k.keys, k.doc.Version()
	if k.doc.Apply(&e).Rejected {
		k.t.Fatalf("the text rejects %+v", e)
	}
}

func (k *desk) newest() review.Text { return review.TextOf(k.doc, k.doc.Version()) }

func (k *desk) words(at mesh.Vector) string { return k.doc.Slice(at, 0, k.doc.Len(at)) }

func (k *desk) propose(id string, mode review.Mode, base mesh.Vector, patch text.Patch) {
	s := review.Suggestion{ID: id, Mode: mode, Base: base, UnixMS: int64(k.keys), Guards: review.TextOf(k.doc, base).Guards([]text.Patch{patch})}
	k.apply(text.Edit{Base: base, Pins: s.Pins()})
}

func (k *desk) ask(id string, verdict review.Act) {
	if s := k.newest().Find(id, review.Everywhere); s != nil {
		k.apply(text.Edit{Base: k.doc.Version(), Pins: s.RequestPins(verdict, text.Author{Name: "ann"})})
	}
}

func (k *desk) decide(baseIsUsable bool) (requests int) {
	rulings, requests := k.docket.Decide(k.doc, func(mesh.Vector) bool { return baseIsUsable }, 5)
	k.inFlight = append(k.inFlight, rulings...)
	return requests
}

func (k *desk) commit(n int) {
	n = min(n, len(k.inFlight))
	for _, r := range k.inFlight[:n] {
		k.apply(r.Edit)
		if r.Verdict != review.Cleared {
			k.verdicts[r.Subject] = append(k.verdicts[r.Subject], r.Verdict)
		}
	}
	k.inFlight = k.inFlight[n:]
}

func (k *desk) finish() {
	for k.decide(true) > 0 {
		k.commit(len(k.inFlight))
	}
}

func TestRivalsNeverMixAndEachSuggestionIsDecidedOnce(t *testing.T) {
	for seed := range uint64(200) {
		random, k := rand.New(rand.NewPCG(seed, 0)), newDesk(t, "<a><b><c>")
		bases, ids := []mesh.Vector{k.doc.Version()}, []string{"none"}
		for step := range 150 {
			switch random.IntN(6) {
			case 0, 1:
				base, id := bases[len(bases)-1-random.IntN(min(len(bases), 12))], fmt.Sprint("s", step)
				sentences := strings.SplitAfter(k.words(base), ">")
				n := random.IntN(3)
				patch := text.Patch{At: len(strings.Join(sentences[:n], "")), Delete: len(sentences[n]), Insert: "<" + id + ">"}
				k.propose(id, []review.Mode{review.IfUnchanged, review.Suggest}[random.IntN(2)], base, patch)
				ids = append(ids, id)
			case 2:
				k.ask(ids[len(ids)-1-random.IntN(min(len(ids), 3))], []review.Act{review.Accepted, review.Rejected}[random.IntN(2)])
			case 3, 4:
				k.decide(random.IntN(4) > 0)
			case 5:
				k.commit(random.IntN(4))
			}
			bases = append(bases, k.doc.Version())
			if words := k.words(k.doc.Version()); strings.Count(words, "<") != 3 || strings.Count(words, "><") != 2 {
				t.Fatalf("seed %d: the text is %q", seed, words)
			}
		}
		k.finish()
		for _, id := range ids[1:] {
			verdicts, listed := k.verdicts[id], k.newest().Find(id, review.Everywhere) != nil
			final := slices.Contains(verdicts, review.Accepted) || slices.Contains(verdicts, review.Rejected)
			if listed == final || len(verdicts) > 1 && !slices.Equal(verdicts, []review.Act{review.Outdated, review.Rejected}) {
				t.Fatalf("seed %d: %s has the verdicts %v, and is listed: %v", seed, id, verdicts, listed)
			}
		}
	}
}

func TestWordsThatWereChangedAndChangedBackCountAsChanged(t *testing.T) {
	k := newDesk(t, "within 30 days")
	base := k.doc.Version()
	k.apply(text.Edit{Base: base, Patches: []text.Patch{{At: 7, Delete: 2, Insert: "30"}}})
	k.propose("late", review.IfUnchanged, base, text.Patch{Delete: 14, Insert: "at once"})
	k.finish()
	if !slices.Equal(k.verdicts["late"], []review.Act{review.Outdated}) {
		t.Errorf("the verdicts are %v", k.verdicts)
	}
}

func TestTheOldestOutdatedSuggestionsExpire(t *testing.T) {
	k := newDesk(t, "one two")
	base := k.doc.Version()
	for i := range 6 {
		k.propose(fmt.Sprint("s", i), review.IfUnchanged, base, text.Patch{At: 4 * (i % 2), Delete: 3, Insert: "x"})
		k.finish()
	}
	decision, _ := k.newest().Expire(2)
	k.apply(decision.Edit)
	var left []string
	for _, s := range k.newest().Suggestions(review.Whole(), "") {
		left = append(left, s.ID)
	}
	pins := slices.Collect(k.doc.Pins(k.doc.Version(), 0, 100, review.Kinds))
	if !slices.Equal(left, []string{"s4", "s5"}) || len(pins) != 6 {
		t.Errorf("%v are left, with %d pins", left, len(pins))
	}
}

// An insert at an end guards that end too, which only its pins can show.
func TestAnEarlyDecisionIsOnlyForWordsThatNeedNoPins(t *testing.T) {
	for at, want := range map[int]review.Act{0: "", 2: review.Accepted, 4: review.Outdated, 7: ""} {
		k := newDesk(t, "one two")
		base := k.doc.Version()
		k.apply(text.Edit{Base: base, Patches: []text.Patch{{Insert: "<"}, {At: 4, Insert: "+"}, {At: 7, Insert: ">"}}})
		s := review.Suggestion{ID: "s", Mode: review.IfUnchanged, Base: base, Guards: review.TextOf(k.doc, base).Guards([]text.Patch{{At: at, Insert: "x"}})}
		ruling, _ := k.docket.DecideEarly(k.doc, &text.Edit{Base: base, Pins: s.Pins()}, 1)
		if ruling.Verdict != want {
			t.Errorf("an insert at %d is %q, not %q", at, ruling.Verdict, want)
		}
	}
}
