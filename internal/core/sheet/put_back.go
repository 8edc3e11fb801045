package sheet

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Words that own edits deleted may have been put back already. A Trail must then not bring them a second time.

// PassRevert follows an edit that has taken back, at its own places, the changes whose When is since or later. Their author is as in a Deed.
func (t *Trail) PassRevert(changes []Change, author string, since int64) {
	for _, c := range slices.Backward(changes) {
		t.passPutBack(c, author, since)
	}
}

// passPutBack gives the words that are back their old places among those that are still absent.
// If it has written more or fewer than were deleted there, they all go to the first of those places.
func (t *Trail) passPutBack(c Change, author string, since int64) {
	left, rest := t.cut(t.tree, c.At, text.Right)
	place, right := t.cut(rest, c.Deleted, text.Left)
	isBack := func(s *stretch) bool { return s.isAbsent() && s.by.author() == author && s.when >= since }
	deleted, unplaced := 0, c.Inserted
	for s := range place.all() {
		if isBack(s) {
			deleted += s.length
		}
	}
	insert := func(length int, isLater bool) {
		if length > 0 {
			left, unplaced = concat(left, t.newStretch(stretch{length: length, isLater: isLater})), unplaced-length
		}
	}
	t.drop(place)
	for s := range place.all() {
		switch s.lose(true); {
		case isBack(s) && deleted == c.Inserted:
			insert(s.length, s.kind == buried && s.isLater)
		case isBack(s):
			insert(unplaced, s.kind == buried && s.isLater)
		case s.isAbsent():
			left = concat(left, t.newStretch(*s))
		}
	}
	insert(unplaced, false)
	t.tree = concat(left, right)
}

// isPutBackBy reports whether somebody else's change writes just the words that own edits deleted at its place, alone or with the neighbours that it replaces.
func (t *Trail) isPutBackBy(c Change, other Other) bool {
	if c.Inserted == 0 || other.HasWritten == nil {
		return false
	}
	left, rest := t.cut(t.tree, c.At, text.Right)
	place, right := t.cut(rest, c.Deleted, text.Left)
	var words []string
	length, ahead := 0, 0
	for s := range place.all() {
		if length == 0 {
			ahead += s.width()
		}
		if s.kind == gone && !s.isOverruled() && (c.Deleted > 0 || !s.isWrittenAnew()) {
			words, length = append(words, s.words), length+s.length
		}
	}
	t.tree = concat(concat(left, place), right)
	if length > 0 && c.Deleted > 0 && length+c.Deleted == c.Inserted && other.HasAdded != nil {
		return other.HasAdded(strings.Join(words, ""), ahead)
	}
	return length == c.Inserted && other.HasWritten(strings.Join(words, ""))
}

// SpareWhatIsBack is for the end of a trail, whose text a sheet has. It leaves alone each place where others have written since,
// and that now reads as it did. Where their words are the old ones by themselves, only the own words are still taken out.
func (t *Trail) SpareWhatIsBack(s *Sheet) {
	var tree *stretch
	var place []stretch
	start := 0
	flush := func() {
		for _, x := range spareIfBack(place, s, start) {
			tree, start = concat(tree, t.newStretch(x)), start+x.width()
		}
		place = place[:0]
	}
	for x := range t.tree.all() {
		if t.count--; x.kind == buried {
			continue
		}
		if !x.isFollowed() {
			flush()
			tree, start = concat(tree, t.newStretch(*x)), start+x.length
		} else if !x.isOverruled() {
			place = append(place, *x)
		}
	}
	flush()
	t.tree = tree
	t.spareRetyped(s)
}

func spareIfBack(place []stretch, s *Sheet, start int) []stretch {
	isMissed := func(x stretch) bool { return x.kind == gone && !x.isWrittenAnew() }
	var was strings.Builder
	length, theirs := 0, 0
	for _, x := range place {
		if length += x.width(); x.kind == foreign {
			theirs += x.length
		} else if x.kind == gone {
			was.WriteString(x.words)
		}
	}
	switch old := utf8.RuneCountInString(was.String()); {
	case theirs == 0:
	case old == length && s.Text(start, start+length) == was.String():
		return []stretch{{length: length}}
	case old == theirs && foreignWords(place, s, start) == was.String():
		return slices.DeleteFunc(place, isMissed)
	}
	return place
}

func foreignWords(place []stretch, s *Sheet, start int) string {
	var words strings.Builder
	for _, x := range place {
		if x.kind == foreign {
			words.WriteString(s.Text(start, start+x.length))
		}
		start += x.width()
	}
	return words.String()
}

// anyTime is before every When.
const anyTime = math.MinInt64
