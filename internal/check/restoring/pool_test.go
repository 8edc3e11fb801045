//go:build long

package restoring

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// record reads the latest of a run's plain records of one kind.
func (f firm) record(run, kind string) (name string, value map[string]any) {
	all, _ := filepath.Glob(filepath.Join(run, kind+"-??????????"))
	stored, err := os.ReadFile(all[len(all)-1])
	must(f, err)
	in := json.NewDecoder(bytes.NewReader(stored))
	in.UseNumber()
	must(f, in.Decode(&value))
	return filepath.Base(all[len(all)-1]), value
}

// openHole gives a function that has every site's backup of the odd shards end now, as a hole would that was never mended.
func (f firm) openHole() (afterTheLoss func()) {
	runs, _ := filepath.Glob(filepath.Join(f.store, "run-*"))
	ends := map[string]map[string]any{}
	for _, run := range runs {
		_, ends[run] = f.record(run, "end")
	}
	return func() {
		for run, end := range ends {
			name, index := f.record(run, "index")
			for _, s := range index["stretches"].([]any) {
				if part, _ := s.(map[string]any)["part"].(json.Number).Int64(); part%2 == 1 && s.(map[string]any)["to"] == nil {
					s.(map[string]any)["to"] = end
				}
			}
			content, _ := json.Marshal(index)
			sum := sha256.Sum256(append([]byte(filepath.Base(run)+"/"+name), content...))
			must(f, os.WriteFile(filepath.Join(run, name), fmt.Appendf(content, "\n1 %x\n", sum), 0o600))
		}
	}
}

// The odd shards come back with tokens that the even ones went on to fetch and spend.
func TestShardsOfDifferentMomentsSpendNoTokenTwice(t *testing.T) {
	const limit, capped, cost = 64_000, 20_000, 500
	f := startFirm(t, t.TempDir(), lab.Config{PoolLimit: limit})
	f.ok(f.Nodes[0], "PUT /v1/pool/caps/agent:capped", fmt.Sprintf(`{"limit":%d}`, capped))
	credentials := map[string]string{"capped": f.Credential("capped", auth.Agent), "free": f.Credential("free", auth.Agent)}
	var docs [2][]string // in even shards, and in odd ones
	for d := range 12 {
		doc := fmt.Sprint("doc-", d)
		f.ok(f.Nodes[0], "PUT /v1/docs/"+doc, "")
		docs[mesh.ShardOf(doc)%2] = append(docs[mesh.ShardOf(doc)%2], doc)
	}
	sent := 0
	spend := func(agent string, docs []string, most int) (spent int) {
		for ; spent < most; spent += cost {
			sent++
			n, doc := f.Nodes[sent%3], docs[sent%len(docs)]
			base := f.ok(n, "GET /v1/docs/"+doc+"?fresh=true", "").Version
			r := f.Do(n, credentials[agent], "POST /v1/docs/"+doc+"/edits",
				fmt.Sprintf(`{"id":"%s/%d","base":%q,"tokens":%d,"patches":[{"at":0,"insert":"%[1]s "}]}`, agent, sent, base, cost))
			if r.Status == 429 {
				break
			}
			f.Want(200, r)
		}
		return spent
	}
	day := f.ok(f.Nodes[0], "GET /v1/pool", "").Day
	spend("capped", docs[1], 4000)
	spend("free", docs[1], 4000)
	f.awaitShipped()
	afterTheLoss := f.openHole()
	spend("free", docs[1], 4000) // These are lost.
	spend("capped", docs[0], 10_000)
	spend("free", docs[0], 30_000)
	f.awaitShipped()
	f.Nodes.Kill()
	afterTheLoss()
	f.destroyAndRestore()
	f.start()
	f.command("reopen", "--yes")
	more := spend("capped", docs[1], limit)
	more += spend("free", docs[1], limit)
	if !f.ok(f.Nodes[0], "GET /v1/pool", "").Day.Equal(day) {
		t.Skip("a new day has begun")
	}

	var texts string
	for _, doc := range append(docs[0], docs[1]...) {
		texts += f.ok(f.Nodes[0], "GET /v1/docs/"+doc+"?fresh=true", "").Text
	}
	byCapped, byFree := cost*strings.Count(texts, "capped"), cost*strings.Count(texts, "free")
	if byCapped != capped || byCapped+byFree != limit || more != limit-48_000 {
		t.Errorf("the texts cost %d of a cap of %d, and %d more of a pool of %d; %d of that came after the restore", byCapped, capped, byFree, limit, more)
	}
	for _, n := range f.Nodes {
		charged := 0
		for line := range strings.Lines(f.ok(n, "GET /v1/pool/charges?fresh=true&day="+day.Format(time.RFC3339), "").Body) {
			var row labtest.Reply
			must(t, json.Unmarshal([]byte(line), &row))
			charged += int(row.Tokens)
		}
		if charged != byCapped+byFree {
			t.Errorf("the ledger at %s has %d tokens, and the texts cost %d", n.Site, charged, byCapped+byFree)
		}
	}
}
