package collate

import (
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/formats/redline"
)

// stepsPerByte is enough for a paragraph that has been written anew.
const stepsPerByte = 50

// words joins the changes between which only signs are left, since one rewritten phrase reads better than its words one by one.
func (c *comparer) words(old, new Span) (hunks []Hunk) {
	rest, passed, growth := old.Of(c.old), 0, new.From-old.From
	for _, change := range redline.CompareInSteps(rest, new.Of(c.new), min(mostSteps, 1000+stepsPerByte*(old.Len()+new.Len()))) {
		_, rest = sheet.CutRunes(rest, change.At-passed)
		from := old.To - len(rest)
		hunks = append(hunks, Hunk{Old: Span{from, from + len(change.Deleted)}, New: Span{from + growth, from + growth + len(change.Inserted)}})
		passed, growth = change.At, growth+len(change.Inserted)-len(change.Deleted)
	}
	hunks = Join(hunks, func(a, b Hunk) bool {
		return !strings.ContainsFunc(c.old[a.Old.To:b.Old.From], func(r rune) bool { return r == '\n' || !isSign(r) })
	})
	for i, h := range hunks { // A word or a \n lies between any two, so they cannot come to touch.
		hunks[i] = c.withWholeBrackets(h, old)
	}
	return hunks
}

// withWholeBrackets gives a hunk that has one bracket of a pair, in both its wordings, the other too, if only signs lie between.
// Otherwise words that are proposed in the place of "thirty (30" would leave a bracket over.
func (c *comparer) withWholeBrackets(h Hunk, within Span) Hunk {
	endsSigns := func(r rune) bool { return r == '\n' || !isSign(r) }
	for _, pair := range []string{"()", "[]"} {
		unclosed := func(words string) int { return strings.Count(words, pair[:1]) - strings.Count(words, pair[1:]) }
		switch old, new := unclosed(h.Old.Of(c.old)), unclosed(h.New.Of(c.new)); {
		case old > 0 && new > 0:
			signs := c.old[h.Old.To:within.To]
			if end := strings.IndexFunc(signs, endsSigns); end >= 0 {
				signs = signs[:end]
			}
			n := strings.IndexByte(signs, pair[1]) + 1
			h.Old.To, h.New.To = h.Old.To+n, h.New.To+n
		case old < 0 && new < 0:
			signs := c.old[within.From:h.Old.From]
			if at := strings.LastIndexByte(signs, pair[0]); at > strings.LastIndexFunc(signs, endsSigns) {
				h.Old.From, h.New.From = h.Old.From-len(signs)+at, h.New.From-len(signs)+at
			}
		}
	}
	return h
}

func (c *comparer) cutsFixed(hunks []Hunk) bool {
	return slices.ContainsFunc(hunks, func(h Hunk) bool {
		i := sort.Search(len(c.fixed), func(i int) bool { return c.fixed[i].To > h.New.From })
		return i < len(c.fixed) && c.fixed[i].From < h.New.To
	})
}

// aroundFixed compares again on each side of a fixed span that a hunk has cut into.
func (c *comparer) aroundFixed(old, new Span) []Hunk {
	hunks := c.words(old, new)
	for _, fixed := range c.fixed[sort.Search(len(c.fixed), func(i int) bool { return c.fixed[i].To > new.From }):] {
		fixed = Span{max(fixed.From, new.From), min(fixed.To, new.To)}
		if fixed.Len() <= 0 || c.steps <= 0 {
			break
		}
		c.steps -= len(hunks)
		if !slices.ContainsFunc(hunks, func(h Hunk) bool { return h.New.From < fixed.To && fixed.From < h.New.To }) {
			continue
		}
		c.steps -= 10 * (old.Len() + new.Len())
		start := Hunk{Old: Span{new.From, new.From}, New: Span{old.From, old.From}}
		expected := Follow(append([]Hunk{start}, Invert(hunks)...), fixed.From)
		if at := nearest(old.Of(c.old), fixed.Of(c.new), expected-old.From); at >= 0 {
			before := c.aroundFixed(Span{old.From, old.From + at}, Span{new.From, fixed.From})
			return append(before, c.aroundFixed(Span{old.From + at + fixed.Len(), old.To}, Span{fixed.To, new.To})...)
		}
	}
	return hunks
}

// nearest is where some words begin in a text, as close to an offset as can be, or -1.
func nearest(text, words string, at int) int {
	before, after := strings.LastIndex(text[:min(len(text), at+len(words))], words), strings.Index(text[at:], words)
	if after >= 0 && (before < 0 || after < at-before) {
		return at + after
	}
	return before
}
