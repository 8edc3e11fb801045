package history

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// An edit's span takes in the characters beside it that it had not seen. So it can meet a suggestion, though it took effect some way off.
// After a race, only a character that both authors had seen surely parts them. A deleted one does not, since the history does not know its place.

// commonBase has what a suggestion's author had seen, and so had every edit that they had not.
func (r *Reader) commonBase(s *review.Suggestion) (mesh.Vector, error) {
	common, order := s.Base, r.past.InOrder(s.Base, r.Version())
	for reached := s.Base; !reached.Includes(r.Version()) && !order.Watermark().Includes(common); {
		e, err := order.Next()
		if err == nil {
			err = r.stopped()
		}
		if err != nil {
			return common, err
		}
		if reached[e.Site]++; len(e.Patches) > 0 && !isOfVersion01(e) {
			common = common.Meet(e.OldestBase())
		}
	}
	return common, nil
}

func (r *Reader) stopped() error {
	if r.past.Stopped == nil {
		return nil
	}
	return r.past.Stopped()
}

// isWalledIn reports whether a range has a character on each side of the patch that everybody had seen. No edit beyond those can meet it.
func (w *wayBack) isWalledIn(patch, within review.Range) bool {
	return len(w.seenAmong(review.Range{From: within.From, To: patch.From}, patch, 0, w.common)) > 0 &&
		len(w.seenAmong(review.Range{From: patch.To, To: within.To}, patch, 0, w.common)) > 0
}

// written is what the log says of a passed edit.
type written struct {
	base          mesh.Vector
	before, after int // An acceptance's spans may take in so many characters of its base.

	replaces, retypes, settles bool // Before format 12 no edit counted as a replacement.
}

// readLog gives one for each passed edit. They did not race if each had seen all the earlier ones, and the suggestion's author the first few.
func (w *wayBack) readLog(s *review.Suggestion) (_ []written, isRaced bool, _ error) {
	all, log := make([]written, len(w.passed)), w.past.InOrder(w.reached, w.Version())
	var earlier mesh.Vector
	for i, edit := range slices.Backward(w.passed) {
		log.SkipTo(edit.follows)
		e, err := log.Peek(edit.site)
		if err == nil {
			err = cmp.Or(w.past.ReadBody(e), w.stopped())
		}
		if err != nil {
			return nil, false, err
		}
		all[i] = written{base: e.OldestBase(), retypes: e.Retypes, settles: e.Settles != nil}
		all[i].replaces = !e.IsBeforeFormat12() && (e.Retypes || slices.Contains(text.Replacements(e.Patches), true))
		if len(e.Patches) == 0 || isOfVersion01(e) || edit.entry != nil && s.CameWith(edit.entry.ID) {
			continue
		}
		if e.Proposal != nil {
			for _, p := range e.Proposal.Patches {
				all[i].before, all[i].after = max(all[i].before, p.Before), max(all[i].after, p.After)
			}
		}
		isRaced = isRaced || !e.OldestBase().Includes(earlier) || edit.isIn(w.base) && !w.base.Includes(earlier) || all[i].before+all[i].after > 0
		earlier[edit.site] = edit.follows[edit.site] + 1
	}
	return all, isRaced, nil
}

// reaching lists the effects of a passed edit that nothing surely parts from the patch.
func (w *wayBack) reaching(index int, as written) (effects []int) {
	edit := w.passed[index]
	for i, f := range edit.effects {
		between, slack := review.Range{From: edit.after.To, To: f.at}, as.before
		if f.at < edit.after.From {
			between, slack = review.Range{From: f.end(), To: edit.after.From}, as.after
		}
		parting := w.seenAmong(between, edit.after, index, as.base.Meet(w.base)).keptIn(w.base, edit.after, w.passed[:index])
		if parting.count() <= slack && !f.onlyBounds {
			effects = append(effects, i)
		}
	}
	return effects
}

// remnants are what is left of a range's characters on a way through some edits.
type remnants []remnant

type remnant struct {
	review.Range
	start int // where it lay at first
}

// seenAmong gives those of a range's characters that a base has. It is told where the patch lay then, and which passed edit was the last until then.
func (w *wayBack) seenAmong(r, patch review.Range, last int, base mesh.Vector) (seen remnants) {
	earlier := w.passed[last:]
	if w.foundOrigin { // Its words stand for those that were seen.
		earlier = earlier[:len(earlier)-1]
	}
	left := remnants{{r, r.From}}
	for _, edit := range earlier {
		if len(left) == 0 || edit.isIn(base) && base.Includes(edit.follows) {
			break
		}
		left.shift(edit.after.From - patch.From)
		for _, f := range slices.Backward(edit.effects) {
			var inserted remnants
			if left, inserted = left.after(f.undone()); edit.isIn(base) {
				seen = append(seen, inserted...)
			}
		}
		patch = edit.before
	}
	seen = append(seen, left...)
	for i, piece := range seen {
		seen[i].Range = shifted(piece.Range, piece.start-piece.From)
	}
	return seen
}

// keptIn leaves out what some later edits delete, up to the last that a base has.
func (left remnants) keptIn(base mesh.Vector, patch review.Range, later []passedEdit) remnants {
	for _, edit := range slices.Backward(later) {
		if edit.follows.Includes(base) {
			break
		}
		left.shift(edit.before.From - patch.From)
		for _, f := range edit.effects { // What another deletes first, one of the base's may have deleted too.
			left, _ = left.after(f)
		}
		patch = edit.after
	}
	return left
}

func (left remnants) after(f effect) (kept, deleted remnants) {
	for _, piece := range left {
		add := func(to *remnants, from, end, moved int) {
			if part := (review.Range{From: max(from, piece.From), To: min(end, piece.To)}); part.From < part.To {
				*to = append(*to, remnant{shifted(part, moved), piece.start + part.From - piece.From})
			}
		}
		add(&kept, piece.From, f.at, 0)
		add(&deleted, f.at, f.at+f.deleted, 0)
		add(&kept, f.at+f.deleted, piece.To, f.inserted-f.deleted)
	}
	return kept, deleted
}

func (left remnants) shift(by int) {
	for i := range left {
		left[i].Range = shifted(left[i].Range, by)
	}
}

func (left remnants) count() (characters int) {
	for _, piece := range left {
		characters += piece.To - piece.From
	}
	return characters
}
