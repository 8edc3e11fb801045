package api

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// With no other site to be heard, a store that was set aside may be the last copy.
// Only the operator may choose to delete it.
func TestAStoreThatWasSetAsideIsNamedOnceItsErasedTextIsOverdue(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n := f.Nodes[0]
	f.write(n, "acme", secret)
	f.definitely(n, f.admin, "DELETE /v1/docs/acme", "", 204)
	f.Nodes.Kill()
	recent, err := store.SetAside(n.Data)
	f.must(err)
	old := filepath.Join(n.Data, time.Now().UTC().Add(-5*time.Minute).Format("damaged-20060102T150405.000"))
	f.must(os.Mkdir(old, 0o700))
	f.must(os.WriteFile(filepath.Join(old, "999999.sst"), []byte(secret), 0o600))
	f.must(n.Start())
	ask := func(request string) string { return f.once(n, f.admin, request, "").body }

	f.eventually("the folder in the status", func() bool { return strings.Contains(ask("GET /v1/status"), old) })
	if status := ask("GET /v1/status"); strings.Contains(status, recent) {
		t.Errorf("the status names a folder that is not yet overdue: %s", status)
	}
	if !strings.Contains(n.LogTail(1000), old+" has been kept") {
		t.Error("the log does not name the folder")
	}
	f.eventually("the metric", func() bool { return strings.Contains(ask("GET /metrics"), "quillmesh_overdue_damaged_stores 1") })

	for _, other := range f.Nodes[1:] {
		f.must(other.Start())
	}
	f.eventually("an end to the warning", func() bool {
		return len(store.Leftovers(n.Data)) == 0 && !strings.Contains(ask("GET /v1/status"), old)
	})
}
