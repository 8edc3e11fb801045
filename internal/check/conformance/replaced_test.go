package conformance

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// replaceTwoThatStillRun cuts the third site off, and gives it two new partners: one on a copy of its site's disk, and one on an empty disk.
func replaceTwoThatStillRun(t *testing.T, c *lab.Cluster, thirdMoves bool) (renewed lab.Group) {
	third := c.Nodes[2]
	c.Isolate(lab.Group{third}, lab.Reset)
	third.Kill()
	for _, old := range c.Nodes[:2] {
		// Each takes its ports from a node of a cluster that is never started.
		spare, err := lab.New(lab.Config{Binary: old.Binary, Dir: t.TempDir(), PoolPeriod: old.PoolPeriod})
		must(t, err)
		t.Cleanup(spare.Close)
		renewed = append(renewed, spare.Find(old.Name)[0])
		if thirdMoves {
			must(t, third.PowerOff())
			third.PeerListen = spare.Find(third.Name)[0].PeerListen
		}
	}
	c.Nodes[0].Pause()
	must(t, os.CopyFS(renewed[0].Data, os.DirFS(c.Nodes[0].Data)))
	c.Nodes[0].Resume()
	renewed = append(renewed, third)
	for _, n := range renewed {
		n.Peers = nil
		for _, other := range renewed {
			n.Peers = append(n.Peers, other.String()+"="+other.PeerListen)
		}
		must(t, n.Start())
	}
	return renewed
}

func TestTwoReplacedSitesWaitForAnOverrideAndTheirOldProcessesAreFenced(t *testing.T) {
	checkTwoReplacedSites(t, false)
}

func TestTwoReplacedSitesWaitThoughTheThirdHasANewAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only on Linux is a directory told from its copy")
	}
	checkTwoReplacedSites(t, true)
}

func checkTwoReplacedSites(t *testing.T, thirdMoves bool) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	appendWords(t, v, "d", "Terms. ")
	awaitWholeCluster(t, c)
	renewed := replaceTwoThatStillRun(t, c, thirdMoves)
	says := func(n *lab.Node, words string) bool {
		return strings.Contains(strings.Join(statusOf(n).Waiting, " "), words)
	}
	eventually(t, "every shard waits", func() bool {
		return strings.Count(tryAsk(n, "GET /v1/status", "").body, "two sites have been replaced") > len(statusOf(n).Shards)
	})
	appendWords(t, v, "d", "OLD ")
	if a := tryAppend(renewed[0], "d", "NEW ", 0); a.status != 503 {
		t.Fatalf("a second cluster answers %d %s", a.status, a.body)
	}

	run(t, n, "override", v.Site, "--url", n.URL, "--yes")
	appendWords(t, renewed[0], "d", "NEW ")
	if thirdMoves {
		return // The old processes do not know where it is.
	}
	c.Heal()
	for _, old := range []*lab.Node{v, k} {
		eventually(t, "the old process is fenced", func() bool {
			return says(old, "listens to a later process") && tryAsk(old, "GET /v1/docs/d?fresh=true", "").status == 503
		})
	}
	if a := retryFor(n, "GET /v1/docs/d?fresh=true", "", time.Minute); a.Text != "Terms. NEW " {
		t.Errorf("a fresh read gets %d %s", a.status, a.body)
	}
}
