package record

import (
	"fmt"
	"unicode/utf8"
)

// A Word is the unit of every text in a check. No word is ever written twice, so any
// text says by itself which edit wrote each part of it, and a misplaced offset tears a word.
//
//	round (10 bits) | recorder (4) | count (24) | place in the edit (4)
//
// Round 0 is the founding text.
type Word uint64

// A Serial names one content that a client sent: a Word without its place.
type Serial uint64

const (
	// Width is the length of a word in code points: seven digits and a space.
	Width = 8
	// MaxWords is the most that one count names. An edit that inserts more takes the next counts too.
	MaxWords = 16

	MaxRounds    = 1<<10 - 1
	MaxRecorders = 1 << 4
	MaxCount     = 1<<24 - 1
)

// digits mixes one to four bytes of UTF-8 with characters that JSON and event streams must escape.
var digits = []rune("0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRS§é契😀𝔸\"\\\n\u2028")

var asciiValues, otherValues = func() (ascii [utf8.RuneSelf]int, other map[rune]int) {
	other = map[rune]int{}
	for value, r := range digits {
		if r < utf8.RuneSelf {
			ascii[r] = value + 1
		} else {
			other[r] = value + 1
		}
	}
	return ascii, other
}()

// NewSerial numbers a recorder's count'th content in a round.
func NewSerial(round, recorder int, count uint64) Serial {
	return Serial(uint64(round)<<28 | uint64(recorder)<<24 | count)
}

// Word returns the i'th word that the content inserts.
func (s Serial) Word(i int) Word { return Word(s)<<4 + Word(i) }

func (w Word) String() string { return fmt.Sprintf("%q", Spell([]Word{w})) }

// Founding returns the n words that a document starts with.
func Founding(n int) []Word {
	words := make([]Word, n)
	for i := range words {
		words[i] = Word(i + 1)
	}
	return words
}

// Spell writes words as text.
func Spell(words []Word) string {
	text := make([]byte, 0, len(words)*(Width+2))
	for _, w := range words {
		for shift := 6 * (Width - 2); shift >= 0; shift -= 6 {
			text = utf8.AppendRune(text, digits[w>>shift&63])
		}
		text = append(text, ' ')
	}
	return string(text)
}

// Parse is the reverse of Spell. It fails on any text that Spell could not have written.
func Parse(text string) ([]Word, error) {
	words := make([]Word, 0, len(text)/Width)
	var word Word
	var place, start int
	for i, r := range text {
		if place == Width-1 && r == ' ' {
			words = append(words, word)
			word, place, start = 0, 0, i+1
			continue
		}
		value := digitValue(r)
		if value < 0 || place == Width-1 {
			break
		}
		word, place = word<<6|Word(value), place+1
	}
	if start != len(text) {
		return nil, fmt.Errorf("torn word at offset %d: %q", len(words)*Width, text[start:min(start+3*Width, len(text))])
	}
	return words, nil
}

func digitValue(r rune) int {
	if r < utf8.RuneSelf {
		return asciiValues[r] - 1
	}
	return otherValues[r] - 1
}
