package node_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Promise 6. Nobody has edited the document, so the host's copy is the very text that the other site gave.
func TestBugASiteThatIsCutOffAfterAnotherAnsweredForItServesNoRead(t *testing.T) {
	known.Bug(t, "K24", "a plain read at the cut-off site got 503")
	var got labtest.Reply
	labtest.Stage(t, "the host is back before its neighbour takes the shard", func() bool {
		p := startPair(t)
		defer p.Nodes.Kill()
		read := "GET /v1/docs/" + p.docs[0]
		p.Isolate(lab.Group{p.host}, lab.Reset)
		p.Want(http.StatusOK, p.Do(p.neighbour, "", read, ""))
		p.Isolate(p.Site(p.host.Site), lab.Reset)
		stillHosts := statusOf(t, p.neighbour).Shards[mesh.ShardOf(p.docs[0])].Node != p.neighbour.Name
		p.HealBetween(lab.Group{p.host}, lab.Group{p.neighbour})
		time.Sleep(3 * time.Second)
		got = p.Once(p.neighbour, "", read, "")
		return stillHosts
	})
	if got.Status != http.StatusOK {
		t.Errorf("a plain read at the cut-off site got %d %s", got.Status, got.Body)
	}
}

// Promise 16. Each of the writes that name a version can wait for a shard that moves, and they share one deadline.
// Slow links stand in for those waits: each write takes under a second, which no other request minds.
func TestBugNamingAVersionFailsIfEachOfItsWritesWaitsALittle(t *testing.T) {
	known.Bug(t, "operator-3", "naming a version got 503")
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	n := c.Nodes[0]
	base := c.Do(n, "", "PUT /v1/docs/deed", "").Version
	c.Slow(c.Nodes[:1], c.Nodes[1:], 400*time.Millisecond)
	version := c.Want(http.StatusOK, c.Do(n, "", "POST /v1/docs/deed/edits", insertion("deed", "ann:1", base, ""))).Version
	if got := c.Once(n, "", "PUT /v1/docs/deed/versions/signed", fmt.Sprintf(`{"version":%q}`, version)); got.Status/100 != 2 {
		t.Errorf("naming a version got %d %s", got.Status, got.Body)
	}
}

func TestBugEachNameForOneTextTakesItsWholeSizeOnDisk(t *testing.T) {
	known.Bug(t, "K39", "names for one text of")
	const size, names = 1_000_000, 20
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	n := c.Nodes[0]
	var noise strings.Builder
	for noise.Len() < size {
		noise.WriteString(rand.Text())
	}
	paste := fmt.Sprintf(`{"id":"ann:1","base":%q,"patches":[{"at":0,"insert":%q}]}`, c.Do(n, "", "PUT /v1/docs/deed", "").Version, &noise)
	version := c.Want(http.StatusOK, c.Do(n, "", "POST /v1/docs/deed/edits", paste)).Version
	for i := range names {
		if got := c.Do(n, "", fmt.Sprint("PUT /v1/docs/deed/versions/draft-", i), fmt.Sprintf(`{"version":%q}`, version)); got.Status/100 != 2 {
			t.Fatal(got)
		}
	}
	n.Kill()
	taken, err := n.DiskBytes()
	if must(t, err); taken > names*size/2 {
		t.Errorf("%d names for one text of %d bytes take %d", names, size, taken)
	}
}
