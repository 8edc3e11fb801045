// Package figure says where a figure begins and ends. A figure is one word: two authors who each change a part of 1,500,000
// leave a sum that neither meant. So it is with a date or a time in digits. Comparisons, guards and the list To check all ask here.
package figure

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// Longest is the most characters of a figure that are looked at on each side of a change.
const Longest = 40

const (
	separators = " ,.'/-:\u2011\u2019\u00a0\u2009\u202f\u066b\u066c\uff0c\uff0e"
	numerals   = "〇零一二三四五六七八九十百千万萬億亿兆"
)

func isDigit(r rune) bool {
	return unicode.IsDigit(r) || r >= '〇' && strings.ContainsRune(numerals, r)
}

func isSeparator(r rune) bool { return strings.ContainsRune(separators, r) }

// isGroup reports whether some words begin with just three digits. Only before those does a plain space lie within a figure.
func isGroup(words string) bool { return len(words)-len(strings.TrimLeft(words, "0123456789")) == 3 }

// Next gives the bytes at the start of after by which a figure at the end of before goes on: a digit, or a separator and a digit.
func Next(before, after string) int {
	if last, _ := utf8.DecodeLastRuneInString(before); !isDigit(last) {
		return 0
	}
	r, size := utf8.DecodeRuneInString(after)
	skipped := 0
	if isSeparator(r) && (r != ' ' || isGroup(after[size:])) {
		skipped = size
		r, size = utf8.DecodeRuneInString(after[skipped:])
	}
	if !isDigit(r) {
		return 0
	}
	return skipped + size
}

// Around gives the bytes [from, to) of the figure that an offset lies strictly within. If there is none, both are that offset.
// It looks no further than Longest characters could reach.
func Around(text string, at int) (from, to int) {
	const reach = utf8.UTFMax * Longest
	to = at
	if last, size := utf8.DecodeLastRuneInString(text[:at]); isSeparator(last) {
		to -= size
	}
	from = to
	for n := Next(text[:to], text[to:]); n > 0 && to-at < reach; n = Next(text[:to], text[to:]) {
		to += n
	}
	if to <= at {
		return at, at
	}
	for {
		last, size := utf8.DecodeLastRuneInString(text[:from])
		if at-from >= reach || !isDigit(last) && (!isSeparator(last) || Next(text[:from-size], text[from-size:]) == 0) {
			return from, to
		}
		from -= size
	}
}

// Cut gives what a change leaves of the figures that it changes only in part: the end of the words before it, and the start of those after it.
func Cut(before, deleted, inserted, after string) (head, tail string) {
	for _, words := range [...]string{deleted, inserted} {
		whole := before + words + after
		if from, _ := Around(whole, len(before)); len(before)-from > len(head) {
			head = before[from:]
		}
		if _, to := Around(whole, len(whole)-len(after)); to-len(before)-len(words) > len(tail) {
			tail = whole[len(whole)-len(after) : to]
		}
	}
	return head, tail
}

// CutIn is Cut for a change of the characters [from, to) of a text, which read clamps its ranges to.
func CutIn(read func(from, to int) string, from, to int, inserted string) (head, tail string) {
	const near = 2    // A figure that is cut has a digit this close to the cut.
	const short = 256 // One read costs less than two, up to about so many characters.
	if to-from < short && !strings.ContainsFunc(read(max(0, from-near), to+near), isDigit) {
		return "", ""
	}
	if !strings.ContainsFunc(read(max(0, from-near), from)+read(to, to+near), isDigit) {
		return "", ""
	}
	deleted := read(from, min(to, from+2*Longest))
	if to-from > 2*Longest {
		deleted += "\n" + read(to-Longest, to)
	}
	return Cut(read(max(0, from-Longest), from), deleted, inserted, read(to, to+Longest))
}
