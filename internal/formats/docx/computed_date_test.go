package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugADateThatWasComputedInItalianIsListed(t *testing.T) {
	known.Bug(t, "reply-field-2", "the changes in the field")
	if listed := changesInField(t, field(`DATE \@ "MMMM"`, plain("maggio")), "maggio", "giugno"); listed != "" {
		t.Errorf("the changes in the field are %q, want none", listed)
	}
}
