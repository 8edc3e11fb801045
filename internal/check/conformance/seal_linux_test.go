package conformance

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// writers keep adding numbered words to a few documents at every node, and note those that are acknowledged.
type writers struct {
	stop func()

	mu    sync.Mutex
	words map[string][]string // by document
	count map[*lab.Node]int
}

func startWriters(t *testing.T, nodes lab.Group) *writers {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	w := &writers{stop: func() { cancel(); running.Wait() }, words: map[string][]string{}, count: map[*lab.Node]int{}}
	t.Cleanup(w.stop)
	for i := range 4 * len(nodes) {
		n, doc := nodes[i%len(nodes)], fmt.Sprint("d", i%4)
		running.Go(func() {
			for serial := 0; ctx.Err() == nil; serial++ {
				if word := fmt.Sprintf("<%d.%d>", i, serial); tryAppend(n, doc, word, 0).status == 200 {
					w.mu.Lock()
					w.words[doc] = append(w.words[doc], word)
					w.count[n]++
					w.mu.Unlock()
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	return w
}

func (w *writers) awaitMoreAt(t *testing.T, nodes ...*lab.Node) {
	t.Helper()
	for _, n := range nodes {
		count := func() int { w.mu.Lock(); defer w.mu.Unlock(); return w.count[n] }
		before := count()
		eventually(t, fmt.Sprint("edits acknowledged at ", n), func() bool { return count() > before+20 && n.Ready(t.Context()) })
	}
}

// finish stops the writers, and wants each acknowledged word once at every node.
func (w *writers) finish(t *testing.T, nodes ...*lab.Node) {
	t.Helper()
	w.stop()
	for _, n := range nodes {
		for doc, words := range w.words {
			a := retryFor(n, "GET /v1/docs/"+doc+"?fresh=true", "", time.Minute)
			for _, word := range words {
				if times := strings.Count(a.Text, word); times != 1 {
					t.Fatalf("%s has %s %d times in %s: %d %.200s", n, word, times, doc, a.status, a.body)
				}
			}
		}
	}
}

func TestARestartBesideAMissingSiteNeedsOnlyTwo(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	w := startWriters(t, c.Nodes)
	w.awaitMoreAt(t, v, k, n)

	lab.Group{n, v}.Kill()
	must(t, v.Start())
	w.awaitMoreAt(t, v, k)

	survivors := lab.Group{v, k}
	must(t, survivors.Stop())
	must(t, survivors.Start())
	w.awaitMoreAt(t, v, k)

	survivors.Kill()
	must(t, survivors.Start())
	w.awaitMoreAt(t, v, k)
	w.finish(t, v, k)
	must(t, n.Start())
	w.finish(t, n)
}

func TestSurvivorsThatRestartTogetherStillLetPeopleIn(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Secure: true})
	editor, survivors := c.Credential("ann", auth.Editor), c.Nodes[:2]
	c.Nodes[2].Kill()
	must(t, survivors.Stop())
	must(t, survivors.Start())
	c.Want(201, c.Do(survivors[0], editor, "PUT /v1/docs/d", ""))
}

func TestARestartThatNoSealVouchesForWaitsForTheMissingSite(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	appendWords(t, v, "d", "old ")
	must(t, v.Stop())
	must(t, v.SaveDisk("stopped"))
	must(t, v.Start())
	awaitWholeCluster(t, c)
	for i, spoil := range []func() error{
		func() error { return v.RestoreDisk("stopped") }, func() error { return v.RestoreDisk("running") }, v.Wipe, v.PowerOff,
	} {
		must(t, v.SaveDisk("running"))
		k.Kill()
		word := fmt.Sprintf("<%d>", i)
		appendWords(t, v, "d", word)
		lab.Group{v, n}.Kill()
		must(t, spoil())
		must(t, lab.Group{v, k}.Start())
		eventually(t, "a wait for the third site", func() bool { return strings.Contains(strings.Join(statusOf(v).Waiting, " "), "cannot vouch") })
		if a := tryAsk(k, "GET /v1/docs/d?fresh=true", ""); a.status != 503 {
			t.Fatalf("case %d: a fresh read gets %d %s", i, a.status, a.body)
		}
		must(t, n.Start())
		awaitWholeCluster(t, c)
		if a := retryFor(v, "GET /v1/docs/d?fresh=true", "", time.Minute); !strings.Contains(a.Text, word) {
			t.Fatalf("case %d: with the third site back, a fresh read gets %d %s", i, a.status, a.body)
		}
	}
}

// Nothing marks the copies, and the third site has restarted too. Only the seals show that they are old.
func TestTwoCopiesThatTheirSealsShowToBeOldWait(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	appendWords(t, v, "d", "old ")
	n.Kill()
	must(t, v.SaveDisk("old"))
	must(t, k.SaveDisk("old"))
	appendWords(t, v, "d", "ACKNOWLEDGED ")
	lab.Group{v, k}.Kill()
	must(t, k.SaveDisk("last"))
	must(t, lab.Group{v, k}.RestoreDisk("old"))
	waitsUntilTheLastDiskIsBack(t, c)
}

// One site has run on another disk since its copy, and the operator puts the copies back twice.
func TestThreeCopiesThatTheirSealsShowToBeOldWaitForAnOverride(t *testing.T) {
	t.Parallel()
	c, v, _, _ := startFallible(t, lab.Config{})
	appendWords(t, v, "d", "old ")
	for _, n := range c.Nodes {
		must(t, n.SaveDisk("old"))
	}
	must(t, v.Wipe())
	must(t, v.Start())
	awaitWholeCluster(t, c)
	appendWords(t, v, "d", "ACKNOWLEDGED ")
	for range 2 {
		c.Nodes.Kill()
		must(t, c.Nodes.RestoreDisk("old"))
		must(t, c.Nodes.Start())
		eventually(t, "status names the three sites", func() bool {
			return strings.Contains(strings.Join(statusOf(v).Waiting, " "), "kestrel-bay and northmoor and varnholm are on empty or old disks")
		})
		if a := tryAsk(v, "GET /v1/docs/d?fresh=true", ""); a.status != 503 {
			t.Fatalf("a fresh read gets %d %s", a.status, a.body)
		}
	}
	run(t, v, "override", "northmoor", "--url", v.URL, "--yes")
	if a := retryFor(v, "GET /v1/docs/d?fresh=true", "", time.Minute); a.Text != "old " {
		t.Errorf("after the override, a fresh read gets %d %s", a.status, a.body)
	}
}
