package collate

import (
	"slices"
	"sort"
	"strings"
)

// sparingFixed compares some blocks. If that cuts into a fixed span, it tries again with the span's block paired
// to each that has its words, and takes the first result that cuts into fewer.
func (c *comparer) sparingFixed(old, new run, compare func(old, new run)) {
	first := len(c.hunks)
	compare(old, new)
	cut := c.fixedCutBy(c.hunks[first:])
	if len(cut) == 0 || len(old.all)+len(new.all) <= 2 {
		return
	}
	plain := slices.Clone(c.hunks[first:])
	for _, fixed := range cut {
		k := sort.Search(len(new.all), func(k int) bool { return new.all[k].To >= fixed.To })
		if k == len(new.all) || new.all[k].From > fixed.From {
			continue
		}
		for i := 0; i < len(old.all) && c.steps > 0; i++ {
			b := old.all[i]
			if c.steps -= b.Len(); b.isTable() != new.all[k].isTable() || !strings.Contains(b.Of(c.old), fixed.Of(c.new)) {
				continue
			}
			c.hunks, c.steps = c.hunks[:first], c.steps-stepsPerByte*(old.span().Len()+new.span().Len())
			compare(old.cut(0, i), new.cut(0, k))
			compare(old.cut(i, i+1), new.cut(k, k+1))
			compare(old.cut(i+1, len(old.all)), new.cut(k+1, len(new.all)))
			if len(c.fixedCutBy(c.hunks[first:])) < len(cut) {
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

// slideOffFixed moves each gap that only adds blocks along their like neighbours, if it can so leave out all that are fixed.
func (c *comparer) slideOffFixed(gaps []Hunk, new run, keys []string) {
	isFixed := func(blocks Span) bool { return c.cutsFixed([]Hunk{{New: new.cut(blocks.From, blocks.To).span()}}) }
	for i, gap := range gaps {
		room := Span{0, len(keys)}
		if i > 0 {
			room.From = gaps[i-1].New.To
		}
		if i+1 < len(gaps) {
			room.To = gaps[i+1].New.From
		}
		for _, step := range []int{-1, 1} {
			for by := step; gap.Old.Len() == 0 && isFixed(gaps[i].New); by += step {
				slid, back := Span{gap.New.From + by, gap.New.To + by}, max(0, step)
				if slid.From < room.From || slid.To > room.To || keys[slid.From-back] != keys[slid.To-back] {
					break
				}
				if !isFixed(slid) {
					gaps[i] = Hunk{Old: Span{gap.Old.From + by, gap.Old.To + by}, New: slid}
				}
			}
		}
	}
}
