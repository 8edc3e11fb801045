package rewrite

import "slices"

// This file decides what is listed, and never where anything goes.

func isMost(part, whole int) bool { return 2*part > whole }

// isSureOfLine reports whether a new line surely has words of an old one, and does not only share some by chance.
func (c *change) isSureOfLine(k, i int) bool {
	if c.sureLines == nil {
		c.judgeLines()
	}
	return c.sureLines[pair{k, i}]
}

// judgeLines is sure of a line that has kept words of the old one. It is sure of all that stand in the place of the only
// line that a patch replaced. Otherwise most of the old line must be left, and most of the new one must come from it.
func (c *change) judgeLines() {
	c.sureLines = map[pair]bool{}
	shared, left := map[pair]int{}, make([]int, len(c.old.lines))
	for _, t := range c.old.tokens {
		if t.twin != none && t.counts() {
			lines := pair{t.line, c.new.tokens[t.twin].line}
			shared[lines], left[t.line] = shared[lines]+t.length, left[t.line]+t.length
			c.sureLines[lines] = c.sureLines[lines] || t.isKept && t.kind == word
		}
	}
	oldLengths, newLengths := c.old.countedLengths(), c.new.countedLengths()
	for lines, length := range shared {
		if isMost(left[lines.i], oldLengths[lines.i]) && isMost(length, newLengths[lines.j]) {
			c.sureLines[lines] = true
		}
	}
	for i, l := range c.new.lines {
		if k := l.parent; k != none {
			isOnlyOne := c.regions[l.region].old == bounds{k, k + 1}
			c.sureLines[pair{k, i}] = c.sureLines[pair{k, i}] || l.isRooted || isOnlyOne || oldLengths[k]+newLengths[i] == 0
		}
	}
}

func (s *side) countedLengths() []int {
	lengths := make([]int, len(s.lines))
	for _, t := range s.tokens {
		if t.counts() {
			lengths[t.line] += t.length
		}
	}
	return lengths
}

// isSureOfHeir reports whether references to an old line still name the clause that they did.
func (c *change) isSureOfHeir(k int) bool {
	l := c.old.lines[k]
	if !c.isSureOfLine(k, l.heir) || c.isRepeated(k) {
		return false
	}
	first := c.old.next(l.tokens.from-1, 1)
	if len(l.children) == 1 || first == none || c.new.lines[l.heir].isRooted {
		return true
	}
	// If both begin a region, no line before the heir can have had the old one's first words, so any that are borne out will do.
	r := c.regions[l.region]
	for i := first; i != none; i = c.old.next(i, 1) {
		if twin := c.old.tokens[i].twin; twin != none && c.isBorneOut(i, twin) {
			return c.new.tokens[twin].line == l.heir
		} else if k != r.old.from || l.heir != r.new.from {
			break
		}
	}
	return false
}

// isSureOfCell is for a new line that is no heir. It is true if that has words of an old one, or was written within one whose end stays.
func (c *change) isSureOfCell(i int) bool {
	l := c.new.lines[i]
	old := c.regions[l.region].old
	return old.count() == 1 && c.old.end(old.from).isKept || l.parent != none && c.isSureOfLine(l.parent, i)
}

// isRepeated reports whether the edit deleted several lines like this one, and wrote another number of them. Any of them may be the one that went.
func (c *change) isRepeated(k int) bool {
	if c.repeated == nil {
		counts := map[string]pair{}
		for k := range c.old.lines {
			words := c.old.words(k)
			counts[words] = pair{counts[words].i + 1, 0}
		}
		for i := range c.new.lines {
			words := c.new.words(i)
			counts[words] = pair{counts[words].i, counts[words].j + 1}
		}
		c.repeated = make([]bool, len(c.old.lines))
		for k, l := range c.old.lines {
			n := counts[c.old.words(k)]
			c.repeated[k] = l.heir != none && !c.new.lines[l.heir].isRooted && n.j > 0 && n.i != n.j
		}
	}
	return c.repeated[k]
}

// isSureOfTwin reports whether an old token has surely become its twin: its neighbours rule out every other that is left over.
func (c *change) isSureOfTwin(i int) bool {
	was := &c.old.tokens[i]
	is := &c.new.tokens[was.twin]
	if !c.isSureOfLine(was.line, is.line) || c.isRepeated(was.line) {
		return false
	}
	if !was.counts() || c.isUnrivalled(i) {
		return true
	}
	// A sign is also as sure as the word that it still follows.
	return was.kind == sign && i > 0 && was.twin > 0 && c.old.tokens[i-1].counts() && c.old.tokens[i-1].twin == was.twin-1 && c.isUnrivalled(i-1)
}

func (c *change) isUnrivalled(i int) bool {
	was := &c.old.tokens[i]
	own := c.fitOf(i, was.twin)
	ofOld := func(rival int) fit { return c.fitOf(rival, was.twin) }
	ofNew := func(rival int) fit { return c.fitOf(i, rival) }
	return !c.old.hasRival(i, nil, own, ofOld) && !c.new.hasRival(was.twin, c.old.lines[was.line].children, own, ofNew)
}

// hasRival looks among the tokens like one that are left over. In its line and some related ones, each must be ruled out.
// Elsewhere, one counts only if it fits as well on the token's better side.
func (s *side) hasRival(i int, related []int, own fit, fitOf func(rival int) fit) bool {
	t := &s.tokens[i]
	for _, line := range append([]int{t.line}, related...) {
		if slices.ContainsFunc(s.leftOver(trait{t.symbol, 0, line}), func(rival int) bool { return !own.rulesOut(fitOf(rival)) }) {
			return true
		}
	}
	if own.behind > own.before {
		return slices.ContainsFunc(s.leftOver(s.beside(i, 1)), func(rival int) bool { return fitOf(rival).behind >= own.behind })
	}
	return slices.ContainsFunc(s.leftOver(s.beside(i, -1)), func(rival int) bool { return fitOf(rival).before >= own.before })
}

// A fit counts the equal tokens on each side of an old token and a new one.
type fit struct{ before, behind int }

func (c *change) fitOf(i, j int) fit { return fit{c.fitOn(i, j, -1), c.fitOn(i, j, 1)} }

// fitOn takes a line's edge for a neighbour: a note at the end of a line may belong at the end of the new one.
func (c *change) fitOn(i, j, step int) int {
	if c.old.next(i, step) == none && c.new.next(j, step) == none {
		return 1
	}
	return c.agreement(i, j, step)
}

func (c *change) isBorneOut(i, j int) bool { return c.fitOf(i, j) != fit{} }

// rulesOut reports whether a token fits on both sides, and a rival on one at most, and worse there. One side cannot make up for the other:
// the writer may have changed the words there, and repeated the old ones elsewhere.
func (f fit) rulesOut(rival fit) bool {
	return min(rival.before, rival.behind) == 0 && rival.before < f.before && rival.behind < f.behind
}

// A trait is a token's symbol, with that of its neighbour in one direction, or for no step with its line.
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
			for _, own := range [...]trait{{t.symbol, 0, t.line}, s.beside(i, -1), s.beside(i, 1)} {
				s.unpaired[own] = append(s.unpaired[own], i)
			}
		}
	}
	return s.unpaired[with]
}

// contextReach bounds the work of a fit. Rivals that agree as far as this are alike, and so listed.
const contextReach = 8

func (c *change) agreement(i, j, step int) (n int) {
	for ; n < contextReach; n++ {
		if i, j = c.old.next(i, step), c.new.next(j, step); i == none || j == none || c.old.tokens[i].symbol != c.new.tokens[j].symbol {
			break
		}
	}
	return n
}
