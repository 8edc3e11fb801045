package rewrite

// findParents gives each new line the old one that it comes from, if there is one, and an old one to be like.
func (c *change) findParents() {
	for i := range c.new.lines {
		c.root(i)
	}
	c.adoptUnchanged()
	c.adoptSimilar()
	for _, r := range c.regions {
		c.adoptCellsInTurn(r)
	}
	for i, l := range c.new.lines {
		if l.parent != none {
			c.old.lines[l.parent].children = append(c.old.lines[l.parent].children, i)
		}
	}
	for _, r := range c.regions {
		c.adoptInTurn(r)
		c.findHolders(r)
	}
}

// root takes for a line's parent that of its last kept word. A line of which nothing was deleted counts, even with no word.
func (c *change) root(i int) {
	l := &c.new.lines[i]
	for _, t := range c.new.tokensOf(i) {
		if !t.isKept {
			continue
		}
		was := c.old.tokens[t.twin].line
		isAllOfIt := t.kind != lineEnd || l.tokens.count() == 1 && c.old.lines[was].tokens.count() == 1
		if t.kind == word || isAllOfIt && !c.old.lines[was].changed {
			l.parent, l.isRooted = was, true
		}
	}
}

// adoptUnchanged pairs the lines that are written again as they were, in the text's order.
func (c *change) adoptUnchanged() {
	taken := c.parentsSoFar()
	free := map[string][]int{}
	for k := range c.old.lines {
		if words := c.old.words(k); words != "" && !taken[k] {
			free[words] = append(free[words], k)
		}
	}
	for i := range c.new.lines {
		words := c.new.words(i)
		if l, equal := &c.new.lines[i], free[words]; l.parent == none && len(equal) > 0 {
			l.parent, free[words] = equal[0], equal[1:]
		}
	}
}

func (c *change) parentsSoFar() []bool {
	taken := make([]bool, len(c.old.lines))
	for _, l := range c.new.lines {
		if l.parent != none {
			taken[l.parent] = true
		}
	}
	return taken
}

// A feature is a word, or two tokens in a row.
type feature struct{ first, second int }

// eachFeature visits those that a patch deleted from a line or wrote in it, each with its length.
func eachFeature(tokens []token, visit func(f feature, length int)) {
	var previous token
	for _, t := range tokens {
		if !t.counts() || t.isKept {
			continue
		}
		if t.kind == word {
			visit(feature{first: t.symbol}, t.length)
		}
		if previous.symbol != 0 {
			visit(feature{previous.symbol, t.symbol}, previous.length+t.length)
		}
		previous = t
	}
}

// adoptSimilar lets the features that only one old line has vote for that line.
func (c *change) adoptSimilar() {
	const several = -2
	owners := map[feature]int{}
	for k := range c.old.lines {
		eachFeature(c.old.tokensOf(k), func(f feature, _ int) {
			if owner, found := owners[f]; found && owner != k {
				owners[f] = several
			} else {
				owners[f] = k
			}
		})
	}
	claims := make([]claim, len(c.new.lines))
	for i, l := range c.new.lines {
		if claims[i].parent = none; l.parent != none {
			continue
		}
		votes, counted := map[int]int{}, map[feature]bool{}
		eachFeature(c.new.tokensOf(i), func(f feature, length int) {
			if k, found := owners[f]; found && k != several && !counted[f] {
				if votes[k], counted[f] = votes[k]+length, true; votes[k] > claims[i].votes {
					claims[i] = claim{k, votes[k]}
				}
			}
		})
	}
	c.grant(claims)
}

type claim struct{ parent, votes int }

// grant gives an old line to its strongest claimant, and to those next to one that has it: they are the parts of a clause that was split.
// A line that stands elsewhere must be mostly the same, or any new clause would be heir to any that the edit deletes.
func (c *change) grant(claims []claim) {
	taken, strongest, bags := c.parentsSoFar(), map[int]int{}, map[int]bag{}
	for i, claim := range claims {
		k := claim.parent
		if k == none || taken[k] {
			continue
		}
		if c.old.lines[k].region != c.new.lines[i].region {
			if bags[k].counts == nil {
				bags[k] = bagOf(c.old.tokensOf(k))
			}
			if own := bagOf(c.new.tokensOf(i)); !isMost(own.sharedWith(bags[k]), min(own.length, bags[k].length)) {
				continue
			}
		}
		if best, found := strongest[k]; !found || claim.votes > claims[best].votes {
			strongest[k] = i
		}
	}
	lines := c.new.lines
	for k, i := range strongest {
		lines[i].parent = k
	}
	follow := func(i, neighbour int) {
		if k := claims[i].parent; k != none && lines[neighbour].parent == k && lines[neighbour].region == lines[i].region {
			lines[i].parent = k
		}
	}
	for i := 1; i < len(lines); i++ {
		follow(i, i-1)
	}
	for i := len(lines) - 2; i >= 0; i-- {
		follow(i, i+1)
	}
}

// A bag is a line's words in no order.
type bag struct {
	counts map[int]int // by symbol, the characters
	length int
}

func bagOf(tokens []token) bag {
	b := bag{counts: map[int]int{}}
	for _, t := range tokens {
		if t.counts() {
			b.counts[t.symbol], b.length = b.counts[t.symbol]+t.length, b.length+t.length
		}
	}
	return b
}

func (b bag) sharedWith(other bag) (length int) {
	for symbol, n := range b.counts {
		length += min(n, other.counts[symbol])
	}
	return length
}

// adoptInTurn gives a line that has no parent the old one whose place it takes, if that has no child.
// Any other is new, and is like the line before it, or at the region's start like the one that it splits.
func (c *change) adoptInTurn(r region) {
	next := r.old.from
	for i := r.new.from; i < r.new.to; i++ {
		l := &c.new.lines[i]
		isFree := func(k int) bool { return k < r.old.to && len(c.old.lines[k].children) == 0 }
		if end := c.new.end(i); l.parent == none {
			if end.isKept && isFree(c.old.tokens[end.twin].line) {
				l.parent = c.old.tokens[end.twin].line
			} else if isFree(next) {
				l.parent = next
			}
			if l.parent != none {
				c.old.lines[l.parent].children = []int{i}
			}
		}
		switch {
		case l.parent != none:
			l.model = l.parent
			if c.old.lines[l.parent].region == l.region {
				next = l.parent + 1
			}
		case i > r.new.from:
			l.model = c.new.lines[i-1].model
		default:
			l.model = r.old.from
		}
	}
}
