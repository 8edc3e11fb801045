package following

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Run these with: go test ./internal/check/following -run '^$' -bench . -benchtime 1x -timeout 0
var (
	benchDocs      = flag.Int("docs", 200_000, "that an old cursor catches up on")
	benchFollowers = flag.Int("followers", 30_000, "ten for each matter")
	benchRate      = flag.Int("rate", 2000, "edits a second, while they follow")
)

func connect(b *testing.B, c *lab.Cluster, node int, name string, role auth.Role, shared *http.Client) *client.Client {
	connected, err := client.New(client.Config{URLs: c.Nodes[node%3 : node%3+1].URLs(), Credential: c.Credential(name, role), CA: c.CA, HTTP: shared})
	if err != nil {
		b.Fatal(err)
	}
	return connected
}

func inParallel(b *testing.B, count, atOnce int, do func(i int) error) {
	var work errgroup.Group
	work.SetLimit(atOnce)
	for i := range count {
		work.Go(func() error { return do(i) })
	}
	if err := work.Wait(); err != nil {
		b.Fatal(err)
	}
}

func editors(b *testing.B, c *lab.Cluster) (all []*client.Client) {
	for i := range 30 {
		all = append(all, connect(b, c, i, fmt.Sprint("editor", i), auth.Editor, nil))
	}
	return all
}

var oneWord = []client.Patch{{Insert: "word "}}

// Each document is created at one site and edited at another. The nodes then restart, so that their caches are empty.
func BenchmarkAnOldCursorCatchesUp(b *testing.B) {
	c := labtest.Start(b, lab.Config{Secure: true, Delays: &lab.Delays{}})
	ctx, writers, reader := b.Context(), editors(b, c), connect(b, c, 0, "reader", auth.Reader, nil)
	start, err := reader.Events(ctx, client.EventOptions{})
	if err != nil {
		b.Fatal(err)
	}
	inParallel(b, *benchDocs, 600, func(i int) error {
		doc := fmt.Sprintf("m%d.doc-%d", i%1000, i)
		base, err := writers[i%30].Create(ctx, doc)
		if err == nil {
			_, err = writers[(i+1)%30].Edit(ctx, doc, client.Edit{Base: base, Patches: oneWord})
		}
		return err
	})
	if err := c.Nodes.Restart(); err != nil {
		b.Fatal(err)
	}
	labtest.WaitReady(b, c.Nodes)
	for name, options := range map[string]client.EventOptions{"events/s": {}, "passed/s-one-matter": {Matter: "m7"}, "passed/s-to-me": {ToMe: true}} {
		told, began := map[string]bool{}, time.Now()
		options.After, options.Limit = start.Next, 1000
		for page := (client.EventPage{More: true}); page.More; options.After = page.Next {
			if page, err = reader.Events(ctx, options); err != nil {
				b.Fatal(err)
			}
			for _, e := range page.Events {
				told[e.Kind+e.Doc] = true
			}
		}
		if options.Matter == "" && !options.ToMe && len(told) != 2**benchDocs {
			b.Errorf("%d documents gave %d events", *benchDocs, len(told))
		}
		b.ReportMetric(float64(2**benchDocs)/time.Since(began).Seconds(), name)
	}
}

// Each follower has its own credential, on the standard links. Two share a connection, so that one process has enough descriptors.
// An event's delay runs from when its edit was due to be sent.
func BenchmarkManyFollowers(b *testing.B) {
	const lasts = 20 * time.Second
	c := labtest.Start(b, lab.Config{Secure: true, Memory: 8 << 30})
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	writers, matters, edits := editors(b, c), *benchFollowers/10, *benchRate*int(lasts.Seconds())
	docs := 4 * matters
	nameOf := func(doc int) string { return fmt.Sprintf("m%d.doc-%d", doc%matters, doc) }
	bases := make([]string, docs)
	inParallel(b, docs, 1000, func(i int) (err error) {
		bases[i], err = writers[i%30].Create(ctx, nameOf(i))
		return err
	})

	var (
		began     atomic.Pointer[time.Time]
		mu        sync.Mutex
		delays    []time.Duration
		connected atomic.Int64
	)
	dueAt := func(edit int) time.Time { return began.Load().Add(lasts * time.Duration(edit) / time.Duration(edits)) }
	follow := func(follower *client.Client, matter int, isUp func()) {
		seen, statuses := map[string]int{}, 0
		for e, err := range follower.Follow(ctx, client.EventOptions{Matter: fmt.Sprint("m", matter), Kinds: []string{"changed"}}) {
			if statuses++; statuses == 2 && err == nil { // The first comes before the stream.
				connected.Add(1)
				isUp()
			}
			var doc int
			for fmt.Sscanf(e.Doc, "m%d.doc-%d", new(int), &doc); seen[e.Doc] < editsIn(e.Version); seen[e.Doc]++ {
				mu.Lock()
				delays = append(delays, time.Since(dueAt(seen[e.Doc]*docs+doc)))
				mu.Unlock()
			}
		}
		isUp()
	}
	connecting := time.Now()
	inParallel(b, *benchFollowers/2, 500, func(pair int) error {
		shared := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.TLS.RootCAs}, ForceAttemptHTTP2: true}}
		for i := 2 * pair; i < 2*pair+2; i++ {
			up := make(chan struct{})
			go follow(connect(b, c, pair, fmt.Sprint("lawyer", i), auth.Reader, shared), i%matters, sync.OnceFunc(func() { close(up) }))
			<-up
		}
		return nil
	})
	b.ReportMetric(time.Since(connecting).Seconds(), "s-to-connect")
	if int(connected.Load()) != *benchFollowers {
		b.Fatalf("only %d followers have connected", connected.Load())
	}

	before, _ := c.Nodes[0].Usage()
	began.Store(new(time.Now()))
	inParallel(b, edits, edits, func(i int) error {
		time.Sleep(time.Until(dueAt(i)))
		_, err := writers[i%docs%30].Edit(ctx, nameOf(i%docs), client.Edit{Base: bases[i%docs], Patches: oneWord})
		return err
	})
	after, _ := c.Nodes[0].Usage()
	time.Sleep(3 * time.Second)
	mu.Lock()
	defer mu.Unlock()
	if len(delays) != 10*edits {
		b.Fatalf("%d edits were to reach ten followers each, and made %d deliveries", edits, len(delays))
	}
	slices.Sort(delays)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(float64(delays[int(share*float64(len(delays)-1))].Milliseconds()), name)
	}
	b.ReportMetric((after.CPU-before.CPU).Seconds()/lasts.Seconds(), "cores/node")
	b.ReportMetric(float64(after.Resident>>20), "MB/node")
}

// Streams without a filter, all at the node that takes the edits. Their bytes are counted, and not parsed.
func BenchmarkEditsBesideUnfilteredFollowers(b *testing.B) {
	const lasts, docs = 10 * time.Second, 1000
	c := labtest.Start(b, lab.Config{Secure: true, Delays: &lab.Delays{}})
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	writer, bases, edits := connect(b, c, 0, "editor", auth.Editor, nil), make([]string, docs), *benchRate*int(lasts.Seconds())
	inParallel(b, docs, 50, func(i int) (err error) {
		bases[i], err = writer.Create(ctx, fmt.Sprint("m.doc-", i))
		return err
	})
	var told lineCounter
	streams := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS}}
	inParallel(b, *benchFollowers, 20, func(i int) error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.Nodes[0].URL+"/v1/events", nil)
		request.Header = http.Header{"Accept": {"text/event-stream"}, "Authorization": {"Bearer " + c.Credential(fmt.Sprint("lawyer", i), auth.Reader)}}
		response, err := streams.Do(request)
		if err == nil {
			go io.Copy(&told, response.Body)
		}
		return err
	})
	before, _ := c.Nodes[0].Usage()
	began, delays := time.Now(), make([]time.Duration, edits)
	inParallel(b, edits, edits, func(i int) error {
		due := began.Add(lasts * time.Duration(i) / time.Duration(edits))
		time.Sleep(time.Until(due))
		_, err := writer.Edit(ctx, fmt.Sprint("m.doc-", i%docs), client.Edit{Base: bases[i%docs], Patches: oneWord})
		delays[i] = time.Since(due)
		return err
	})
	after, _ := c.Nodes[0].Usage()
	slices.Sort(delays)
	b.ReportMetric(float64(delays[edits/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(delays[edits*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(told.Load()/3)/time.Since(began).Seconds(), "events/s")
	b.ReportMetric((after.CPU-before.CPU).Seconds()/time.Since(began).Seconds(), "cores/node")
}

type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(data []byte) (int, error) {
	c.Add(int64(bytes.Count(data, []byte("\n"))))
	return len(data), nil
}
