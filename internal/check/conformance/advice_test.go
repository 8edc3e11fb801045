package conformance

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestASiteWithABadDiskAdvisesAnOverrideAtTheGoodOne(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	awaitWholeCluster(t, c)
	for _, lost := range []*lab.Node{v, k} {
		lost.Kill()
	}
	for _, lost := range []*lab.Node{v, k} {
		must(t, lost.Wipe())
	}
	must(t, lab.Group{v, k}.Start())
	eventually(t, "the advice names the good site's node", func() bool {
		return strings.Contains(strings.Join(statusOf(k).Waiting, " "), "quillmesh override "+k.Site+" --url "+n.URL+" --yes")
	})
}

func TestASiteWhoseDiskHangsIsCalledFailingAndHoldsNoFullCopy(t *testing.T) {
	t.Parallel()
	c, v, _, n := startFallible(t, lab.Config{Binary: labtest.Binary(t, "faults")})
	awaitWholeCluster(t, c)
	must(t, n.SetDisk("slow 1h"))
	appendWords(t, v, "d", "x")
	eventually(t, "both sites say so", func() bool {
		return strings.Contains(string(tryAsk(v, "GET /v1/status", "").body), `"failing":true`) && strings.Contains(string(tryAsk(n, "GET /v1/cluster", "").body), `"backfilled":false`)
	})
}

func TestBugAFullRestoreFromCopiesOfThreeAgesNeverOpens(t *testing.T) {
	known.RacyBug(t, "shift-3", "the newest copy was not carried on from")
	c, v, k, n := startFallible(t, lab.Config{})
	restore := func(copies map[*lab.Node]string) {
		must(t, c.Nodes.Stop())
		for node, file := range copies {
			restoreDisk(t, node, file)
		}
		must(t, c.Nodes.Start())
	}
	appendWords(t, v, "d", "Monday. ")
	awaitWholeCluster(t, c)
	monday := map[*lab.Node]string{v: saveDisk(t, v), k: saveDisk(t, k), n: saveDisk(t, n)}
	for range 10 { // Each one's record says that those before it are committed.
		want(t, n, "GET /v1/docs/d?after="+appendWords(t, v, "d", "Tuesday. "), "", "200")
	}
	want(t, v, "PUT /v1/pool/limit", `{"limit":500}`, "200")
	time.Sleep(time.Second)
	tuesday := saveDisk(t, n)
	restore(monday)
	labtest.WaitReady(t, c.Nodes)
	appendWords(t, v, "d", "Wednesday. ")
	awaitWholeCluster(t, c)
	restore(map[*lab.Node]string{v: saveDisk(t, v), k: monday[k], n: tuesday})
	if !comesTrueWithin(15*time.Second, func() bool { return v.Ready(t.Context()) && n.Ready(t.Context()) }) {
		t.Error("the newest copy was not carried on from")
	}
}
