//go:build long

package restoring

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node/backup/objects/objectstest"
)

// "After all three sites are lost, at most the last 10 s are missing." Before that, every site has had a hole of some kind.
func TestThreeDestroyedSitesAreRestoredFromTheBucketAlone(t *testing.T) {
	server := objectstest.Start(t)
	f := startFirm(t, server.URL+"/firm", lab.Config{Sizes: [3]int{2, 1, 1}})
	acked, stop := f.load(48)
	f.awaitShipped()

	server.Pause()
	f.Eventually("the metric to show it", func() bool { return f.age(f.Nodes[0]) > 4*time.Second })
	f.awaitMore(acked, 200)
	must(t, f.Nodes[1].Restart())
	f.start()
	f.awaitMore(acked, 200)
	server.Resume()

	must(t, f.Nodes[2].Wipe())
	f.start()
	f.command("drain") // The first node hands its shards to its neighbour.
	f.awaitShipped()
	f.awaitMore(acked, 500)

	lostAt := f.destroyAndRestore()
	edits := stop()
	if _, err := f.backups("verify"); err != nil {
		t.Error(err)
	}
	f.start()
	firstMissing := f.judge(edits, lostAt.Add(-10*time.Second), lostAt.Add(time.Minute))
	t.Logf("the last %v are missing", max(lostAt.Sub(firstMissing), 0))
	f.write("afterwards", "The cluster takes edits.")
}
