// Package collate compares two drafts of a document, with their tables, and follows places from one to the other.
// Its hunks are such as tracked changes can show: none reaches from one cell into another, unless it takes those whole.
// All offsets count bytes. A result depends on the texts alone, and not on how busy the machine is.
package collate

import (
	"iter"
	"math"
	"slices"
	"sort"
	"strings"
)

// Span is the bytes [From, To).
type Span struct{ From, To int }

// Len is the number of its bytes.
func (s Span) Len() int { return s.To - s.From }

// Of returns its bytes of a text.
func (s Span) Of(text string) string { return text[s.From:s.To] }

// A Hunk puts some of the new text in the place of some of the old. Lists of them are in order, and may touch.
type Hunk struct {
	Old, New Span
	// By means nothing here. It is 0 in a comparison.
	By int
}

// Apply gives a span of the old text with some hunks applied, which must lie within it.
func Apply(old, new string, within Span, hunks []Hunk) string {
	var b strings.Builder
	for _, h := range hunks {
		b.WriteString(old[within.From:h.Old.From])
		b.WriteString(h.New.Of(new))
		within.From = h.Old.To
	}
	return b.String() + within.Of(old)
}

// Invert gives the hunks that lead back.
func Invert(hunks []Hunk) []Hunk {
	inverted := slices.Clone(hunks)
	for i, h := range hunks {
		inverted[i].Old, inverted[i].New = h.New, h.Old
	}
	return inverted
}

// Kept yields the stretches between the hunks of an old text of some length.
func Kept(hunks []Hunk, length int) iter.Seq[Hunk] {
	return func(yield func(Hunk) bool) {
		old, new := 0, 0
		for _, h := range append(slices.Clip(hunks), Hunk{Old: Span{length, length}}) {
			if n := h.Old.From - old; n > 0 && !yield(Hunk{Old: Span{old, old + n}, New: Span{new, new + n}}) {
				return
			}
			old, new = h.Old.To, h.New.To
		}
	}
}

// Follow gives the place in the new text of the byte at an offset of the old. One that is gone lies where its hunk begins.
func Follow(hunks []Hunk, at int) int {
	i := sort.Search(len(hunks), func(i int) bool { return hunks[i].Old.To > at })
	switch {
	case i < len(hunks) && hunks[i].Old.From <= at:
		return hunks[i].New.From
	case i > 0:
		return at + hunks[i-1].New.To - hunks[i-1].Old.To
	}
	return at
}

// Reaches gives all of the old text that each hunk may be said to change. No comparison can tell where in a repetition
// words were only added or only taken, so that is the whole repetition. Those that overlap are joined.
func Reaches(old, new string, hunks []Hunk) (reaches []Span) {
	for i, h := range hunks {
		reach, room := h.Old, Span{0, len(old)}
		if i > 0 {
			room.From = hunks[i-1].Old.To
		}
		if i+1 < len(hunks) {
			room.To = hunks[i+1].Old.From
		}
		if words := h.Old.Of(old) + h.New.Of(new); words != "" && (h.Old.Len() == 0 || h.New.Len() == 0) {
			for k := 0; h.Old.To+k < room.To && old[h.Old.To+k] == words[k%len(words)]; k++ {
				if isBetweenWords(old, h.Old.To+k+1) {
					reach.To = h.Old.To + k + 1
				}
			}
			for k := 0; h.Old.From-k > room.From && old[h.Old.From-k-1] == words[len(words)-1-k%len(words)]; k++ {
				if isBetweenWords(old, h.Old.From-k-1) {
					reach.From = h.Old.From - k - 1
				}
			}
		}
		if last := len(reaches) - 1; last >= 0 && reaches[last].To > reach.From {
			reaches[last].To = reach.To
		} else {
			reaches = append(reaches, reach)
		}
	}
	return reaches
}

// Meets reports whether a span shares a byte with any of some others, which are in order. An empty one meets all that it touches.
func Meets(all []Span, s Span) bool {
	for _, other := range all[sort.Search(len(all), func(i int) bool { return all[i].To >= s.From }):] {
		if other.From > s.To {
			break
		}
		if s.Len() == 0 || other.Len() == 0 || other.From < s.To && s.From < other.To {
			return true
		}
	}
	return false
}

// A step keeps, deletes or inserts some bytes.
type step struct {
	inOld, inNew bool
	length, by   int
}

func stepsOf(hunks []Hunk) (steps []step) {
	at := 0
	for _, h := range hunks {
		steps = append(steps, step{true, true, h.Old.From - at, 0}, step{true, false, h.Old.Len(), h.By}, step{false, true, h.New.Len(), h.By})
		at = h.Old.To
	}
	steps = slices.DeleteFunc(steps, func(s step) bool { return s.length == 0 })
	return append(steps, step{true, true, math.MaxInt, 0})
}

// Compose gives the hunks that do what two lists do, one after the other. Each keeps the By of the one that it came from.
func Compose(first, second []Hunk) (both []Hunk) {
	a, b, old, new := stepsOf(first), stepsOf(second), 0, 0
	for len(a)+len(b) > 2 {
		var s step
		switch {
		case !b[0].inOld:
			s, b = b[0], b[1:]
		case !a[0].inNew:
			s, a = a[0], a[1:]
		default:
			s = step{a[0].inOld, b[0].inNew, min(a[0].length, b[0].length), a[0].by + b[0].by}
			a, b = passing(a, s.length), passing(b, s.length)
		}
		h := Hunk{Span{old, old}, Span{new, new}, s.by}
		if s.inOld {
			h.Old.To += s.length
		}
		if s.inNew {
			h.New.To += s.length
		}
		if old, new = h.Old.To, h.New.To; s.inOld != s.inNew {
			both = append(both, h)
		}
	}
	return Join(both, func(a, b Hunk) bool { return a.Old.To == b.Old.From && a.By == b.By })
}

func passing(steps []step, length int) []step {
	if steps[0].length -= length; steps[0].length == 0 {
		return steps[1:]
	}
	return steps
}

// Join makes one of each two neighbours that belong together, with what lies between them. It has the greater By.
func Join(hunks []Hunk, belong func(a, b Hunk) bool) (joined []Hunk) {
	for _, h := range hunks {
		if last := len(joined) - 1; last >= 0 && belong(joined[last], h) {
			joined[last].Old.To, joined[last].New.To, joined[last].By = h.Old.To, h.New.To, max(joined[last].By, h.By)
		} else {
			joined = append(joined, h)
		}
	}
	return joined
}
