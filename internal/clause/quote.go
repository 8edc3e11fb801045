package clause

import (
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/problem"
)

// AmbiguousError refuses a quotation that matches in several places, and lists the first of them.
type AmbiguousError struct{ Matches []Match }

var errAmbiguous = problem.New(problem.Ambiguous,
	"the old words occur more than once: quote more of them, or give from and to around the place that you mean")

func (e *AmbiguousError) Error() string { return errAmbiguous.Error() }
func (e *AmbiguousError) Unwrap() error { return errAmbiguous }

const (
	shownMatches = 5
	shownContext = 30
)

// Locate returns the offset of the one place where a quotation, which is not empty, occurs
// in an excerpt that begins at offset from. Places that overlap each other count as several.
func Locate(quotation, excerpt string, from int) (int, error) {
	var places []int
	for start := 0; len(places) < shownMatches; start++ {
		i := strings.Index(excerpt[start:], quotation)
		if i < 0 {
			break
		}
		start += i
		places = append(places, start)
	}
	switch len(places) {
	case 0:
		return 0, problem.New(problem.NoMatch,
			"the old words are not in that text at base: quote them exactly, with their case, spaces and line breaks")
	case 1:
		return from + utf8.RuneCountInString(excerpt[:places[0]]), nil
	}
	text, ambiguous := New(excerpt), new(AmbiguousError)
	for _, start := range places {
		m := text.match(start, start+len(quotation), shownContext)
		m.From, m.To, m.Text = from+m.From, from+m.To, Head(m.Text, maxTitle)
		ambiguous.Matches = append(ambiguous.Matches, m)
	}
	return 0, ambiguous
}
