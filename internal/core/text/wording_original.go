package text

import (
	"cmp"
	"slices"
)

// original gives the range as it read before any side wrote, and then each rival's deletion that is not part of that, unbroken.
// The script must agree with their quotes.
func (lines script) original(rivals []rival) string {
	var each []deletion
	for _, r := range rivals {
		if d := lines.deletedBy(r.id); len(d.lines) > 0 {
			each = append(each, d)
		}
	}
	pieces := lines.oldWords(each)
	for left, rest := maxListedDeletions, lines.joined(each); len(rest) > 0 && left >= 0; rest = rest[1:] {
		piece := lines.textOf(rest[0])
		pieces, left = append(pieces, piece), left-len(piece)
	}
	return joinPieces(pieces)
}

// oldWords gives them in one piece, unless a settlement has closed the only rivals that deleted some. Those are left out.
func (lines script) oldWords(each []deletion) (pieces []string) {
	isDeleted := make([]bool, len(lines))
	for _, d := range each {
		for _, i := range d.lines {
			isDeleted[i] = true
		}
	}
	var piece deletion
	for i, l := range lines {
		if l.inserter != nil {
			continue
		}
		if isDeleted[i] {
			piece.lines = append(piece.lines, i)
		} else if l.text != "" {
			pieces, piece = append(pieces, lines.textOf(piece)), deletion{}
		}
	}
	return append(pieces, lines.textOf(piece))
}

// joined joins deletions wherever they overlap or touch, whatever their bases. The oldest comes first.
func (lines script) joined(each []deletion) (joined []deletion) {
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
	return joined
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
