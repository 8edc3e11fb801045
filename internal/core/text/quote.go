package text

import (
	"strings"
	"unicode/utf8"
)

// Any patch may yet get a rival, so what a conflict would quote of it stays in memory for as long as it is in the window.
// A quote that is too long is cut to cutQuote bytes. That is so of any longer insert, or every paste would weigh double: see read_back.go.
const (
	MaxQuotedDeletion = 4 << 20 // bytes
	cutQuote          = 64 << 10
	cutFootprint      = "…"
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
func quoteShort(words string) string { return cutTo(cutQuote, words) }

func cutTo(bytes int, words string) string {
	if len(words) <= bytes {
		return words
	}
	for !utf8.RuneStart(words[bytes]) {
		bytes--
	}
	return words[:bytes] + cutFootprint
}

// maxListedDeletions bounds the bytes of a conflict's original, and those of what its rivals deleted, all together.
// Each of many rivals may have deleted the whole document, and a listing copies all their words.
const maxListedDeletions = 2 * MaxQuotedDeletion

// allowance is what is left of that.
type allowance int

// take gives as much of some pieces as it allows.
func (a *allowance) take(pieces []string) []string {
	for i, piece := range pieces {
		if len(piece) > int(*a) {
			last := cutTo(int(*a), piece)
			*a = 0
			return append(pieces[:i:i], last)
		}
		*a -= allowance(len(piece))
	}
	return pieces
}

// mayBeCut is true of every quote that was cut, even after it has been joined with others.
func mayBeCut(quote string) bool {
	return len(quote) >= cutQuote && strings.Contains(quote, cutFootprint)
}
