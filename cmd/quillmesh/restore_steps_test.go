package main

import (
	"maps"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
)

func TestStepsBuildTheTextAndCanBeResumed(t *testing.T) {
	alice, bot := client.Author{Name: "alice"}, client.Author{Name: "bot", Agent: true}
	text := "A😀" + strings.Repeat("é", editRoom+5) + "BC"
	passages := []client.Passage{
		{From: 0, To: 2, Author: alice}, {From: 2, To: editRoom + 7, Author: bot},
		{From: editRoom + 7, To: editRoom + 8, Author: alice}, {From: editRoom + 8, To: editRoom + 9, Author: bot},
	}
	steps, err := stepsByAuthor(text, passages)
	if err != nil || len(steps) != 3 || !writtenBy(steps, passages) {
		t.Fatalf("%d steps: %v", len(steps), err)
	}
	built := ""
	for i, s := range steps {
		built, _ = client.Apply(built, s.patches)
		if done := stepsDone(steps, built); done != i+1 {
			t.Errorf("after %d steps it counts %d", i+1, done)
		}
	}
	if built != text || stepsDone(steps, "A😀X") != 0 {
		t.Error("the steps give another text, or another text passes for theirs")
	}
	for _, wrong := range []string{text + "more", "short"} {
		if _, err := stepsByAuthor(wrong, passages); err == nil {
			t.Errorf("the passages pass for those of a text of %d bytes", len(wrong))
		}
	}
}

// writtenBy reports whether each author has as many characters in the passages as in the steps.
func writtenBy(steps []step, passages []client.Passage) bool {
	planned, found, before := map[client.Author]int{}, map[client.Author]int{}, 0
	for _, s := range steps {
		planned[s.author] += s.lengthAfter - before
		before = s.lengthAfter
	}
	for _, p := range passages {
		found[p.Author] += p.To - p.From
	}
	return maps.Equal(planned, found)
}

func TestAnyAuthorsNameIsMadeAcceptable(t *testing.T) {
	for name, want := range map[string]string{"Smith\tLLP": "Smith LLP", "a" + strings.Repeat("é", 100): "a" + strings.Repeat("é", 63)} {
		if got := acceptableName(name); got != want {
			t.Errorf("%q becomes %q", name, got)
		}
	}
}
