package rewrite

import (
	"sort"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// keepObjects finds a place for those whose characters were deleted. Any that it passes over is loose already.
func (c *change) keepObjects(p *sheet.Plan) {
	if len(c.objects) == 0 {
		return
	}
	before, behind := c.nearestTwins()
	type slot struct {
		at   int
		side text.Side
	}
	orders := map[slot]int{} // the next at each
	for _, o := range c.objects {
		i := sort.Search(len(c.old.tokens), func(i int) bool { return c.old.tokens[i].at > o.Char() }) - 1
		t, place := &c.old.tokens[i], o.Place
		if t.twin != none {
			place.At += c.new.tokens[t.twin].at - t.at
		} else if place.At, place.Side = c.placeOfChange(t.line, before[i], behind[i], o.Side); place.At == none {
			continue
		}
		if t.twin == none || !c.isSureOfTwin(i) {
			place.State, place.By = sheet.Unsure, p.Edit()
		}
		// Objects that come to one character keep their order, behind any that it had.
		at := slot{place.At, place.Side}
		if _, known := orders[at]; !known {
			orders[at] = place.Order
			for _, other := range p.ObjectsOn(place.Char(), place.Char()+1) {
				orders[at] = max(orders[at], other.Order+1)
			}
		}
		place.Order = max(place.Order, orders[at])
		orders[at] = place.Order + 1
		p.SetPlace(o.ID, place)
	}
}

// nearestTwins gives, for each old token, the twins of the nearest ones in its line that have stayed in their order, or none.
func (c *change) nearestTwins() (before, behind []int) {
	before, behind = make([]int, len(c.old.tokens)), make([]int, len(c.old.tokens))
	for _, l := range c.old.lines {
		scan := func(nearest []int, first, end, step int) {
			twin := none
			for i := first; i != end; i += step {
				if t := &c.old.tokens[i]; t.twin != none && !t.hasMoved && t.counts() {
					twin = t.twin
				}
				nearest[i] = twin
			}
		}
		scan(before, l.tokens.from, l.tokens.to, 1)
		scan(behind, l.tokens.to-1, l.tokens.from-1, -1)
	}
	return before, behind
}

// placeOfChange finds the words that stand between two new tokens, for an object of an old line.
// One that followed its word goes to their end, and one that came before its word to their start.
func (c *change) placeOfChange(k, before, behind int, side text.Side) (int, text.Side) {
	children := c.old.lines[k].children
	if before == none && behind == none && len(children) == 0 {
		return none, side
	}
	var first, end int
	switch {
	case before != none:
		first = before + 1
	case len(children) > 0 && (behind == none || c.old.lines[k].heir < c.new.tokens[behind].line):
		first = c.new.lines[c.old.lines[k].heir].tokens.from
	default:
		first = c.new.lines[c.new.tokens[behind].line].tokens.from
	}
	switch {
	case behind != none:
		end = behind
	case len(children) > 0 && children[len(children)-1] >= c.new.tokens[first].line:
		end = c.new.lines[children[len(children)-1]].tokens.to - 1
	default:
		end = c.new.lines[c.new.tokens[first].line].tokens.to - 1
	}
	if side == text.Right {
		for first < end && !c.new.tokens[first].counts() {
			first++
		}
		return c.new.tokens[first].at, text.Right
	}
	for end > first && !c.new.tokens[end-1].counts() {
		end--
	}
	if t := &c.new.tokens[end]; end == c.new.lines[t.line].tokens.from {
		return t.at, text.Right // The \n before it is another paragraph's.
	}
	return c.new.tokens[end].at, text.Left
}
