//go:build long

package conformance

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
)

// Two sites restart together beside a retired one, which begins a timeline. Whatever disk the third then comes on, no operator is needed.
func TestARetiredSiteEndsTheWaitOfTwoThatRestartedOnAnyDisk(t *testing.T) {
	t.Parallel()
	c, v, k, n := replStart(t, lab.Config{})
	acknowledged := []string{"first "}
	replAppend(t, v, "d", "first ")
	replAwaitWhole(t, c)
	must(t, n.SaveDisk("old"))
	must(t, n.Start())
	for _, disk := range []string{"empty ", "old "} {
		replAwaitWhole(t, c)
		must(t, n.Stop())
		replAwaitShards(t, lab.Group{v, k}, 2, lab.Northmoor)
		replAppend(t, k, "d", disk)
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
			a := replRetry(node, "GET /v1/docs/d?fresh=true", "", 20*time.Second)
			for _, words := range acknowledged {
				if !strings.Contains(a.Text, words) {
					t.Fatalf("with %s on its %sdisk, %s lacks %q: %s", n, disk, node, words, a.body)
				}
			}
		}
	}
}
