//go:build long

package restoring

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/wire"
)

func (f firm) wantText(doc, want string) {
	f.Helper()
	if got := f.ok(f.Nodes[0], "GET /v1/docs/"+doc+"?fresh=true", "").Text; got != want {
		f.Fatalf("%s has %q, want %q", doc, got, want)
	}
}

func TestWhatTheLastReleaseShippedRestoresAfterAnUpgradeInItsMiddle(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{Binary: labtest.Released(t)})
	f.write("misfiled", "Wrong client.")
	f.write("deal", "Old.")
	f.awaitShipped()
	beforeUpgrade := time.Now()
	f.command("erase", "misfiled", "--yes")
	for _, n := range slices.Backward(f.Nodes) {
		f.awaitShipped()
		_, err := f.backups("verify") // by the last release's program
		must(t, err)
		n.Binary = labtest.Binary(t)
		must(t, n.Stop())
		f.start()
	}
	f.command("finish-upgrade", fmt.Sprint(int(wire.NewestFormat)))
	f.write("deal", "New. ")
	f.awaitShipped()
	_, err := f.backups("verify")
	must(t, err)
	if runs, _ := filepath.Glob(filepath.Join(f.store, "run-*")); len(runs) != len(f.Nodes) {
		t.Errorf("the upgrade has needed new bases: %q", runs)
	}
	f.destroyAndRestore()
	f.start()
	f.wantText("deal", "New. Old.")
	f.destroyAndRestore("--at", beforeUpgrade.Format(time.RFC3339Nano))
	f.start()
	f.wantText("deal", "Old.")
	f.Want(404, f.Do(f.Nodes[0], f.Admin, "GET /v1/docs/misfiled?fresh=true", ""))
}

// Old directories begin no branch, so only the shards' timelines tell that the erasure was given up.
func TestADocumentThatWasBroughtBackByHandSurvivesARestore(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{})
	f.write("lease", "The lease.")
	must(t, f.Nodes.PowerOff())
	for _, n := range f.Nodes {
		must(t, n.SaveDisk("before"))
	}
	f.start()
	f.command("erase", "lease", "--yes")
	f.awaitShipped()
	must(t, f.Nodes.PowerOff())
	must(t, f.Nodes.RestoreDisk("before"))
	f.start()
	f.write("lease", "Later. ")
	f.awaitShipped()
	f.destroyAndRestore()
	f.start()
	f.wantText("lease", "Later. The lease.")
}

func TestARestoredClusterDoesNotWaitForANodeThatHasLeft(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{Sizes: [3]int{2, 1, 1}})
	f.write("lease", "The lease.")
	f.awaitShipped()
	f.destroyAndRestore()
	left := f.Site(f.Nodes[0].Site)[1]
	must(t, os.RemoveAll(left.Data))
	staying := f.Except(lab.Group{left})
	for _, n := range staying {
		n.Peers = slices.DeleteFunc(n.Peers, func(peer string) bool { return strings.HasPrefix(peer, left.String()+"=") })
	}
	must(t, staying.Start())
	labtest.WaitReady(t, staying)
	f.wantText("lease", "The lease.")
}

func TestAZipOfLargeNamedVersionsFitsASmallNode(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{Memory: 256 << 20})
	for i := range 12 {
		doc := fmt.Sprint("lease-", i)
		f.write(doc, strings.Repeat("The Tenant shall pay the rent. ", 90_000))
		version := f.ok(f.Nodes[0], "GET /v1/docs/"+doc+"?fresh=true&to=1", "").Version
		f.ok(f.Nodes[0], "PUT /v1/docs/"+doc+"/versions/signed", fmt.Sprintf(`{"version":%q}`, version))
	}
	f.command("backup", filepath.Join(t.TempDir(), "firm.zip"))
}
