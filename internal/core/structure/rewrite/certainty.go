package rewrite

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
	twin := c.old.tokens[first].twin
	return twin != none && c.new.tokens[twin].line == l.heir && c.context(first, twin) > 0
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

// isSureOfTwin reports whether an old token has surely become its twin: no other that is left over fits as well.
func (c *change) isSureOfTwin(i int) bool {
	was := &c.old.tokens[i]
	is := &c.new.tokens[was.twin]
	if !c.isSureOfLine(was.line, is.line) || c.isRepeated(was.line) {
		return false
	}
	if !was.counts() {
		return true
	}
	fit := c.context(i, was.twin)
	for _, j := range c.new.leftOver(was.symbol) {
		line := c.new.tokens[j].line
		isNear := line == is.line || c.new.lines[line].parent == was.line
		if isNear && c.context(i, j) >= fit {
			return false
		}
	}
	for _, rival := range c.old.leftOver(was.symbol) {
		if c.old.tokens[rival].line == was.line && c.context(rival, was.twin) >= fit {
			return false
		}
	}
	return true
}

// leftOver returns the tokens with a symbol that have no twin.
func (s *side) leftOver(symbol int) []int {
	if s.unpaired == nil {
		s.unpaired = map[int][]int{}
		for i, t := range s.tokens {
			if t.counts() && t.twin == none {
				s.unpaired[t.symbol] = append(s.unpaired[t.symbol], i)
			}
		}
	}
	return s.unpaired[symbol]
}

// contextReach bounds the work of context. Rivals that agree as far as this are alike, and so listed.
const contextReach = 8

// context counts the equal tokens on both sides of an old token and a new one.
func (c *change) context(i, j int) int { return c.agreement(i, j, -1) + c.agreement(i, j, 1) }

func (c *change) agreement(i, j, step int) (n int) {
	for ; n < contextReach; n++ {
		if i, j = c.old.next(i, step), c.new.next(j, step); i == none || j == none || c.old.tokens[i].symbol != c.new.tokens[j].symbol {
			break
		}
	}
	return n
}
