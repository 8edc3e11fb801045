package api

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestTheAuditLogHasWhatASearchShowedAndTellsARepeatFromAChange(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	node, reader := c.Nodes[0], c.Credential("rex", auth.Reader)
	base := c.Want(201, c.Do(node, c.Admin, "PUT /v1/docs/lease", "")).Version
	c.Want(200, c.Do(node, c.Admin, "POST /v1/docs/lease/edits", editBy("root", base, 0, 0, "rent")))
	c.Eventually("the search to find it", func() bool { return strings.Contains(c.Do(node, reader, "GET /v1/search?q=rent", "").Body, "lease") })
	if log := c.Do(node, c.Admin, "GET /v1/admin/audit?doc=lease", "").Body; !strings.Contains(log, `"rex"`) {
		t.Errorf("the log does not say who was shown its words: %s", log)
	}

	for repeats := range 2 {
		sendWithHeaders(c, node, "PUT /v1/matters/acme", `{"title":"Sale"}`, []string{"Idempotency-Key", "k"})
		if log := c.Do(node, c.Admin, "GET /v1/admin/audit", "").Body; strings.Count(log, "a repeat") != repeats {
			t.Errorf("after %d repeats the log has %s", repeats, log)
		}
	}
}
