package clause

import (
	"bytes"
	"iter"
	"slices"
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
	wanted, how := text.Unified(q.Words), likeness{matchCase: q.MatchCase}
	if visible := slices.DeleteFunc([]rune(string(wanted)), text.IsInvisible); len(visible) > 0 { // Otherwise those are what is sought.
		wanted, how.skipsInvisible = []byte(string(visible)), true
	}
	if !q.MatchCase {
		text.Fold(wanted)
	}
	for w := range t.occurrences(wanted, how, len(wanted), from, to) {
		switch {
		case found.Total < q.Limit:
			found.Matches = append(found.Matches, t.matchAt(w, wanted, to))
		case found.Total == q.Limit:
			found.Next = w.offset()
		}
		found.Total++
	}
	if len(found.Matches) > 0 {
		t.useFewLabels(found.Matches[len(found.Matches)-1].From)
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

// matchAt gives the range of the occurrence at which a window is.
func (t *scan) matchAt(w *window, wanted []byte, to int) Match {
	m := Match{From: w.offset()}
	within, _ := slices.BinarySearch(w.dropped, w.at+len(wanted))
	m.To = m.From + text.CountRunes(wanted) + within
	// The window may not have the rest of a last line end.
	if wanted[len(wanted)-1] == '\n' && m.To < to && t.spend(matchWork) && t.Text(m.To-1, m.To+1) == "\r\n" {
		m.To++
	}
	return m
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

// A window holds the end of some pieces that follow each other, unified, and a place in it.
type window struct {
	bytes []byte
	at    int // the index at which the last occurrence begins, or the next may

	first   text.Piece
	runes   int // from the start of first, up to counted
	counted int // an index

	dropped     []int // the indexes, from counted on, before which an invisible character, or the "\n" of a "\r\n", is left out
	afterReturn bool  // the last piece ended in "\r"
}

// add appends a piece, and returns it as it is in the window.
func (w *window) add(piece []byte, skipsInvisible bool) []byte {
	start := len(w.bytes)
	for skipsInvisible {
		at := text.IndexInvisible(piece)
		if at < 0 {
			break
		}
		w.addWhole(piece[:at])
		_, size := utf8.DecodeRune(piece[at:])
		piece, w.dropped, w.afterReturn = piece[at+size:], append(w.dropped, len(w.bytes)), false
	}
	w.addWhole(piece)
	return w.bytes[start:]
}

func (w *window) addWhole(piece []byte) {
	for part := range bytes.SplitAfterSeq(piece, []byte("\r")) {
		if len(part) == 0 {
			break
		}
		end, endsInReturn := len(w.bytes), part[len(part)-1] == '\r'
		if w.afterReturn && part[0] == '\n' {
			part, w.dropped = part[1:], append(w.dropped, end)
		}
		w.bytes = append(w.bytes, part...)
		w.bytes, w.afterReturn = w.bytes[:end+len(text.Unify(w.bytes[end:]))], endsInReturn
	}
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
	passed, _ := slices.BinarySearch(w.dropped, w.at+1)
	w.runes += text.CountRunes(w.bytes[w.counted:w.at]) + passed
	w.counted, w.dropped = w.at, w.dropped[passed:]
}

// slide forgets the bytes before the place.
func (w *window) slide() {
	w.count()
	w.bytes = w.bytes[:copy(w.bytes, w.bytes[w.at:])]
	for i := range w.dropped {
		w.dropped[i] -= w.at
	}
	w.at, w.counted = 0, 0
}

// occurrenceWork is about what it costs to stop at an occurrence, in bytes gone through. A text may have one at every byte.
const occurrenceWork = 64

// likeness says which texts are the same as some words, beyond the forms of quotes, spaces and line ends.
type likeness struct{ matchCase, skipsInvisible bool }

// occurrences yields a window at each place where some unified words occur. After each, it goes on step bytes further.
// Unless case must match, the words must have been folded.
func (t *scan) occurrences(wanted []byte, how likeness, step, from, to int) iter.Seq[*window] {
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
		for piece := range t.PiecesWith(string(wanted), from, to) {
			if !piece.Follows {
				if !drain() {
					return
				}
				*w = window{bytes: w.bytes[:0], first: piece}
			}
			if added := w.add(piece.Text, how.skipsInvisible); !how.matchCase {
				text.Fold(added)
			}
			// Waiting for twice the words' length keeps the work linear, however long they are.
			if len(w.bytes) >= 2*len(wanted) && !drain() {
				return
			}
		}
		drain()
	}
}
