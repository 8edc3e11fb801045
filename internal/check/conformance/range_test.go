package conformance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// clientOf tries the nodes in the order given.
func clientOf(t *testing.T, c *lab.Cluster, nodes lab.Group, transport http.RoundTripper) *client.Client {
	config := client.Config{URLs: nodes.URLs(), CA: c.CA, Credential: c.Credential("root", auth.Administrator), Patience: 2 * time.Second}
	if transport != nil {
		config.HTTP = &http.Client{Transport: transport}
	}
	made, err := client.New(config)
	must(t, err)
	t.Cleanup(made.Close)
	return made
}

// rangeCopy is a watcher's copy of a range.
type rangeCopy struct {
	version string
	from    int
	text    string
}

func (r *rangeCopy) apply(t *testing.T, event client.Event) {
	r.version, r.from = event.Version, event.From
	if event.Kind == client.Reset {
		r.text = event.Text
	}
	for _, edit := range event.Edits {
		var fits bool
		if r.text, fits = client.Apply(r.text, edit.Patches); !fits {
			t.Errorf("%+v does not fit the range", edit)
		}
	}
}

func TestTheEndsOfARangeMoveWithTheText(t *testing.T) {
	c, _, _ := start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	writer := clientOf(t, c, c.Nodes, nil)
	version, err := writer.Create(ctx, "d")
	must(t, err)
	write := func(p client.Patch) {
		ack, err := writer.Edit(ctx, "d", client.Edit{Base: version, Patches: []client.Patch{p}})
		must(t, err)
		version = ack.Version
	}
	write(client.Patch{Insert: "ab😀defghij"})
	first := client.RangeOptions{Range: client.Range{From: 3, To: 7}, At: version, Every: time.Millisecond}
	watchAt := func(n *lab.Node) func() rangeCopy {
		events := make(chan client.Event, 1000)
		go func() {
			for event := range clientOf(t, c, lab.Group{n}, nil).WatchRange(ctx, "d", first) {
				events <- event
			}
			close(events)
		}()
		var got rangeCopy
		return func() rangeCopy {
			for got.version != version && ctx.Err() == nil {
				got.apply(t, <-events)
			}
			return got
		}
	}
	live := []func() rangeCopy{watchAt(c.Nodes[0]), watchAt(c.Nodes[1])} // One of them does not host the document.
	for _, row := range []struct {
		patch client.Patch
		from  int
		text  string
	}{
		{client.Patch{Insert: "."}, 4, "defg"},
		{client.Patch{At: 4, Insert: "<"}, 4, "<defg"},
		{client.Patch{At: 9, Insert: ">"}, 4, "<defg>"},
		{client.Patch{At: 2, Delete: 4}, 2, "efg>"},
		{client.Patch{At: 2, Insert: "é"}, 2, "éefg>"},
		{client.Patch{At: 1, Delete: 1, Insert: "AA"}, 3, "éefg>"},
		{client.Patch{At: 6, Delete: 3}, 3, "éef"},
		{client.Patch{At: 2, Delete: 5}, 2, ""},
		{client.Patch{At: 2, Insert: "new"}, 2, "new"},
	} {
		write(row.patch)
		for i, reach := range append(live, watchAt(c.Nodes[3])) {
			if got := reach(); got.from != row.from || got.text != row.text {
				t.Fatalf("after %+v, watcher %d has %+v, not %q from %d", row.patch, i, got, row.text, row.from)
			}
		}
	}
	want(t, c.Nodes[0], "GET /v1/docs/d/watch?to=1&at="+version+"A", "", "400 bad_request")
	want(t, c.Nodes[0], "GET /v1/docs/other/watch?to=1", "", "404 no_such_document")
}

// counting counts the requests that carry batches.
type counting struct {
	http.RoundTripper
	batches *atomic.Int64
}

func (c counting) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/edits" {
		c.batches.Add(1)
	}
	return c.RoundTripper.RoundTrip(r)
}

// Each edit inserts a word of its own, and deletes only dots. So the text must end with every word once.
func TestBatchesAndRangesWhileNodesFail(t *testing.T) {
	c, _, _ := start(t, lab.Config{Nodes: 2, Secure: true, Delays: new(lab.Triangle(5*time.Millisecond, 10*time.Millisecond, 15*time.Millisecond))})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	from := func(i int) lab.Group { return slices.Concat(c.Nodes[i%6:], c.Nodes[:i%6]) }
	const dots = 20_000
	docs, bases, steady := []string{"d", "e", "f"}, map[string]string{}, clientOf(t, c, from(4), nil)
	for _, doc := range docs {
		version, err := steady.Create(ctx, doc)
		must(t, err)
		ack, err := steady.Edit(ctx, doc, client.Edit{Base: version, Patches: []client.Patch{{Insert: strings.Repeat(".", dots)}}})
		must(t, err)
		bases[doc] = ack.Version
	}

	var watchers, writers sync.WaitGroup
	var final atomic.Pointer[string]
	var resets, batches, acknowledged atomic.Int64
	for i := range 12 {
		options := client.RangeOptions{Range: client.Range{From: 1500 * i, To: 1500*i + 300}, At: bases["d"]}
		watcher := clientOf(t, c, from(i), nil)
		watchers.Go(func() {
			var got rangeCopy
			for event, err := range watcher.WatchRange(ctx, "d", options) {
				got.apply(t, event)
				read, readErr := steady.Read(ctx, "d", client.ReadOptions{At: got.version, Range: &client.Range{From: got.from, To: got.from + len(got.text)}})
				if err != nil || readErr != nil || read.Text != got.text {
					t.Errorf("watcher %d has %+v, but a read gives %q: %v, %v", i, got, read.Text, err, readErr)
					return
				}
				if event.Kind == client.Reset {
					resets.Add(1)
				}
				if last := final.Load(); last != nil && *last == got.version {
					return
				}
			}
		})
	}

	writing, stop := context.WithCancel(ctx)
	for i := range 3 {
		writer := clientOf(t, c, from(i), counting{&http.Transport{TLSClientConfig: c.TLS}, &batches})
		writers.Go(func() {
			for round := 0; writing.Err() == nil; round++ {
				var burst sync.WaitGroup
				for k := range 40 {
					burst.Go(func() {
						doc := docs[k%len(docs)]
						patch := client.Patch{At: rand.IntN(dots - 10), Delete: rand.IntN(10), Insert: fmt.Sprintf("<%d %d %d>", i, round, k)}
						if _, err := writer.Edit(ctx, doc, client.Edit{Base: bases[doc], Tokens: 1, Patches: []client.Patch{patch}}); err != nil {
							t.Error(err)
						}
						acknowledged.Add(1)
					})
				}
				burst.Wait()
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	progress := func() {
		before := acknowledged.Load()
		eventually(t, "more edits", func() bool { return acknowledged.Load() > before+600 })
	}
	progress()
	c.Nodes[0].Kill()
	progress()
	c.Isolate(c.Site(lab.Varnholm), lab.Silent)
	progress()
	c.Heal()
	must(t, c.Nodes[0].Wipe())
	must(t, c.Nodes[0].Start())
	must(t, c.Nodes[0].WaitReady(ctx))
	progress()
	stop()
	writers.Wait()

	words := map[string]bool{}
	for _, doc := range docs {
		read, err := steady.Read(ctx, doc, client.ReadOptions{Fresh: true})
		must(t, err)
		for _, word := range strings.Split(strings.ReplaceAll(read.Text, ".", ""), "<")[1:] {
			if words[word] {
				t.Errorf("%s was applied twice", word)
			}
			words[word] = true
		}
		final.CompareAndSwap(nil, &read.Version)
	}
	watchers.Wait()
	eventually(t, "each edit charged once", func() bool {
		pool, err := steady.Pool(ctx, "")
		return err == nil && pool.Spent == acknowledged.Load()
	})
	if int64(len(words)) != acknowledged.Load() || batches.Load() == 0 || resets.Load() <= 12 {
		t.Errorf("%d of %d edits are in the texts, after %d batches and %d resets", len(words), acknowledged.Load(), batches.Load(), resets.Load())
	}
}
