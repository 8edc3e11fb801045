package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// A pending change is recorded again if what it leans on has changed, such as its neighbours or its cell. It is still the same change,
// so it keeps its extent, its ID, its author and its date.

// pendingParts cuts some pending hunks wherever another suggestion begins. A file shows no such cut between two of one author and date.
func pendingParts(hunks []collate.Hunk, all []drafts.TrackedChange, atoms []drafts.Atom) (parts []drafts.TrackedChange) {
	for _, p := range hunks {
		at, whole := collate.Hunk{Old: collate.Span{To: p.Old.From}, New: collate.Span{To: p.New.From}}, all[p.By-1]
		for _, a := range atoms[whole.First:whole.End] {
			if drafts.IsAgreed(a.Tracking) == drafts.IsProposed(a.Tracking) {
				continue
			}
			by, side := a.Deleted, &at.Old
			if at.Old.From, at.New.From = at.Old.To, at.New.To; by == nil {
				by, side = a.Inserted, &at.New
			}
			side.To += len(a.Key)
			if last := len(parts) - 1; last >= 0 && parts[last].Revision == by && parts[last].Old.To == at.Old.From {
				parts[last].Old.To, parts[last].New.To = at.Old.To, at.New.To
			} else {
				parts = append(parts, drafts.TrackedChange{Hunk: at, Revision: by})
			}
		}
	}
	return parts
}

// cutAsPending is for a cluster whose pending changes give the words of their wording. It has those wanted, unless they keep an end that lies in another cell there.
func (r *receiver) cutAsPending(c *cluster, parts []drafts.TrackedChange) (isCut bool) {
	within, first := c.within(), c.wanted[0]
	shift := first.New.From - first.Old.From // from the agreed view to their wording
	result := collate.Apply(r.agreed.Words, r.wording.Words, within, c.wanted)
	if within.From+shift < 0 || !strings.HasPrefix(r.wording.Words[within.From+shift:], result) {
		return false
	}
	keepsCells := func(kept collate.Span) bool {
		for a, s := range r.agreed.Within(kept) {
			if a.Key == "\n" && !r.translator.IsSameCell(r.wording.CellAt(s.From+shift), r.agreed.CellAt(s.From)) {
				return false
			}
		}
		return true
	}
	var cut []collate.Hunk
	goesOn, isPassed := map[collate.Hunk]bool{}, map[*wordfile.Revision]bool{}
	for i, p := range parts {
		isScattered := i > 0 && parts[i-1].Revision != p.Revision && isPassed[p.Revision]
		if isPassed[p.Revision] = true; isScattered || !keepsCells(collate.Span{From: within.From, To: p.Old.From}) {
			return false
		}
		h := collate.Hunk{Old: p.Old, New: collate.Span{From: p.Old.From + shift, To: p.Old.From + shift + p.New.Len()}}
		if k := slices.IndexFunc(c.wanted, func(w collate.Hunk) bool { return w.Old.To >= h.Old.To && w.New.To >= h.New.To }); k >= 0 {
			h.By = c.wanted[k].By
		}
		cut, goesOn[h] = append(cut, h), i > 0 && parts[i-1].Revision == p.Revision && parts[i-1].New.Len() == 0
		within.From, shift = p.Old.To, h.New.To-p.Old.To
	}
	if isCut = keepsCells(within); isCut {
		end := len(r.agreed.Words)
		if i := slices.IndexFunc(cut, func(h collate.Hunk) bool { return h.Old.To == end }); i >= 0 && cut[i].Old.From == end && r.impliesLastEnd() {
			cut[i] = shifted(cut[i], -1, 0) // Nothing can follow an end that the text does not have, so it writes that.
		} else if last := len(cut) - 1; last >= 0 && cut[last].Old.To == end-1 && c.wanted[len(c.wanted)-1].Old.To == end && r.impliesLastEnd() {
			whole := shifted(cut[last], 0, 1) // A view shows the end that it writes as the implied one, which an empty line does not have.
			cut[last], goesOn[whole] = whole, goesOn[cut[last]]
		}
		c.wanted, c.goesOn = cut, goesOn
	}
	return isCut
}

// joinAroundEnds is for pending paragraphs that went out tracked by the end before them, since Word keeps a cell's last.
// They lie on one side of that end, and what is wanted on the other.
func (r *receiver) joinAroundEnds(all []*cluster, proposed *drafts.View, landmarks func() map[string]*drafts.Landmark) (joined []*cluster) {
	for _, c := range all {
		last := len(joined) - 1
		if last >= 0 && joined[last].To+1 == c.From && !c.isAsItWas && !joined[last].isAsItWas && r.doc.Sheet.Text(c.From-1, c.From) == "\n" {
			above := joined[last]
			both := &cluster{Range: review.Range{From: above.From, To: c.To}, pending: slices.Concat(above.pending, c.pending), wanted: slices.Concat(above.wanted, c.wanted)}
			if len(both.wanted) > 0 && len(above.revised)+len(c.revised) == 0 && r.hasSameResult(both, proposed) && !r.hasSameResult(c, proposed) {
				both.isAsItWas = r.hasSameCells(both, proposed) && r.liesAlike(both, proposed) && !r.gainsBookmark(both, landmarks)
				if above.isShifted, c.isShifted = true, true; both.isAsItWas {
					joined[last] = both
					continue
				}
			}
		}
		joined = append(joined, c)
	}
	return joined
}

// liesAlike is for a cluster that has the same words either way. It reports whether they look alike, and lie in the same cells.
func (r *receiver) liesAlike(c *cluster, proposed *drafts.View) bool {
	within := c.within()
	result := collate.Apply(r.agreed.Words, proposed.Words, within, c.pending)
	was, is := c.pending[0].New.From-(c.pending[0].Old.From-within.From), c.wanted[0].New.From-(c.wanted[0].Old.From-within.From)
	if is < 0 || !strings.HasPrefix(r.wording.Words[is:], result) {
		return false
	}
	var ourAbove, theirAbove []grid.Container
	for i, char := range result {
		if char != '\n' {
			continue
		}
		ours, theirs := proposed.CellAt(was+i), r.wording.CellAt(is+i)
		if len(ours) != len(theirs) || drafts.SharedDepth(ourAbove, ours) != drafts.SharedDepth(theirAbove, theirs) {
			return false
		}
		ourAbove, theirAbove = ours, theirs
	}
	_, isRevised := r.revisionOfWords(proposed, collate.Span{From: was, To: was + len(result)}, collate.Span{From: is, To: is + len(result)})
	return !isRevised
}

// A likeness is what a person knows a change by. A paragraph may come by its own end, or by that of the one before.
type likeness struct {
	old, new, objects string
	ends              int
}

func likenessOf(old, new, reason string) likeness {
	if old+new == "" {
		return likeness{objects: strings.TrimSuffix(reason, "\n"+Recut)}
	}
	return likeness{old: strings.Trim(old, "\n"), new: strings.Trim(new, "\n"), ends: strings.Count(new, "\n") - strings.Count(old, "\n")}
}

// keepIdentities gives each change that of a like one which is going, and lay in the same place, or else was by the same author and lay beside it.
func (r *receiver) keepIdentities(changes []*reading.Change, near []*review.Suggestion) {
	going := map[likeness][]*review.Suggestion{}
	for _, s := range near {
		if len(s.Guards) == 1 && s.On == "" && !r.stays[s] && !r.isRecordedAgain[s] {
			own := append(s.Changes(), review.Change{})[0]
			if like := likenessOf(own.Old, own.New, s.Reason); s.IsFromReply() || own.Old+own.New != "" && !strings.Contains(own.Old+own.New, "\n") { // See Revision.IsLater.
				going[like] = append(going[like], s)
			}
		}
	}
	for _, isExact := range []bool{true, false} {
		changes = slices.DeleteFunc(changes, func(made *reading.Change) bool {
			s, alike := made.Suggestion, going[likenessOf(made.Words, made.Tracked.Inserted.Text, made.Reason)]
			i := slices.IndexFunc(alike, func(was *review.Suggestion) bool {
				return !r.isRecordedAgain[was] && (was.Guards[0].From+was.Guards[0].Offset == made.From || !isExact && was.Author.Name == s.Author.Name)
			})
			if i < 0 {
				return false
			}
			r.recordAgain(alike[i], s)
			return true
		})
	}
}

func (r *receiver) recordAgain(was, as *review.Suggestion) {
	as.ID, as.Author, as.UnixMS, as.Extra, r.isRecordedAgain[was] = was.ID, was.Author, was.UnixMS, reading.Extra{}.Encode(), true
	if was.IsUntracked() {
		as.Extra = review.UntrackedMark
	}
}

// Recut is the reason of a change that could keep no identity.
const Recut = "Takes the place of their earlier changes here, since we have changed the table around them."
