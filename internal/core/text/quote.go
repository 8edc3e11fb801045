package text

import (
	"strings"
	"unicode/utf8"
)

// Any patch may yet get a rival, so what a conflict would quote of it stays in memory for as long as it is in the window.
// A quote that is too long is cut to cutQuote bytes. That is so of any longer insert, or every paste would weigh double.
const (
	MaxQuotedDeletion = 4 << 20 // bytes
	cutQuote          = 64 << 10
	cutMark           = "…"
)

func (e *Edit) maxQuotedDeletion() int {
	if e.OfFormat8 {
		return cutQuote
	}
	return MaxQuotedDeletion
}

// charsToQuote is how many of the characters that a patch deletes must be read for its quote.
func (e *Edit) charsToQuote(p Patch) int {
	if p.Delete > e.maxQuotedDeletion() {
		return cutQuote + 1
	}
	return p.Delete
}

// quoteDeletion takes as many of a patch's characters as charsToQuote asked for.
func (e *Edit) quoteDeletion(p Patch, deleted []byte) string {
	if max(p.Delete, len(deleted)) <= e.maxQuotedDeletion() {
		return view(deleted)
	}
	return quoteShort(view(deleted))
}

// quoteShort cuts words that are too long to keep, and marks the cut.
func quoteShort(words string) string {
	if len(words) <= cutQuote {
		return words
	}
	n := cutQuote
	for !utf8.RuneStart(words[n]) {
		n--
	}
	return words[:n] + cutMark
}

// mayBeCut is true of every quote that was cut, even after it has been joined with others.
func mayBeCut(quote string) bool { return len(quote) >= cutQuote && strings.Contains(quote, cutMark) }
