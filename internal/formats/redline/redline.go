// Package redline compares two texts as a lawyer would: in whole words.
package redline

import (
	"iter"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/figure"
	"quillmesh.dev/quillmesh/internal/formats/clause"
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

// These keep a comparison to some tens of megabytes, whatever the texts.
const (
	// maxTokens is the lines, or the words and spaces, of one side of a piece: about 6 MB of prose.
	maxTokens = 2 << 20
	// maxDistinct is the different tokens in a piece.
	maxDistinct = 1 << 18
	// maxChanges is where the search for smaller changes stops, among lines and again among words.
	maxChanges = 100_000
)

// span is a pair of ranges, of bytes or of tokens, that differ.
type span struct{ oldStart, oldEnd, newStart, newEnd int }

// Compare gives each change with context code points of the old text on either side.
// What it cannot compare by the deadline, or within its bounds on memory, it reports in larger pieces, which are still exact.
func Compare(old, new string, context int, deadline time.Time) []Change {
	return compare(old, new, context, &effort{deadline: deadline})
}

// CompareInSteps is for changes that become an edit: they depend on the texts alone, and not on how busy the machine is.
// A step takes a few nanoseconds. Reading the texts is not counted.
func CompareInSteps(old, new string, steps int) []Change {
	return compare(old, new, 0, &effort{steps: steps})
}

func compare(old, new string, context int, e *effort) []Change {
	if old == new {
		return nil
	}
	return changesOf(old, new, spansOf(old, new, e), context)
}

func spansOf(old, new string, e *effort) (spans []span) {
	for _, lines := range differences(old, new, withoutCommonLines(old, new), strings.Lines, maxChanges, e) {
		for _, s := range differences(old, new, lines, words, maxChanges-len(spans), e) {
			// One rewritten phrase reads better than its words one by one.
			if n := len(spans) - 1; n >= 0 && old[spans[n].oldEnd:s.oldStart] == " " {
				spans[n].oldEnd, spans[n].newEnd = s.oldEnd, s.newEnd
			} else {
				spans = append(spans, s)
			}
		}
	}
	return spans
}

func changesOf(old, new string, spans []span, context int) []Change {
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

// withoutCommonLines leaves out the lines with which both texts begin and end, which need no tokens.
func withoutCommonLines(old, new string) span {
	same := 0
	for same < min(len(old), len(new)) && old[same] == new[same] {
		same++
	}
	start := strings.LastIndexByte(old[:same], '\n') + 1

	same = 0
	for same < min(len(old), len(new))-start && old[len(old)-1-same] == new[len(new)-1-same] {
		same++
	}
	_, ending, _ := strings.Cut(old[len(old)-same:], "\n")
	return span{start, len(old) - len(ending), start, len(new) - len(ending)}
}

// differences narrows a span of bytes to the runs of tokens that differ within it, of which it looks for about most.
func differences(old, new string, within span, split func(string) iter.Seq[string], most int, e *effort) []span {
	oneSided := within.oldStart == within.oldEnd || within.newStart == within.newEnd
	if oneSided || most <= 0 || e.isSpent() {
		return []span{within}
	}
	numbers := map[string]int32{}
	a, oldStarts, fits := number(old[within.oldStart:within.oldEnd], split, numbers)
	if !fits {
		return []span{within}
	}
	b, newStarts, fits := number(new[within.newStart:within.newEnd], split, numbers)
	if !fits {
		return []span{within}
	}
	m := myers{a: a, b: b, effort: e, most: most}
	m.compare(span{0, len(a), 0, len(b)})
	for i, s := range m.spans {
		m.spans[i] = span{
			within.oldStart + int(oldStarts[s.oldStart]), within.oldStart + int(oldStarts[s.oldEnd]),
			within.newStart + int(newStarts[s.newStart]), within.newStart + int(newStarts[s.newEnd]),
		}
	}
	return m.spans
}

// number gives equal tokens equal numbers, and says at which byte each starts and the last one ends.
func number(text string, split func(string) iter.Seq[string], numbers map[string]int32) (tokens []int32, starts []uint32, fits bool) {
	count := 0
	for range split(text) {
		count++
		if count > maxTokens {
			return nil, nil, false
		}
	}
	tokens, starts = make([]int32, 0, count), make([]uint32, 1, count+1)
	for token := range split(text) {
		n, known := numbers[token]
		if !known {
			if len(numbers) == maxDistinct {
				return nil, nil, false
			}
			n = int32(len(numbers))
			numbers[token] = n
		}
		tokens, starts = append(tokens, n), append(starts, starts[len(starts)-1]+uint32(len(token)))
	}
	return tokens, starts, true
}

// words yields each run of letters and digits, with the separators within a figure, and every other character by itself.
func words(s string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for s != "" {
			n := wordLength(s)
			if n == 0 {
				_, n = utf8.DecodeRuneInString(s)
			}
			if !yield(s[:n]) {
				return
			}
			s = s[n:]
		}
	}
}

// wordLength is the bytes of the word with which s begins.
func wordLength(s string) int {
	n := runLength(s)
	for more := figure.Next(s[:n], s[n:]); more > 0; more = figure.Next(s[:n], s[n:]) {
		n += more + runLength(s[n+more:])
	}
	return n
}

// runLength is the bytes of the letters and digits with which s begins. Plain letters, which most are, need no decoding.
func runLength(s string) (n int) {
	for ; n < len(s) && s[n] < utf8.RuneSelf; n++ {
		if lower := s[n] | 0x20; (lower < 'a' || lower > 'z') && (s[n] < '0' || s[n] > '9') {
			return n
		}
	}
	if rest := strings.IndexFunc(s[n:], endsWord); rest >= 0 {
		return n + rest
	}
	return len(s)
}

func endsWord(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !unicode.IsMark(r) }

// Unequal yields the runs in which two lists differ, as their ranges in the first and in the second. It is bounded as CompareInSteps is.
func Unequal(old, new []string, steps int) iter.Seq2[[2]int, [2]int] {
	numbers := map[string]int32{}
	number := func(items []string) []int32 {
		tokens := make([]int32, len(items))
		for i, item := range items {
			if _, known := numbers[item]; !known {
				numbers[item] = int32(len(numbers))
			}
			tokens[i] = numbers[item]
		}
		return tokens
	}
	return func(yield func(old, new [2]int) bool) {
		m := myers{a: number(old), b: number(new), effort: &effort{steps: steps}}
		m.compare(span{0, len(old), 0, len(new)})
		for _, s := range m.spans {
			if !yield([2]int{s.oldStart, s.oldEnd}, [2]int{s.newStart, s.newEnd}) {
				return
			}
		}
	}
}
