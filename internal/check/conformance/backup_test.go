package conformance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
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
	_ = json.Unmarshal([]byte(replAsk(n, "GET /v1/docs/"+doc+"/owner", "").body), &owner)
	return owner.Node
}

// backUpAround saves the first node of each site, lets something happen, and saves the second of each.
// It then restores all six, and wants every document that was there before the first copy began.
func backUpAround(t *testing.T, meanwhile func(c *lab.Cluster, onSecondNodes []string)) {
	c, v, _, _ := replStart(t, lab.Config{Nodes: 2, DirectInSite: true})
	docs := docPerShard()
	for _, doc := range docs {
		replAppend(t, v, doc, "ACKNOWLEDGED ")
	}
	replAwaitWhole(t, c)
	var onSecondNodes []string
	for _, doc := range docs {
		if hostOf(c.Nodes[0], doc) == "v2" && hostOf(c.Nodes[1], doc) == "k2" && hostOf(c.Nodes[2], doc) == "n2" {
			onSecondNodes = append(onSecondNodes, doc)
		}
	}

	copies := map[*lab.Node]string{}
	for _, n := range c.Nodes[:3] {
		copies[n] = replSave(t, n)
	}
	meanwhile(c, onSecondNodes)
	replAwaitWhole(t, c)
	time.Sleep(2 * time.Second)
	for _, n := range c.Nodes[3:] {
		copies[n] = replSave(t, n)
	}

	must(t, c.Nodes.Stop())
	for n, file := range copies {
		replRestore(t, n, file)
	}
	must(t, c.Nodes.Start())
	var missing []string
	var last answer
	look := func() bool {
		missing = nil
		for _, doc := range docs {
			if a := replAsk(v, "GET /v1/docs/"+doc+"?fresh=true", ""); !strings.Contains(a.Text, "ACKNOWLEDGED") {
				missing, last = append(missing, doc), a
			}
		}
		return missing == nil
	}
	if replWithin(20*time.Second, look) {
		return
	}
	t.Errorf("all six copies were saved and restored without an error, and %d of 64 documents are not back: %v\n%s", len(missing), missing, last.body)
	replAsk(v, "POST /v1/admin/override", `{"site":"northmoor"}`)
	replWithin(10*time.Second, look)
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
	opAwaitFull(t, c.Nodes)
	docs := signedDocuments(t, c.Nodes[0], 16)
	first, second := c.Nodes[:3], c.Nodes[3:]
	dir := t.TempDir()
	for _, n := range first {
		opMustCommand(t, n, "disk", "save", filepath.Join(dir, n.Name+".tar.zst"))
	}
	for _, n := range second {
		opMustCommand(t, n, "drain")
	}
	time.Sleep(3 * time.Second)
	for _, n := range second {
		opMustCommand(t, n, "disk", "save", filepath.Join(dir, n.Name+".tar.zst"))
	}
	restoreAndLook(t, c, dir, docs)
}

func signedDocuments(t *testing.T, n *lab.Node, count int) (docs []string) {
	for i := range count {
		doc := fmt.Sprint("matter-", i)
		create(t, n, doc)
		opWrite(t, n, doc, "ann:1", `{"at":0,"insert":"Signed."}`)
		docs = append(docs, doc)
	}
	time.Sleep(time.Second)
	return docs
}

func restoreAndLook(t *testing.T, c *lab.Cluster, dir string, docs []string) {
	must(t, c.Nodes.Wipe())
	for _, n := range c.Nodes {
		opMustCommand(t, n, "disk", "restore", filepath.Join(dir, n.Name+".tar.zst"), n.Data)
	}
	must(t, c.Nodes.Start())
	for _, n := range c.Nodes {
		eventually(t, "listening", func() bool { r, err := http.Get(n.URL + "/healthz"); return err == nil && r.Body.Close() == nil })
	}
	ready := opWithin(20*time.Second, func() bool { return c.Nodes[0].Ready(t.Context()) && c.Nodes[3].Ready(t.Context()) })
	if !ready {
		out, _ := opCommand(t, c.Nodes[0], "status")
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
	c, v, _, _ := replStart(t, lab.Config{Nodes: 2, DirectInSite: true})
	docs := signedDocuments(t, v, 32)
	replAwaitWhole(t, c)
	dir := t.TempDir()
	for _, n := range c.Nodes[:3] {
		saveSite(t, c, n, dir)
	}
	restoreAndLook(t, c, dir, docs)
}

// Shards move at every site after two sites' copies, and before the third's. That one then knows the others by disks that their copies do not have.
func TestAFullBackupRestoresThoughShardsMovedBetweenTheSitesCopies(t *testing.T) {
	c, v, k, n := replStart(t, lab.Config{Nodes: 2, DirectInSite: true})
	docs := signedDocuments(t, v, 32)
	replAwaitWhole(t, c)
	dir := t.TempDir()
	saveSite(t, c, v, dir)
	saveSite(t, c, k, dir)
	for _, second := range c.Nodes[3:] {
		run(t, second, "drain", "--url", second.URL, "--timeout", "2m")
	}
	replAwaitWhole(t, c)
	saveSite(t, c, n, dir)
	restoreAndLook(t, c, dir, docs)
}

// saveSite takes one copy, and gives it the name of each node of the site.
func saveSite(t *testing.T, c *lab.Cluster, n *lab.Node, dir string) {
	file := replSave(t, n)
	for _, other := range c.Site(n.Site) {
		must(t, os.Link(file, filepath.Join(dir, other.Name+".tar.zst")))
	}
}

// That copy may be older than the other sites' copies, so going on would lose an edit that it lacks.
func TestOneCopyBesideTwoEmptySitesWaitsForAnOverride(t *testing.T) {
	t.Parallel()
	c, v, _, n := replStart(t, lab.Config{})
	want(t, n, "GET /v1/docs/d?after="+replAppend(t, v, "d", "Draft."), "", "200")
	replAwaitWhole(t, c)
	file := replSave(t, n)
	c.Isolate(lab.Group{n}, lab.Reset)
	replAppend(t, v, "d", " Signed.")

	must(t, c.Nodes.Wipe())
	c.Heal()
	replRestore(t, n, file)
	must(t, c.Nodes.Start())
	eventually(t, "a wait for the lost disks", func() bool {
		return strings.Contains(fmt.Sprint(replStatusOf(n).Waiting), "empty or old disks")
	})
	for _, node := range c.Nodes {
		if a := replAsk(node, "GET /v1/docs/d?fresh=true", ""); a.status == 200 {
			t.Errorf("%s went on with %q", node, a.Text)
		}
	}
}
