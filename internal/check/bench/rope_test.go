package bench

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"

	"quillmesh.dev/quillmesh/client"
)

func TestARopeAgreesWithAPlainString(t *testing.T) {
	words := rapid.Custom(func(t *rapid.T) string {
		word := rapid.StringOfN(rapid.SampledFrom([]rune("ab7\n§€𝄞")), 0, 8, -1).Draw(t, "word")
		return strings.Repeat(word, rapid.SampledFrom([]int{1, 1, 3, 700}).Draw(t, "times"))
	})
	rapid.Check(t, func(t *rapid.T) {
		text := words.Draw(t, "text")
		rope := newRope(text)
		for range 10 {
			var patches []client.Patch
			for at, length := 0, utf8.RuneCountInString(text); len(patches) < 3; {
				p := client.Patch{At: rapid.IntRange(at, length).Draw(t, "at"), Insert: words.Draw(t, "insert")}
				p.Delete = rapid.IntRange(0, length-p.At).Draw(t, "delete")
				patches, at = append(patches, p), p.At+p.Delete
			}
			text, _ = client.Apply(text, patches)
			if !rope.apply(patches) || rope.String() != text || !slices.Equal(rope.numberedLines(0), plainClauses(text)) {
				t.Fatalf("got %q with clauses %v, want %q with %v", rope, rope.numberedLines(0), text, plainClauses(text))
			}
		}
		if rope.apply([]client.Patch{{At: utf8.RuneCountInString(text), Delete: 1}}) {
			t.Fatal("deleted past the end")
		}
	})
}

func plainClauses(text string) (clauses []span) {
	var at int32
	for line := range strings.Lines(text) {
		n := int32(utf8.RuneCountInString(line))
		if line[0] == '7' && strings.HasSuffix(line, "\n") {
			clauses = append(clauses, span{at, at + n - 1})
		}
		at += n
	}
	return clauses
}
