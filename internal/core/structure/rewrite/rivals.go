package rewrite

import (
	"cmp"
	"slices"
)

// isUnrivalled reports whether an old token and its twin can only be each other's.
func (c *change) isUnrivalled(i int) bool {
	was := &c.old.tokens[i]
	amongOld := contest{c, &c.old, i, &c.new, was.twin, c.fitOfTwins(i)}
	amongNew := contest{c, &c.new, was.twin, &c.old, i, amongOld.own}
	return !amongOld.hasRivalIn(was.line) && !amongOld.hasRivalElsewhere() &&
		!amongNew.hasRivalIn(c.new.tokens[was.twin].line) && !amongNew.hasRivalElsewhere() &&
		!slices.ContainsFunc(c.old.lines[was.line].children, amongNew.hasRivalIn)
}

// A contest asks whether another token of one side could as well have had a chosen one's twin.
type contest struct {
	*change
	side   *side
	chosen int
	other  *side
	twin   int
	own    fit
}

// hasRivalIn looks at every token like the chosen one in a line. One that is left over must be ruled out.
// One that has a twin counts if it fits better than the chosen one, and no worse than it fits its own.
func (x contest) hasRivalIn(line int) bool {
	isUnbeatable := x.own == fit{contextReach, contextReach}
	return slices.ContainsFunc(x.side.changedIn(line, x.side.tokens[x.chosen].symbol), func(rival int) bool {
		isLeftOver := x.side.tokens[rival].twin == none
		if rival == x.chosen || isUnbeatable && !isLeftOver {
			return false
		}
		f := x.fitOfRival(rival)
		if isLeftOver {
			return !x.own.rulesOut(f) || x.tiesWith(rival, f)
		}
		return f.size() > x.own.size() && f.size() >= x.fitOfTwins(x.oldOf(rival)).size()
	})
}

// hasRivalElsewhere looks, in any line, at those that are left over and have one of the twin's neighbours.
func (x contest) hasRivalElsewhere() bool {
	counts := func(rival int) bool { return !x.own.rulesOut(x.fitOfRival(rival)) }
	return slices.ContainsFunc(x.side.leftOver(x.other.beside(x.twin, -1)), counts) ||
		slices.ContainsFunc(x.side.leftOver(x.other.beside(x.twin, 1)), counts)
}

// tiesWith reports whether an alignment that took a rival would pair as many tokens: all that it gives up between the two are repeated beside the rival.
func (x contest) tiesWith(rival int, f fit) bool {
	if rival < x.chosen {
		return x.side.pairedBetween(rival, x.chosen) <= f.behind
	}
	return x.side.pairedBetween(x.chosen, rival) <= f.before
}

func (x contest) fitOfRival(rival int) fit {
	if x.side == &x.old {
		return x.fitOf(rival, x.twin)
	}
	return x.fitOf(x.twin, rival)
}

// oldOf gives the old one of a token and its twin.
func (x contest) oldOf(i int) int {
	if x.side == &x.old {
		return i
	}
	return x.side.tokens[i].twin
}

// A fit counts the equal tokens on each side of an old token and a new one.
type fit struct{ before, behind int }

func (f fit) size() int { return f.before + f.behind }

func (c *change) fitOf(i, j int) fit {
	areEqual := func(i, j int) bool { return c.old.tokens[i].symbol == c.new.tokens[j].symbol }
	return fit{c.fitOn(i, j, -1, areEqual), c.fitOn(i, j, 1, areEqual)}
}

// fitOfTwins is for an old token and its twin. It counts only neighbours that are twins too: one that went elsewhere bears nothing out.
func (c *change) fitOfTwins(i int) fit {
	j, areTwins := c.old.tokens[i].twin, func(i, j int) bool { return c.old.tokens[i].twin == j }
	return fit{c.fitOn(i, j, -1, areTwins), c.fitOn(i, j, 1, areTwins)}
}

// contextReach bounds the work of a fit. Rivals that agree as far as this are alike, and so listed.
const contextReach = 8

// fitOn takes a line's edge for a neighbour: a note at the end of a line may belong at the end of the new one.
func (c *change) fitOn(i, j, step int, agree func(i, j int) bool) (n int) {
	if c.old.next(i, step) == none && c.new.next(j, step) == none {
		return 1
	}
	for ; n < contextReach; n++ {
		if i, j = c.old.next(i, step), c.new.next(j, step); i == none || j == none || !agree(i, j) {
			break
		}
	}
	return n
}

func (c *change) isBorneOut(i, j int) bool { return c.fitOf(i, j) != fit{} }

// rulesOut reports whether a token fits on both sides, and a rival on one at most, and worse there. One side cannot make up for the other:
// the writer may have changed the words there, and repeated the old ones elsewhere.
func (f fit) rulesOut(rival fit) bool {
	return min(rival.before, rival.behind) == 0 && rival.before < f.before && rival.behind < f.behind
}

// A trait is a token's symbol, with that of its neighbour in one direction.
type trait struct{ symbol, step, with int }

func (s *side) beside(i, step int) trait {
	t := trait{symbol: s.tokens[i].symbol, step: step}
	if neighbour := s.next(i, step); neighbour != none {
		t.with = s.tokens[neighbour].symbol
	}
	return t
}

// leftOver returns the tokens with a trait that have no twin.
func (s *side) leftOver(with trait) []int {
	if s.unpaired == nil {
		s.unpaired = map[trait][]int{}
		for i, t := range s.tokens {
			if !t.counts() || t.twin != none {
				continue
			}
			for _, own := range [...]trait{s.beside(i, -1), s.beside(i, 1)} {
				s.unpaired[own] = append(s.unpaired[own], i)
			}
		}
	}
	return s.unpaired[with]
}

// changedIn returns a line's changedTokens that have a symbol.
func (s *side) changedIn(line, symbol int) []int {
	compare := func(i int, to pair) int { return cmp.Or(s.tokens[i].line-to.i, s.tokens[i].symbol-to.j) }
	if s.sorted == nil {
		s.sorted = s.changedTokens()
		slices.SortFunc(s.sorted, func(i, j int) int { return compare(i, pair{s.tokens[j].line, s.tokens[j].symbol}) })
	}
	from, _ := slices.BinarySearchFunc(s.sorted, pair{line, symbol}, compare)
	to, _ := slices.BinarySearchFunc(s.sorted, pair{line, symbol + 1}, compare)
	return s.sorted[from:to]
}

// pairedBetween counts the words and signs between two tokens that have a twin.
func (s *side) pairedBetween(i, j int) int {
	if s.pairedBefore == nil {
		s.pairedBefore = make([]int32, len(s.tokens)+1)
		for k, t := range s.tokens {
			if s.pairedBefore[k+1] = s.pairedBefore[k]; t.counts() && t.twin != none {
				s.pairedBefore[k+1]++
			}
		}
	}
	return int(s.pairedBefore[j] - s.pairedBefore[i+1])
}
