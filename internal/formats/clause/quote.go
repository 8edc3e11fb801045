package clause

import (
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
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
// Several have their first words and their context. A single one has all of its words, unless those are exactly the quotation.
type Places []Match

func (t *scan) places(quotation string, exact bool, from, to int) (places Places) {
	wanted := text.Unified(quotation)
	for w := range t.occurrences(wanted, likeness{matchCase: true}, 1, from, to) {
		m := t.matchAt(w, wanted, to)
		if exact {
			var found bool
			if m, found = t.exactlyAt(m, quotation, to); !found {
				continue
			}
		}
		places = append(places, m)
		if len(places) == shownMatches {
			break
		}
	}
	if len(places) == 1 {
		if words := t.Text(places[0].From, places[0].To); words != quotation {
			places[0].Text = words
		}
	} else {
		for i := range places {
			m := &places[i]
			m.Before, m.Text = t.Text(max(from, m.From-shownContext), m.From), t.Text(m.From, min(m.To, m.From+maxTitle))
			m.After = t.Text(m.To, min(to, m.To+shownContext))
		}
	}
	return places
}

// exactlyAt finds a quotation's very characters where a match begins.
// A line end there may be two, and the quotation only the second.
func (t *scan) exactlyAt(m Match, quotation string, to int) (_ Match, found bool) {
	length := utf8.RuneCountInString(quotation)
	for _, at := range []int{m.From, m.From + 1} {
		if at+length <= min(to, m.To) && t.spend(matchWork+len(quotation)) && t.Text(at, at+length) == quotation {
			return Match{From: at, To: at + length}, true
		}
	}
	return Match{}, false
}

// Only returns the one place, or the refusal if there is none or there are several.
func (places Places) Only() (Match, error) {
	switch len(places) {
	case 0:
		return Match{}, problem.New(problem.NoMatch,
			"the old words are not in that text at base: quote them with their case, and with every space and line break")
	case 1:
		return places[0], nil
	}
	return Match{}, &AmbiguousError{places}
}
