//go:build long

package upgrade

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A proxy that decodes paths would send a DELETE of any of these to the document itself.
func TestIDsWithStepsOfDotsStillWorkButNoNewOneIsMade(t *testing.T) {
	t.Parallel()
	program := labtest.Binary(t)
	f := &firm{rig: newRig(t, lab.Config{Binary: labtest.OfBaseFormat(t)})}
	admin := caller{f.rig, f.Nodes[0], f.Admin}
	base := admin.ask("PUT /v1/docs/lease", "", status(201)).Version
	admin.ask("POST /v1/docs/lease/comments", fmt.Sprintf(`{"id": "root:1", "base": %q, "from": 0, "to": 0, "text": "Why?"}`, base), status(200))
	kinds := []struct{ list, name, fields string }{
		{"comments", "comment", fmt.Sprintf(`"base": %q, "from": 0, "to": 0, "text": "How?"`, base)},
		{"comments", "reply", `"reply_to": "root:1", "text": "So."`},
		{"reservations", "hold", `"tokens": 7, "ttl_ms": 600000`},
	}
	idOf := func(name string) string { return "root/" + name + "/../../../../lease" }
	sendAll := func(c caller, age string, want int) {
		for _, k := range kinds {
			c.ask("POST /v1/docs/lease/"+k.list, fmt.Sprintf(`{"id": %q, %s}`, idOf(age+k.name), k.fields), status(want))
		}
	}
	listed := func() (ids string) {
		return admin.get("/v1/docs/lease/comments?fresh=true").Body + admin.get("/v1/pool/holds?fresh=true").Body
	}

	sendAll(admin, "old-", 200)
	for _, n := range f.Nodes {
		f.restart(n, program, nil)
	}
	for _, n := range f.Nodes {
		sendAll(caller{f.rig, n, f.Admin}, "old-", 200)
		sendAll(caller{f.rig, n, f.Admin}, "new-", 400)
	}
	ids := listed()
	f.expect(strings.Count(ids, "root/old-") == len(kinds) && !strings.Contains(ids, "root/new-"), "after the upgrade there are %s", ids)
	for _, k := range kinds {
		admin.ask("DELETE /v1/docs/lease/"+k.list+"/"+url.PathEscape(idOf("old-"+k.name)), "", status(200, 204))
	}
	ids = listed()
	if f.expect(!strings.Contains(ids, "root/old-"), "after their deletion there are %s", ids); f.breach() != nil {
		t.Error(f.breach())
	}
}
