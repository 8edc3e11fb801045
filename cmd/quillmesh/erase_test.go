package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const privileged = "PrivilegedAdviceXq7"

// erasure is a cluster whose first site has two nodes, and the clients that keep it busy.
type erasure struct {
	terminal

	mu    sync.Mutex
	acked map[client.Charge]bool
}

func (e *erasure) clientAt(nodes ...*lab.Node) *client.Client {
	c, err := client.New(client.Config{URLs: lab.Group(nodes).URLs()})
	e.check(err)
	e.Cleanup(c.Close)
	return c
}

func (e *erasure) post(n *lab.Node, path, body string, want int) {
	e.Helper()
	answer, err := http.Post(n.URL+"/v1/docs/"+path, "application/json", strings.NewReader(body))
	e.check(err)
	defer answer.Body.Close()
	if said, _ := io.ReadAll(answer.Body); answer.StatusCode != want {
		e.Fatalf("%s at %s: %d %s", path, n, answer.StatusCode, said)
	}
}

func hasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == status
}

// paragraphs repeats the words among random numbers, so that they compress as prose does.
func paragraphs(words string, count int) string {
	var b strings.Builder
	for range count {
		fmt.Fprintf(&b, "%s %x\n", words, rand.Uint64())
	}
	return b.String()
}

// keepEditing sends edits that cost tokens, until ctx ends or the document is gone. The client retries each until it knows the outcome.
func (e *erasure) keepEditing(ctx context.Context, c *client.Client, doc, words string) {
	base, err := c.Create(e.Context(), doc)
	for err == nil && ctx.Err() == nil {
		edit := client.Edit{ID: fmt.Sprint("load-", rand.Uint64()), Base: base, Tokens: 1 + rand.Int64N(5)}
		edit.Patches = slices.Repeat([]client.Patch{{Insert: words[:1]}}, 100) // Many patches soon call for an image.
		edit.Patches[0].Insert = paragraphs(words, 2)
		_, err = c.Edit(e.Context(), doc, edit)
		if err == nil {
			e.mu.Lock()
			e.acked[client.Charge{Doc: doc, ID: edit.ID, Tokens: edit.Tokens}] = true
			e.mu.Unlock()
		}
	}
	if err != nil && e.Context().Err() == nil && (words != privileged || !hasStatus(err, http.StatusNotFound)) {
		e.Errorf("an edit of %s: %v", doc, err)
	}
}

// await searches the nodes' files until each has the words in so many forms: none, or at least that many. The limit is the contract's.
func (e *erasure) await(what string, nodes lab.Group, words string, forms int) {
	e.Helper()
	began := time.Now()
	for _, n := range nodes {
		for ; ; time.Sleep(500 * time.Millisecond) {
			enough := max(forms, somewhere)
			found, err := residue.Search(n.Data, words, enough)
			e.check(err)
			if min(len(found), enough) == forms {
				break
			} else if time.Since(began) > 5*time.Minute {
				e.Fatalf("%s: %s has %v", what, n, found)
			}
		}
	}
	e.Logf("%s: %v after %v", what, nodes, time.Since(began).Round(100*time.Millisecond))
}

const nowhere, somewhere = 0, 1

func (e *erasure) checkLedger(n *lab.Node) {
	e.Helper()
	c := e.clientAt(n)
	var problem string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		pool, err := c.Pool(e.Context(), "")
		e.check(err)
		rows, err := c.Charges(e.Context(), pool.Day)
		e.check(err)
		ledger, sum := map[client.Charge]bool{}, int64(0)
		for _, row := range rows {
			if row.Time.IsZero() {
				e.Fatalf("the ledger at %s has a row with no time: %+v", n, row)
			}
			row.Time = time.Time{}
			ledger[row], sum = true, sum+row.Tokens
		}
		if maps.Equal(ledger, e.acked) && len(rows) == len(ledger) && sum == pool.Spent && pool.Held == 0 {
			return
		}
		problem = fmt.Sprintf("%d rows of %d tokens for %d acknowledged edits, and %+v", len(rows), sum, len(e.acked), pool)
	}
	e.Fatalf("the ledger at %s has %s", n, problem)
}

// neighbourOf names another document in the same shard, whose edits share its logs.
func neighbourOf(doc string) (name string) {
	for n := 0; name == "" || mesh.ShardOf(name) != mesh.ShardOf(doc); n++ {
		name = fmt.Sprint("lease-", n)
	}
	return name
}

func TestErasureUnderLoadWithASiteAway(test *testing.T) {
	test.Parallel()
	const doc = "misfiled"
	cluster := labtest.Start(test, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: new(lab.Triangle(5*time.Millisecond, 10*time.Millisecond, 15*time.Millisecond)),
		PoolPeriod: 1000 * 24 * time.Hour})
	nodes, ctx := cluster.Nodes, test.Context()
	e := &erasure{terminal: terminal{T: test, dir: test.TempDir()}.at(nodes[0]), acked: map[client.Charge]bool{}}
	group, second, away := cluster.Site(nodes[0].Site), nodes[1], nodes[2]
	present := cluster.Except(lab.Group{away})
	admin := e.clientAt(nodes[0])

	// The words get into large edits, a named version, a suggestion, a comment, the logs, history and images.
	e.write("advice.txt", paragraphs(privileged, 12_000))
	e.says("", "import", doc, "advice.txt")
	imported, err := admin.Read(ctx, doc, client.ReadOptions{})
	e.check(err)
	e.check(admin.NameVersion(ctx, doc, "sent", imported.Version))
	suggestion := fmt.Sprintf(`{"id": "clerk:1", "base": %q, "mode": "suggest", "tokens": 9, "reason": %[2]q, "patches": [{"at": 0, "insert": %[2]q}]}`, imported.Version, privileged)
	e.post(second, doc+"/edits", suggestion, http.StatusAccepted)
	e.acked[client.Charge{Doc: doc, ID: "clerk:1", Tokens: 9}] = true
	e.post(second, doc+"/comments", fmt.Sprintf(`{"id": "clerk:2", "base": %q, "from": 0, "to": 19, "text": %q}`, imported.Version, privileged), http.StatusOK)
	var load sync.WaitGroup
	loading, stopLoad := context.WithCancel(ctx)
	defer load.Wait()
	defer stopLoad()
	for i := range 12 {
		c := e.clientAt(present[i%3])
		load.Go(func() { e.keepEditing(loading, c, doc, privileged) })
		if i < 3 {
			load.Go(func() { e.keepEditing(loading, c, neighbourOf(doc), "OrdinaryClause") })
		}
	}
	e.await("found in every form", lab.Group{second}, privileged, residue.Forms)

	// One store is set aside as damaged, one disk is backed up, and the shard moves from one node to its neighbour.
	away.Kill()
	e.check(os.WriteFile(filepath.Join(away.Data, "store", "DAMAGED"), nil, 0o600))
	e.check(away.Start())
	e.at(away).eventually("holds a full copy", "status")
	e.check(away.SaveDisk("old"))
	host := slices.IndexFunc(group, func(n *lab.Node) bool {
		found, _ := residue.Search(n.Data, privileged, somewhere)
		return len(found) > 0
	})
	e.check(e.clientAt(group[host]).Drain(ctx, true))
	e.await("found before", lab.Group{group[1-host], second, away}, privileged, somewhere)

	e.says("is on legal hold", "legal-hold", doc, "--place")
	e.at(second).refuses("legal_hold", "erase", doc, "--yes")
	e.at(away).refuses("legal_hold", "erase", doc, "--named", "sent", "--yes")
	e.at(second).says("is not on legal hold", "legal-hold", doc, "--lift")
	_, err = e.clientAt(second).Reserve(ctx, doc, 1000, 10*time.Minute)
	e.check(err)
	var watches sync.WaitGroup
	for _, n := range present {
		stream, err := http.Get(n.URL + "/v1/docs/" + doc + "/watch")
		e.check(err)
		defer stream.Body.Close()
		watches.Go(func() { io.Copy(io.Discard, stream.Body) })
	}

	cluster.Isolate(lab.Group{away}, lab.Blackhole)
	e.refuses("--yes", "erase", doc)
	e.says("Erased", "erase", doc, "--yes")
	e.at(second).refuses("has been erased", "read", doc)
	e.await("gone while a site is away", present, privileged, nowhere)
	watches.Wait()
	e.await("still at the site that is away", lab.Group{away}, privileged, somewhere)
	cluster.Heal()
	e.await("gone once it is back", lab.Group{away}, privileged, nowhere)

	e.check(away.RestoreDisk("old"))
	e.await("on the old disk", lab.Group{away}, privileged, somewhere)
	e.check(away.Start())
	e.await("gone from the old disk", lab.Group{away}, privileged, nowhere)
	stopLoad()
	load.Wait()

	e.await("gone at the end", nodes, privileged, nowhere)
	e.await("its neighbour is kept", lab.Group{second, away}, "OrdinaryClause", somewhere)
	for _, n := range nodes {
		e.checkLedger(n)
		e.post(n, doc+"/edits", suggestion, http.StatusAccepted) // It was charged, so its retry must not be told otherwise.
		at := e.at(n)
		at.refuses("has been erased", "read", doc)
		at.refuses("has been erased", "import", doc, "advice.txt")
		at.refuses("no_such_version", "export", doc, "out.txt", "--named", "sent")
		if _, err := e.clientAt(n).Reserve(ctx, doc, 1, time.Minute); !hasStatus(err, http.StatusNotFound) {
			e.Errorf("%s holds tokens for an erased document: %v", n, err)
		}
		at.says("Erased", "erase", doc, "--yes")
		if listed, _ := at.try("list"); strings.TrimSpace(listed) != neighbourOf(doc) {
			e.Errorf("%s lists %q", n, listed)
		}
	}
	e.Logf("%d edits were acknowledged, and are in the ledger", len(e.acked))
}

func TestDeletingANamedVersion(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
	e := &erasure{terminal: terminal{T: test, dir: test.TempDir()}.at(cluster.Nodes[0])}
	c, ctx := e.clientAt(cluster.Nodes[0]), test.Context()
	e.write("lease.txt", "The Tenant may sublet.")
	e.says("", "import", "lease", "lease.txt")
	lease, err := c.Read(ctx, "lease", client.ReadOptions{})
	e.check(err)
	e.check(c.NameVersion(ctx, "lease", "draft", lease.Version))
	e.check(c.NameVersion(ctx, "lease", "draft-2", lease.Version))

	e.refuses("no_such_version", "erase", "lease", "--named", "final", "--yes")
	e.refuses("no_such_document", "erase", "least", "--yes")
	e.refuses("give the version's name", "erase", "lease", "--named", "", "--yes")
	e.says("Erased", "erase", "lease", "--named", "draft", "--yes")
	other := e.at(cluster.Nodes[1])
	other.says("Erased", "erase", "lease", "--named", "draft", "--yes")
	other.refuses("no_such_version", "export", "lease", "out.txt", "--named", "draft")
	other.says("", "export", "lease", "out.txt", "--named", "draft-2")
	e.holds("out.txt", lease.Text)
	other.says(lease.Text, "read", "lease")
	other.eventually("delete_version", "audit")
	if err := c.NameVersion(ctx, "lease", "draft", lease.Version); !hasStatus(err, http.StatusConflict) {
		e.Errorf("a deleted name is used again: %v", err)
	}
}
