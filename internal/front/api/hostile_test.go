package api

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// These print figures, on real processes with four cores each:
//
//	go test ./internal/front/api -run Hostile -hostile -v
//
// -hostile gives the figures of journal/decisions/api-hostile-readers.md. Off because it measures, and needs a quiet machine; turn it on after a change
// to what bounds a read.
var hostile = flag.Bool("hostile", false, "measure what a hostile reader costs a node")

func startHostile(t *testing.T) *firm {
	if !*hostile {
		t.Skip("a measurement: give -hostile")
	}
	return startFirm(t, lab.Config{Delays: &lab.Delays{}, Env: []string{"GOMAXPROCS=4"}})
}

// fill appends a piece, given as JSON escapes it, so many times. It returns the first and last versions.
func (f *firm) fill(doc, piece string, times int) (empty, full string) {
	empty = f.definitely(f.Nodes[0], f.admin, "PUT /v1/docs/"+doc, "", 201).version()
	full = empty
	for i := range times {
		body := fmt.Sprintf(`{"id":"root:%d","base":%q,"patches":[{"at":0,"insert":"%s"}]}`, i, full, piece)
		full = f.definitely(f.Nodes[0], f.admin, "POST /v1/docs/"+doc+"/edits", body, 200).version()
	}
	return empty, full
}

// outcomes counts answers by status, and keeps the longest wait.
type outcomes struct {
	mu       sync.Mutex
	statuses map[int]int
	longest  time.Duration
}

func (o *outcomes) time(request func() answer) {
	start := time.Now()
	status := request().StatusCode
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.statuses == nil {
		o.statuses = map[int]int{}
	}
	o.statuses[status]++
	o.longest = max(o.longest, time.Since(start))
}

func (o *outcomes) String() string {
	return fmt.Sprintf("%v, longest %v", o.statuses, o.longest.Round(time.Millisecond))
}

// watchMemory describes the first node's resident memory before and during some work.
func (f *firm) watchMemory(work func()) string {
	ctx, cancel := context.WithCancel(f.Context())
	before, _ := f.Nodes[0].Usage()
	peak := before.Resident
	var watching sync.WaitGroup
	watching.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			now, _ := f.Nodes[0].Usage()
			peak = max(peak, now.Resident)
		}
	})
	work()
	cancel()
	watching.Wait()
	return fmt.Sprintf("%d to %d MB", before.Resident>>20, peak>>20)
}

const paragraph = `12.3 The Buyer shall pay the costs within thirty days of each written notice, at the address given.\n`

func TestHostileReads(t *testing.T) {
	dots, headings := strings.Repeat(".", 16_000_000), strings.Repeat(`# \n`, 4_000_000)
	for _, c := range []struct {
		name, piece string
		times       int
		path        string
		atOnce      int
	}{
		{"redline of 128 MB", dots, 8, "redline?from=EMPTY", 1},
		{"redline of 32 MB", dots, 2, "redline?from=EMPTY", 1},
		{"50 redlines of 16 MB", dots, 1, "redline?from=EMPTY", 50},
		{"outline of 96 MB", headings, 8, "outline?limit=1", 1},
		{"outline of 24 MB", headings, 2, "outline?limit=1", 1},
		{"200 searches of 24 MB", headings, 2, "search?q=%23&from=23000000", 200},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := startHostile(t)
			n, mallory, ann := f.Nodes[0], f.as("mallory", auth.Reader, "huge"), f.as("ann", auth.Reader, "*")
			f.fill("contract", strings.Repeat(paragraph, 30_000), 1)
			empty, _ := f.fill("huge", c.piece, c.times)
			time.Sleep(2 * time.Second)
			var attack, searches outcomes
			memory := f.watchMemory(func() {
				ctx, cancel := context.WithCancel(t.Context())
				var attackers, bystander sync.WaitGroup
				bystander.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
						searches.time(func() answer { return f.once(n, ann, "GET /v1/docs/contract/search?q=buyer", "") })
					}
				})
				request := "GET /v1/docs/huge/" + strings.Replace(c.path, "EMPTY", empty, 1)
				for range c.atOnce {
					attackers.Go(func() { attack.time(func() answer { return f.once(n, mallory, request, "") }) })
				}
				attackers.Wait()
				cancel()
				bystander.Wait()
			})
			t.Logf("attack: %v; memory: %s; another reader's searches: %v", &attack, memory, &searches)
		})
	}
}

func TestHostileBodies(t *testing.T) {
	f := startHostile(t)
	n, mallory := f.Nodes[0], f.as("mallory", auth.Reader, "none")
	base, _ := f.fill("contract", "", 0)
	for i := range 241 {
		conn, err := tls.Dial("tcp", n.Listen, f.TLS)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		sent := 20_000
		if i < 128 {
			sent = 300_000
		}
		fmt.Fprintf(conn, "POST /mcp HTTP/1.1\r\nHost: x\r\n%s\r\nContent-Length: %d\r\n\r\n%s", mallory, 1<<20, strings.Repeat(" ", sent))
	}
	time.Sleep(200 * time.Millisecond)
	var pastes outcomes
	for i := range 20 {
		body := fmt.Sprintf(`{"id":"root:%d","base":%q,"patches":[{"at":0,"insert":"%s"}]}`, i, base, strings.Repeat("x", 100_000))
		pastes.time(func() answer { return f.once(n, f.admin, "POST /v1/docs/contract/edits", body) })
	}
	t.Logf("another's pastes of 100 KB: %v", &pastes)
}

func TestHostileListing(t *testing.T) {
	f := startHostile(t)
	n := f.Nodes[0]
	_, version := f.fill("contract", strings.Repeat(paragraph, 30_000), 1)
	for i := range 100 {
		f.definitely(n, f.admin, fmt.Sprint("PUT /v1/docs/contract/versions/v", i), fmt.Sprintf(`{"version":%q}`, version), 200)
	}
	time.Sleep(3 * time.Second)
	if err := n.Restart(); err != nil {
		t.Fatal(err)
	}
	labtest.WaitReady(t, f.Nodes)
	loaded := func() string {
		time.Sleep(time.Second)
		return regexp.MustCompile(`\nquillmesh_documents_in_memory (\d+)`).FindStringSubmatch(f.once(n, f.admin, "GET /metrics", "").body)[1]
	}
	before := loaded()
	var listing outcomes
	memory := f.watchMemory(func() {
		listing.time(func() answer { return f.once(n, f.admin, "GET /v1/docs/contract/versions", "") })
	})
	t.Logf("listing: %v; memory: %s; documents in memory: %s to %s", &listing, memory, before, loaded())
}
