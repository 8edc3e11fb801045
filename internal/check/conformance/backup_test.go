package conformance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// docPerShard names one document in each shard.
func docPerShard() (docs [mesh.Shards]string) {
	for i, left := 0, mesh.Shards; left > 0; i++ {
		if name := fmt.Sprint("doc-", i); docs[mesh.ShardOf(name)] == "" {
			docs[mesh.ShardOf(name)] = name
			left--
		}
	}
	return docs
}

func hostOf(n *lab.Node, doc string) string {
	var owner struct{ Node string }
	_ = json.Unmarshal([]byte(tryAsk(n, "GET /v1/docs/"+doc+"/owner", "").body), &owner)
	return owner.Node
}

// backUpAround saves the first node of each site, lets something happen, and saves the second of each.
// It then restores all six, and wants every document that was there before the first copy began.
func backUpAround(t *testing.T, meanwhile func(c *lab.Cluster, onSecondNodes []string)) {
	c, v, _, _ := startFallible(t, lab.Config{Nodes: 2, DirectInSite: true})
	docs := docPerShard()
	for _, doc := range docs {
		appendWords(t, v, doc, "ACKNOWLEDGED ")
	}
	awaitWholeCluster(t, c)
	var onSecondNodes []string
	for _, doc := range docs {
		if hostOf(c.Nodes[0], doc) == "v2" && hostOf(c.Nodes[1], doc) == "k2" && hostOf(c.Nodes[2], doc) == "n2" {
			onSecondNodes = append(onSecondNodes, doc)
		}
	}

	copies := map[*lab.Node]string{}
	for _, n := range c.Nodes[:3] {
		copies[n] = saveDisk(t, n)
	}
	meanwhile(c, onSecondNodes)
	awaitWholeCluster(t, c)
	time.Sleep(2 * time.Second)
	for _, n := range c.Nodes[3:] {
		copies[n] = saveDisk(t, n)
	}

	must(t, c.Nodes.Stop())
	for n, file := range copies {
		restoreDisk(t, n, file)
	}
	must(t, c.Nodes.Start())
	var missing []string
	var last answer
	look := func() bool {
		missing = nil
		for _, doc := range docs {
			if a := tryAsk(v, "GET /v1/docs/"+doc+"?fresh=true", ""); !strings.Contains(a.Text, "ACKNOWLEDGED") {
				missing, last = append(missing, doc), a
			}
		}
		return missing == nil
	}
	if comesTrueWithin(20*time.Second, look) {
		return
	}
	t.Errorf("all six copies were saved and restored without an error, and %d of 64 documents are not back: %v\n%s", len(missing), missing, last.body)
	tryAsk(v, "POST /v1/admin/override", `{"site":"northmoor"}`)
	comesTrueWithin(10*time.Second, look)
	t.Logf("after an override, %d are missing: %s", len(missing), last.body)
}

// The same with no need of speed: the second nodes are drained between the copies.
func TestAFullBackupHasTheShardsThatADrainMoves(t *testing.T) {
	backUpAround(t, func(c *lab.Cluster, _ []string) {
		for _, n := range c.Nodes[3:] {
			run(t, n, "drain", "--url", n.URL, "--timeout", "2m")
		}
	})
}

// "Together they hold all that was acknowledged before the first began."
// A shard that moves from a node that is still to be copied, to one that has been, must not fall between them.
func TestAFullBackupAroundADrainRestoresOnEmptyDisks(t *testing.T) {
	c := labtest.Start(t, lab.Config{Nodes: 2, Delays: &lab.Delays{}})
	awaitFullCopies(t, c.Nodes)
	docs := signedDocuments(t, c.Nodes[0], 16)
	first, second := c.Nodes[:3], c.Nodes[3:]
	dir := t.TempDir()
	for _, n := range first {
		mustRunCommand(t, n, "disk", "save", filepath.Join(dir, n.Name+".tar.zst"))
	}
	for _, n := range second {
		mustRunCommand(t, n, "drain")
	}
	time.Sleep(3 * time.Second)
	for _, n := range second {
		mustRunCommand(t, n, "disk", "save", filepath.Join(dir, n.Name+".tar.zst"))
	}
	restoreAndLook(t, c, dir, docs)
}

// startWithShardsOnSecondNodes has some documents that no site speaks of while its second node is away.
func startWithShardsOnSecondNodes(t *testing.T) (c *lab.Cluster, docs []string) {
	t.Parallel()
	c, v, _, _ := startFallible(t, lab.Config{Nodes: 2, DirectInSite: true})
	awaitWholeCluster(t, c)
	eventually(t, "the second nodes host shards", func() bool {
		all := docPerShard()
		return slices.ContainsFunc(all[:], func(doc string) bool {
			return hostOf(c.Nodes[0], doc) == "v2" && hostOf(c.Nodes[1], doc) == "k2" && hostOf(c.Nodes[2], doc) == "n2"
		})
	})
	return c, signedDocuments(t, v, 16)
}

func overrideOwnSites(nodes lab.Group) {
	for _, n := range nodes {
		tryAsk(n, "POST /v1/admin/override", fmt.Sprintf(`{"site":%q}`, n.Site))
	}
}

func hasAllSigned(n *lab.Node, docs []string) bool {
	return !slices.ContainsFunc(docs, func(doc string) bool { return tryAsk(n, "GET /v1/docs/"+doc+"?fresh=true", "").Text != "Signed." })
}

func TestOverridesTakeNoShardFromTheOnlyNodesThatHaveIt(t *testing.T) {
	c, docs := startWithShardsOnSecondNodes(t)
	first, second := c.Nodes[:3], c.Nodes[3:]
	awaitFullCopies(t, c.Nodes)
	second.Kill()
	time.Sleep(2 * time.Second)
	overrideOwnSites(first)
	time.Sleep(11 * time.Second) // They stand for ten.
	must(t, second.Start())
	eventually(t, "every document is back", func() bool { return hasAllSigned(first[0], docs) })
}

func TestOverridesBringBackABackupWhoseNodesAreGoneAtEverySite(t *testing.T) {
	c, docs := startWithShardsOnSecondNodes(t)
	first := c.Nodes[:3]
	copies := map[*lab.Node]string{}
	for _, n := range first {
		copies[n] = saveDisk(t, n)
	}
	must(t, c.Nodes.Stop())
	for n, file := range copies {
		restoreDisk(t, n, file)
	}
	must(t, first.Start())
	eventually(t, "every document is back", func() bool {
		overrideOwnSites(first)
		return hasAllSigned(first[0], docs)
	})
}

func signedDocuments(t *testing.T, n *lab.Node, count int) (docs []string) {
	for i := range count {
		doc := fmt.Sprint("matter-", i)
		create(t, n, doc)
		editNewest(t, n, doc, "ann:1", `{"at":0,"insert":"Signed."}`)
		docs = append(docs, doc)
	}
	time.Sleep(time.Second)
	return docs
}

func restoreAndLook(t *testing.T, c *lab.Cluster, dir string, docs []string) {
	must(t, c.Nodes.Wipe())
	for _, n := range c.Nodes {
		mustRunCommand(t, n, "disk", "restore", filepath.Join(dir, n.Name+".tar.zst"), n.Data)
	}
	must(t, c.Nodes.Start())
	for _, n := range c.Nodes {
		eventually(t, "listening", func() bool { r, err := http.Get(n.URL + "/healthz"); return err == nil && r.Body.Close() == nil })
	}
	ready := comesTrueWithin(20*time.Second, func() bool { return c.Nodes[0].Ready(t.Context()) && c.Nodes[3].Ready(t.Context()) })
	if !ready {
		out, _ := runCommand(t, c.Nodes[0], "status")
		t.Errorf("20 s after the restore, the first site is not ready:\n%s", out)
	}
	lost := 0
	for _, doc := range docs {
		if a := ask(t, c.Nodes[0], "GET /v1/docs/"+doc, ""); a.Text != "Signed." {
			if lost++; lost <= 2 {
				t.Errorf("%s was acknowledged before the backup began, and after the restore gives %s", doc, a.body)
			}
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d documents are not there", lost, len(docs))
	}
}

// The guide's way: one copy for each site, which each of its nodes starts on.
func TestOneCopyOfEachSiteRestoresAllItsNodes(t *testing.T) {
	c, v, _, _ := startFallible(t, lab.Config{Nodes: 2, DirectInSite: true})
	docs := signedDocuments(t, v, 32)
	awaitWholeCluster(t, c)
	dir := t.TempDir()
	for _, n := range c.Nodes[:3] {
		saveSite(t, c, n, dir)
	}
	restoreAndLook(t, c, dir, docs)
}

// Shards move at every site after two sites' copies, and before the third's. That one then knows the others by disks that their copies do not have.
func TestAFullBackupRestoresThoughShardsMovedBetweenTheSitesCopies(t *testing.T) {
	c, v, k, n := startFallible(t, lab.Config{Nodes: 2, DirectInSite: true})
	docs := signedDocuments(t, v, 32)
	awaitWholeCluster(t, c)
	dir := t.TempDir()
	saveSite(t, c, v, dir)
	saveSite(t, c, k, dir)
	for _, second := range c.Nodes[3:] {
		run(t, second, "drain", "--url", second.URL, "--timeout", "2m")
	}
	awaitWholeCluster(t, c)
	saveSite(t, c, n, dir)
	restoreAndLook(t, c, dir, docs)
}

// saveSite takes one copy, and gives it the name of each node of the site.
func saveSite(t *testing.T, c *lab.Cluster, n *lab.Node, dir string) {
	file := saveDisk(t, n)
	for _, other := range c.Site(n.Site) {
		must(t, os.Link(file, filepath.Join(dir, other.Name+".tar.zst")))
	}
}

// That copy may be older than the other sites' copies, so going on would lose an edit that it lacks.
func TestOneCopyBesideTwoEmptySitesWaitsForAnOverride(t *testing.T) {
	t.Parallel()
	c, v, _, n := startFallible(t, lab.Config{})
	want(t, n, "GET /v1/docs/d?after="+appendWords(t, v, "d", "Draft."), "", "200")
	awaitWholeCluster(t, c)
	file := saveDisk(t, n)
	c.Isolate(lab.Group{n}, lab.Reset)
	appendWords(t, v, "d", " Signed.")

	must(t, c.Nodes.Wipe())
	c.Heal()
	restoreDisk(t, n, file)
	must(t, c.Nodes.Start())
	eventually(t, "a wait for the lost disks", func() bool {
		return strings.Contains(fmt.Sprint(statusOf(n).Waiting), "empty or old disks")
	})
	for _, node := range c.Nodes {
		if a := tryAsk(node, "GET /v1/docs/d?fresh=true", ""); a.status == 200 {
			t.Errorf("%s went on with %q", node, a.Text)
		}
	}
}
