//go:build long

package restoring

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// The drill's disks are made while the cluster works. They start once it is lost, and so ship last.
func TestADrillThatShippedIsNotTakenForTheCluster(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{})
	f.write("deal", "The deal.")
	f.write("lease", "The lease.")
	f.awaitShipped()
	drill := t.TempDir()
	for _, n := range f.Nodes {
		_, err := f.backups("restore", filepath.Join(drill, n.Site), "--site", n.Site)
		must(t, err)
	}
	time.Sleep(2 * time.Second) // That much is put down to the clocks.
	f.write("deal", "Real. ")
	f.awaitShipped()
	must(t, f.Nodes.PowerOff())
	must(t, f.Nodes.Wipe())
	for _, n := range f.Nodes {
		must(t, os.MkdirAll(n.Data, 0o700))
		must(t, os.Rename(filepath.Join(drill, n.Site, "store"), filepath.Join(n.Data, "store")))
	}
	f.start()
	f.write("deal", "Drill. ")
	f.command("erase", "lease", "--yes")
	f.Eventually("the drill to ship", func() bool {
		time.Sleep(100 * time.Millisecond)
		pieces, _ := filepath.Glob(filepath.Join(f.store, "run-*/pieces/*/*.erased"))
		return len(pieces) >= len(f.Nodes)
	})
	f.Nodes.Kill()
	for verb, args := range map[string][]string{"verify": nil, "restore": {t.TempDir(), "--site", f.Nodes[0].Site}, "document": {"deal", filepath.Join(drill, "deal")}} {
		if out, err := f.backups(verb, args...); err == nil || !strings.Contains(out, "first: never restored") {
			t.Fatalf("%s gives %s", verb, out)
		}
	}
	for _, choice := range [][]string{{"--lineage", "first"}, nil} {
		f.destroyAndRestore(choice...)
		f.start()
		for doc, want := range map[string]string{"deal": "Real. The deal.", "lease": "The lease."} {
			if got := f.ok(f.Nodes[0], "GET /v1/docs/"+doc+"?fresh=true", "").Text; got != want {
				t.Fatalf("%s has %q", doc, got)
			}
		}
		f.awaitShipped()
	}
}
