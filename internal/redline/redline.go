// Package redline compares two texts as a lawyer would: in whole words.
package redline

import (
	"iter"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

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

// span is a pair of ranges, of bytes or of tokens, that differ.
type span struct{ oldStart, oldEnd, newStart, newEnd int }

// Compare gives each change with context code points of the old text on either side.
// What it has not compared by the deadline it reports in larger pieces, which are still exact.
func Compare(old, new string, context int, deadline time.Time) []Change {
	if old == new {
		return nil
	}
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

// differences narrows a span of bytes to the runs of tokens that differ within it.
func differences(old, new string, within span, split func(string) iter.Seq[string], deadline time.Time) []span {
	if time.Now().After(deadline) {
		return []span{within}
	}
	numbers := map[string]int32{}
	number := func(text string, start, end int) (tokens []int32, starts []int) {
		for token := range split(text[start:end]) {
			n, known := numbers[token]
			if !known {
				n = int32(len(numbers))
				numbers[token] = n
			}
			tokens, starts = append(tokens, n), append(starts, start)
			start += len(token)
		}
		return tokens, append(starts, end)
	}
	a, oldStarts := number(old, within.oldStart, within.oldEnd)
	b, newStarts := number(new, within.newStart, within.newEnd)
	m := myers{a: a, b: b, deadline: deadline}
	m.compare(span{0, len(a), 0, len(b)})
	for i, s := range m.spans {
		m.spans[i] = span{oldStarts[s.oldStart], oldStarts[s.oldEnd], newStarts[s.newStart], newStarts[s.newEnd]}
	}
	return m.spans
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
