package rewrite

import (
	"slices"
	"strings"
)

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
	if first == none || c.new.lines[l.heir].isRooted || c.sameOfSeveral(k) == l.heir {
		return true
	}
	// If no line before the heir can have taken the place of the old one's first words, any that are borne out will do.
	r, isOnlyChild := c.regions[l.region], len(l.children) == 1
	isFirst := k == r.old.from && l.heir == r.new.from || isOnlyChild && !c.followsANewLine(l.heir)
	for i := first; i != none; i = c.old.next(i, 1) {
		if twin := c.old.tokens[i].twin; twin != none && c.isBorneOut(i, twin) {
			x := contest{c, &c.new, twin, &c.old, i, c.fitOfTwins(i)}
			hasRival := func(child int) bool { return child != l.heir && x.hasRivalIn(child) }
			return c.new.tokens[twin].line == l.heir && !slices.ContainsFunc(l.children, hasRival)
		} else if !isFirst {
			break
		}
	}
	return isOnlyChild && isFirst
}

func (c *change) followsANewLine(i int) bool {
	return i > c.regions[c.new.lines[i].region].new.from && c.new.lines[i-1].parent == none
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

// isSureOfTwin reports whether an old token has surely become its twin: its neighbours rule out every rival.
func (c *change) isSureOfTwin(i int) bool {
	was := &c.old.tokens[i]
	is := &c.new.tokens[was.twin]
	if !c.isSureOfLine(was.line, is.line) || c.isRepeated(was.line) || c.hasLeftItsSentence(i) {
		return false
	}
	if !was.counts() || c.isUnrivalled(i) {
		return true
	}
	// A sign is also as sure as the word that it still follows.
	return was.kind == sign && i > 0 && was.twin > 0 && c.old.tokens[i-1].counts() && c.old.tokens[i-1].twin == was.twin-1 && c.isUnrivalled(i-1)
}

// hasLeftItsSentence reports whether an old token ends a sentence that has changed words with another.
// Two sentences that end alike may have changed places, and the comparison would then have left their ends behind.
func (c *change) hasLeftItsSentence(i int) bool {
	t := &c.old.tokens[i]
	if t.hasMoved || !t.endsSentence() && !c.old.tokens[min(i+1, len(c.old.tokens)-1)].endsSentence() {
		return false
	}
	was, is := c.old.sentenceUpTo(i), c.new.sentenceUpTo(t.twin)
	return c.old.hasWordsOutside(was, is) && c.new.hasWordsOutside(is, was)
}

// hasWordsOutside reports whether several words among some tokens have twins outside some of the other side's.
func (s *side) hasWordsOutside(own, other bounds) bool {
	outside := 0
	for _, t := range s.tokens[own.from:own.to] {
		if t.kind == word && t.twin != none && (t.twin < other.from || t.twin >= other.to) {
			outside++
		}
	}
	return outside > 1
}

func (t *token) endsSentence() bool { return t.kind == sign && strings.Contains(".;!?", t.words) }

// longestSentence is in tokens.
const longestSentence = 200

// sentenceUpTo gives the tokens of a sentence that come before one.
func (s *side) sentenceUpTo(i int) bounds {
	from := i
	for ; from > max(s.lines[s.tokens[i].line].tokens.from, i-longestSentence); from-- {
		if s.tokens[from-1].endsSentence() && s.tokens[from].kind == space {
			break
		}
	}
	return bounds{from, i}
}
