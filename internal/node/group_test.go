package node_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
)

func TestDeadNodesShardsMoveAndComeBack(t *testing.T) {
	t.Parallel()
	cluster := start(t, 3, 2, 1)
	f, site := work(t, cluster), cluster.Site(lab.Varnholm)
	before := settle(t, site...)
	site[0].Kill()
	for shard, node := range settle(t, site[1:]...) {
		if before[shard] != site[0].Name && before[shard] != node {
			t.Errorf("shard %d moved from %s, which is alive", shard, before[shard])
		}
	}
	f.progress()
	must(t, site[0].Start())
	settle(t, site...)
	f.audit(cluster.Nodes)
}

func TestReplacedNodeThatWakesDoesNoHarm(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	f, site := work(t, cluster), cluster.Site(lab.Varnholm)
	site[0].Pause()
	settle(t, site[1])
	site[0].Resume()
	settle(t, site...)

	cluster.Isolate(site[1:], lab.Blackhole)
	settle(t, site[0])
	cluster.Heal()
	settle(t, site...)
	f.audit(cluster.Nodes)
}

// Each half of the site reaches only one other site, and not the other half.
func TestSplitSiteDoesNotDuel(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	f, site := work(t, cluster), cluster.Site(lab.Varnholm)
	before := settle(t, site...)
	cluster.Cut(site[:1], site[1:], lab.Silent)
	cluster.Cut(site[:1], cluster.Site(lab.Northmoor), lab.Silent)
	cluster.Cut(site[1:], cluster.Site(lab.KestrelBay), lab.Silent)
	for begun := time.Now(); time.Since(begun) < 6*time.Second; {
		f.progress()
	}
	cluster.Heal()
	if after := settle(t, site...); !slices.Equal(before, after) {
		t.Errorf("shards moved from %v to %v", before, after)
	}
	f.audit(cluster.Nodes)
}

// A read and an edit set out just after the link to their shard's node has died. Neither is sent again by its client.
func TestRequestsGoAroundASplitInsideASite(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	site, ctx := cluster.Site(lab.Varnholm), within(t, 2*patience)
	if settle(t, site...)[mesh.ShardOf("deed")] != site[0].Name {
		site = lab.Group{site[1], site[0]}
	}
	base, err := connect(t, site[0]).Create(ctx, "deed")
	must(t, err)
	once := func(method, path, body string) error {
		request, _ := http.NewRequestWithContext(ctx, method, site[1].URL+path, strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return complain(response.StatusCode != http.StatusOK, "%s %s: %s", method, path, response.Status)
	}
	edits := 0
	eventually(t, func() error {
		cluster.Heal()
		eventually(t, func() error {
			relayed := slices.ContainsFunc(statusOf(t, site[1]).Nodes, func(n node.NodeStatus) bool { return n.Relayed })
			return complain(relayed, "the link has not mended")
		})
		cluster.Cut(site[:1], site[1:], lab.Blackhole)
		read := make(chan error)
		go func() { read <- once(http.MethodGet, "/v1/docs/deed", "") }()
		edits++
		edit := fmt.Sprintf(`{"id": "ada:%d", "base": %q, "patches": [{"at": 0, "insert": "x"}]}`, edits, base)
		return errors.Join(once(http.MethodPost, "/v1/docs/deed/edits", edit), <-read)
	})
}

// A text that has been long on its way from a neighbour is brought up to date before it is given.
func TestLargeTextFromADistantNeighbourIsRenewed(t *testing.T) {
	t.Parallel()
	const oneWay = 400 * time.Millisecond
	cluster := start(t, 2, 1, 1)
	site, ctx := cluster.Site(lab.Varnholm), within(t, 2*patience)
	if settle(t, site...)[mesh.ShardOf("deed")] != site[0].Name {
		site = lab.Group{site[1], site[0]}
	}
	host, neighbour := connect(t, site[0]), connect(t, site[1])
	base, err := host.Create(ctx, "deed")
	must(t, err)
	edit := func(p client.Patch) {
		ack, err := host.Edit(ctx, "deed", client.Edit{Base: base, Patches: []client.Patch{p}})
		must(t, err)
		base = ack.Version
	}
	edit(client.Patch{Insert: strings.Repeat("é", 100_000)})
	cluster.Slow(site[:1], site[1:], oneWay)
	eventually(t, func() error {
		var got client.Document
		var reading sync.WaitGroup
		reading.Go(func() { got, err = neighbour.Read(ctx, "deed", client.ReadOptions{}) })
		time.Sleep(oneWay * 3 / 2) // The text has left its replica by now.
		edit(client.Patch{At: 50_000, Delete: 2, Insert: "Zoë"})
		if reading.Wait(); err != nil || got.Version != base {
			return fmt.Errorf("the text lacks the last edit: %v", err)
		}
		want, err := host.Read(ctx, "deed", client.ReadOptions{At: base})
		if must(t, err); got.Text != want.Text || got.Length != want.Length {
			t.Error("one version has two texts")
		}
		return nil
	})
}

func TestAddDrainAndRollingRestart(t *testing.T) {
	t.Parallel()
	cluster := labtest.New(t, sized(t, 2, 2, 1))
	site := cluster.Site(lab.Varnholm)
	old, added := cluster.Except(site[1:]), site[1]
	for _, n := range old {
		n.Peers = slices.DeleteFunc(n.Peers, func(peer string) bool { return strings.Contains(peer, "/"+added.Name+"=") })
	}
	must(t, old.Start())
	labtest.WaitReady(t, old)
	f := work(t, cluster)

	must(t, added.Start())
	settle(t, site...)
	for _, n := range cluster.Nodes {
		must(t, n.Stop())
		must(t, n.Start())
		labtest.WaitReady(t, lab.Group{n})
		settle(t, cluster.Site(n.Site)...)
	}
	must(t, connect(t, site[0]).Drain(within(t, patience), true))
	settle(t, added)
	must(t, site[0].Wipe())
	f.audit(cluster.Except(site[:1]))
}

// The far site is lost for good before any successor's call can have reached it.
func TestHandoffNeedsOnlyOneOtherSite(t *testing.T) {
	t.Parallel()
	config := sized(t, 2, 1, 1)
	config.Delays = new(lab.Triangle(4*time.Millisecond, 80*time.Millisecond, 120*time.Millisecond))
	cluster := labtest.Start(t, config)
	f, site, lost := work(t, cluster), cluster.Site(lab.Varnholm), cluster.Site(lab.Northmoor)
	before, donor := settle(t, site...), connect(t, site[0])
	must(t, donor.Drain(within(t, patience), true))
	for ctx, moved := within(t, patience), false; !moved; time.Sleep(5 * time.Millisecond) {
		must(t, ctx.Err())
		for shard, now := range statusOf(t, site[1]).Shards {
			moved = moved || now.Node != before[shard]
		}
	}
	lost.Kill()
	eventually(t, func() error {
		waiting := statusOf(t, site[1]).Waiting
		return complain(len(waiting) > 0, "replicas wait: %q", waiting)
	})
	f.audit(cluster.Except(lost))
}

func TestRestartOfEverythingWaitsForTheNodeThatHasTheData(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 2, 2)
	f, site := work(t, cluster), cluster.Site(lab.Varnholm)
	before := settle(t, site...)
	must(t, cluster.Nodes.PowerOff())
	must(t, cluster.Except(site[1:]).Start())
	labtest.WaitReady(t, site[:1])
	for begun := time.Now(); time.Since(begun) < 6*time.Second; time.Sleep(200 * time.Millisecond) {
		if hosted := statusOf(t, site[0]).Nodes[0].Shards; hosted != mesh.Shards/2 {
			t.Fatalf("%s hosts %d shards", site[0], hosted)
		}
	}
	must(t, site[1].Start())
	if after := settle(t, site...); !slices.Equal(before, after) {
		t.Errorf("shards moved from %v to %v", before, after)
	}
	f.audit(cluster.Nodes)
}

func TestARestartOfEverythingOnSealsGoesOnWithoutAMissingNode(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 1, 1)
	f, site := work(t, cluster), cluster.Site(lab.Varnholm)
	settle(t, site...)
	cluster.Nodes.Kill()
	running := cluster.Except(site[1:])
	must(t, running.Start())
	eventually(t, func() error {
		return complain(!site[0].Ready(t.Context()) || statusOf(t, site[0]).Nodes[0].Shards != mesh.Shards, "%s has not taken the shards over", site[0])
	})
	f.audit(running)
}

// All that is left of the cluster is one node's ruined store. That must stop even the shards that it would not host.
func TestOneDamagedDiskAmongBlankOnesFoundsNothing(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 2, 2)
	must(t, cluster.Nodes[1:].Wipe())
	damaged := cluster.Nodes[0]
	damaged.Kill()
	manifests, _ := filepath.Glob(filepath.Join(damaged.Data, "store", "db", "MANIFEST-*"))
	for _, manifest := range manifests {
		must(t, os.WriteFile(manifest, []byte("rot, and more rot"), 0o600))
	}
	must(t, cluster.Nodes.Start())
	eventually(t, func() error {
		return complain(!strings.Contains(damaged.LogTail(100), "data on disk is damaged"), "the damage was not reported")
	})
	for begun := time.Now(); time.Since(begun) < 5*time.Second; time.Sleep(200 * time.Millisecond) {
		for _, shard := range statusOf(t, damaged).Shards {
			if shard.Epoch != 0 {
				t.Fatalf("a shard was founded again: %+v", shard)
			}
		}
	}
}

func TestShardIsNeverFoundedTwice(t *testing.T) {
	t.Parallel()
	cluster := start(t, 2, 2, 2)
	placed := settle(t, cluster.Site(lab.Varnholm)...)
	hosts, doc := cluster.Nodes[3:], ""
	for i := 0; doc == "" || placed[mesh.ShardOf(doc)] != hosts[0].Name; i++ {
		doc = fmt.Sprint("deed-", i)
	}
	c := connect(t, cluster.Nodes...)
	_, err := c.Create(within(t, patience), doc)
	must(t, err)

	must(t, hosts.Wipe())
	must(t, hosts.Start())
	if _, err := c.Read(within(t, 8*time.Second), doc, client.ReadOptions{}); err == nil || client.Code(err) == client.NoSuchDocument {
		t.Errorf("with all three copies lost, a read got %v", err)
	}
	if shard := statusOf(t, hosts[0]).Shards[mesh.ShardOf(doc)]; shard.Epoch != 0 || shard.Node != hosts[0].Name || shard.Waiting == "" {
		t.Errorf("the shard is %+v", shard)
	}
}
