package decider

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// harness is one site's document, and a decider whose decisions take a while to reach it.
type harness struct {
	t        *testing.T
	doc      *text.Doc
	pipeline *Pipeline
	inFlight []review.Decision
	verdicts map[string][]review.Act
	keys     uint64
}

func newHarness(t *testing.T, words string) *harness {
	h := &harness{t: t, doc: text.New(), verdicts: map[string][]review.Act{}}
	h.apply(text.Edit{Patches: []text.Patch{{Insert: words}}})
	h.pipeline = NewPipeline(h.doc.Version(), mesh.Vector{})
	return h
}

func (h *harness) apply(e text.Edit) {
	h.keys++
	e.Key, e.Seen = h.keys, h.doc.Version()
	if h.doc.Apply(&e).Rejected {
		h.t.Fatalf("the text rejects %+v", e)
	}
}

func (h *harness) newest() review.Text { return review.TextOf(h.doc, h.doc.Version()) }

func (h *harness) words(at mesh.Vector) string { return h.doc.Slice(at, 0, h.doc.Len(at)) }

func (h *harness) propose(id string, mode review.Mode, base mesh.Vector, patch text.Patch) {
	s := review.Suggestion{ID: id, Mode: mode, Base: base, UnixMS: int64(h.keys), Guards: review.TextOf(h.doc, base).Guards([]text.Patch{patch})}
	h.apply(text.Edit{Base: base, Pins: s.Pins()})
}

func (h *harness) ask(id string, verdict review.Act) {
	if s := h.newest().Find(id, review.Everywhere); s != nil {
		h.apply(text.Edit{Base: h.doc.Version(), Pins: s.RequestPins(verdict, text.Author{Name: "ann"})})
	}
}

func (h *harness) decide(baseIsUsable bool) (requests int) {
	decisions, requests := h.pipeline.Decide(h.doc, func(mesh.Vector) bool { return baseIsUsable }, 5)
	h.inFlight = append(h.inFlight, decisions...)
	return requests
}

func (h *harness) commit(n int) {
	n = min(n, len(h.inFlight))
	for _, r := range h.inFlight[:n] {
		h.apply(r.Edit)
		if r.Verdict != review.Cleared {
			h.verdicts[r.Subject] = append(h.verdicts[r.Subject], r.Verdict)
		}
	}
	h.inFlight = h.inFlight[n:]
}

func (h *harness) finish() {
	for h.decide(true) > 0 {
		h.commit(len(h.inFlight))
	}
}

func TestAPersonsRequestLapsesWhenHistoryMayHaveGoneBack(t *testing.T) {
	h := newHarness(t, "<a><b>")
	h.propose("asked", review.Suggest, h.doc.Version(), text.Patch{At: 1, Delete: 1, Insert: "x"})
	h.ask("asked", review.Accepted)
	h.propose("unasked", review.IfUnchanged, h.doc.Version(), text.Patch{At: 4, Delete: 1, Insert: "y"})
	h.pipeline = NewPipeline(h.doc.Version(), h.doc.Version())
	h.finish()
	if words := h.words(h.doc.Version()); words != "<a><y>" || len(h.verdicts["asked"]) > 0 {
		t.Fatalf("the text is %q, and the verdicts %v", words, h.verdicts)
	}
	inherited := h.doc.Version()
	h.ask("asked", review.Accepted)
	h.pipeline = NewPipeline(h.doc.Version(), inherited)
	h.finish()
	if words := h.words(h.doc.Version()); words != "<x><y>" {
		t.Errorf("after the request was made again, the text is %q", words)
	}
}

func TestASettlementLapsesUnlessItHasUsedUpItsClientsID(t *testing.T) {
	for id, words := range map[string]string{review.SettlementID("ann:1", "digest"): "<a>", "ann:1": "<x>"} {
		h := newHarness(t, "<a>")
		h.propose(id, review.Settle, h.doc.Version(), text.Patch{At: 1, Delete: 1, Insert: "x"})
		h.pipeline = NewPipeline(h.doc.Version(), h.doc.Version())
		h.finish()
		if got := h.words(h.doc.Version()); got != words || h.newest().AwaitsSettling(id) {
			t.Errorf("after %q the text is %q, and it still waits: %v", id, got, h.newest().AwaitsSettling(id))
		}
	}
}

func TestRivalsNeverMixAndEachSuggestionIsDecidedOnce(t *testing.T) {
	for seed := range uint64(200) {
		random, h := rand.New(rand.NewPCG(seed, 0)), newHarness(t, "<a><b><c>")
		bases, ids := []mesh.Vector{h.doc.Version()}, []string{"none"}
		for step := range 150 {
			switch random.IntN(6) {
			case 0, 1:
				base, id := bases[len(bases)-1-random.IntN(min(len(bases), 12))], fmt.Sprint("s", step)
				sentences := strings.SplitAfter(h.words(base), ">")
				n := random.IntN(3)
				patch := text.Patch{At: len(strings.Join(sentences[:n], "")), Delete: len(sentences[n]), Insert: "<" + id + ">"}
				h.propose(id, []review.Mode{review.IfUnchanged, review.Suggest}[random.IntN(2)], base, patch)
				ids = append(ids, id)
			case 2:
				h.ask(ids[len(ids)-1-random.IntN(min(len(ids), 3))], []review.Act{review.Accepted, review.Rejected}[random.IntN(2)])
			case 3, 4:
				h.decide(random.IntN(4) > 0)
			case 5:
				h.commit(random.IntN(4))
			}
			bases = append(bases, h.doc.Version())
			if words := h.words(h.doc.Version()); strings.Count(words, "<") != 3 || strings.Count(words, "><") != 2 {
				t.Fatalf("seed %d: the text is %q", seed, words)
			}
		}
		h.finish()
		for _, id := range ids[1:] {
			verdicts, listed := h.verdicts[id], h.newest().Find(id, review.Everywhere) != nil
			final := slices.Contains(verdicts, review.Accepted) || slices.Contains(verdicts, review.Rejected)
			if listed == final || len(verdicts) > 1 && !slices.Equal(verdicts, []review.Act{review.Outdated, review.Rejected}) {
				t.Fatalf("seed %d: %s has the verdicts %v, and is listed: %v", seed, id, verdicts, listed)
			}
		}
	}
}

func TestWordsThatWereChangedAndChangedBackCountAsChanged(t *testing.T) {
	h := newHarness(t, "within 30 days")
	base := h.doc.Version()
	h.apply(text.Edit{Base: base, Patches: []text.Patch{{At: 7, Delete: 2, Insert: "30"}}})
	h.propose("late", review.IfUnchanged, base, text.Patch{Delete: 14, Insert: "at once"})
	h.finish()
	if !slices.Equal(h.verdicts["late"], []review.Act{review.Outdated}) {
		t.Errorf("the verdicts are %v", h.verdicts)
	}
}

func TestTheOldestOutdatedSuggestionsExpire(t *testing.T) {
	h := newHarness(t, "one two")
	base := h.doc.Version()
	for i := range 6 {
		h.propose(fmt.Sprint("s", i), review.IfUnchanged, base, text.Patch{At: 4 * (i % 2), Delete: 3, Insert: "x"})
		h.finish()
	}
	decision, _ := h.newest().Expire(2)
	h.apply(decision.Edit)
	var left []string
	for _, s := range h.newest().Suggestions(review.Whole(), "") {
		left = append(left, s.ID)
	}
	pins := slices.Collect(h.doc.Pins(h.doc.Version(), 0, 100, review.Kinds))
	if !slices.Equal(left, []string{"s4", "s5"}) || len(pins) != 6 {
		t.Errorf("%v are left, with %d pins", left, len(pins))
	}
}

// withTwoConflicts has one in "annbob" at each end of the text.
func withTwoConflicts(t *testing.T) *harness {
	h := newHarness(t, "one and then two")
	first := h.doc.Version()
	for _, author := range []string{"ann", "bob"} {
		h.apply(text.Edit{Base: first, Author: text.Author{Name: author}, Patches: []text.Patch{{Delete: 3, Insert: author}, {At: 13, Delete: 3, Insert: author}}})
	}
	return h
}

func (h *harness) askToSettle(index int, words string) {
	base := h.doc.Version()
	conflict := slices.Collect(h.doc.Freeze().Conflicts(base, 0))[index]
	patch := text.Patch{At: conflict.From, Delete: conflict.To - conflict.From, Insert: words}
	s := review.Suggestion{ID: words, Mode: review.Settle, Base: base, Conflict: conflict.ID, Guards: review.TextOf(h.doc, base).Guards([]text.Patch{patch})}
	h.apply(text.Edit{Base: base, Pins: s.Pins()})
}

func TestSettlementsOfDifferentConflictsAreInFlightTogether(t *testing.T) {
	h := withTwoConflicts(t)
	h.askToSettle(0, "x")
	h.askToSettle(1, "y")
	if h.decide(true); len(h.inFlight) != 2 {
		t.Errorf("%d are decided at once", len(h.inFlight))
	}
	if h.finish(); h.words(h.doc.Version()) != "x and then y" {
		t.Errorf("the text is %q", h.words(h.doc.Version()))
	}
}

func TestOnlyOneSettlementOfAConflictIsInFlightHoweverFarApartTheirWordsAre(t *testing.T) {
	h := withTwoConflicts(t)
	h.askToSettle(0, "x")
	h.apply(text.Edit{Base: h.doc.Version(), Patches: []text.Patch{{Delete: 6, Insert: "new"}}})
	h.askToSettle(0, "y")
	h.apply(text.Edit{Base: h.doc.Version(), Patches: []text.Patch{{At: 3, Insert: " between"}}})
	if requests := h.decide(true); requests != 2 || len(h.inFlight) != 1 {
		t.Errorf("of %d requests, %d are decided at once", requests, len(h.inFlight))
	}
}

func TestAnAcceptedSuggestionNeverMeetsAnEditUnseen(t *testing.T) {
	for _, c := range []struct {
		typed   text.Patch
		touches bool
	}{
		{text.Patch{At: 14, Insert: "0"}, true},
		{text.Patch{At: 11, Insert: "1"}, true},
		{text.Patch{At: 10, Delete: 1, Insert: "-"}, true},
		{text.Patch{At: 14, Delete: 1}, true},
		{text.Patch{At: 15, Insert: "new "}, false},
		{text.Patch{At: 4, Delete: 3, Insert: "rent"}, false},
	} {
		for _, baseIsUsable := range []bool{true, false} {
			h := newHarness(t, "The fee is 100 euros.")
			base := h.doc.Version()
			h.propose("s", review.Suggest, base, text.Patch{At: 11, Delete: 3, Insert: "250"})
			h.apply(text.Edit{Base: base, Author: text.Author{Name: "bob"}, Patches: []text.Patch{c.typed}})
			h.ask("s", review.Accepted)
			h.decide(baseIsUsable)
			h.commit(1)

			outdated := h.verdicts["s"][0] == review.Outdated
			listed := len(slices.Collect(h.doc.Freeze().Conflicts(h.doc.Version(), 0))) > 0
			if outdated || listed != c.touches {
				t.Errorf("beside %+v, with a usable base: %v, it is %v, and a conflict is listed: %v", c.typed, baseIsUsable, h.verdicts, listed)
			}
			h.ask("s", review.Rejected)
			h.finish()
			if left := slices.Collect(h.doc.Pins(h.doc.Version(), 0, 100, review.Kinds)); len(left) > 0 {
				t.Errorf("beside %+v, %d pins are left", c.typed, len(left))
			}
		}
	}
}

// The second arrives at the deciding site after the reviewer has asked for the first.
func TestNeitherOfTwoSuggestionsUnderOneIDIsAccepted(t *testing.T) {
	h := newHarness(t, "one two")
	base := h.doc.Version()
	h.propose("s", review.Suggest, base, text.Patch{At: 4, Delete: 3, Insert: "2"})
	h.ask("s", review.Accepted)
	h.propose("s", review.Suggest, base, text.Patch{Delete: 3})
	h.finish()
	h.ask("s", review.Rejected)
	h.finish()
	if words := h.words(h.doc.Version()); words != "one two" || len(h.newest().Named("s")) > 0 {
		t.Errorf("the text is %q, and the verdicts are %v", words, h.verdicts)
	}
}

func TestLargeSuggestionsAreDecidedOneAtATimeAndEachIsReadOnce(t *testing.T) {
	const length = 2 * wordsAtOnce
	h := newHarness(t, strings.Repeat("a", length))
	base := h.doc.Version()
	for _, id := range []string{"first", "second"} {
		h.propose(id, review.Suggest, base, text.Patch{Delete: length})
		for range 20 {
			h.ask(id, review.Rejected)
		}
	}
	for decided := 1; decided <= 2; decided++ {
		if h.decide(true); len(h.inFlight) != decided || !h.pipeline.CutShort() {
			t.Fatalf("after %d cycles, %d are decided", decided, len(h.inFlight))
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	h.decide(true)
	runtime.ReadMemStats(&after)
	if copied := after.TotalAlloc - before.TotalAlloc; copied > length || h.pipeline.CutShort() {
		t.Errorf("the requests that wait for those decisions took %d bytes to put off", copied)
	}
}

func TestEachRequestWaitsForTheTextThatItWasReleasedFor(t *testing.T) {
	h := newHarness(t, "one and two")
	base := h.doc.Version()
	for i, id := range []string{"due", "ahead"} {
		s := review.Suggestion{ID: id, Mode: review.IfUnchanged, Base: base, Guards: review.TextOf(h.doc, base).Guards([]text.Patch{{At: 8 * i, Delete: 3}})}
		e := text.Edit{Base: base, Seen: h.doc.Version(), Key: uint64(1000 + i), Pins: s.Pins()}
		h.doc.Apply(&e)
		needed := h.doc.Version()
		needed[2] += uint64(i)
		h.pipeline.Arrive(e.Key)(needed)
	}
	if h.decide(true); len(h.inFlight) != 1 || !h.pipeline.CutShort() || h.doc.Version().Includes(h.pipeline.Since()) {
		t.Errorf("%d are decided, and the rest wait for %v", len(h.inFlight), h.pipeline.Since())
	}
}
