package record

import (
	"slices"
	"testing"
	"unicode/utf8"
)

func TestWordsReadBack(t *testing.T) {
	words := append(Founding(5000), NewSerial(MaxRounds, MaxRecorders-1, MaxCount).Word(MaxWords-1))
	text := Spell(words)
	if got, err := Parse(text); err != nil || !slices.Equal(got, words) || utf8.RuneCountInString(text) != len(words)*Width {
		t.Fatalf("%d words came back as %d: %v", len(words), len(got), err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Spell(Founding(70)))
	f.Add(Spell(Founding(2))[1:])
	f.Fuzz(func(t *testing.T, text string) {
		if words, err := Parse(text); err == nil && Spell(words) != text {
			t.Errorf("%q was read as %v", text, words)
		}
	})
}
