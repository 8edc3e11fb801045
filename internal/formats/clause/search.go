package clause

import (
	"bytes"
	"iter"
	"sync"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// SearchQuery asks for the places where some words occur.
type SearchQuery struct {
	Words     string // not empty
	MatchCase bool
	Limit     int
	Context   int // code points to give on each side
}

// Match is one place.
type Match struct {
	From    int    `json:"from"`
	To      int    `json:"to"`
	Before  string `json:"before"`
	Text    string `json:"text"`
	After   string `json:"after"`
	Heading string `json:"heading,omitzero"`
	Label   string `json:"label,omitzero" jsonschema:"the computed number of the paragraph in which it starts"`
}

// Found is a page of matches.
type Found struct {
	Matches []Match `json:"matches"`
	Total   int     `json:"total" jsonschema:"how many matches the range holds"`
	Next    int     `json:"next,omitzero" jsonschema:"the from of the next page; absent on the last"`
}

// search finds matches that do not overlap each other.
func (t *scan) search(q SearchQuery, from, to int) (found Found) {
	length := utf8.RuneCountInString(q.Words)
	for w := range t.occurrences(q.Words, q.MatchCase, len(q.Words), from, to) {
		switch {
		case found.Total < q.Limit:
			at := w.offset()
			found.Matches = append(found.Matches, Match{From: at, To: at + length})
		case found.Total == q.Limit:
			found.Next = w.offset()
		}
		found.Total++
	}
	if len(found.Matches) > 0 {
		t.useStructure(found.Matches[len(found.Matches)-1].From)
	}
	for i := range found.Matches {
		t.quote(&found.Matches[i], q.Context)
		if t.structure != nil {
			found.Matches[i].Label = t.structure.Label(found.Matches[i].From)
		}
	}
	t.nameSections(found.Matches)
	return found
}

// matchWork is about what it costs to find a match's place in the text again, in bytes gone through.
const matchWork = 4 << 10

// quote fills in a match's words, and its context.
func (t *scan) quote(m *Match, context int) {
	from, to := max(0, m.From-context), m.To+context
	if !t.spend(matchWork + to - from) {
		return
	}
	around := t.Text(from, to)
	m.Before = Head(around, m.From-from)
	m.Text = Head(around[len(m.Before):], m.To-m.From)
	m.After = around[len(m.Before)+len(m.Text):]
}

// A window holds the end of some pieces that follow each other, and a place in it.
type window struct {
	bytes []byte
	at    int // the index at which the last occurrence begins, or the next may

	first   text.Piece
	runes   int // from the start of first, up to counted
	counted int // an index
}

var windows = sync.Pool{New: func() any { return new(window) }}

// recycle keeps the window's memory for another search, unless a long quotation has made it large.
func (w *window) recycle() {
	if cap(w.bytes) <= 64<<10 {
		*w = window{bytes: w.bytes[:0]}
		windows.Put(w)
	}
}

// offset is where the place is in the text.
func (w *window) offset() int {
	w.count()
	return w.first.Offset() + w.runes
}

func (w *window) count() {
	w.runes += text.CountRunes(w.bytes[w.counted:w.at])
	w.counted = w.at
}

// slide forgets the bytes before the place.
func (w *window) slide() {
	w.count()
	w.bytes = w.bytes[:copy(w.bytes, w.bytes[w.at:])]
	w.at, w.counted = 0, 0
}

// occurrenceWork is about what it costs to stop at an occurrence, in bytes gone through. A text may have one at every byte.
const occurrenceWork = 64

// occurrences yields a window at each place where some words occur. After each, it goes on step bytes further.
func (t *scan) occurrences(words string, matchCase bool, step, from, to int) iter.Seq[*window] {
	wanted := []byte(words)
	if !matchCase {
		text.Fold(wanted)
	}
	return func(yield func(*window) bool) {
		w := windows.Get().(*window)
		defer w.recycle()
		drain := func() bool {
			for {
				i := bytes.Index(w.bytes[w.at:], wanted)
				if i < 0 {
					w.at = max(w.at, len(w.bytes)-len(wanted)+1)
					w.slide()
					return true
				}
				w.at += i
				if !t.spend(occurrenceWork) || !yield(w) {
					return false
				}
				w.at += step
			}
		}
		for piece := range t.PiecesWith(words, from, to) {
			if !piece.Follows {
				if !drain() {
					return
				}
				*w = window{bytes: w.bytes[:0], first: piece}
			}
			end := len(w.bytes)
			w.bytes = append(w.bytes, piece.Text...)
			if !matchCase {
				text.Fold(w.bytes[end:])
			}
			// Waiting for twice the words' length keeps the work linear, however long they are.
			if len(w.bytes) >= 2*len(wanted) && !drain() {
				return
			}
		}
		drain()
	}
}
