package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node"
)

// awaitRetirement waits until every replica at a node's site has retired another site.
func awaitRetirement(t *testing.T, at *lab.Node, site string) {
	t.Helper()
	eventually(t, func() error {
		unretired := slices.ContainsFunc(statusOf(t, at).Shards, func(s node.ShardStatus) bool { return s.Retired != site })
		return complain(unretired, "%s has not retired %s", at, site)
	})
}

// The neighbour is drained, so that the crash comes before the shards have moved, however busy the machine is.
// How soon the retirement comes is checked in the simulator: see its scenario dead-node-then-crash.
func TestOneDeadNodeAndOneCrashNeedNoOperator(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	f, site, crashed := work(t, cluster), cluster.Site(lab.Varnholm), cluster.Site(lab.KestrelBay)[0]
	dead, neighbour := site[0], site[1]
	must(t, connect(t, neighbour).Drain(within(t, patience), true))
	settle(t, dead)
	dead.Kill()
	awaitRetirement(t, crashed, lab.Varnholm)
	if !strings.Contains(crashed.LogTail(100), "a node's process has ended") {
		t.Error("the retirement waited for its timer, and not for the neighbour's report")
	}
	must(t, crashed.Restart())
	f.progress()
	must(t, connect(t, neighbour).Drain(within(t, patience), false))
	settle(t, neighbour)
	f.audit(cluster.Except(lab.Group{dead}))
}

func TestDeadNodesShardsMoveWhileAnotherSiteIsRetired(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	f, site, lost := work(t, cluster), cluster.Site(lab.Varnholm), cluster.Site(lab.Northmoor)
	settle(t, site...)
	lost.Kill()
	for _, n := range []*lab.Node{site[0], cluster.Site(lab.KestrelBay)[0]} {
		eventually(t, func() error { return connect(t, n).Retire(within(t, patience), lab.Northmoor) })
	}
	site[0].Kill()
	settle(t, site[1])
	f.audit(cluster.Except(slices.Concat(lost, site[:1])))
}

func TestCrashWhileASiteIsDownNeedsNoOperator(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	f := work(t, cluster)
	survivors, lost := cluster.Nodes[:2], cluster.Nodes[2]
	lost.Kill()
	awaitRetirement(t, survivors[0], lost.Site)
	must(t, survivors[1].Restart())
	f.audit(survivors)
}

func TestACrashBesideAPausedNodeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	f, site, crashed := work(t, cluster), cluster.Site(lab.Varnholm), cluster.Site(lab.KestrelBay)[0]
	settle(t, site...)
	crashed.Kill()
	site[0].Pause()
	must(t, crashed.Start())
	f.audit(cluster.Except(site[:1]))
}

// A paused node may wake and commit with one other site, so nobody can vouch for a replica whose machine reboots meanwhile.
func TestStatusNamesTheNodeThatWritesWaitFor(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	f, site, crashed := work(t, cluster), cluster.Site(lab.Varnholm), cluster.Site(lab.KestrelBay)[0]
	settle(t, site...)
	silent, running := site[0], cluster.Except(site[:1])
	must(t, crashed.PowerOff())
	silent.Pause()
	must(t, crashed.Start())
	time.Sleep(5 * time.Second) // longer than a neighbour waits to take shards over
	for _, n := range running {
		eventually(t, func() error {
			waiting := strings.Join(statusOf(t, n).Waiting, "\n")
			named := strings.Contains(waiting, "32 shards wait for "+lab.Varnholm+"/"+silent.Name)
			advised := strings.Contains(waiting, "quillmesh override "+lab.Varnholm+" --url "+site[1].URL)
			return complain(!named || !advised, "%s says: %s", n, waiting)
		})
	}
	must(t, connect(t, site[1]).Override(within(t, patience), lab.Varnholm))
	settle(t, site[1])
	silent.Kill()
	f.audit(running)
}
