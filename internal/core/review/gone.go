package review

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Once a comment's first and last characters have been deleted, what lies between may be the rest of its words, or only what others put among them.
// The text forgets when each character came. So a comment has more pins, which stay with characters inside its range and show whether those are left.

const (
	maxWitnesses = 32
	// witnessData tells such a pin from a comment's end, whose kind it has.
	witnessData = "w"
)

// Witnesses are spread evenly over a range. They must directly follow the Pins of a comment that has no replies yet.
func (c *Comment) Witnesses() (pins []text.Pin) {
	inside := c.To - c.From - 2
	count := min(inside, maxWitnesses)
	for i := range count {
		pins = append(pins, text.Pin{At: c.From + 1 + i*inside/count, Side: text.Right, Kind: commentEnd, Data: witnessData})
	}
	return pins
}

// hasWordsLeft is for a comment whose first and last characters have been deleted. If some of the others have no witness,
// its range is also searched for words of its quote. That is all that an imported comment has to go by, or one of format 8.
func (t Text) hasWordsLeft(c *Comment) bool {
	isDead := map[text.PinID]bool{}
	for pin := range t.pins(t.at, c.From, c.To, text.KindsOf(commentEnd)) {
		if pin.Data == witnessData {
			isDead[pin.ID] = pin.Dead
		}
	}
	known := 2 // of its characters
	for ; ; known++ {
		dead, found := isDead[c.Pin+text.PinID(known)]
		if !found {
			break
		} else if !dead {
			return true
		}
	}
	length := utf8.RuneCountInString(c.Quote)
	if known >= length {
		return false
	}
	return length == MaxQuote || c.To-c.From > MaxQuote || sharesWords(c.Quote, t.Quote(c.Range))
}

// sharesWords reports whether a text may have a word of a quote, or what is left of the one at either end.
func sharesWords(quote, now string) bool {
	quoted, present := wordsOf(quote), wordsOf(now)
	if len(quoted) == 0 || len(present) == 0 {
		return strings.ContainsAny(quote, now)
	}
	isLeft := func(word string) bool { return mayHave(now, word) }
	return slices.ContainsFunc(quoted, isLeft) || strings.Contains(quote, present[0]) || strings.Contains(quote, present[len(present)-1])
}

// mayHave allows for what others have typed right up to a word, or into it. The letters of a very short one are in almost any text.
func mayHave(s, word string) (found bool) {
	if utf8.RuneCountInString(word) <= 3 {
		return strings.Contains(s, word)
	}
	for _, letter := range word {
		if _, s, found = strings.Cut(s, string(letter)); !found {
			break
		}
	}
	return found
}

// wordsOf takes each sign for a word, and each letter in the scripts that have no capitals, since many of those have no spaces either.
func wordsOf(s string) (words []string) {
	hasCase := func(r rune) bool { return unicode.IsLower(r) || unicode.IsUpper(r) || unicode.IsDigit(r) }
	for _, r := range s {
		if !hasCase(r) && !unicode.IsSpace(r) {
			words = append(words, string(r))
		}
	}
	return append(words, strings.FieldsFunc(s, func(r rune) bool { return !hasCase(r) })...)
}
