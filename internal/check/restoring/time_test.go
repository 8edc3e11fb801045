package restoring

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// This judges what is restored, and no time limit.
func TestAClusterIsRestoredToAChosenTimeWithoutWhatWasErasedLater(t *testing.T) {
	const secret, draft = "Zanzibar quokka privileged", "Xylophone narwhal draft"
	f := startFirm(t, t.TempDir(), lab.Config{})
	v, ann := f.Nodes[0], f.Credential("ann", auth.Editor)
	f.write("misfiled", secret)
	f.write("walled", "Behind a wall.")
	f.write("held", "Under a hold.")
	f.write("deal", "The deal.")
	f.ok(v, "PUT /v1/admin/restore/deal/versions/first/text?author=root", draft)
	f.ok(v, "PUT /v1/admin/restore/deal/versions/signed/text?author=root", "As signed.")
	f.ok(v, "PUT /v1/admin/walls/bolt", `{"docs":["walled"],"names":["ann"]}`)
	f.ok(v, "PUT /v1/matters/acme", `{"title":"Acme","team":[{"name":"ann","role":"reader"}]}`)
	f.command("legal-hold", "held", "--place")
	f.wantBackupRole()
	f.awaitShipped()

	acked, stop := f.load(8)
	f.awaitMore(acked, 40)
	at := time.Now().Truncate(time.Millisecond)
	f.awaitMore(acked, 40)
	edits := stop()
	f.write("deal", "Later words. ")
	f.write("later", "Created after that time.")
	f.command("erase", "misfiled", "--yes")
	f.command("erase", "deal", "--named", "first", "--yes")
	var page struct{ Next string }
	must(t, json.Unmarshal([]byte(f.ok(v, "GET /v1/events", "").Body), &page))
	f.awaitShipped()
	if out, err := f.backups("verify", "--max-age", "1h"); err != nil || !strings.Contains(out, "are sound") {
		t.Fatal(out, err)
	}

	f.wantDocumentFrom(at)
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
		f.Want(403, f.Do(n, ann, "GET /v1/docs/walled", ""))
		f.Want(200, f.Do(n, ann, "GET /v1/docs/deal", ""))
		f.Want(200, f.Do(n, ann, "GET /v1/matters/acme", ""))
		if list := f.ok(n, "GET /v1/docs", "").Body + f.ok(n, "GET /v1/docs/deal/versions", "").Body; strings.Contains(list, "misfiled") || strings.Contains(list, "first") {
			t.Errorf("what was erased is listed: %s", list)
		}
	}
	if out, err := f.tryCommand("erase", "held", "--yes"); err == nil || !strings.Contains(out, "hold") {
		t.Errorf("the hold is gone: %s", out)
	}
	if r := f.ok(v, "GET /v1/events?after="+page.Next, ""); !strings.Contains(r.Body, `"reset"`) {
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

// wantDocumentFrom takes one document out of the store, while the cluster runs.
func (f firm) wantDocumentFrom(at time.Time) {
	parent, when := f.TempDir(), at.Format(time.RFC3339Nano)
	_, err := f.backups("document", "deal", filepath.Join(parent, "deal"), "--at", when)
	must(f, err)
	for file, want := range map[string]string{"text.txt": "The deal.", "history.ndjson": `"author":"root"`, "versions/signed.txt": "As signed.", "document.docx": "word/document.xml"} {
		if got, err := os.ReadFile(filepath.Join(parent, "deal", file)); !strings.Contains(string(got), want) || strings.Contains(string(got), "Later words") {
			f.Errorf("%s has %.300q, %v", file, got, err)
		}
	}
	if _, err := f.backups("document", "misfiled", filepath.Join(parent, "misfiled"), "--at", when); err == nil || !strings.Contains(err.Error(), "erased") {
		f.Errorf("an erased document gives %v", err)
	}
	left, _ := filepath.Glob(filepath.Join(parent, "*"))
	if versions, _ := filepath.Glob(filepath.Join(parent, "deal", "versions", "*")); len(left) != 1 || len(versions) != 1 {
		f.Errorf("it has left %q and %q", left, versions)
	}
}

// wantBackupRole takes the backups that are made by hand. The API's tests show that the role allows nothing else.
func (f firm) wantBackupRole() {
	f.Admin = f.Credential("nightly", auth.Backup)
	f.command("disk", "save", filepath.Join(f.TempDir(), "v1.tar.zst"))
	f.command("backup", filepath.Join(f.TempDir(), "firm.zip"))
	f.Want(403, f.Do(f.Nodes[0], f.Admin, "GET /v1/docs/deal", ""))
}
