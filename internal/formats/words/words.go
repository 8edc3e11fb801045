// Package words divides a text into the words that a search across documents compares, and finds a query's among them.
//
// A word is a run of letters, marks and digits or, in a script that has no spaces, one character with its marks. So a longer word
// of such a script is found as a phrase, and no dictionary can divide a text and a query differently.
// Two are the same if they are after NFKC and case folding. Invisible characters do not count.
// Offsets count code points.
package words

import (
	"iter"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"quillmesh.dev/quillmesh/internal/core/text"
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
	alone // in a script that has no spaces
	mark  // is a part of the word before it
)

var unspacedScripts = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar}

func classOf(r rune) class {
	switch {
	case unicode.IsMark(r):
		return mark
	case unicode.IsDigit(r):
		return inRun
	case !unicode.IsLetter(r) && !unicode.IsNumber(r):
		return gap
	case r >= 0xe00 && (r == 'ー' || unicode.In(r, unspacedScripts...)): // The sign for a long vowel is of no script.
		return alone
	}
	return inRun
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
func In(pieces Text) iter.Seq[Word] {
	return func(yield func(Word) bool) {
		s := splitter{yield: yield, caser: cases.Fold()}
		for piece := range pieces {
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

	at, from, to int
	open         class // of the word that is being gathered, or gap
	word         []byte
	isWide       bool // it is not all ASCII
}

func (s *splitter) feed(piece []byte) (more bool) {
	for more = true; more && len(piece) > 0; s.at++ {
		r, size := rune(piece[0]), 1
		if r >= utf8.RuneSelf {
			r, size = utf8.DecodeRune(piece)
			more = s.takeWide(r, norm.NFKD.Properties(piece).Decomposition())
		} else if folded := foldedASCII[r]; folded != 0 {
			more = s.take(rune(folded), inRun)
		} else {
			more = s.end()
		}
		piece = piece[size:]
	}
	return more
}

// takeWide goes by a character's plain form, if it has one, so that "㎡" is "m2".
func (s *splitter) takeWide(r rune, plain []byte) (more bool) {
	switch {
	case text.IsInvisible(r):
		return true
	case plain == nil, r == '™', r == '℠', unicode.Is(unicode.Sk, r): // These are no part of the word that they follow.
		return s.take(r, classOf(r))
	}
	for _, part := range string(plain) {
		if !s.take(unicode.ToLower(part), classOf(part)) {
			return false
		}
	}
	return true
}

func (s *splitter) take(r rune, c class) (more bool) {
	if c == mark && s.open == gap {
		c = inRun
	}
	if goesOn := c == mark || c == inRun && s.open == inRun; !goesOn {
		if !s.end() {
			return false
		}
		s.open, s.from = c, s.at
	}
	if s.to = s.at + 1; c != gap && len(s.word) < longestWord {
		s.word, s.isWide = utf8.AppendRune(s.word, r), s.isWide || r >= utf8.RuneSelf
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
	return s.yield(Word{folded, s.from, s.to})
}
