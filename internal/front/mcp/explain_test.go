package mcp

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
)

func TestNoToolAdvisesANewID(t *testing.T) {
	refusal := &client.Error{Status: 409, Code: client.IDReused, Detail: "use a new ID"}
	for err, advice := range map[error]string{refusal: "repeat it exactly", &repeatable{refusal, "key"}: "without repeats"} {
		if said := explain(err).Error(); !strings.HasPrefix(said, "id_reused: ") || !strings.Contains(said, advice) || strings.Contains(said, "new ID") {
			t.Error(said)
		}
	}
}
