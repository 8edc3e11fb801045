package node_test

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node"
)

// retire has the nodes of two sites retire the third at once.
func retire(t *testing.T, site string, at lab.Group) {
	t.Helper()
	for _, n := range at {
		eventually(t, func() error { return connect(t, n).Retire(within(t, patience), site) })
	}
	for _, n := range at {
		awaitRetirement(t, n, site)
	}
}

func TestASiteKeepsItsFullCopyThoughItsShardsCannotMoveBackWhileAnotherIsAway(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	site, away := cluster.Site(lab.Varnholm), cluster.Site(lab.Northmoor)
	settle(t, site...)
	site[0].Kill()
	settle(t, site[1])
	// The others retired Varnholm when its node ended, and are free of that only in a view of three.
	for _, n := range cluster.Except(site) {
		eventually(t, func() error {
			isUnjoined := func(s node.ShardStatus) bool { return s.State != "live" || len(s.Roster) < 3 }
			return complain(slices.ContainsFunc(statusOf(t, n).Shards, isUnjoined), "%s is not yet in views of three", n)
		})
	}
	away[0].Pause()
	retire(t, lab.Northmoor, lab.Group{site[1], cluster.Site(lab.KestrelBay)[0]})
	must(t, site[0].Start())
	must(t, site[0].WaitReady(within(t, patience)))
	for _, n := range site {
		eventually(t, func() error {
			s := statusOf(t, n)
			isDown := func(other node.NodeStatus) bool { return other.Site == lab.Varnholm && !other.Up }
			return complain(!s.Backfilled || slices.ContainsFunc(s.Nodes, isDown), "%s says that its site has no full copy", n)
		})
	}
	away[0].Resume()
	settle(t, site...)
}

func TestStatusBlamesARetirementAndNoRestartIfNothingHasRestarted(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	retired, lost := cluster.Site(lab.Northmoor), cluster.Site(lab.Varnholm)
	cluster.Isolate(retired, lab.Reset)
	retire(t, lab.Northmoor, cluster.Except(retired))
	lost[0].Pause()
	cluster.Heal()
	eventually(t, func() error {
		said := strings.Join(statusOf(t, retired[0]).Waiting, "\n")
		return complain(!strings.Contains(said, "has retired the other") || strings.Contains(said, "restarted"), "it says:\n%s", said)
	})
}
