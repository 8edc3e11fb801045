package conformance

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
)

func awaitWritesWait(t *testing.T, at *lab.Node, wanted node.WritesWait) {
	t.Helper()
	eventually(t, fmt.Sprintf("%v says %+v", at, wanted), func() bool {
		got := wholeStatusOf(at).WritesWait
		return got != nil && fmt.Sprint(*got) == fmt.Sprint(wanted)
	})
}

func TestStatusSaysThatAnOverrideIsFreeBesideAVoterThatKeptRunning(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	awaitWholeCluster(t, c)
	if wait := wholeStatusOf(v).WritesWait; wait != nil {
		t.Errorf("a whole cluster says %+v", wait)
	}
	k.Pause()
	eventually(t, "a retirement", func() bool { return tryAsk(v, "POST /v1/admin/retire", `{"site":"`+k.Site+`"}`).status/100 == 2 })
	appendWords(t, v, "d", "Signed.")
	n.Kill()
	k.Resume()
	for _, at := range []*lab.Node{v, k} {
		awaitWritesWait(t, at, node.WritesWait{Shards: 64, For: []string{n.String()}, PaidEditsStopped: true,
			Override: node.OverrideCost{Risk: node.NoRisk, Sites: []string{v.Site}}})
	}
	for request, words := range map[string]string{"GET /v1/cluster": "An override would lose no edit:", "GET /metrics": `override_risk="none"`} {
		eventually(t, request+" says so", func() bool { return strings.Contains(string(tryAsk(v, request, "").body), words) })
	}
	want(t, v, "POST /v1/admin/override", `{"site":"`+n.Site+`"}`, "204")
	eventually(t, "the edit at the retired site", func() bool { return tryAsk(k, "GET /v1/docs/d?fresh=true", "").Text == "Signed." })
}

func TestStatusSaysThatOneDarkMachineHasStoppedAllPaidEdits(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{Nodes: 2})
	awaitWholeCluster(t, c)
	eventually(t, "even shares", func() bool {
		return !slices.ContainsFunc(wholeStatusOf(v).Nodes, func(s node.NodeStatus) bool { return s.Shards != 32 })
	})
	dark := c.Site(k.Site)[1]
	running := c.Except(lab.Group{dark})
	must(t, c.Nodes.PowerOff())
	must(t, running.Start())
	command := fmt.Sprintf("`quillmesh override %s --url %s --yes`", k.Site, k.URL)
	for _, at := range running {
		awaitWritesWait(t, at, node.WritesWait{Shards: 32, For: []string{dark.String()}, PaidEditsStopped: true,
			Override: node.OverrideCost{Risk: node.Conditional, Sites: []string{n.Site, v.Site}}})
		eventually(t, fmt.Sprint(at, " names the machine and ", command), func() bool {
			awaited := wholeStatusOf(at).Awaited
			return len(awaited) == 1 && awaited[0].Node == dark.Name && strings.Contains(awaited[0].Remedy, command)
		})
	}
	want(t, k, "POST /v1/admin/override", `{"site":"`+k.Site+`"}`, "204")
	for _, at := range running {
		eventually(t, "the override ends the wait", func() bool {
			s := wholeStatusOf(at)
			return len(s.Shards) == 64 && s.WritesWait == nil
		})
	}
}

func TestANodeWhoseDiskHangsPassesItsEditsOn(t *testing.T) {
	t.Parallel()
	c, v, _, _ := startFallible(t, lab.Config{Binary: labtest.Binary(t, "faults")})
	base := appendWords(t, v, "d", "Signed.")
	awaitWholeCluster(t, c)
	must(t, v.SetDisk("hung"))
	eventually(t, "it is not ready", func() bool { return tryAsk(v, "GET /readyz?local=true", "").status == 503 })
	eventually(t, "it tells clients to go elsewhere", func() bool { return tryAsk(v, "GET /readyz?prompt=true", "").status == 503 })
	want(t, v, "POST /v1/docs/d/edits", edit("ann:1", base, 1, `{"at":7,"insert":" Sealed."}`), "200")
	if a := want(t, v, "GET /v1/docs/d", "", "200"); a.Text != "Signed. Sealed." {
		t.Errorf("it reads %q", a.Text)
	}
	must(t, v.SetDisk(""))
	eventually(t, "it is ready again", func() bool { return tryAsk(v, "GET /readyz?local=true&prompt=true", "").status == 200 })
}

func TestANeighbourTakesTheShardsOfANodeWithASlowDisk(t *testing.T) {
	t.Parallel()
	c, v, _, _ := startFallible(t, lab.Config{Nodes: 2, Binary: labtest.Binary(t, "faults")})
	slow, docs := c.Site(v.Site)[1], signedDocuments(t, v, 8)
	awaitWholeCluster(t, c)
	must(t, slow.SetDisk("slow 600ms"))
	eventually(t, "no shard at the slow node", func() bool {
		return slices.ContainsFunc(wholeStatusOf(v).Nodes, func(s node.NodeStatus) bool { return s.Node == slow.Name && s.SlowDisk && s.Shards == 0 })
	})
	for _, doc := range docs {
		appendWords(t, slow, doc, " Sealed.")
	}
}

func wholeStatusOf(n *lab.Node) (s node.Status) {
	_ = json.Unmarshal([]byte(tryAsk(n, "GET /v1/status", "").body), &s)
	return s
}

// The node that breaks a tie has the first name, and is among those that stop.
func TestEditsGoOnBesideARetiredSiteAfterANodeOfEachOtherHasStopped(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{Nodes: 2})
	docs := signedDocuments(t, v, 8)
	awaitWholeCluster(t, c)
	must(t, c.Site(v.Site)[1].Stop())
	c.Site(n.Site).Kill()
	awaitShards(t, lab.Group{v, k}, 2, n.Site)
	must(t, k.Stop())
	for _, doc := range docs {
		appendWords(t, c.Site(k.Site)[1], doc, " Sealed.")
		if a := want(t, v, "GET /v1/docs/"+doc+"?fresh=true", "", "200"); a.Text != "Signed. Sealed." {
			t.Errorf("%s is %q", doc, a.Text)
		}
	}
}

// The hung node can neither attest the takeover nor be inherited from.
func TestANeighbourTakesTheShardsOfAHungNodeBesideARetiredSite(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{Nodes: 2, Binary: labtest.Binary(t, "faults")})
	docs := signedDocuments(t, v, 8)
	awaitWholeCluster(t, c)
	c.Site(n.Site).Kill()
	awaitShards(t, lab.Group{v, k}, 2, n.Site)
	must(t, c.Site(v.Site)[1].SetDisk("hung"))
	eventually(t, "every shard at the neighbour", func() bool {
		return !slices.ContainsFunc(wholeStatusOf(v).Shards, func(s node.ShardStatus) bool { return s.Node != v.Name || !s.Backfilled })
	})
	for _, doc := range docs {
		appendWords(t, v, doc, " Sealed.")
		if a := want(t, k, "GET /v1/docs/"+doc+"?fresh=true", "", "200"); a.Text != "Signed. Sealed." {
			t.Errorf("%s is %q", doc, a.Text)
		}
	}
}
