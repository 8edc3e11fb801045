package redline

import (
	"strings"
	"unicode/utf8"
)

// KeepForms is for a writer who turned quoted into new, where the text has found: the same words, but perhaps
// with other forms of quotes, spaces or line ends. It gives new with the text's own forms wherever the writer changed nothing.
func KeepForms(found, quoted, new string, steps int) string {
	if found == quoted {
		return new
	}
	var kept strings.Builder
	// pass goes on by some code points of the quotation, and returns what the text has for them.
	pass := func(count int) string {
		rest := found
		for range count {
			_, inQuoted := utf8.DecodeRuneInString(quoted)
			_, inFound := utf8.DecodeRuneInString(rest)
			switch quotedPair, foundPair := strings.HasPrefix(quoted, "\r\n"), strings.HasPrefix(rest, "\r\n"); {
			case quotedPair && !foundPair:
				inFound = 0
			case foundPair && !quotedPair:
				inFound = len("\r\n")
			}
			quoted, rest = quoted[inQuoted:], rest[inFound:]
		}
		passed := found[:len(found)-len(rest)]
		found = rest
		return passed
	}
	at := 0
	for _, c := range CompareInSteps(quoted, new, steps) {
		before, deleted, inserted := withoutCommonEnds([]rune(c.Deleted), []rune(c.Inserted))
		kept.WriteString(pass(c.At + before - at))
		pass(len(deleted))
		kept.WriteString(string(inserted))
		at = c.At + before + len(deleted)
	}
	return kept.String() + found
}

// withoutCommonEnds also says how long the common start was.
func withoutCommonEnds(a, b []rune) (start int, restOfA, restOfB []rune) {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		start, a, b = start+1, a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return start, a, b
}
