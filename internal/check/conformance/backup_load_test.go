//go:build long

package conformance

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// "Together they hold all that was acknowledged before the first began." Here nothing happens between the copies but edits:
// one document gets busy, and so its quiet neighbours move away, at all three sites alike.
func TestAFullBackupHasTheShardsThatLoadMoves(t *testing.T) {
	backUpAround(t, func(c *lab.Cluster, onSecondNodes []string) {
		hot, n := onSecondNodes[0], c.Nodes[3]
		base := want(t, n, "GET /v1/docs/"+hot, "", "200").Version
		sent, began := 0, time.Now()
		for ; time.Since(began) < 20*time.Second; time.Sleep(time.Until(began.Add(time.Duration(sent) * time.Second / 6000))) {
			edits := make([]string, 500)
			for i := range edits {
				sent++
				edits[i] = fmt.Sprintf(`{"doc":%q,"id":"hot:%d","base":%q,"patches":[{"at":0,"insert":"x"}]}`, hot, sent, base)
			}
			var batch struct{ Results []struct{ Version string } }
			_ = json.Unmarshal([]byte(tryAsk(n, "POST /v1/edits", `{"edits":[`+strings.Join(edits, ",")+`]}`).body), &batch)
			if len(batch.Results) > 0 && batch.Results[0].Version != "" {
				base = batch.Results[0].Version
			}
		}
		t.Logf("sent %d edits in 20 s", sent)
	})
}

// The same with no operator: a document gets busy between the copies, and every site moves its quiet neighbours away.
func TestAFullBackupBesideABusyDocumentRestoresOnEmptyDisks(t *testing.T) {
	// In this build a twentieth of the usual load is enough, so that the shards move on a slow machine too.
	build := labtest.Plant(t, "node/placement/load.go", "loadUnit   = 500", "loadUnit = 25")
	c := labtest.Start(t, lab.Config{Binary: build(t), Nodes: 2, Delays: &lab.Delays{}, DirectInSite: true})
	awaitFullCopies(t, c.Nodes)
	docs := signedDocuments(t, c.Nodes[0], 200)
	first, second := c.Nodes[:3], c.Nodes[3:]
	hosts := func(doc string) (names string) {
		for _, n := range first {
			var owner struct{ Node string }
			must(t, json.Unmarshal([]byte(want(t, n, "GET /v1/docs/"+doc+"/owner", "", "200").body), &owner))
			names += owner.Node
		}
		return names
	}
	atSecond := slices.DeleteFunc(slices.Clone(docs), func(doc string) bool { return hosts(doc) != "v2k2n2" })
	busy, quiet := atSecond[0], atSecond[1:]
	dir := t.TempDir()
	for _, n := range first {
		mustRunCommand(t, n, "disk", "save", filepath.Join(dir, n.Name+".tar.zst"))
	}

	began, moved := time.Now(), []string(nil)
	for number := 0; len(moved) == 0; {
		if time.Since(began) > 40*time.Second {
			t.Fatal("no shard moved")
		}
		base := want(t, second[0], "GET /v1/docs/"+busy+"?to=0", "", "200").Version
		for range 5 { // about 6,000 edits a second
			var batch []string
			for range 600 {
				number++
				batch = append(batch, fmt.Sprintf(`{"doc":%q,"id":"agent:%d","base":%q,"patches":[%s]}`, busy, number, base, insertX))
			}
			pause := time.After(100 * time.Millisecond)
			ask(t, second[0], "POST /v1/edits", `{"edits":[`+strings.Join(batch, ",")+`]}`)
			<-pause
		}
		if number%15_000 == 0 {
			moved = slices.DeleteFunc(slices.Clone(quiet), func(doc string) bool { return hosts(doc) != "v1k1n1" })
		}
	}
	time.Sleep(3 * time.Second)
	for _, n := range second {
		mustRunCommand(t, n, "disk", "save", filepath.Join(dir, n.Name+".tar.zst"))
	}
	t.Logf("the six copies were taken within %v", time.Since(began).Round(time.Second))
	restoreAndLook(t, c, dir, moved[:min(len(moved), 3)])
}
