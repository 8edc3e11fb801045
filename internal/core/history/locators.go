package history

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// An edit's effects do not show a deletion that a rival had made already, nor one that has become part of another patch's replacement
// because a rival had removed all that lay between them. Locators say where its deleted words lie.

// locatePatches is for an edit that has just been passed.
func (x *indexer) locatePatches(e *document.Edit, entry *Entry, mayHaveMore bool) {
	joined := joinedToNext(e, x.hindsight)
	if !entry.hadRivals && joined == nil {
		return
	}
	isCopy, left := entry.earlier != mesh.Vector{}, maxFurtherLocators
	for i, p := range e.Patches {
		isOnlyDeletion := p.Insert == "" && p.Delete > 0
		if _, isJoined := slices.BinarySearch(joined, i); isCopy || isOnlyDeletion || isJoined && p.Delete > 0 {
			x.effects = append(x.effects, effect{at: placeNow(x.hindsight, e.Base, p.At), further: !isCopy && !isOnlyDeletion})
		}
		if p.Delete > 1 {
			left -= x.locateFurtherPieces(e.Base, p, left, mayHaveMore)
		}
	}
	slices.SortStableFunc(x.effects, func(a, b effect) int { return a.at - b.at })
}

// joinedToNext lists the patches after which rivals have removed all that the edit had seen before its next one.
func joinedToNext(e *document.Edit, h *text.Hindsight) (indexes []int) {
	if hasSeenAll := e.Base.Sum()+1 == h.Version().Sum(); hasSeenAll {
		return nil
	}
	for i := range len(e.Patches) - 1 {
		if end, next := e.Patches[i].At+e.Patches[i].Delete, e.Patches[i+1].At; end < next && !anySurvives(h, e.Base, end, next) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// locateFurtherPieces adds a locator for each place but the first at which a patch's deleted characters lie, up to so many, and returns how many.
// Whether there are more depends on edits that some version may lack. So if there could be, it also notes all that they lie within.
func (x *indexer) locateFurtherPieces(base mesh.Vector, p text.Patch, most int, mayHaveMore bool) (locators int) {
	placeOf := func(i int) int { return x.hindsight.Locate(base, p.At+i) }
	start, end := placeOf(0), placeOf(p.Delete-1)
	located := start
	var bisect func(first, last, firstPlace, lastPlace int)
	bisect = func(first, last, firstPlace, lastPlace int) {
		switch {
		case firstPlace == lastPlace || locators == most:
		case first+1 == last:
			x.effects, locators, located = append(x.effects, effect{at: lastPlace, further: true}), locators+1, lastPlace
		default:
			middle := (first + last) / 2
			place := placeOf(middle)
			bisect(first, middle, firstPlace, place)
			bisect(middle, last, place, lastPlace)
		}
	}
	bisect(0, p.Delete-1, start, end)
	if located < end {
		x.effects = append(x.effects, effect{at: located, further: true, covers: end - located})
	}
	if mayHaveMore && start < end {
		x.effects = append(x.effects, effect{at: start, further: true, covers: end - start, onlyBounds: true})
	}
	return locators
}
