package node_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
)

// patience is how long anything may take on a busy machine. Speed is for the benchmarks.
const patience = time.Minute

// near keeps the tests short, and still lets messages cross on the way.
var near = lab.Triangle(4*time.Millisecond, 8*time.Millisecond, 12*time.Millisecond)

// -race-nodes finds data races in whole nodes. Off because the detector starves a cluster; turn it on, with idle cores, after a change to a
// node's goroutines. Its gain was not measured; see journal/decisions/race-detector.md.
var raceNodes = flag.Bool("race-nodes", false, "build the nodes with the race detector, which needs many cores")

// sized is a cluster with so many nodes at each site.
func sized(t *testing.T, sizes ...int) lab.Config {
	config := lab.Config{Sizes: [3]int(sizes), Delays: &near}
	if *raceNodes {
		config.Binary, config.Env = labtest.Binary(t, "race"), []string{"GORACE=halt_on_error=1"}
	}
	return config
}

func start(t *testing.T, sizes ...int) *lab.Cluster { return labtest.Start(t, sized(t, sizes...)) }

const cost = 7

// firm is clients at every site that keep editing and watching several documents.
// Each edit inserts its own ID, so the texts show what was lost or applied twice.
type firm struct {
	t       *testing.T
	cluster *lab.Cluster
	docs    []string
	writing context.Context
	stop    context.CancelFunc
	writers sync.WaitGroup

	mu      sync.Mutex
	acked   map[string][]string
	count   int
	longest time.Duration
	watched map[string]string
}

func connect(t *testing.T, nodes ...*lab.Node) *client.Client {
	c, err := client.New(client.Config{URLs: lab.Group(nodes).URLs()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until check has no complaint.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) || t.Failed() {
			t.Fatal(err)
		}
	}
}

func work(t *testing.T, cluster *lab.Cluster) *firm {
	f := &firm{t: t, cluster: cluster, acked: map[string][]string{}, watched: map[string]string{}}
	writing, stop := context.WithCancel(t.Context())
	f.writing, f.stop = writing, stop
	var watchers sync.WaitGroup
	t.Cleanup(func() { f.writers.Wait(); watchers.Wait() })
	for i := range 12 {
		doc := fmt.Sprint("deed-", i)
		f.docs = append(f.docs, doc)
		from := func(i int) *client.Client {
			i %= len(cluster.Nodes)
			return connect(t, slices.Concat(cluster.Nodes[i:], cluster.Nodes[:i])...)
		}
		base, err := from(i).Create(within(t, patience), doc)
		must(t, err)
		for site := range 3 {
			c := from(i + site)
			f.writers.Go(func() { f.write(writing, c, doc, fmt.Sprint("w", site), base) })
		}
		c := from(i + 1)
		watchers.Go(func() { f.watch(c, doc, base) })
	}
	f.progress()
	return f
}

func (f *firm) write(writing context.Context, c *client.Client, doc, writer, base string) {
	for n := 1; writing.Err() == nil; n++ {
		id, sent := fmt.Sprint(writer, ":", n), time.Now()
		ack, err := c.Edit(f.t.Context(), doc, client.Edit{ID: id, Base: base, Tokens: cost, Patches: []client.Patch{{Insert: id + " "}}})
		if err != nil {
			if f.t.Context().Err() == nil {
				f.t.Errorf("%s of %s: %v", id, doc, err)
			}
			return
		}
		base = ack.Version
		f.mu.Lock()
		f.acked[doc], f.count, f.longest = append(f.acked[doc], id), f.count+1, max(f.longest, time.Since(sent))
		f.mu.Unlock()
		time.Sleep(50 * time.Millisecond)
	}
}

func (f *firm) watch(c *client.Client, doc, since string) {
	text := ""
	for event, err := range c.Watch(f.t.Context(), doc, since) {
		if err != nil {
			if f.t.Context().Err() == nil {
				f.t.Errorf("watching %s: %v", doc, err)
			}
			return
		}
		if event.Kind == client.Reset {
			text = event.Text
		}
		for _, edit := range event.Edits {
			text, _ = client.Apply(text, edit.Patches)
		}
		f.mu.Lock()
		f.watched[doc] = text
		f.mu.Unlock()
	}
}

// progress waits until every document has had several more edits acknowledged.
func (f *firm) progress() {
	f.t.Helper()
	counts := func() (counts []int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, doc := range f.docs {
			counts = append(counts, len(f.acked[doc]))
		}
		return counts
	}
	before := counts()
	eventually(f.t, func() error {
		for i, now := range counts() {
			if now < before[i]+6 {
				return fmt.Errorf("%s takes no edits", f.docs[i])
			}
		}
		return nil
	})
}

// audit stops the edits, and checks that these nodes, and the watchers, show each exactly once, charged once.
func (f *firm) audit(nodes lab.Group) {
	f.t.Helper()
	f.progress()
	f.stop()
	f.writers.Wait()
	f.t.Logf("%d edits; the longest took %v, retries included", f.count, f.longest.Round(time.Millisecond))
	ctx := within(f.t, patience)
	for _, n := range nodes {
		c := connect(f.t, n)
		for _, doc := range f.docs {
			read, err := c.Read(ctx, doc, client.ReadOptions{Fresh: true})
			must(f.t, err)
			if got, want := slices.Sorted(strings.FieldsSeq(read.Text)), slices.Sorted(slices.Values(f.acked[doc])); !slices.Equal(got, want) {
				f.t.Fatalf("%s at %s holds %d edits, and %d were acknowledged", doc, n, len(got), len(want))
			}
			eventually(f.t, func() error {
				f.mu.Lock()
				defer f.mu.Unlock()
				return complain(f.watched[doc] != read.Text, "the watcher of %s has another text than %s", doc, n)
			})
		}
		eventually(f.t, func() error {
			pool, poolErr := c.Pool(ctx, "")
			charges, err := c.Charges(ctx, "")
			return complain(len(charges) != f.count || pool.Spent != int64(cost*f.count),
				"%s has %d charges (%v) and %d spent (%v) for %d edits", n, len(charges), err, pool.Spent, poolErr, f.count)
		})
		if listed, _, err := c.List(ctx, "", 100); !slices.Equal(listed, slices.Sorted(slices.Values(f.docs))) {
			f.t.Errorf("%s lists %v, %v", n, listed, err)
		}
	}
}

func complain(bad bool, format string, args ...any) error {
	if bad {
		return fmt.Errorf(format, args...)
	}
	return nil
}

func statusOf(t *testing.T, n *lab.Node) (s node.Status) {
	t.Helper()
	c := connect(t, n)
	defer c.Close()
	raw, err := c.Status(within(t, patience))
	must(t, err)
	must(t, json.Unmarshal(raw, &s))
	return s
}

// settle waits until a site's shards are spread evenly over just these nodes, as full copies.
func settle(t *testing.T, hosts ...*lab.Node) (placed []string) {
	t.Helper()
	return settleAt(labtest.Client{T: t, HTTP: http.DefaultClient}, hosts...)
}

func settleAt(c labtest.Client, hosts ...*lab.Node) (placed []string) {
	c.Helper()
	eventually(c.T, func() error {
		var status node.Status
		must(c.T, json.Unmarshal([]byte(c.Want(http.StatusOK, c.Do(hosts[0], c.Admin, "GET /v1/status", "")).Body), &status))
		counts := map[string]int{}
		placed = nil
		for _, shard := range status.Shards {
			counts[shard.Node]++
			placed = append(placed, shard.Node)
		}
		uneven := slices.ContainsFunc(hosts, func(n *lab.Node) bool { return counts[n.Name] < len(placed)/len(hosts) })
		return complain(uneven || len(counts) != len(hosts) || !status.Backfilled,
			"shards are at %v, backfilled %v, waiting %q", counts, status.Backfilled, status.Waiting)
	})
	return placed
}
