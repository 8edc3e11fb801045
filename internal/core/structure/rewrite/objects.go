package rewrite

import (
	"sort"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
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
	var bereft []sheet.Object
	for _, o := range c.objects {
		i := sort.Search(len(c.old.tokens), func(i int) bool { return c.old.tokens[i].at > o.Char() }) - 1
		t, place := &c.old.tokens[i], o.Place
		if t.twin != none {
			place.At += c.new.tokens[t.twin].at - t.at
		} else {
			words, found := c.wordsInPlaceOf(t.line, before[i], behind[i])
			if !found {
				continue
			}
			place.At, place.Side = c.placeBeside(words, o.Side)
			if !c.new.hasWords(words) && c.old.hasLostAWordAt(i) && vocab.IsNote(vocab.KindOf(p.Sheet, o.ID)) {
				bereft = append(bereft, sheet.Object{ID: o.ID, Place: place})
			}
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
	loosen(p, bereft)
}

// loosen is for the notes of words that nothing replaced. They are not notes of the words before, and must not go out as that.
// Each takes along the bookmark by which references find it.
func loosen(p *sheet.Plan, notes []sheet.Object) {
	at, beside := none, map[sheet.ID]bool{}
	for _, note := range notes {
		if note.At != at {
			at, beside = note.At, map[sheet.ID]bool{}
			for _, o := range p.Objects(at, at) {
				beside[o.ID] = true
			}
		}
		for _, id := range append(vocab.Around(p.Sheet, note.ID, func(id sheet.ID) bool { return beside[id] }), note.ID) {
			p.SetPlace(id, sheet.Place{State: sheet.Loose})
		}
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

// hasLostAWordAt reports whether a whole word has gone among the tokens around one that have no twins.
func (s *side) hasLostAWordAt(i int) bool {
	isKeptWord := func(j int) bool { return j >= 0 && s.tokens[j].kind == word && s.tokens[j].isKept }
	for _, step := range [...]int{-1, 1} {
		for j := i; j >= 0 && s.tokens[j].twin == none && s.tokens[j].kind != lineEnd; j += step {
			if s.tokens[j].kind == word && !isKeptWord(j-1) && !isKeptWord(j+1) {
				return true
			}
		}
	}
	return false
}

// wordsInPlaceOf finds the new tokens that stand between two others, in the place of some of an old line's. It finds nothing if the line has gone.
func (c *change) wordsInPlaceOf(k, before, behind int) (words bounds, found bool) {
	children := c.old.lines[k].children
	if before == none && behind == none && len(children) == 0 {
		return words, false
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
	return bounds{first, end}, true
}

func (s *side) hasWords(tokens bounds) bool {
	for i := tokens.from; i < tokens.to; i++ {
		if s.tokens[i].kind == word {
			return true
		}
	}
	return false
}

// placeBeside puts an object that followed its word at the end of some new tokens, and one that came before its word at their start.
func (c *change) placeBeside(words bounds, side text.Side) (int, text.Side) {
	first, end := words.from, words.to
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
