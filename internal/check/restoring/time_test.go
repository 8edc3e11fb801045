package restoring

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// This is also the twin of the test of ten seconds: it judges what is restored, and no time limit.
func TestAClusterIsRestoredToAChosenTimeWithoutWhatWasErasedLater(t *testing.T) {
	const secret, draft = "Zanzibar quokka privileged", "Xylophone narwhal draft"
	f := startFirm(t, t.TempDir(), lab.Config{})
	v, ann := f.Nodes[0], f.Credential("ann", auth.Editor)
	f.write("misfiled", secret)
	f.write("walled", "Behind a wall.")
	f.write("held", "Under a hold.")
	f.write("deal", "The deal.")
	f.ok(v, "PUT /v1/admin/restore/deal/versions/first/text?author=root", draft)
	f.ok(v, "PUT /v1/admin/walls/bolt", `{"docs":["walled"],"names":["ann"]}`)
	f.ok(v, "PUT /v1/matters/acme", `{"title":"Acme","team":[{"name":"ann","role":"reader"}]}`)
	f.command("legal-hold", "held", "--place")
	f.awaitShipped()

	acked, stop := f.load(8)
	f.awaitMore(acked, 40)
	at := time.Now().Truncate(time.Millisecond)
	f.awaitMore(acked, 40)
	edits := stop()
	f.write("later", "Created after that time.")
	f.command("erase", "misfiled", "--yes")
	f.command("erase", "deal", "--named", "first", "--yes")
	var page struct {
		Cursor string
	}
	must(t, json.Unmarshal([]byte(f.ok(v, "GET /v1/events", "").Body), &page))
	f.awaitShipped()
	if out, err := f.backups("verify", "--max-age", "1h"); err != nil || !strings.Contains(out, "are sound") {
		t.Fatal(out, err)
	}

	f.destroyAndRestore("--at", at.Format(time.RFC3339Nano))
	for _, n := range f.Nodes {
		for _, words := range []string{secret, draft} {
			if found, err := residue.Search(n.Data, words, 1); err != nil || len(found) > 0 {
				t.Errorf("erased words were restored: %v, %v", found, err)
			}
		}
	}
	f.start()
	f.judge(edits, at, at.Add(time.Millisecond))
	f.Want(503, f.Once(v, ann, "GET /v1/docs/deal", ""))
	f.command("reopen", "--yes")
	for _, n := range f.Nodes {
		f.Want(404, f.Do(n, f.Admin, "GET /v1/docs/misfiled", ""))
		f.Want(404, f.Do(n, f.Admin, "GET /v1/docs/later", ""))
		f.Want(404, f.Do(n, f.Admin, "GET /v1/docs/deal/versions/first/text", ""))
		f.Want(404, f.Do(n, ann, "GET /v1/docs/walled", ""))
		f.Want(200, f.Do(n, ann, "GET /v1/docs/deal", ""))
		f.Want(200, f.Do(n, ann, "GET /v1/matters/acme", ""))
		if list := f.ok(n, "GET /v1/docs", "").Body + f.ok(n, "GET /v1/docs/deal/versions", "").Body; strings.Contains(list, "misfiled") || strings.Contains(list, "first") {
			t.Errorf("what was erased is listed: %s", list)
		}
	}
	if out, err := f.tryCommand("erase", "held", "--yes"); err == nil || !strings.Contains(out, "hold") {
		t.Errorf("the hold is gone: %s", out)
	}
	if r := f.ok(v, "GET /v1/events?cursor="+page.Cursor, ""); !strings.Contains(r.Body, `"reset"`) {
		t.Errorf("a follower is not told of the restore: %v", r)
	}

	// The restored cluster ships to the same store, and a site that loses its disk gets the erasure with the rest.
	f.write("deal", "After the restore. ")
	must(t, f.Nodes[2].Wipe())
	f.start()
	f.awaitShipped()
	f.destroyAndRestore()
	f.start()
	f.judge(edits, at, at.Add(time.Millisecond))
	f.Want(404, f.Do(f.Nodes[2], f.Admin, "GET /v1/docs/misfiled", ""))
	if got := f.ok(v, "GET /v1/docs/deal?fresh=true", "").Text; got != "After the restore. The deal." {
		t.Errorf("the second restore gives %q", got)
	}
}
