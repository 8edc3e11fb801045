package text

import (
	"cmp"
	"slices"
	"strings"
)

// A bystander is an edit in a rival's span that is no open rival, though neither had seen the other. A sweep may forget it
// before the conflict has a scene, so a script shows its work as if that were old. The rival's quote tells the two apart.
//
// One by the rival's own author counts as part of that rival. Any other has been closed by a settlement, for which the rival came late.

// checkedAgainst makes a script agree with the quotes of all its rivals, and joins those if it can. It reports whether that left no doubt of any side's wording.
func (lines script) checkedAgainst(rivals []rival, sides []side) (mended script, original string, isSure bool) {
	slices.SortFunc(rivals, func(a, b rival) int { return cmp.Compare(a.id, b.id) })
	settlements := slices.DeleteFunc(slices.Clone(rivals), func(r rival) bool { return !r.isSettling })
	isLate := func(a *actor) bool {
		return !slices.ContainsFunc(settlements, func(r rival) bool { return r.edit() == a.edit }) &&
			slices.ContainsFunc(settlements, func(r rival) bool { return !a.base.Includes(r.excerpt().base) })
	}
	var disturbed []*actor // the rivals that had bystanders
	if len(settlements) == 0 {
		disturbed = lines.adoptStrays()
	}
	// What a late rival's base had went with the settled conflict's scene. That leaves a side that has one only what it wrote itself.
	isInDoubt := func(s side) bool {
		hasLate := func(l line) bool { return l.depth > 0 && isLate(l.span.by) && s.includes(l.span.by) }
		return len(settlements) > 0 && slices.ContainsFunc(lines, hasLate) && !lines.isSpannedBy(s[0])
	}
	if slices.ContainsFunc(lines, line.isStray) || slices.ContainsFunc(sides, isInDoubt) {
		return lines, "", false
	}
	var late []string
	var timely []ConflictID
	for _, r := range rivals {
		d, quote := lines.deletedBy(r.id), r.excerpt().deleted
		if d.by == nil {
			return lines, "", false // Only a forged image lacks a span.
		} else if isLate(d.by) {
			late = append(late, quote)
			continue
		}
		if timely = append(timely, r.id); lines.textOf(d) != quote {
			if lines, isSure = lines.restored(r.id, quote); !isSure {
				return lines, "", false
			}
			disturbed = append(disturbed, d.by)
		}
	}
	isSure = !slices.ContainsFunc(sides, func(s side) bool { return slices.ContainsFunc(disturbed, s.mayHaveSeenBystanderOf) })
	return lines, joinPieces(append(late, lines.joinedDeletions(timely)...)), isSure
}

func (s side) mayHaveSeenBystanderOf(a *actor) bool {
	return len(s) > 0 && !s.has(a.edit) && !a.base.Includes(s[0].base)
}

// isSpannedBy reports whether one patch of an edit has the whole conflict.
func (lines script) isSpannedBy(a *actor) bool {
	return slices.ContainsFunc(lines, func(first line) bool {
		closesIt := func(last line) bool { return last.depth < 0 && last.isOuter && last.span.id == first.span.id }
		return first.depth > 0 && first.isOuter && first.span.by.edit == a.edit && slices.ContainsFunc(lines, closesIt)
	})
}

// isIn reports whether an edit's base had a line's words.
func (l line) isIn(a *actor) bool {
	wasSeen := func(b *actor) bool { return b == nil || b.isIn(a.base) }
	return l.text != "" && wasSeen(l.inserter) && !slices.ContainsFunc(l.deleters, wasSeen)
}

// isStray is true of words that a bystander inserted. A rival would have deleted old ones.
func (l line) isStray() bool { return l.text != "" && l.inserter == nil && len(l.deleters) == 0 }

// adoptStrays gives each to the latest rival whose span has it, and lists those rivals. Words are also strays if an edit deleted them that had seen such a rival.
func (lines script) adoptStrays() (adopters []*actor) {
	var open spans
	for i, l := range lines {
		wasOutlived := func(x span) bool {
			return slices.ContainsFunc(l.deleters, func(d *actor) bool { return x.by.isIn(d.base) })
		}
		if l.depth > 0 {
			open = append(open, l.span)
		} else if l.depth < 0 {
			open.close(l.span.id)
		} else if l.isStray() || l.inserter == nil && slices.ContainsFunc(open, wasOutlived) {
			unaware := slices.DeleteFunc(slices.Clone(open), func(x span) bool { return !l.isStray() && !wasOutlived(x) })
			by := slices.MaxFunc(unaware, func(a, b span) int { return compareActors(a.by, b.by) }).by
			lines[i].inserter, lines[i].isAdopted, adopters = by, true, append(adopters, by)
		}
	}
	return adopters
}

// ends finds the lines that open and close a span.
func (lines script) ends(id ConflictID) (first, last int) {
	for i := 0; i < len(lines) && last == 0; i++ {
		if l := &lines[i]; l.span.id == id && l.depth > 0 {
			first = i
		} else if l.span.id == id && l.depth < 0 {
			last = i
		}
	}
	return first, last
}

// deletedBy lists the lines that a rival's base had in its span.
func (lines script) deletedBy(id ConflictID) deletion {
	first, last := lines.ends(id)
	if last == 0 {
		return deletion{}
	}
	d := deletion{by: lines[first].span.by, age: lines[first].span.by.base.Sum()}
	for i := first; i < last; i++ {
		if lines[i].isIn(d.by) {
			d.lines = append(d.lines, i)
		}
	}
	return d
}

// deletion is what one rival deleted, or several side by side.
type deletion struct {
	lines []int
	by    *actor // of the last line
	age   uint64 // the size of the oldest base
}

func (lines script) textOf(d deletion) string {
	var text strings.Builder
	for _, i := range d.lines {
		text.WriteString(lines[i].text)
	}
	return text.String()
}

// restored puts back, from a rival's quote, the words that bystanders deleted in its span. It fails if their places are in doubt,
// as they are if its author has another rival that may have quoted them too.
func (lines script) restored(id ConflictID, quote string) (whole script, ok bool) {
	first, last := lines.ends(id)
	by, left := lines[first].span.by, lines.textOf(lines.deletedBy(id))
	opensUnaware := func(l line) bool { return l.depth > 0 && l.span.id != id && !by.isIn(l.span.by.base) }
	opensOwn := func(l line) bool { return opensUnaware(l) && LoginOf(l.span.by.author) == LoginOf(by.author) }
	if left == "" || mayBeCut(quote) || slices.ContainsFunc(lines, opensOwn) {
		return lines, false
	}
	var unaware spans
	var stretch struct{ line, left, quote int } // where the one in hand begins. Others' ends and words part them.
	passed := 0
	for i, l := range lines {
		isEnd := opensUnaware(l) || l.depth < 0 && unaware.index(l.span.id) >= 0 || i == last
		isByAnother := l.text != "" && l.inserter != nil && l.inserter.edit != by.edit
		if i <= first || i > last {
			stretch.line = len(whole) + 1
		} else if l.isIn(by) {
			passed += len(l.text)
		} else if isEnd || isByAnother {
			at, isSure := placeIn(quote, left[:passed], left[passed:])
			if !isSure || at < stretch.quote {
				return lines, false
			}
			if piece := quote[stretch.quote:at]; piece != left[stretch.left:passed] {
				isAnother := func(a *actor) bool { return a.edit != by.edit }
				isShared := func(l line) bool { return l.isIn(by) && slices.ContainsFunc(l.deleters, isAnother) }
				if len(unaware) > 0 || slices.ContainsFunc(whole[stretch.line:], isShared) {
					return lines, false
				}
				kept := slices.DeleteFunc(whole[stretch.line:], func(l line) bool { return l.isIn(by) })
				whole = append(whole[:stretch.line+len(kept)], line{words: words{text: piece, deleters: []*actor{by}}})
			}
			stretch.line, stretch.left, stretch.quote = len(whole)+1, passed, at
		}
		if whole = append(whole, l); opensUnaware(l) {
			unaware = append(unaware, l.span)
		} else if l.depth < 0 {
			unaware.close(l.span.id)
		}
	}
	return whole, true
}

// placeIn finds a place in a quote, given what is left of it on each side. Both its neighbours are left, since whoever deleted one is a rival.
func placeIn(quote, before, after string) (at int, isSure bool) {
	if before == "" || after == "" {
		return len(quote) * bit(after == ""), before != after
	}
	least, most := 0, len(quote)
	for rest := before; rest != "" && least <= most; least++ {
		rest = rest[bit(least < most && quote[least] == rest[0]):]
	}
	for rest := after; rest != "" && most >= 0; most-- {
		rest = rest[:len(rest)-bit(most > 0 && quote[most-1] == rest[len(rest)-1])]
	}
	places := 0
	for i := least; i <= most; i++ {
		if quote[i-1] == before[len(before)-1] && quote[i] == after[0] {
			at, places = i, places+1
		}
	}
	return at, places == 1
}

// joinedDeletions joins what some rivals deleted wherever it overlaps or touches, whatever their bases.
func (lines script) joinedDeletions(rivals []ConflictID) (pieces []string) {
	var each, joined []deletion
	for _, id := range rivals {
		if d := lines.deletedBy(id); len(d.lines) > 0 {
			each = append(each, d)
		}
	}
	slices.SortFunc(each, func(a, b deletion) int { return cmp.Or(a.lines[0]-b.lines[0], compareActors(a.by, b.by)) })
	for _, d := range each {
		i := 0
		for i < len(joined) && !lines.extend(&joined[i], d) {
			i++
		}
		if i == len(joined) {
			joined = append(joined, d)
		}
	}
	slices.SortStableFunc(joined, func(a, b deletion) int { return cmp.Compare(a.age, b.age) })
	for left := maxListedDeletions; len(joined) > 0 && left >= 0; joined = joined[1:] {
		pieces = append(pieces, lines.textOf(joined[0]))
		left -= len(pieces[len(pieces)-1])
	}
	return pieces
}

// extend adds a deletion to one that begins no later, if they agree where they overlap, or lay side by side in both bases.
func (lines script) extend(d *deletion, next deletion) bool {
	start, _ := slices.BinarySearch(d.lines, next.lines[0])
	shared := min(len(d.lines)-start, len(next.lines))
	if !slices.Equal(d.lines[start:start+shared], next.lines[:shared]) {
		return false
	}
	if last, first := d.lines[len(d.lines)-1], next.lines[0]; shared == 0 {
		isInEither := func(l line) bool { return l.isIn(d.by) || l.isIn(next.by) }
		if !lines[last].isIn(next.by) || !lines[first].isIn(d.by) || slices.ContainsFunc(lines[last+1:first], isInEither) {
			return false
		}
	}
	if d.age = min(d.age, next.age); shared < len(next.lines) {
		d.lines, d.by = append(d.lines, next.lines[shared:]...), next.by
	}
	return true
}
