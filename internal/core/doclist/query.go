package doclist

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strings"
)

// Query asks for one page of a list.
type Query struct {
	Names Spans    // that may be listed
	Words []string `json:",omitempty"` // folded, which must all be in the name or the title. None has a space.
	Order Order
	After Entry // the last of the page before, or zero
	Limit int   // at least 1
}

// Order is that of a list. Names decide between equals.
type Order uint8

const (
	ByName   Order = iota
	ByChange       // the latest first
	ByTitle        // folded, or the name of a document that has none
	orders
)

// Compare is for entries that a search has given.
func (o Order) Compare(a, b Entry) int { return o.compare(placeOf(a), placeOf(b)) }

func (o Order) compare(a, b line) (order int) {
	switch o {
	case ByChange:
		order = cmp.Compare(b.changedMS, a.changedMS)
	case ByTitle:
		order = bytes.Compare(a.heading(), b.heading())
	}
	if order != 0 {
		return order
	}
	return bytes.Compare(a.name, b.name)
}

func (l line) heading() []byte {
	if len(l.title) == 0 {
		return l.name
	}
	return l.title
}

// Spans is a set of names. They are sorted, and neither overlap nor touch.
type Spans []Span

// Span is the names in [From, To).
type Span struct{ From, To string }

// SpansOf is the names that some pattern of allowed covers, and none of denied. A pattern is a name, or a prefix and a '*'.
func SpansOf(allowed, denied []string) Spans { return union(allowed).Without(union(denied)) }

func union(patterns []string) (spans Spans) {
	all := make([]Span, len(patterns))
	for i, pattern := range patterns {
		all[i] = Span{pattern, justAfter(pattern)}
		if prefix, open := strings.CutSuffix(pattern, "*"); open {
			all[i] = Span{prefix, prefix + beyondNames}
		}
	}
	slices.SortFunc(all, func(a, b Span) int { return strings.Compare(a.From, b.From) })
	for _, s := range all {
		if last := len(spans) - 1; last >= 0 && s.From <= spans[last].To {
			spans[last].To = max(spans[last].To, s.To)
		} else {
			spans = append(spans, s)
		}
	}
	return spans
}

// Without is the names that are not in the other set too.
func (s Spans) Without(other Spans) (rest Spans) {
	for _, span := range s {
		for len(other) > 0 && other[0].From < span.To {
			if span.From < other[0].From {
				rest = append(rest, Span{span.From, other[0].From})
			}
			if span.From = max(span.From, other[0].To); span.From >= span.To {
				break
			}
			other = other[1:]
		}
		if span.From < span.To {
			rest = append(rest, span)
		}
	}
	return rest
}

// Within is the names that are in the other set too.
func (s Spans) Within(other Spans) Spans { return s.Without(s.Without(other)) }

// Has reports whether a name is in the set.
func (s Spans) Has(name string) bool { return s.has([]byte(name)) }

func (s Spans) has(name []byte) bool {
	s = s.from(name)
	return len(s) > 0 && s[0].From <= string(name)
}

// from drops the spans that end before a name.
func (s Spans) from(name []byte) Spans {
	return s[sort.Search(len(s), func(i int) bool { return s[i].To > string(name) }):]
}

// meet reports whether the set has any name in [from, to).
func (s Spans) meet(from, to []byte) bool {
	s = s.from(from)
	return len(s) > 0 && s[0].From < string(to)
}
