package docx

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// Overruled is a change of theirs that nobody has decided, and that a turn shows as rejected by us.
type Overruled struct {
	SentRemark
	Outdated bool `json:"outdated" jsonschema:"we have changed its words. Otherwise we have moved them"`
}

func (s *sending) overrule(author, change string, isOutdated bool) {
	if len(s.Overruled) < mostPreviewed {
		s.Overruled = append(s.Overruled, Overruled{SentRemark{author, change}, isOutdated})
	}
}

// overruleMoved finds their insertions, and their changes in notes, among the words that go out as inserted by us.
func (t *tracker) overruleMoved() {
	t.Overruled = nil
	moved := make([]collate.Span, 0, len(t.hunks))
	for _, h := range t.hunks {
		if h.New.Len() > 0 {
			moved = append(moved, h.New)
		}
		for a := range t.ours.within(h.New) {
			if p := t.ours.pieceOf(a); p != nil && p.note != "" && a.inserted == nil {
				note := draftOfHolder(t.doc.Sheet, t.doc.Sheet.Content(p.note), t.pending)
				agreed, proposed := note.view(isAgreed), note.view(isProposed)
				for _, c := range note.changes(isAgreed, isProposed) {
					t.overrule(c.by.author, describeChange(c.Old.Of(agreed.Words), c.New.Of(proposed.Words)), false)
				}
			}
		}
	}
	for _, c := range t.ours.changes(isAgreed, isProposed) {
		if c.New.Len() > 0 && collate.Meets(moved, c.New) {
			t.overrule(c.by.author, describeChange("", t.ours.wordsIn(c.New)), false)
		}
	}
}

// overruleOutdated is given their undecided changes.
func (s *sending) overruleOutdated(theirs []*review.Suggestion) {
	for _, change := range theirs {
		if change.Outdated {
			s.overrule(nameOf(change), quote(change, s.plan.Sheet), true)
		}
	}
}

// Displaced gives those that could still be accepted here, and which their reply would therefore close for no reason.
func (p TurnPreview) Displaced() []Overruled {
	return slices.DeleteFunc(slices.Clone(p.Overruled), func(o Overruled) bool { return o.Outdated })
}
