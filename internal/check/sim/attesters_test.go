package sim

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A node of A is down, and its neighbours have its shards. C is then retired, and B reboots on its own disks.
func TestBugEditsGoOnAfterARebootBesideARetiredSiteAndAStoppedNode(t *testing.T) {
	known.Bug(t, "witness-1", `no edit of \S+ is acknowledged after B's reboot`)
	g := newGroups(1, nil)
	stopANode := func() {
		g.stop(g.at(0)[1])
		g.run(10 * time.Second)
		g.expectEditsAtA("with a node down")
	}
	retireC := func() {
		for _, m := range g.at(2) {
			g.stop(m)
		}
		g.run(g.setup.Tuning.RetireAfter + 2*time.Second)
		g.expectEditsAtA("with C retired")
	}
	rebootB := func() {
		for _, m := range g.at(1) {
			g.stop(m)
			g.start(m)
		}
		g.expectEditsAtA("after B's reboot")
	}
	if err := g.play(1, g.settle, stopANode, retireC, rebootB, g.startTheStopped, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}

func (g *groups) expectEditsAtA(when string) { g.expectEditsAt(0, when) }

func (g *groups) expectEditsAt(site mesh.Site, when string) {
	g.chooseEntries()
	for _, doc := range g.setup.Docs {
		acknowledged := false
		g.keepTrying(g.sites[site], doc, func() bool { return !acknowledged }, func() { acknowledged = true })
		if !g.await(15*time.Second, func() bool { return acknowledged }) {
			g.failf("stuck: no edit of %s is acknowledged %s", doc, when)
			return
		}
	}
}
