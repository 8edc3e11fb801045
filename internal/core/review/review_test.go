package review

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Deciding is tested in package decider, which drives it.

type paper struct {
	*text.Doc
	keys uint64
}

func newPaper(words string) *paper {
	s := &paper{Doc: text.New()}
	s.edit(text.Edit{Patches: []text.Patch{{Insert: words}}})
	return s
}

func (s *paper) edit(e text.Edit) {
	s.keys++
	e.Key, e.Base, e.Seen = s.keys, s.Version(), s.Version()
	s.Apply(&e)
}

func (s *paper) newest() Text { return TextOf(s.Doc, s.Version()) }

func (s *paper) suggest(id string, patches ...text.Patch) {
	suggestion := Suggestion{ID: id, Mode: Suggest, Author: text.Author{Name: "Åsa"}, Reason: "why", Guards: s.newest().Guards(patches)}
	s.edit(text.Edit{Pins: suggestion.Pins()})
}

func TestASuggestionFollowsItsWordsUntilTheyChange(t *testing.T) {
	for _, c := range []struct {
		name      string
		suggested text.Patch
		later     text.Patch
		at        int
		outdated  bool
	}{
		{"typing before a replacement", text.Patch{At: 4, Delete: 2, Insert: "45"}, text.Patch{At: 4, Insert: "é"}, 5, false},
		{"typing after it", text.Patch{At: 4, Delete: 2, Insert: "45"}, text.Patch{At: 6, Insert: "é"}, 4, false},
		{"typing inside it", text.Patch{At: 4, Delete: 2, Insert: "45"}, text.Patch{At: 5, Insert: "é"}, 4, true},
		{"an insert's neighbour is deleted", text.Patch{At: 4, Insert: "1"}, text.Patch{At: 4, Delete: 1}, 4, true},
		{"a rival insert at the start", text.Patch{Insert: "1"}, text.Patch{Insert: "2"}, 0, true},
		{"a rival insert at the end", text.Patch{At: 11, Insert: "."}, text.Patch{At: 11, Insert: "!"}, 11, true},
	} {
		s := newPaper("påy 30 days")
		s.suggest("bot:1", c.suggested)
		s.edit(text.Edit{Patches: []text.Patch{c.later}})
		found := s.newest().Find("bot:1", Everywhere)
		want := []Change{{c.at, string([]rune("påy 30 days")[c.suggested.At:][:c.suggested.Delete]), c.suggested.Insert}}
		if found.Outdated != c.outdated || !reflect.DeepEqual(found.Changes(), want) || found.Author.Name != "Åsa" || found.Reason != "why" {
			t.Errorf("%s: %+v, with the changes %+v", c.name, found, found.Changes())
		}
	}
}

func TestAPageOfCommentsHasTheirRepliesInOrder(t *testing.T) {
	s := newPaper("one two three")
	for i, r := range []Range{{8, 13}, {0, 3}, {4, 7}} {
		comment := Comment{Remark: Remark{ID: fmt.Sprint("c", i)}, Range: r, Quote: s.newest().Quote(r)}
		s.edit(text.Edit{Pins: comment.Pins()})
	}
	s.edit(text.Edit{Pins: []text.Pin{ReplyPin("c2", Remark{ID: "late", UnixMS: 9}), ResolvedPin("c2")}})
	s.edit(text.Edit{Pins: []text.Pin{ReplyPin("c2", Remark{ID: "early", UnixMS: 1})}})

	page := &Page{Within: Everywhere, Skip: 1, Limit: 1, MaxBytes: 1000}
	want := Comment{Remark: Remark{ID: "c2"}, Range: Range{4, 7}, Quote: "two", Resolved: true, Replies: []Remark{{ID: "early", UnixMS: 1}, {ID: "late", UnixMS: 9}}}
	got := s.newest().Comments(page)
	want.Pin = got[0].Pin
	if len(got) != 1 || !reflect.DeepEqual(*got[0], want) || !page.More {
		t.Errorf("the page is %+v, with more: %v", got[0], page.More)
	}
	if thread, _ := s.newest().Thread("late"); thread.Comment != "c2" || thread.Replies != 2 || thread.Deleted || thread.Needs(Resolution{}) {
		t.Errorf("the thread of a reply is %+v", thread)
	}
}

// Bob has two inserts at one place in flight, and Åsa has seen the first. The second lands on one side of it.
func TestAnOldSuggestionIsOutdatedByAnUnseenInsertOnlyOnItsOwnSide(t *testing.T) {
	for _, at := range []int{1, 2} {
		s, bob := newPaper("[]"), text.Author{Name: "bob"}
		empty := s.Version()
		s.edit(text.Edit{Author: bob, Patches: []text.Patch{{At: 1, Insert: "a"}}})
		old := Suggestion{ID: "a:1", Mode: Suggest, Author: text.Author{Name: "Åsa"}, Base: s.Version()}
		old.Guards = s.newest().Guards([]text.Patch{{At: at, Insert: "45"}})
		s.edit(text.Edit{Pins: old.Pins()})
		s.keys++
		s.Apply(&text.Edit{Key: s.keys, Base: empty, Seen: s.Version(), Author: bob, Patches: []text.Patch{{At: 1, Insert: "b"}}})
		s.edit(text.Edit{Pins: s.newest().Find("a:1", Everywhere).RequestPins(Accepted, text.Author{Name: "cat"})})

		words, want := s.newest().Quote(Range{0, 4}), Accepted
		if words[at] == 'b' {
			want = Outdated
		}
		if got := Decide(s.Doc, s.newest().Requests()[0], func(v mesh.Vector) bool { return v != old.Base }).Verdict; got != want {
			t.Errorf("an insert at %d of [a] is %s in %s", at, got, words)
		}
	}
}

func TestASettlementAwaitsItsDecision(t *testing.T) {
	s := newPaper("påy 30 days")
	settlement := Suggestion{ID: "a:1", Mode: Settle, Base: s.Version(), Guards: s.newest().Guards([]text.Patch{{At: 4, Delete: 2}})}
	s.edit(text.Edit{Pins: settlement.Pins()})
	before := s.newest().AwaitsSettling("a:1")
	s.edit(Decide(s.Doc, s.newest().Requests()[0], func(mesh.Vector) bool { return false }).Edit)
	if after := s.newest().AwaitsSettling("a:1"); !before || after {
		t.Errorf("it awaits one: %v before it, and %v after", before, after)
	}
}

func TestACommentKeepsItsRangeOnlyWhileSomeOfItsWordsAreLeft(t *testing.T) {
	const short, long = "thirty days", "thirty days after the date on which the invoice was received"
	for _, c := range []struct {
		words, inserted string
		hasSentinels    bool
		kept            Range // of the words
		want            string
	}{
		{short, "days ", true, Range{}, ""},
		{short, "working ", true, Range{5, 6}, "yworking "},
		{short, "working ", false, Range{}, ""},
		{short, "working ", false, Range{1, 7}, "hirty working "},
		{long, "working ", true, Range{}, ""},
		{long, "working ", true, Range{7, 11}, "working days"},
		{"收到发票之日起三十天内", "工作", false, Range{}, ""},
		{"收到发票之日起三十天内", "工作", false, Range{7, 9}, "工作三十"},
	} {
		s, length := newPaper(c.words), len([]rune(c.words))
		comment := Comment{Range: Range{0, length}, Quote: c.words}
		pins := comment.Pins()
		if c.hasSentinels {
			pins = append(pins, comment.sentinels()...)
		}
		s.edit(text.Edit{Pins: pins})
		base := s.Version()
		s.edit(text.Edit{Patches: []text.Patch{{At: 7, Insert: c.inserted}}})
		s.Apply(&text.Edit{Base: base, Patches: []text.Patch{{Delete: c.kept.From}, {At: c.kept.To, Delete: length - c.kept.To}}})
		for range 2 {
			listed := s.newest().Comments(Whole())[0]
			if got := s.newest().Quote(listed.Range); got != c.want {
				t.Errorf("%+v: the comment is on %q", c, got)
			}
			for s.Settle(s.Version()); s.Tidy(); {
			}
		}
	}
}

// acceptAmidTyping records a suggestion, applies some typing, and accepts it. It returns the text, and what the list of suggestions had promised.
func acceptAmidTyping(random *rand.Rand, guards func(Text) []Guard, typing ...text.Patch) (got, promised string) {
	s, ann := newPaper("pay 30 days"), text.Author{Name: "ann"}
	suggestion := Suggestion{ID: "a:1", Mode: Suggest, Author: ann, Base: s.Version(), Guards: guards(s.newest())}
	s.edit(text.Edit{Pins: suggestion.Pins()})
	for _, p := range typing {
		s.keys = random.Uint64()
		s.edit(text.Edit{Author: ann, Patches: []text.Patch{p}})
	}
	words := func() string { return s.newest().Quote(Range{0, s.Len(s.Version())}) }
	found, promised := s.newest().Find("a:1", Everywhere), words()
	if found.Outdated {
		return "", ""
	}
	for _, c := range slices.Backward(found.Changes()) {
		promised = promised[:c.At] + c.New + promised[c.At+len(c.Old):]
	}
	s.edit(text.Edit{Pins: found.RequestPins(Accepted, text.Author{Name: "cat"})})
	decision := Decide(s.Doc, s.newest().Requests()[0], func(mesh.Vector) bool { return true })
	if decision.Verdict != Accepted {
		return "", ""
	}
	decision.Key, decision.Seen = random.Uint64(), s.Version()
	s.Apply(&decision.Edit)
	return words(), promised
}

// rewriteOf30 guards those digits, whichever of them its patches change.
func rewriteOf30(patches ...text.Patch) func(Text) []Guard {
	return func(Text) []Guard { return []Guard{{Range: Range{4, 6}, Words: "30", Patches: patches}} }
}

func TestAnAcceptedSuggestionLandsWhereItWasListed(t *testing.T) {
	suggestions := []func(Text) []Guard{
		rewriteOf30(text.Patch{Delete: 2, Insert: "45"}),
		rewriteOf30(text.Patch{Insert: "1"}),
		rewriteOf30(text.Patch{At: 2, Insert: "5"}),
		rewriteOf30(text.Patch{At: 1, Delete: 1, Insert: "5"}),
		func(t Text) []Guard { return t.Guards([]text.Patch{{At: 4, Insert: "1"}}) },
		func(t Text) []Guard {
			return t.Guards([]text.Patch{{Delete: 3, Insert: "owe"}, {At: 4, Delete: 1, Insert: "6"}, {At: 7, Delete: 4, Insert: "weeks"}})
		},
	}
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var typing []text.Patch
		for i, length := 0, len("pay 30 days"); i <= int(seed%4); i++ {
			p := text.Patch{At: random.IntN(length), Delete: random.IntN(3) / 2, Insert: "$%&#"[i : i+min(random.IntN(4), 1)]}
			typing, length = append(typing, p), length+len(p.Insert)-p.Delete
		}
		if got, promised := acceptAmidTyping(random, suggestions[random.IntN(len(suggestions))], typing...); got != promised {
			t.Fatalf("seed %d: after %+v the list promised %q, and the text is %q", seed, typing, promised, got)
		}
	}
}

func TestARewriteLandsBetweenWhatItsAuthorTypedAtBothItsEnds(t *testing.T) {
	rewrite := rewriteOf30(text.Patch{Insert: "1"}, text.Patch{At: 2, Insert: "5"})
	if got, promised := acceptAmidTyping(rand.New(rand.NewPCG(1, 2)), rewrite, text.Patch{At: 6, Insert: ")"}, text.Patch{At: 4, Insert: "("}); got != promised {
		t.Errorf("the list promised %q, and the text is %q", promised, got)
	}
}

func TestAnAcceptanceFollowsTheWordsOfAnEarlierOne(t *testing.T) {
	for _, hashes := range [][2]uint64{{100, 200}, {200, 100}} {
		s, ann := newPaper("We pay 30 now"), text.Author{Name: "ann"}
		for i, patches := range [][]text.Patch{{{Delete: 2, Insert: "I"}, {At: 7, Insert: "$"}}, {{At: 7, Delete: 2, Insert: "45"}}} {
			suggestion := Suggestion{ID: fmt.Sprint("a:", i), Mode: Suggest, Author: ann, Base: s.Version(), Guards: s.newest().Guards(patches)}
			s.edit(text.Edit{Pins: suggestion.Pins()})
		}
		s.edit(text.Edit{Author: ann, Patches: []text.Patch{{Insert: "1. "}}})
		for i, promised := range []string{"1. I pay $30 now", "1. I pay $45 now"} {
			s.edit(text.Edit{Pins: s.newest().Find(fmt.Sprint("a:", i), Everywhere).RequestPins(Accepted, text.Author{Name: "cat"})})
			decision := Decide(s.Doc, s.newest().Requests()[0], func(mesh.Vector) bool { return true })
			decision.Key, decision.Seen = hashes[i], s.Version()
			s.Apply(&decision.Edit)
			if got := s.newest().Quote(Range{0, s.Len(s.Version())}); got != promised {
				t.Errorf("with the hashes %v the list promised %q, and the text is %q", hashes, promised, got)
			}
		}
	}
}

// acceptAsListed accepts a suggestion. It returns the text, what the list had promised, and whether the acceptance has a rival.
func (s *paper) acceptAsListed(id string, hash uint64) (got, promised string, overlaps bool) {
	words := func() string { return s.newest().Quote(Range{0, s.Len(s.Version())}) }
	found, promised := s.newest().Find(id, Everywhere), words()
	s.edit(text.Edit{Pins: found.RequestPins(Accepted, text.Author{Name: "cat"})})
	decision := Decide(s.Doc, s.newest().Requests()[0], func(mesh.Vector) bool { return true })
	if decision.Verdict == Accepted {
		for _, c := range slices.Backward(found.Changes()) {
			promised = promised[:c.At] + c.New + promised[c.At+len(c.Old):]
		}
	}
	decision.Key, decision.Seen = hash, s.Version()
	overlaps = s.Apply(&decision.Edit).Overlap
	return words(), promised, overlaps
}

func (s *paper) suggestAs(id, author string, guards []Guard) {
	suggestion := Suggestion{ID: id, Mode: Suggest, Author: text.Author{Name: author}, Base: s.Version(), Guards: guards}
	s.edit(text.Edit{Pins: suggestion.Pins()})
}

func TestSuggestionsThatTouchLandWhereTheyWereListed(t *testing.T) {
	const words = "pay ab30cd days"
	for seed := range uint64(5000) {
		random, s, letter := rand.New(rand.NewPCG(seed, 1)), newPaper(words), 'A'
		fresh := func() string { letter++; return string(letter) }
		author := func() string { return []string{"ann", "bob"}[random.IntN(2)*int(seed%2)] }
		count, shapes := 2+random.IntN(4), 5
		for i := range count {
			var guards []Guard
			shape := random.IntN(shapes)
			for at := 4 + 2*random.IntN(3); at < 10; at += 2 + 2*random.IntN(4) {
				start, end := text.Patch{Delete: random.IntN(3) * int(seed%2), Insert: fresh()}, text.Patch{At: 2, Insert: fresh()}
				patches := [][]text.Patch{{start}, {end}, {end}, {start, end}, {start}}[shape]
				if guards = append(guards, Guard{Range: Range{at, at + 2}, Words: words[at : at+2], Patches: patches}); seed%2 == 0 {
					shape = random.IntN(shapes)
				}
			}
			s.suggestAs(fmt.Sprint("a:", i), author(), guards)
		}
		for _, i := range random.Perm(count) {
			if random.IntN(2) == 0 {
				s.keys = random.Uint64()
				s.edit(text.Edit{Author: text.Author{Name: author()}, Patches: []text.Patch{{At: 4 + random.IntN(s.Len(s.Version())-8), Insert: fresh()}}})
			}
			if got, promised, _ := s.acceptAsListed(fmt.Sprint("a:", i), random.Uint64()); got != promised {
				t.Fatalf("seed %d: the list promised %q, and the text is %q", seed, promised, got)
			}
		}
	}
}

// typedAtBothEnds has Ann's suggestion of 1305 for 30, and brackets that she has then typed around the 30.
func typedAtBothEnds() *paper {
	s := newPaper("pay 30 days")
	s.suggestAs("a:1", "ann", rewriteOf30(text.Patch{Insert: "1"}, text.Patch{At: 2, Insert: "5"})(s.newest()))
	s.keys = 1 << 63
	s.edit(text.Edit{Author: text.Author{Name: "ann"}, Patches: []text.Patch{{At: 4, Insert: "("}, {At: 6, Insert: ")"}}})
	return s
}

func TestARewriteAmidItsAuthorsTypingStillConflictsWithWhatAnotherTypedAndDeleted(t *testing.T) {
	s := typedAtBothEnds()
	s.edit(text.Edit{Author: text.Author{Name: "bob"}, Patches: []text.Patch{{At: 5, Insert: "$"}}})
	s.edit(text.Edit{Author: text.Author{Name: "ann"}, Patches: []text.Patch{{At: 5, Delete: 1}}})
	if _, _, overlaps := s.acceptAsListed("a:1", 7); !overlaps {
		t.Error("it has no rival")
	}
}

func TestARewriteLandsBetweenWhatAnotherTypedAtBothItsEnds(t *testing.T) {
	s := typedAtBothEnds()
	s.edit(text.Edit{Author: text.Author{Name: "bob"}, Patches: []text.Patch{{At: 5, Insert: "$"}, {At: 7, Insert: "%"}}})
	if got, promised, overlaps := s.acceptAsListed("a:1", 7); got != "pay ($1305%) days" || got != promised || !overlaps {
		t.Errorf("the list promised %q, and the text is %q; a conflict is listed: %v", promised, got, overlaps)
	}
}
