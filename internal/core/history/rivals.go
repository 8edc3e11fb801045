package history

import (
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A replacement is usually one effect, which leads a range's history from its new words to its old ones.
// It is not if a rival had removed some of those, or has put words between. The trace then says where to look for them.
// A wedge is words that were written beside a character which a rival had removed already. If the rival replaced that,
// the wedge can land between its new words and its old ones, which its one effect does not show.

// parted has an edit's parted replacements and its wedges.
type parted struct {
	base mesh.Vector
	gaps []gap
}

// gap lies between the character that a patch had before it, and the next that its edit kept.
type gap struct {
	review.Range
	sought byte
}

// These say which old words are sought in a gap.
const (
	replacedWords byte = 1 << iota
	wordsBeforeWedge
	wordsAfterWedge
)

// partedOf is for an edit that has just been passed, and its effects without locators. It is nil for most. Its gaps are in the text after the edit.
// Each depends only on what has happened in it, so that a rival elsewhere, which some version may lack, changes no range's history.
func partedOf(e *text.Edit, effects []effect, h *text.Hindsight) *parted {
	var gaps []gap
	nextKept := -1
	mayHaveWedges := len(e.Patches) > 1 || h.MayHaveRivalAfterInsert(e)
	for i, p := range e.Patches {
		if p.At > nextKept {
			nextKept = keptAfter(e.Patches[i:])
		}
		var f effect // that has its new words
		for p.Insert != "" && f.inserted == 0 && len(effects) > 0 {
			f, effects = effects[0], effects[1:]
		}
		if f.inserted == 0 {
			continue
		}
		isParted := p.Delete > 0 && (f.deleted != p.Delete || touchesAnotherPatch(e, i, f, h))
		if !isParted && !mayHaveWedges {
			continue
		}
		place, lostLeft, lostRight := between(h, e.Base, review.Range{From: p.At, To: nextKept})
		lostRight = lostRight || lostLeft && h.HasRemovedAt(f.end(), e.Base, p.At-1)
		sought := flag(isParted, replacedWords) | flag(lostRight, wordsAfterWedge) | flag(lostLeft && (lostRight || f.end() < place.To), wordsBeforeWedge)
		if sought != 0 {
			gaps = append(gaps, gap{place, sought})
		}
	}
	if gaps == nil {
		return nil
	}
	return &parted{e.Base, gaps}
}

// touchesAnotherPatch reports whether the effect of an edit's i-th patch may have words that the patch before or after it deleted.
func touchesAnotherPatch(e *text.Edit, i int, f effect, h *text.Hindsight) bool {
	if i > 0 {
		if p := e.Patches[i-1]; p.Delete > 0 && h.Locate(e.Base, p.At+p.Delete-1) == f.at {
			return true
		}
	}
	later := e.Patches[i+1:]
	return len(later) > 0 && later[0].Delete > 0 && h.Locate(e.Base, later[0].At) == f.end()
}

// keptAfter gives the first character beyond the first of some patches that none of them deletes.
func keptAfter(patches []text.Patch) int {
	char := patches[0].At
	for ; len(patches) > 0 && patches[0].At == char; patches = patches[1:] {
		char += patches[0].Delete
	}
	return char
}

func anySurvives(h *text.Hindsight, base mesh.Vector, from, to int) bool {
	for range h.Survivors(base, from, to) {
		return true
	}
	return false
}

// between gives what now lies between the neighbours of a range of a base, and which of those have been removed.
func between(h *text.Hindsight, base mesh.Vector, r review.Range) (place review.Range, lostLeft, lostRight bool) {
	if r.From > 0 {
		place.From = h.Locate(base, r.From-1)
		if lostLeft = !anySurvives(h, base, r.From-1, r.From); !lostLeft {
			place.From++
		}
	}
	if t := h.Doc(); r.To < t.Len(base) {
		place.To, lostRight = h.Locate(base, r.To), !anySurvives(h, base, r.To, r.To+1)
	} else {
		place.To = t.Len(h.Version())
	}
	return place, lostLeft, lostRight
}

// endOfReplacement gives the last place of any old words that an effect's new ones were parted from, or else -1.
func (p *parted) endOfReplacement(f effect) int {
	if p == nil || f.inserted == 0 {
		return -1
	}
	for _, g := range slices.Backward(p.gapsWith(f.at, f.at+f.inserted)) {
		if g.sought&replacedWords != 0 {
			return g.To
		}
	}
	return -1
}

// gapsWith gives those that have any of a range.
func (p *parted) gapsWith(from, to int) []gap {
	gaps := p.gaps[sort.Search(len(p.gaps), func(i int) bool { return p.gaps[i].To > from }):]
	return gaps[:sort.Search(len(gaps), func(i int) bool { return gaps[i].From >= to })]
}

func (p *parted) write(w *wire.Writer) {
	w.Vector(p.base)
	w.Count(len(p.gaps))
	for _, g := range p.gaps {
		w.Count(g.From)
		w.Count(g.To - g.From)
		w.Byte(g.sought)
	}
}

func readParted(r *wire.Reader) *parted {
	p := &parted{base: r.Vector()}
	for range r.Count() {
		from := int(r.Uint())
		p.gaps = append(p.gaps, gap{review.Range{From: from, To: from + int(r.Uint())}, r.Byte()})
	}
	return p
}

// oldWords are those of the parted replacements and the wedges that have made a range. Edits which a base lacks removed them from a gap.
type oldWords struct {
	areSought bool
	base      mesh.Vector
	gap       gap // in the text that the search has reached
}

// removedBy says which of them an effect removed. That is of a site's last edit in a version, and the range is in the text after it.
func (o *oldWords) removedBy(f effect, site mesh.Site, version mesh.Vector, r review.Range) byte {
	if !o.areSought || version[site] <= o.base[site] || f.deleted == 0 || f.at > o.gap.To || f.end() < o.gap.From {
		return 0
	}
	precedes, follows := f.end() == r.From, f.at == r.To
	isBeyondGap := follows && f.at == o.gap.To // Its new words come after the character that the wedge had next.
	return o.gap.sought & (replacedWords | flag(follows, wordsBeforeWedge) | flag(precedes || isBeyondGap, wordsAfterWedge))
}

// isWedgedIn reports whether a range parts a replacement in the last edit of a version from its old words. That edit has then helped to make it.
func (o *oldWords) isWedgedIn(edit *step, effects []effect, version mesh.Vector, r review.Range) bool {
	return o.areSought && slices.ContainsFunc(effects, func(f effect) bool { return o.removedBy(f, edit.site, version, r)&^replacedWords != 0 })
}

// goBack passes the last edit of a version, which takes a range to an earlier one. It adds to that any old words which the edit removed.
func (o *oldWords) goBack(edit *step, effects []effect, version mesh.Vector, later, earlier review.Range) review.Range {
	o.areSought = o.areSought && !o.base.Includes(version)
	if edit.parted != nil {
		o.seek(edit.parted, effects, later)
	}
	if !o.areSought {
		return earlier
	}
	growth := 0
	for _, f := range effects {
		if o.removedBy(f, edit.site, version, later) != 0 {
			earlier = hull(earlier, review.Range{From: f.at - growth, To: f.at - growth + f.deleted})
		}
		growth += f.inserted - f.deleted
	}
	o.gap.Range = undoAround(effects, o.gap.Range)
	return earlier
}

// seek adds the gaps in which an edit inserted any of a range.
func (o *oldWords) seek(p *parted, effects []effect, r review.Range) {
	for _, f := range effects {
		from, to := max(f.at, r.From), min(f.at+f.inserted, r.To)
		if from >= to {
			continue
		}
		for _, g := range p.gapsWith(from, to) {
			if !o.areSought {
				*o = oldWords{true, p.base, g}
			}
			o.base, o.gap = o.base.Meet(p.base), gap{hull(o.gap.Range, g.Range), o.gap.sought | g.sought}
		}
	}
}

func hull(a, b review.Range) review.Range {
	return review.Range{From: min(a.From, b.From), To: max(a.To, b.To)}
}
