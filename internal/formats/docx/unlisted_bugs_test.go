package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
)

func TestBugAnotherDealsFileThatHasNoPropertiesIsRefused(t *testing.T) {
	known.Bug(t, "K5", "its refusal")
	n := theirDraft(t)
	n.send()
	n.want("its refusal", n.refusalOf(bodyFile(para(plain("Acme sells the mill for 80.")))), error(receiving.ErrNoReply))
}
