//go:build long

package conformance

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Two sites restart together beside a retired one, which begins a timeline. Whatever disk the third then comes on, no operator is needed.
func TestARetiredSiteEndsTheWaitOfTwoThatRestartedOnAnyDisk(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	acknowledged := []string{"first "}
	appendWords(t, v, "d", "first ")
	awaitWholeCluster(t, c)
	must(t, n.SaveDisk("old"))
	must(t, n.Start())
	for _, disk := range []string{"empty ", "old "} {
		awaitWholeCluster(t, c)
		must(t, n.Stop())
		awaitShards(t, lab.Group{v, k}, 2, lab.Northmoor)
		appendWords(t, k, "d", disk)
		acknowledged = append(acknowledged, disk)
		lab.Group{v, k}.Kill()
		must(t, lab.Group{v, k}.Start())
		if disk == "empty " {
			must(t, n.Wipe())
		} else {
			must(t, n.RestoreDisk("old")) // from two timelines ago
		}
		time.Sleep(time.Second)
		must(t, n.Start())
		labtest.WaitReady(t, c.Nodes)
		for _, node := range c.Nodes {
			a := retryFor(node, "GET /v1/docs/d?fresh=true&local=true", "", 20*time.Second)
			for _, words := range acknowledged {
				if !strings.Contains(a.Text, words) {
					t.Fatalf("with %s on its %sdisk, %s lacks %q: %s", n, disk, node, words, a.body)
				}
			}
		}
	}
}
