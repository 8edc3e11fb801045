package rewrite

import "slices"

// findTwins says which new tokens are old ones written again.
func (c *change) findTwins() {
	for k := range c.old.lines {
		c.compareFamily(k)
	}
	c.findMoves()
	for k := range c.old.lines {
		c.findMovedWords(k)
	}
	for i := range c.old.tokens {
		c.takeSignBehind(i)
	}
	for k, l := range c.old.lines {
		if len(l.children) > 0 {
			c.takeEdges(k)
		}
	}
	for i, t := range c.old.tokens {
		if t.twin != none {
			c.takeSpace(i+1, t.twin+1)
		}
	}
	for i, t := range c.old.tokens {
		if t.twin != none && t.kind != space {
			c.takeSpace(i-1, t.twin-1)
		}
	}
}

func (c *change) join(i, j int) {
	c.part(c.old.tokens[i].twin)
	c.part(j)
	c.old.tokens[i].twin, c.new.tokens[j].twin = j, i
}

// part takes away a new token's twin.
func (c *change) part(j int) {
	if j != none && c.new.tokens[j].twin != none {
		is := &c.new.tokens[j]
		was := &c.old.tokens[is.twin]
		was.twin, was.hasMoved, is.twin = none, false, none
	}
}

// compareFamily compares an old line with its children, between the tokens that are kept.
// A child that is the same as it has all its words, even if an earlier one begins alike.
func (c *change) compareFamily(k int) {
	children := c.old.lines[k].children
	if same := c.sameOfSeveral(k); same != none {
		children = []int{same}
	}
	var was, is []int
	compare := func() {
		align(c.old.symbolsOf(was), c.new.symbolsOf(is), func(i, j int) { c.join(was[i], is[j]) })
		was, is = was[:0], is[:0]
	}
	next, end := c.old.lines[k].tokens.from, c.old.lines[k].tokens.to
	takeUpTo := func(to int) {
		for ; next < to; next++ {
			if t := &c.old.tokens[next]; t.counts() && !t.isKept {
				was = append(was, next)
			}
		}
	}
	for _, child := range children {
		for j := c.new.lines[child].tokens.from; j < c.new.lines[child].tokens.to; j++ {
			switch t := &c.new.tokens[j]; {
			case t.isKept && t.kind != lineEnd && next <= t.twin && t.twin < end:
				takeUpTo(t.twin)
				compare()
			case !t.isKept && t.counts():
				is = append(is, j)
			}
		}
	}
	takeUpTo(end)
	compare()
}

// sameOfSeveral returns the child that reads just as an old line did, if that has others too, or none.
func (c *change) sameOfSeveral(k int) int {
	if children := c.old.lines[k].children; len(children) > 1 {
		areEqual := func(a, b token) bool { return a.words == b.words }
		for _, child := range children {
			if slices.EqualFunc(c.old.tokensOf(k), c.new.tokensOf(child), areEqual) {
				return child
			}
		}
	}
	return none
}

func (s *side) symbolsOf(tokens []int) []int {
	symbols := make([]int, len(tokens))
	for n, i := range tokens {
		symbols[n] = s.tokens[i].symbol
	}
	return symbols
}

// changedTokens are those that count, and that a patch deletes or writes.
func (s *side) changedTokens() []int {
	tokens := make([]int, 0, len(s.tokens))
	for i := range s.tokens {
		if s.tokens[i].counts() && !s.tokens[i].isKept {
			tokens = append(tokens, i)
		}
	}
	return tokens
}

// next returns the nearest token that counts, in one direction along a line, or none.
func (s *side) next(i, step int) int {
	for i += step; 0 <= i && i < len(s.tokens) && s.tokens[i].kind != lineEnd; i += step {
		if s.tokens[i].counts() {
			return i
		}
	}
	return none
}

// findMoves pairs the passages that the edit has put in another order, or into another line.
// One is found by a word that is deleted once and written once. It needs a second word, since one can be chance.
func (c *change) findMoves() {
	was, is := c.old.changedTokens(), c.new.changedTokens()
	reached := none
	for _, anchor := range anchors(c.old.symbolsOf(was), c.new.symbolsOf(is)) {
		i, j := was[anchor.i], is[anchor.j]
		if i <= reached || c.old.tokens[i].twin == j {
			continue
		}
		passage := c.passageAround(pair{i, j})
		reached = passage[len(passage)-1].i
		words := 0
		for _, p := range passage {
			if c.old.tokens[p.i].kind == word {
				words++
			}
		}
		if words < 2 {
			continue
		}
		for _, p := range passage {
			c.join(p.i, p.j)
			c.old.tokens[p.i].hasMoved = true
		}
	}
}

// findMovedWords pairs the words that a line has lost, if its children have gained just one like each of them. That is no chance.
func (c *change) findMovedWords(k int) {
	lost := c.old.wordsWithoutTwins(k)
	if len(lost) == 0 {
		return
	}
	gained := map[int]int{} // by symbol, or none if there are several
	for _, child := range c.old.lines[k].children {
		for _, j := range c.new.wordsWithoutTwins(child) {
			symbol := c.new.tokens[j].symbol
			if _, isRepeat := gained[symbol]; isRepeat {
				j = none
			}
			gained[symbol] = j
		}
	}
	var moves []pair
	for _, i := range lost {
		symbol := c.old.tokens[i].symbol
		j, found := gained[symbol]
		if !found || j == none {
			return
		}
		moves, gained[symbol] = append(moves, pair{i, j}), none
	}
	for _, p := range moves {
		c.join(p.i, p.j)
		c.old.tokens[p.i].hasMoved = true
	}
}

func (s *side) wordsWithoutTwins(line int) (words []int) {
	for i := s.lines[line].tokens.from; i < s.lines[line].tokens.to; i++ {
		if t := &s.tokens[i]; t.kind == word && t.twin == none {
			words = append(words, i)
		}
	}
	return words
}

// passageAround goes both ways over equal tokens, until one has a twin that its other neighbour bears out.
func (c *change) passageAround(p pair) (passage []pair) {
	onward := func(p pair, step int) (pair, bool) {
		i, j := c.old.next(p.i, step), c.new.next(p.j, step)
		if i == none || j == none || c.old.tokens[i].symbol != c.new.tokens[j].symbol {
			return p, false
		}
		return pair{i, j}, c.old.tokens[i].twin == j && !c.old.tokens[i].isKept || c.old.isSpare(&c.new, i, step) && c.new.isSpare(&c.old, j, step)
	}
	for before, found := onward(p, -1); found; before, found = onward(p, -1) {
		p = before
	}
	for found := true; found; p, found = onward(p, 1) {
		passage = append(passage, p)
	}
	return passage
}

// isSpare reports whether a passage that comes from one direction may take a token.
// A sign belongs to the words before it, and a word to whichever neighbour has the same twin.
func (s *side) isSpare(other *side, i, step int) bool {
	t := &s.tokens[i]
	if t.isKept || t.twin == none {
		return !t.isKept
	}
	beyond := s.next(i, step)
	return t.kind == sign && step > 0 || beyond == none || s.tokens[beyond].twin == none || s.tokens[beyond].twin != other.next(t.twin, step)
}

// takeSignBehind keeps a sign with the word that it follows. When a sentence is added, its full stop is not the last one's.
func (c *change) takeSignBehind(i int) {
	j := c.old.tokens[i].twin
	if j == none || !c.old.tokens[i].counts() {
		return
	}
	was, is := &c.old.tokens[i+1], &c.new.tokens[j+1]
	if was.kind == sign && was.symbol == is.symbol && !was.isKept && !is.isKept && was.twin != j+1 && (was.twin == none || is.twin == none) {
		c.join(i+1, j+1)
		was.hasMoved = c.old.tokens[i].hasMoved
	}
}

// takeEdges pairs the spaces at a line's start, and its end, with those of its children.
func (c *change) takeEdges(k int) {
	l := c.old.lines[k]
	first, last := c.new.lines[l.children[0]], c.new.lines[l.children[len(l.children)-1]]
	c.takeSpace(l.tokens.from, first.tokens.from)
	if i, j := l.tokens.to-1, last.tokens.to-1; c.old.tokens[i].twin == none && c.new.tokens[j].twin == none {
		c.join(i, j)
	}
}

func (c *change) takeSpace(i, j int) {
	if i < 0 || j < 0 || i >= len(c.old.tokens) || j >= len(c.new.tokens) {
		return
	}
	if was, is := &c.old.tokens[i], &c.new.tokens[j]; was.kind == space && was.words == is.words && was.twin == none && is.twin == none {
		c.join(i, j)
	}
}
