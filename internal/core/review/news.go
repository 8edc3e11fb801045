package review

import (
	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// KindsOf says what followers are told of an edit, beside that its document has changed. It reads no pin's data.
func KindsOf(id string, body *text.Edit) (kinds change.Kinds) {
	if len(body.Pins)+len(body.Unpins) == 0 && body.Settles == nil && !hasAct(id) {
		return 0
	}
	switch act, _ := ParseID(id); {
	case act == Accepted, act == Rejected, act == Outdated:
		return change.KindsOf(change.Decision) // Its pins only move what was there.
	case act == AskedToAccept, act == AskedToReject, act == AskedToSettle, act == Converted, act == Cleared:
		return 0
	case act == Negotiated:
		kinds = change.KindsOf(change.Turn)
	case body.Settles != nil:
		kinds = change.KindsOf(change.Decision)
	}
	for _, pin := range body.Pins {
		if SuggestionKinds.Has(pin.Kind) {
			kinds |= change.KindsOf(change.Suggestion)
		} else if CommentKinds.Has(pin.Kind) {
			kinds |= change.KindsOf(change.Comment)
		}
	}
	return kinds
}
