//go:build long

package upgrade

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestEventsAndMentionsGetFormatOffUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	program := labtest.Binary(t)
	f := &firm{rig: newRig(t, lab.Config{Binary: labtest.OfBaseFormat(t)})}
	admin := caller{f.rig, f.Nodes[0], f.Admin}
	me := admin.get("/v1/me").Name
	base := admin.ask("PUT /v1/docs/lease", "", status(201)).Version
	mention := fmt.Sprintf(`{"id": "%s:1", "base": %q, "from": 0, "to": 0, "text": "Why?", "mentions": [%[1]q]}`, me, base)
	for _, n := range f.Nodes {
		f.restart(n, program, nil)
		for request, body := range map[string]string{"GET /v1/events": "", "GET /v1/search?q=rent": "", "GET /v1/docs?needs=me": "", "POST /v1/docs/lease/comments": mention} {
			refusal := admin.ask(request, body, status(409))
			f.expect(refusal.Code == "format_off", "%s gets %v", request, refusal.Reply)
		}
	}
	said, err := f.finishUpgrade(program, admin.node)
	f.expect(err == nil, "finish-upgrade said %q", said)
	var now struct{ Next string }
	_ = json.Unmarshal([]byte(admin.get("/v1/events").Body), &now)
	admin.ask("POST /v1/docs/lease/comments", mention, status(200))
	told := admin.get("/v1/events?to=me&after=" + now.Next).Body
	f.expect(strings.Contains(told, `"kind":"comment","doc":"lease"`), "a document of the release gives %.200s", told)
	if f.breach() != nil {
		t.Error(f.breach())
	}
}

// In this build the last kind of setting stands in for a new one, which needs format 13.
func TestANewKindOfSettingGetsFormatOffUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	program := labtest.Plant(t, "core/setting/setting.go",
		"wire.Kinds{InBase: 5", "wire.Kinds{InBase: 4, Later: []wire.Feature{wire.Extensions}")(t)
	f := &firm{rig: newRig(t, lab.Config{Binary: labtest.OfBaseFormat(t)})}
	admin := caller{f.rig, f.Nodes[0], f.Admin}
	const path, body = "/v1/admin/retention", `{"seconds": 2592000}`
	before := admin.get(path + "?fresh=true").etag
	for _, n := range f.Nodes {
		f.restart(n, program, nil)
		refusal := admin.ask("PUT "+path, body, status(409))
		f.expect(refusal.Code == "format_off", "the setting gets %v", refusal.Reply)
		f.expect(admin.get(path+"?fresh=true").etag == before, "the refused setting was changed")
	}
	said, err := f.finishUpgrade(program, admin.node)
	f.expect(err == nil, "finish-upgrade said %q", said)
	f.expect(admin.ask("PUT "+path, body, status(200)).etag != before, "the setting was not changed")
	if f.breach() != nil {
		t.Error(f.breach())
	}
}
