package history

import (
	"slices"
	"sort"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A replacement is usually one effect, which leads a range's history from its new words to its old ones.
// It is not if a rival had removed some of those, or has put words between. The trace then says where to look for them.

// parted has those of an edit's replacements.
type parted struct {
	base mesh.Vector
	gaps []review.Range // between the characters that each had on either side, in the text after the edit
}

// partedOf is for an edit that has just been passed, and its effects without marks. It is nil for most.
func partedOf(e *text.Edit, effects []effect, h *text.Hindsight) *parted {
	isWhole := func(f effect, p text.Patch) bool {
		return f.deleted == p.Delete && f.inserted == utf8.RuneCountInString(p.Insert)
	}
	if len(effects) == 0 || slices.EqualFunc(effects, e.Patches, isWhole) {
		return nil
	}
	var gaps []review.Range
	for i, p := range e.Patches {
		if p.Delete == 0 || p.Insert == "" {
			continue
		}
		gap := gapOf(h, e.Base, p)
		first := sort.Search(len(effects), func(i int) bool { return effects[i].at >= gap.From })
		mayBeJoined := i > 0 && gapOf(h, e.Base, e.Patches[i-1]).To >= gap.From || i+1 < len(e.Patches) && gapOf(h, e.Base, e.Patches[i+1]).From <= gap.To
		if mayBeJoined || first == len(effects) || !isWhole(effects[first], p) {
			gaps = append(gaps, gap)
		}
	}
	if gaps == nil {
		return nil
	}
	return &parted{e.Base, gaps}
}

func gapOf(h *text.Hindsight, base mesh.Vector, p text.Patch) review.Range {
	gap := review.Range{To: placeNow(h, base, p.At+p.Delete)}
	if p.At > 0 {
		gap.From = h.Locate(base, p.At-1)
		for range h.Survivors(base, p.At-1, p.At) {
			gap.From++
		}
	}
	return gap
}

func (p *parted) write(w *wire.Writer) {
	w.Vector(p.base)
	w.Count(len(p.gaps))
	for _, gap := range p.gaps {
		w.Count(gap.From)
		w.Count(gap.To)
	}
}

func readParted(r *wire.Reader) *parted {
	p := &parted{base: r.Vector()}
	for range r.Count() {
		p.gaps = append(p.gaps, review.Range{From: int(r.Uint()), To: int(r.Uint())})
	}
	return p
}

// oldWords are those of the parted replacements that have made a range. Edits which a base lacks removed them from a gap.
type oldWords struct {
	areSought bool
	base      mesh.Vector
	gap       review.Range // in the text that the search has reached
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
	isUnseen, growth := version[edit.site] > o.base[edit.site], 0
	for _, f := range effects {
		if isUnseen && f.deleted > 0 && f.at <= o.gap.To && f.end() >= o.gap.From {
			earlier = hull(earlier, review.Range{From: f.at - growth, To: f.at - growth + f.deleted})
		}
		growth += f.inserted - f.deleted
	}
	o.gap = undoAround(effects, o.gap)
	return earlier
}

// seek adds the replacements that inserted any of a range.
func (o *oldWords) seek(p *parted, effects []effect, r review.Range) {
	for _, f := range effects {
		from, to := max(f.at, r.From), min(f.at+f.inserted, r.To)
		if from >= to {
			continue
		}
		for _, gap := range p.gaps[sort.Search(len(p.gaps), func(i int) bool { return p.gaps[i].To > from }):] {
			if gap.From >= to {
				break
			}
			if !o.areSought {
				*o = oldWords{true, p.base, gap}
			}
			o.base, o.gap = o.base.Meet(p.base), hull(o.gap, gap)
		}
	}
}

func hull(a, b review.Range) review.Range {
	return review.Range{From: min(a.From, b.From), To: max(a.To, b.To)}
}
