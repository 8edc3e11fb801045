package sheet

import (
	"slices"
	"unicode/utf8"
)

// " now" may be deleted from "Pay now or", and "now " typed behind the space. The text then reads as it did, though nothing was written at the place of the deletion.
// Only the words that stood around the deletion tell that from a word which was there twice.

// flankLength is how many characters of those are followed on each side. Each edit among them takes memory.
const flankLength = 64

func (t *Trail) noteFlanks(c Change) {
	if c.Inserted == 0 {
		t.update(max(0, c.At-flankLength), c.At+flankLength, func(s *stretch) { s.isFlank = true })
	}
}

// spareRetyped forgets each deletion that later words on one side of it have made good.
func (t *Trail) spareRetyped(s *Sheet) {
	all, isSpared := slices.Collect(t.tree.all()), map[*stretch]bool{}
	for i, at := 0, 0; i < len(all); i++ {
		first, words := i, []byte(nil)
		for ; all[i].kind == gone; i++ { // The last is never gone.
			words = append(words, all[i].words...)
		}
		isAlone := i > first && !all[i].isFollowed() && (first == 0 || !all[first-1].isFollowed()) // Otherwise spareIfBack has judged its place.
		if isAlone && (isRetyped(s, string(words), at, all, i, 1) || isRetyped(s, string(words), at, all, first-1, -1)) {
			for _, x := range all[first:i] {
				isSpared[x] = true
			}
		}
		at += all[i].width()
	}
	if len(isSpared) == 0 {
		return
	}
	t.tree, t.count = nil, 0
	for _, x := range slices.DeleteFunc(all, func(x *stretch) bool { return isSpared[x] }) {
		t.tree = concat(t.tree, t.newStretch(*x))
	}
}

// isRetyped goes one way from where some words were, beginning with a stretch, until as many characters have been written since. It reports whether that far the text reads as it did.
func isRetyped(s *Sheet, words string, at int, all []*stretch, first, step int) bool {
	was, is, missing := words, "", utf8.RuneCountInString(words)
	for i := first; 0 <= i && i < len(all) && all[i].kind == foreign && missing > 0; i += step {
		isOld := all[i].isFlank && all[i].change <= all[first-step].change // A later deletion makes flanks of newer words too.
		if !isOld {
			missing -= all[i].length
		}
		next := at + step*all[i].length
		if missing < 0 || next > s.Len() || len(is) > len(words)+utf8.UTFMax*flankLength {
			return false
		}
		passed, old := s.Text(min(at, next), max(at, next)), ""
		if isOld {
			old = passed
		}
		if at = next; step > 0 {
			was, is = was+old, is+passed
		} else {
			was, is = old+was, passed+is
		}
	}
	return was == is
}
