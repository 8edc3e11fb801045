package review

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// commentedAfter gives what a comment on all of some words is on, after some patches.
func commentedAfter(words string, witnessed bool, patches ...text.Patch) string {
	s, comment := newSheet(words), Comment{Range: Range{0, len([]rune(words))}, Quote: words}
	pins := comment.Pins()
	if witnessed {
		pins = append(pins, comment.Witnesses()...)
	}
	s.edit(text.Edit{Pins: pins})
	for _, p := range patches {
		s.edit(text.Edit{Patches: []text.Patch{p}})
	}
	return s.newest().Quote(s.newest().Comments(Whole())[0].Range)
}

func TestACommentWithoutWitnessesKeepsAWordThatIsLeft(t *testing.T) {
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

func TestBugALongCommentTakesAnothersWordForItsOwn(t *testing.T) {
	known.Bug(t, "known-18", "all its words are gone")
	const words, inserted = "thirty days after the date on which the invoice was received", "after all "
	patches := []text.Patch{{At: 7, Insert: inserted}, {At: 7 + len(inserted), Delete: len(words) - 7}, {Delete: 7}}
	if got := commentedAfter(words, true, patches...); got != "" {
		t.Errorf("all its words are gone, and the comment is on %q", got)
	}
}
