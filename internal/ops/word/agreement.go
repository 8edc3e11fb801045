package word

import (
	"context"

	"quillmesh.dev/quillmesh/internal/formats/docx"
)

// Agreement says whether both sides have one text. A reply with no new changes does not show that, since we may have edited since the turn, or rejected what they repeat.
type Agreement struct {
	SameText *bool `json:"same_text,omitzero" jsonschema:"our agreed text is now that of their last file; absent if no reply has come, or if that could not be found out"`
}

// agreementOf is given the turn that would be tracked against their last file. That marks every difference, whether ours or theirs, but for those that gave notices.
func agreementOf(next docx.TurnPreview, lastReply step) Agreement {
	return Agreement{new(len(next.Changes) == 0 && !lastReply.HasNotices)}
}

// agreementAfter is for a reply that has been recorded, so a failure only leaves the question open.
func (o *Ops) agreementAfter(ctx context.Context, t Terms, hasNewChanges bool) Agreement {
	if hasNewChanges {
		return Agreement{new(false)}
	}
	next, _ := o.nextFileHere(ctx, Sending{Terms: t, Force: true})
	return next.Preview.Agreement
}
