// Package redline compares two texts as a lawyer would: in whole words.
package redline

import (
	"iter"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/sergi/go-diff/diffmatchpatch"

	"quillmesh.dev/quillmesh/internal/clause"
)

// Change is one difference. Taken as patches, a redline's changes turn the old text into the new.
type Change struct {
	At       int    `json:"at" jsonschema:"the offset in the old text"`
	NewAt    int    `json:"new_at" jsonschema:"the offset in the new text"`
	Before   string `json:"before"`
	Deleted  string `json:"deleted"`
	Inserted string `json:"inserted"`
	After    string `json:"after"`
}

// span is a pair of byte ranges that differ.
type span struct{ oldStart, oldEnd, newStart, newEnd int }

// Compare gives each change with context code points of the old text on either side.
// What it has not compared by the deadline it reports in larger pieces, which are still exact.
func Compare(old, new string, context int, deadline time.Time) []Change {
	var spans []span
	for _, lines := range differences(old, new, span{0, len(old), 0, len(new)}, strings.Lines, deadline) {
		for _, s := range differences(old, new, lines, words, deadline) {
			// One rewritten phrase reads better than its words one by one.
			if n := len(spans) - 1; n >= 0 && old[spans[n].oldEnd:s.oldStart] == " " {
				spans[n].oldEnd, spans[n].newEnd = s.oldEnd, s.newEnd
			} else {
				spans = append(spans, s)
			}
		}
	}

	changes := make([]Change, len(spans))
	at, growth, done := 0, 0, 0
	for i, s := range spans {
		at, done = at+utf8.RuneCountInString(old[done:s.oldStart]), s.oldStart
		c := Change{
			At: at, NewAt: at + growth,
			Deleted: old[s.oldStart:s.oldEnd], Inserted: new[s.newStart:s.newEnd],
			Before: clause.Tail(old[:s.oldStart], context), After: clause.Head(old[s.oldEnd:], context),
		}
		growth += utf8.RuneCountInString(c.Inserted) - utf8.RuneCountInString(c.Deleted)
		changes[i] = c
	}
	return changes
}

// differences narrows a span to the runs of tokens that differ within it.
func differences(old, new string, within span, split func(string) iter.Seq[string], deadline time.Time) (spans []span) {
	// The library takes a timeout of zero for none, and some shortcuts only when it has one.
	differ := diffmatchpatch.DiffMatchPatch{DiffTimeout: time.Until(deadline)}
	if differ.DiffTimeout <= 0 {
		return []span{within}
	}
	letters := alphabet{letters: map[string]rune{}}
	a, b := letters.spell(split(old[within.oldStart:within.oldEnd])), letters.spell(split(new[within.newStart:within.newEnd]))
	if letters.full() {
		return []span{within}
	}

	s := span{within.oldStart, within.oldStart, within.newStart, within.newStart}
	flush := func() {
		if s.oldEnd > s.oldStart || s.newEnd > s.newStart {
			spans = append(spans, s)
		}
	}
	for _, d := range differ.DiffMainRunes(a, b, false) {
		switch size := letters.size(d.Text); d.Type {
		case diffmatchpatch.DiffDelete:
			s.oldEnd += size
		case diffmatchpatch.DiffInsert:
			s.newEnd += size
		default:
			flush()
			s = span{s.oldEnd + size, s.oldEnd + size, s.newEnd + size, s.newEnd + size}
		}
	}
	flush()
	return spans
}

// alphabet gives each distinct token a rune, because the library compares runes.
type alphabet struct {
	letters map[string]rune
	sizes   []int
}

// firstLetter is beyond the surrogates and U+FFFD, which do not survive in a string.
const firstLetter = 0x10000

func (a *alphabet) full() bool { return firstLetter+len(a.sizes) > unicode.MaxRune }

func (a *alphabet) spell(tokens iter.Seq[string]) (spelled []rune) {
	for token := range tokens {
		letter, known := a.letters[token]
		if !known {
			letter = rune(firstLetter + len(a.sizes))
			a.letters[token], a.sizes = letter, append(a.sizes, len(token))
		}
		spelled = append(spelled, letter)
	}
	return spelled
}

func (a *alphabet) size(spelled string) (bytes int) {
	for _, letter := range spelled {
		bytes += a.sizes[letter-firstLetter]
	}
	return bytes
}

// words yields each run of letters and digits, and every other character by itself.
func words(s string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for s != "" {
			n := strings.IndexFunc(s, func(r rune) bool {
				return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !unicode.IsMark(r)
			})
			if n < 0 {
				n = len(s)
			} else if n == 0 {
				_, n = utf8.DecodeRuneInString(s)
			}
			if !yield(s[:n]) {
				return
			}
			s = s[n:]
		}
	}
}
