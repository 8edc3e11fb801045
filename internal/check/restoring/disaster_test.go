//go:build long

package restoring

import (
	"strings"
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
	since := time.Now()
	f.awaitShipped()
	f.Eventually("the metric to say so too", func() bool {
		passed := time.Since(since)
		return f.age(f.Nodes[0]) < passed
	})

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

// The sites' copies may be of very different times, and from either side of a view change.
func TestARestoreHasWhatTheCommandSaysWhateverCameBefore(t *testing.T) {
	for name, before := range map[string]func(f firm, moreEdits func()){
		"a site was lost earlier": func(f firm, moreEdits func()) {
			f.Nodes[2].Kill()
			moreEdits()
			f.awaitShipped()
		},
		"a site was cut off": func(f firm, moreEdits func()) {
			f.Isolate(f.Nodes[2:], lab.Reset)
			moreEdits()
			f.awaitShipped()
		},
		"two sites could not ship after a reboot": func(f firm, moreEdits func()) {
			must(f, f.Nodes[1:].PowerOff())
			f.startWithoutShipping(f.Nodes[1:])
			moreEdits()
			f.awaitShipped(f.Nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFirm(t, t.TempDir(), lab.Config{})
			acked, stop := f.load(12)
			f.awaitShipped()
			before(f, func() { f.awaitMore(acked, 100) })
			lostAt := f.destroyAndRestore()
			edits := stop()
			out, err := f.backups("verify")
			must(t, err)
			said, err := time.Parse(time.RFC3339, strings.TrimSuffix(out[strings.LastIndex(out, " ")+1:], ".\n"))
			must(t, err)
			f.Heal()
			f.start()
			t.Logf("it said %v before the loss, and %v are missing", lostAt.Sub(said), lostAt.Sub(f.judge(edits, said, lostAt.Add(time.Minute))))
		})
	}
}

// The time that a restore gave up had an override, whose views outrank any without one. One site has shipped nothing newer.
func TestASecondRestoreTakesNothingFromTheTimeThatTheFirstGaveUp(t *testing.T) {
	f := startFirm(t, t.TempDir(), lab.Config{})
	f.write("deal", "The deal.")
	f.awaitShipped()
	at := time.Now()
	must(t, f.Nodes[1:].PowerOff())
	must(t, f.Nodes[1:].Wipe())
	must(t, f.Nodes[1].Start())
	f.Eventually("an override", func() bool { // One lapses in the shards that are not waiting yet.
		_, _ = f.tryCommand("override", f.Nodes[2].Site, "--yes")
		time.Sleep(time.Second)
		return f.Nodes[1].Ready(t.Context())
	})
	f.write("deal", "Given up. ")
	f.start()
	f.awaitShipped()
	f.destroyAndRestore("--at", at.Format(time.RFC3339Nano))
	f.startWithoutShipping(f.Nodes[2:])
	f.write("deal", "Since. ")
	f.awaitShipped(f.Nodes[:2]...)

	must(t, f.Nodes.PowerOff())
	must(t, f.Nodes.Wipe())
	for i, n := range f.Nodes {
		if _, err := f.backups("restore", n.Data, "--site", n.Site); i < 2 {
			must(t, err)
		} else if err == nil || !strings.Contains(err.Error(), "on empty disks") {
			t.Errorf("the site that has shipped nothing since gives %v", err)
		}
	}
	f.start()
	for _, n := range f.Nodes {
		if got := f.ok(n, "GET /v1/docs/deal?fresh=true", "").Text; got != "Since. The deal." {
			t.Errorf("%s has %q", n.Site, got)
		}
	}
}
