package restoring

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestAZipHasEveryChargeWhoeverTakesIt(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{})
	n, docs := f.Nodes[0], []string{"lease", "bid.offer"}
	for i, doc := range docs {
		base := f.ok(n, "PUT /v1/docs/"+doc, "").Version
		f.ok(n, "POST /v1/docs/"+doc+"/edits", fmt.Sprintf(`{"id":"root/%d","base":%q,"tokens":7,"patches":[{"at":0,"insert":"Paid for."}]}`, i+1, base))
	}
	f.ok(n, "PUT /v1/matters/bid", `{"restricted":true,"team":[{"name":"counsel","role":"editor"}]}`)
	for _, role := range []auth.Role{auth.Backup, auth.Administrator} {
		body := f.Want(200, f.Do(n, f.Credential("nightly", role), "GET /v1/admin/backup", "")).Body
		archive, err := zip.NewReader(strings.NewReader(body), int64(len(body)))
		must(t, err)
		var rows string
		names, _ := fs.Glob(archive, "ledger/*")
		for _, name := range names {
			ledger, err := fs.ReadFile(archive, name)
			must(t, err)
			rows += string(ledger)
		}
		if strings.Count(rows, `"tokens":7`) != len(docs) {
			t.Errorf("the role %v gets the rows %q", role, rows)
		}
	}
}
