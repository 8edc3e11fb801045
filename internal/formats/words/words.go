// Package words divides a text into the words that a search across documents compares, and finds a query's among them.
//
// A word is a run of letters, marks and digits, or one Han or kana character. Two are the same if they are after NFKC and case folding.
// Offsets count code points.
package words

import (
	"iter"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Text yields a text in pieces of whole code points.
type Text = iter.Seq[[]byte]

// Whole is a Text of one piece.
func Whole(s string) Text { return func(yield func([]byte) bool) { yield([]byte(s)) } }

// Word is one word in its place.
type Word struct {
	Folded   []byte // valid only until the next word
	From, To int
}

// longestWord is in bytes. The rest of a longer one is not kept, and what is kept is still longer than any word of a query.
const longestWord = 32 * MostQueryBytes

type class uint8

const (
	gap class = iota
	inRun
	han
	kana
	// voicing is a part of the kana before it, since NFKC makes one character of the two.
	voicing
)

func classOf(r rune) class {
	switch {
	case r == '\u3099' || r == '\u309a' || r == '\uff9e' || r == '\uff9f':
		return voicing
	case r >= 0x2e80 && unicode.Is(unicode.Han, r):
		return han
	case r >= 0x3040 && unicode.In(r, unicode.Hiragana, unicode.Katakana):
		return kana
	case unicode.IsLetter(r) || unicode.IsMark(r) || unicode.IsNumber(r):
		return inRun
	}
	return gap
}

// foldedASCII is 0 for a character that is in no word.
var foldedASCII = func() (table [utf8.RuneSelf]byte) {
	for r := range rune(utf8.RuneSelf) {
		if classOf(r) == inRun {
			table[r] = byte(unicode.ToLower(r))
		}
	}
	return table
}()

// In yields a text's words in order.
func In(text Text) iter.Seq[Word] {
	return func(yield func(Word) bool) {
		s := splitter{yield: yield, caser: cases.Fold()}
		for piece := range text {
			if !s.feed(piece) {
				return
			}
		}
		s.end()
	}
}

type splitter struct {
	yield func(Word) bool
	caser cases.Caser

	at, from int
	open     class // of the word that is being gathered, or gap
	word     []byte
	isWide   bool // it is not all ASCII
}

func (s *splitter) feed(piece []byte) (more bool) {
	for ; len(piece) > 0; s.at++ {
		r, size, c := rune(piece[0]), 1, gap
		if r >= utf8.RuneSelf {
			r, size = utf8.DecodeRune(piece)
			c = classOf(r)
		} else if r = rune(foldedASCII[r]); r != 0 {
			c = inRun
		}
		piece = piece[size:]
		if c == voicing && s.open != kana {
			c = inRun
		}
		if goesOn := c == voicing || c == inRun && s.open == inRun; !goesOn {
			if !s.end() {
				return false
			}
			s.open, s.from = c, s.at
		}
		if c != gap && len(s.word) < longestWord {
			s.word, s.isWide = utf8.AppendRune(s.word, r), s.isWide || size > 1
		}
	}
	return true
}

func (s *splitter) end() (more bool) {
	if s.open == gap {
		return true
	}
	folded := s.word
	if s.isWide { // Folding can undo a normal form, and normalizing can bring out capitals.
		folded = norm.NFKC.Bytes(s.caser.Bytes(norm.NFKD.Bytes(folded)))
	}
	s.open, s.word, s.isWide = gap, s.word[:0], false
	return s.yield(Word{folded, s.from, s.at})
}
