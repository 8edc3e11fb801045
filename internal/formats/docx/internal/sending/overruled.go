package sending

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// Overruled is a change of theirs that nobody has decided, and that a turn shows as rejected by us.
type Overruled struct {
	SentRemark
	Outdated bool `json:"outdated" jsonschema:"we have changed its words. Otherwise we have moved them"`
}

func (s *sending) overrule(author, change string, isOutdated bool) {
	if len(s.Overruled) < drafts.MostPreviewed {
		s.Overruled = append(s.Overruled, Overruled{SentRemark{author, change}, isOutdated})
	}
}

// overruleOutdated is given their undecided changes.
func (s *sending) overruleOutdated(theirs []*review.Suggestion) {
	for _, change := range theirs {
		if change.Outdated {
			s.overrule(writing.NameOf(change), writing.Quote(change, s.plan.Sheet), true)
		}
	}
}

// Displaced gives those that could still be accepted here, and which their reply would therefore close for no reason.
func (p TurnPreview) Displaced() []Overruled {
	return slices.DeleteFunc(slices.Clone(p.Overruled), func(o Overruled) bool { return o.Outdated })
}
