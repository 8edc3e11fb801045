package review

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// sentinels are those that formats 9 to 11 gave a comment.
func (c *Comment) sentinels() (pins []text.Pin) {
	inside := c.To - c.From - 2
	count := inside
	if c.To-c.From > longestWithSentinels {
		count = 32
	}
	for i := range count {
		pins = append(pins, text.Pin{At: c.From + 1 + i*inside/count, Side: text.Right, Kind: commentEnd, Data: sentinelData})
	}
	return pins
}

const longestWithSentinels = 2000

// commentedAfter gives what a comment on all of some words is on, after some patches.
func commentedAfter(words string, hasSentinels bool, patches ...text.Patch) string {
	s, comment := newPaper(words), Comment{Range: Range{0, len([]rune(words))}, Quote: words}
	pins := comment.Pins()
	if hasSentinels {
		pins = append(pins, comment.sentinels()...)
	}
	s.edit(text.Edit{Pins: pins})
	for _, p := range patches {
		s.edit(text.Edit{Patches: []text.Patch{p}})
	}
	return s.newest().Quote(s.newest().Comments(Whole())[0].Range)
}

func TestACommentWithoutSentinelsKeepsAWordThatIsLeft(t *testing.T) {
	for _, c := range []struct {
		words   string
		patches []text.Patch
		want    string
	}{
		{"the Tenant pays", []text.Patch{{At: 10, Insert: "s"}, {At: 11, Delete: 5}, {Delete: 4}}, "Tenants"},
		{"the judgment debt", []text.Patch{{At: 8, Insert: "e"}, {At: 13, Delete: 5}, {Delete: 4}}, "judgement"},
		{"pay € now", []text.Patch{{At: 5, Insert: "50"}, {At: 7, Delete: 4}, {Delete: 4}}, "€50"},
		{"①②③④", []text.Patch{{At: 2, Insert: "⑨"}, {At: 4, Delete: 1}, {Delete: 1}}, "②⑨③"},
	} {
		if got := commentedAfter(c.words, false, c.patches...); got != c.want {
			t.Errorf("the comment on %q is on %q, and not on %q", c.words, got, c.want)
		}
	}
}

// afterAll puts one of a comment's words among them again, and then deletes all the comment's own.
func afterAll(words string) string {
	const inserted = "after all "
	return commentedAfter(words, true, text.Patch{At: 7, Insert: inserted}, text.Patch{At: 7 + len(inserted), Delete: len(words) - 7}, text.Patch{Delete: 7})
}

const invoiced = "thirty days after the date on which the invoice was received"

func TestALongCommentKnowsItsOwnCharacters(t *testing.T) {
	for _, words := range []string{invoiced, strings.Repeat(invoiced, 40)[:longestWithSentinels]} {
		if got := afterAll(words); got != "" {
			t.Errorf("all its words are gone, and the comment is on %q", got)
		}
		for kept := 1; kept < len(invoiced)-1; kept++ {
			around := []text.Patch{{At: kept + 1, Delete: len(words) - kept - 1, Insert: " ZZ"}, {At: kept, Insert: "ZZ "}, {Delete: kept}}
			if got := commentedAfter(words, true, around...); !strings.Contains(got, words[kept:kept+1]) {
				t.Errorf("character %d is left, and the comment is on %q", kept, got)
			}
		}
	}
}

func TestCommentsThatOverlapLoseTheirWordsOneByOne(t *testing.T) {
	s := newPaper(invoiced)
	for _, r := range []Range{{0, 20}, {5, 40}, {8, 18}, {45, 55}} {
		c := Comment{Remark: Remark{ID: fmt.Sprint(r)}, Range: r, Quote: invoiced[r.From:r.To]}
		s.edit(text.Edit{Pins: append(c.Pins(), c.sentinels()...)})
	}
	s.edit(text.Edit{Patches: []text.Patch{{At: 12, Insert: "days "}, {At: 50, Insert: "was "}}})
	s.edit(text.Edit{Patches: []text.Patch{{Delete: 12}, {At: 17, Delete: 18}, {At: 36, Delete: 19}, {At: 59, Delete: 10}}})
	for _, c := range s.newest().Comments(Whole()) {
		if hasRange := c.From < c.To; hasRange != (c.ID == "{5 40}") {
			t.Errorf("the comment on %s is now on %v of %q", c.ID, c.Range, s.newest().Quote(Everywhere))
		}
	}
}

// Words are typed among an old comment's, and any of either are deleted.
func TestAnOldCommentsRangeIsRightOrUnsure(t *testing.T) {
	wrong := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 18))
		words, hasSentinels := strings.Repeat(invoiced, 1+39*r.IntN(2)), r.IntN(2) == 0
		s, comment := newPaper(words), Comment{Range: Range{0, len(words)}, Quote: words}
		pins := comment.Pins()
		if hasSentinels {
			pins = append(pins, comment.sentinels()...)
		}
		s.edit(text.Edit{Pins: pins})
		at, kept, typed := 1+r.IntN(30), r.IntN(3), []string{"after all ", "ZZ"}[r.IntN(2)]
		s.edit(text.Edit{Patches: []text.Patch{{At: at, Insert: typed}}})
		if s.newest().Comments(Whole())[0].IsUnsure {
			t.Errorf("seed %d: it is unsure while it has all its words", seed)
		}
		s.edit(text.Edit{Patches: []text.Patch{{Delete: at}, {At: at + len(typed) + kept, Delete: len(words) - at - kept}}})
		c := s.newest().Comments(Whole())[0]
		isWrong, knowsAll := c.From < c.To != (kept > 0), hasSentinels && len(words) <= longestWithSentinels
		if isWrong && !c.IsUnsure || knowsAll && c.IsUnsure {
			t.Errorf("seed %d: with %d characters left it is on %v, and unsure is %v", seed, kept, c.Range, c.IsUnsure)
		} else if isWrong {
			wrong++
		}
	}
	if wrong == 0 {
		t.Error("no guess was wrong")
	}
}

func TestAnOldCommentTakesNoWordThatCameAfterTheConversion(t *testing.T) {
	for kept, want := range []string{"", "after all d"} {
		s, comment := newPaper(invoiced), Comment{Range: Range{0, len(invoiced)}, Quote: invoiced}
		s.edit(text.Edit{Pins: comment.Pins()})
		var pins []text.Pin
		s.plan(func(p *sheet.Plan) { pins = s.newest().CoverOldComments(p) })
		s.edit(text.Edit{Pins: pins})
		s.write(text.Patch{At: 7, Insert: "after all "})
		s.write(text.Patch{At: 17 + kept, Delete: len(invoiced) - 7 - kept})
		if s.write(text.Patch{Delete: 7}); s.commented() != "["+want+"]" {
			t.Errorf("with %d of its characters left, it is on %s", kept, s.commented())
		}
	}
}
