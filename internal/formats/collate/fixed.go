package collate

import (
	"slices"
	"sort"
	"strings"
)

// sparingFixed compares some blocks, so as to cut into few fixed spans.
func (c *comparer) sparingFixed(old, new run, compare func(old, new run)) {
	first := len(c.hunks)
	compare(old, new)
	c.tryPairs(old, new, first, compare, func(Block) bool { return true })
}

// holdTables is for a table with fixed words that seems to have moved. If no more need change, what passed it has moved instead.
func (c *comparer) holdTables(old, new run, first int) {
	plain := slices.Clone(c.hunks[first:])
	if c.tryPairs(old, new, first, c.gaps, Block.isTable); size(c.hunks[first:]) > size(plain) {
		c.hunks = append(c.hunks[:first], plain...)
	}
}

// tryPairs is for the hunks from an index on. If they cut into a fixed span, it compares again with the span's block paired
// to each that has its words, and takes the first result that cuts into fewer.
func (c *comparer) tryPairs(old, new run, first int, compare func(old, new run), mayPair func(Block) bool) {
	cut := c.fixedCutBy(c.hunks[first:])
	if len(cut) == 0 || len(old.all)+len(new.all) <= 2 {
		return
	}
	plain := slices.Clone(c.hunks[first:])
	for _, fixed := range cut {
		k := sort.Search(len(new.all), func(k int) bool { return new.all[k].To >= fixed.To })
		if k == len(new.all) || new.all[k].From > fixed.From || !mayPair(new.all[k]) {
			continue
		}
		for i := 0; i < len(old.all) && c.steps > 0; i++ {
			b := old.all[i]
			if c.steps -= b.Len(); b.isTable() != new.all[k].isTable() || !strings.Contains(b.Of(c.old), fixed.Of(c.new)) {
				continue
			}
			c.hunks = c.hunks[:first]
			compare(old.cut(0, i), new.cut(0, k))
			compare(old.cut(i, i+1), new.cut(k, k+1))
			compare(old.cut(i+1, len(old.all)), new.cut(k+1, len(new.all)))
			if c.steps -= stepsPerByte * (old.span().Len() + new.span().Len()); len(c.fixedCutBy(c.hunks[first:])) < len(cut) {
				return
			}
		}
	}
	c.hunks = append(c.hunks[:first], plain...)
}

func (c *comparer) fixedCutBy(hunks []Hunk) (cut []Span) {
	for _, h := range hunks {
		rest := c.fixed[sort.Search(len(c.fixed), func(i int) bool { return c.fixed[i].To > h.New.From }):]
		cut = append(cut, rest[:sort.Search(len(rest), func(i int) bool { return rest[i].From >= h.New.To })]...)
	}
	return slices.Compact(cut)
}

// widenToTwins gives each gap a neighbouring block that reads as one of its fixed ones, since that may have taken its partner.
func (c *comparer) widenToTwins(gaps []Hunk, new run, keys []string) {
	for i := range gaps {
		gap := &gaps[i]
		isTwin := func(neighbour int) bool {
			for k := gap.New.From; k < gap.New.To; k++ {
				if keys[k] == keys[neighbour] && c.cutsFixed([]Hunk{{New: new.all[k].Span}}) {
					return true
				}
			}
			return false
		}
		if gap.New.From > 0 && (i == 0 || gaps[i-1].New.To < gap.New.From) && isTwin(gap.New.From-1) {
			gap.Old.From, gap.New.From = gap.Old.From-1, gap.New.From-1
		} else if gap.New.To < len(keys) && (i+1 == len(gaps) || gap.New.To < gaps[i+1].New.From) && isTwin(gap.New.To) {
			gap.Old.To, gap.New.To = gap.Old.To+1, gap.New.To+1
		}
	}
}

// byLine cuts spans behind each \n, so that every one lies in a single block.
func byLine(spans []Span, words string) (cut []Span) {
	for _, s := range spans {
		for line := range strings.Lines(s.Of(words)) {
			cut, s.From = append(cut, Span{s.From, s.From + len(line)}), s.From+len(line)
		}
	}
	return cut
}
