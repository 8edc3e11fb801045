//go:build long

package restoring

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// Two sites are lost, and nobody can reach the third, which still reaches the store. No restore may ask for a lineage.
func TestASiteThatLimpsOnAloneBesideARestoreIsNoRival(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{})
	acked, stop := f.load(12)
	f.awaitShipped()
	f.awaitMore(acked, 100)
	lost, limping, lostAt := f.Nodes[:2], f.Nodes[2:], time.Now()
	f.Isolate(limping, lab.Reset)
	must(t, lost.PowerOff())
	must(t, lost.Wipe())
	edits := stop()
	for _, n := range lost {
		_, err := f.backups("restore", n.Data, "--site", n.Site)
		must(t, err)
	}
	time.Sleep(2 * time.Second) // That much is put down to the clocks.
	f.awaitShipped(limping...)
	must(t, limping.PowerOff())
	must(t, limping.Wipe())
	f.Heal()
	f.start()
	f.write("deal", "Since.")
	f.awaitShipped()
	_, err := f.backups("verify")
	must(t, err)

	f.destroyAndRestore()
	f.start()
	f.judge(edits, lostAt.Add(-10*time.Second), lostAt.Add(time.Minute))
	if got := f.ok(f.Nodes[2], "GET /v1/docs/deal?fresh=true", "").Text; got != "Since." {
		t.Errorf("the second restore has %q", got)
	}
}
