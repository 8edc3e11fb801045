package sim

import (
	"io"
	"reflect"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// ConflictCoverage counts what the check of promise 8 reached.
type ConflictCoverage struct {
	Pairs          int // of edits that had to be listed together
	PairsPurged    int // of those, the ones that had left the window
	ListsCompared  int // with another reading of the same version
	AcrossDeletion int // of those, the ones that met only because one's neighbour had been deleted for the other
	SameAuthorsMet int // pairs that would have been rivals, had their authors differed
}

// RunWithAuthors is Run with three authors, whose edits can therefore conflict.
func RunWithAuthors(seed uint64, trace io.Writer) (ConflictCoverage, error) {
	setup := drawSetup(seed%2*payloadSeeds + seed)
	setup.Authors, setup.AllShards = true, false
	w := NewWorld(seed, setup, trace)
	_, err := w.runSeed(seed)
	return w.conflictsSeen, err
}

// authorOf goes by the ID, so that all the contents sent under one have the same author. Only w holds reservations.
func (w *World) authorOf(id string, tokens int64) string {
	if !w.setup.Authors && !w.setup.Reviews || w.nearMisses || tokens > 0 {
		return "w"
	}
	return [...]string{"u", "v", "w"}[id[len(id)-1]%3]
}

// sides lists the sides of characters that an edit touches: c for the right side of c, and -c-1 for its left.
// The document's start has a right side, and its end a left one.
func (e *edit) sides() []rune {
	sides := []rune{e.left, -e.right - 1}
	for _, c := range e.deletes {
		sides = append(sides, c, -c-1)
	}
	return sides
}

func (e *edit) meets(other *edit) bool {
	theirs := other.sides()
	return slices.ContainsFunc(e.sides(), func(side rune) bool { return slices.Contains(theirs, side) })
}

// replacesSameAs is the rule for two edits of one author.
func (e *edit) replacesSameAs(other *edit) bool {
	return len(e.inserts) > 0 && len(other.inserts) > 0 && slices.ContainsFunc(e.deletes, func(c rune) bool { return slices.Contains(other.deletes, c) })
}

// mayCover reports whether one of another edit's neighbours lies between an edit's own, and is missing from its base.
func (e *edit) mayCover(other *edit, r *reading) bool {
	liesWithin := func(c rune) bool { return c != 0 && e.mayEnclose(c, other.base.text) && e.mayEnclose(c, r.text) }
	return liesWithin(other.left) || liesWithin(other.right)
}

// mayEnclose reports whether an edit's base lacks a character, which lies between its neighbours as far as some text shows.
func (e *edit) mayEnclose(c rune, text []rune) bool {
	at, gap := slices.Index(text, c), slices.Index(e.base.text, e.left)+1
	hasAny := func(part, of []rune) bool {
		return slices.ContainsFunc(part, func(c rune) bool { return slices.Contains(of, c) })
	}
	isOutside := at >= 0 && (hasAny(text[at:], e.base.text[:gap]) || hasAny(text[:at], e.base.text[gap+len(e.deletes):]))
	return !slices.Contains(e.base.text, c) && !isOutside
}

// checkConflicts holds a reading to promise 8. The first reading of a version is judged, and the rest must equal it.
func (w *World) checkConflicts(doc string, r *reading, f *text.Frozen) {
	r.conflicts = slices.Collect(f.Conflicts(r.at, 0))
	first := w.docs[doc].texts[r.version]
	if first != r {
		w.conflictsSeen.ListsCompared++
		if !reflect.DeepEqual(r.conflicts, first.conflicts) {
			w.failf("conflict: %v has the list %+v, and had %+v", r.at, r.conflicts, first.conflicts)
		}
		return
	}
	w.checkNoneMissing(r, f.Watermark())
	for _, c := range r.conflicts {
		for _, rival := range c.Rivals {
			w.checkRival(w.docs[doc], r, c, rival)
		}
	}
}

// checkNoneMissing looks at every two characters of the text. One that the other's author did not have in their base was unseen.
func (w *World) checkNoneMissing(r *reading, watermark mesh.Vector) {
	for i, x := range r.text {
		for k, y := range r.text[:i] {
			a, b := w.byRune[x], w.byRune[y]
			if a == b || slices.Contains(a.base.text, y) || slices.Contains(b.base.text, x) {
				continue
			}
			if !a.meets(b) {
				w.checkSideBySide(r, k, i)
				continue
			}
			if a.request.Author.Name == b.request.Author.Name && !a.replacesSameAs(b) {
				w.conflictsSeen.SameAuthorsMet++
				continue
			}
			w.conflictsSeen.Pairs++
			if !a.base.at.Includes(watermark) && !b.base.at.Includes(watermark) {
				w.conflictsSeen.PairsPurged++
			}
			isListed := slices.ContainsFunc(r.conflicts, func(c text.Conflict) bool { return c.From <= k && i < c.To })
			if !isListed {
				w.failf("garble: edits %s and %s met unseen at %d to %d of %v, and the list is %+v", a.request.ID, b.request.ID, k, i, r.at, r.conflicts)
			}
		}
	}
}

// checkSideBySide is for two characters whose authors had not seen each other's, and had no neighbour in common.
// They met all the same if they are side by side, and one lies in words that the other had seen deleted. That place must be in a conflict.
func (w *World) checkSideBySide(r *reading, k, i int) {
	a, b := w.byRune[r.text[k]], w.byRune[r.text[i]]
	if i != k+1 || a.request.Author.Name == b.request.Author.Name || !r.isCovered(k, a, b) && !r.isCovered(i, b, a) {
		return
	}
	w.conflictsSeen.AcrossDeletion++
	if !slices.ContainsFunc(r.conflicts, func(c text.Conflict) bool { return c.From <= i && i <= c.To }) {
		w.failf("garble: edits %s and %s met across a deletion at %d of %v, and the list is %+v", a.request.ID, b.request.ID, i, r.at, r.conflicts)
	}
}

// isCovered reports whether a character of an edit lies between another's neighbours, which had seen both of that edit's deleted.
// One of those neighbours must be older than both, or else all three could be one author's inserts at one place.
func (r *reading) isCovered(at int, e, other *edit) bool {
	isDeleted := func(c rune) bool { return c != 0 && !slices.Contains(other.base.text, c) }
	isOld := func(c rune) bool { return c == 0 || slices.Contains(e.base.text, c) }
	return other.base.at.Includes(e.base.at) && isDeleted(e.left) && isDeleted(e.right) && (isOld(other.left) || isOld(other.right)) &&
		(other.left == 0 || slices.Contains(r.text[:at], other.left)) && (other.right == 0 || slices.Contains(r.text[at:], other.right))
}

// checkRival requires that a listed edit was sent as it is listed, and that some other edit is its rival.
func (w *World) checkRival(d *history, r *reading, c text.Conflict, rival text.Rival) {
	i := slices.IndexFunc(d.edits, func(e *edit) bool {
		scattered := rival.Scattered && len(e.request.Patches) > 1
		return rival == text.Rival{ID: e.request.ID, Author: e.request.Author.Name, Text: string(e.inserts), Deleted: string(e.deletes), Scattered: scattered}
	})
	if i < 0 {
		w.failf("conflict: nobody sent %+v", rival)
		return
	}
	e := d.edits[i]
	if !strings.Contains(c.Original, string(e.deletes)) {
		w.failf("conflict: the original %q lacks what edit %s deleted", c.Original, rival.ID)
	}
	couldBeRival := func(other *edit) bool {
		if other == e || e.sawAnyOf(other) || other.sawAnyOf(e) {
			return false
		} else if other.request.Author.Name == rival.Author {
			return e.replacesSameAs(other)
		}
		return e.meets(other) || e.mayCover(other, r) || other.mayCover(e, r)
	}
	if !slices.ContainsFunc(d.edits, couldBeRival) {
		w.failf("conflict: edit %s is listed, and has no rival", rival.ID)
	}
}

func (e *edit) sawAnyOf(other *edit) bool {
	return slices.ContainsFunc(other.inserts, func(c rune) bool { return slices.Contains(e.base.text, c) })
}
