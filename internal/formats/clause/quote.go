package clause

import (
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

// Places are the first few where a quotation occurs. Places that overlap each other count as several.
// They have their words and context only if there is more than one.
type Places []Match

func (t *scan) places(quotation string, from, to int) (places Places) {
	length := utf8.RuneCountInString(quotation)
	for w := range t.occurrences(quotation, true, 1, from, to) {
		at := w.offset()
		places = append(places, Match{From: at, To: at + length})
		if len(places) == shownMatches {
			break
		}
	}
	if len(places) > 1 {
		for i := range places {
			m := &places[i]
			m.Before, m.Text = t.Text(max(from, m.From-shownContext), m.From), Head(quotation, maxTitle)
			m.After = t.Text(m.To, min(to, m.To+shownContext))
		}
	}
	return places
}

// Only returns the offset of the one place, or the refusal if there is none or there are several.
func (places Places) Only() (int, error) {
	switch len(places) {
	case 0:
		return 0, problem.New(problem.NoMatch,
			"the old words are not in that text at base: quote them exactly, with their case, spaces and line breaks")
	case 1:
		return places[0].From, nil
	}
	return 0, &AmbiguousError{places}
}
