// Package drive is a check's clients: it loads a cluster through the public API and records every request and answer.
//
// It judges nothing. It uses plain HTTP rather than the Go client, whose retries would hide attempts from the record.
package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// Writer begins every edit ID, so with security on it must be the name of the credential.
const Writer = "verify"

// Config describes one recorder's part in a check.
type Config struct {
	Nodes      []record.Node
	HTTP       *http.Client // Made by NewHTTP.
	Credential string       // An administrator's, if security is on.
	// Mixed varies the connections: most edits get some that carry nothing else, and over TLS a fifth of all requests use HTTP/2.
	Mixed bool

	Seed      uint64
	Recorder  int // Recorder 0 founds the documents, changes the limit and records how each round ends.
	Recorders int
	Local     bool // See record.Header.

	Docs          int // The first has Size characters and most of the edits; the rest are small, and always read whole.
	Size          int
	Rate          float64 // Edits a second, open loop.
	Clashes       float64 // Pairs of contents under one ID, a second. Each may cost a view change.
	Duration      time.Duration
	Clients       int // The most edits under way at once; without limit if zero.
	Watchers      int
	RangeWatchers int  // Each follows a range, and reads it again after every event.
	Batches       bool // Half of the attempts at edits go in batches.
	Pasters       int  // Clients that each make a very large edit every few seconds.
	Tools         bool // Some clients search, replace by quotation, name versions and list the documents.

	Limit        int64
	Period       time.Duration
	LimitChanges bool
	Patience     time.Duration // How long the cluster may take over each step of founding and closing.
}

// A Driver runs the rounds of one check, each starting from where the last one ended.
type Driver struct {
	Config
	editsOnly, http2 *http.Client
	docs             []*document
	slots            []slots // By node.
	ledgers          map[string]record.Digest
	echoes           []*record.Edit
	rounds           int
}

// document is what the clients of one document share.
type document struct {
	name    string
	words   int    // Its size at the founding, which the clients steer back to.
	text    string // As the last round left it.
	founded string // Its first version.
	length  atomic.Int64
	acked   atomic.Pointer[position]
	watched atomic.Pointer[position]
}

// A position is a version, and an edit that it is known to include, if any.
type position struct {
	version string
	serial  record.Serial
}

const smallDoc = 150

// New returns a driver. Documents are named for the seed, so a cluster can be checked once with each seed.
func New(config Config) (*Driver, error) {
	switch {
	case len(config.Nodes) == 0:
		return nil, errors.New("there are no nodes to check")
	case config.Recorder < 0 || config.Recorder >= config.Recorders || config.Recorders > record.MaxRecorders:
		return nil, fmt.Errorf("recorder %d of %d: count from 0, and use at most %d", config.Recorder, config.Recorders, record.MaxRecorders)
	case config.Rate <= 0 || config.Rate*config.Duration.Seconds() > record.MaxCount/2:
		return nil, fmt.Errorf("a round must have between 1 and %d edits", record.MaxCount/2)
	case config.Docs < 1 || config.Size < smallDoc*record.Width || config.Period < time.Second:
		return nil, fmt.Errorf("a check needs a document of %d characters or more, and days of a second or more", smallDoc*record.Width)
	}
	d := &Driver{Config: config, ledgers: map[string]record.Digest{}}
	if config.Mixed {
		d.editsOnly, d.http2 = another(config.HTTP, false), another(config.HTTP, true)
	}
	for i := range config.Docs {
		doc := &document{name: fmt.Sprintf("verify-%d-%d", config.Seed, i), words: smallDoc}
		if i == 0 {
			doc.words = config.Size / record.Width
		}
		doc.text = record.Spell(record.Founding(doc.words))
		doc.length.Store(int64(doc.words))
		d.docs = append(d.docs, doc)
	}
	for range config.Nodes {
		d.slots = append(d.slots, newSlots())
	}
	return d, nil
}

// A Round is one spell of load, and its record.
type Round struct {
	*Driver
	Number int
	dir    string
	began  time.Time
	main   *record.Writer
	count  atomic.Uint64
	ids    [writers]atomic.Uint64

	batches  batches
	skipped  atomic.Int64
	created  []string
	named    []*record.Naming
	firstDay time.Time
	mu       sync.Mutex
	days     map[string]bool // That acknowledgements named.
	sample   []*record.Edit  // Of the acknowledged edits.
	acks     int
	revoked  []revoked
}

// Begin starts the next round's record in dir, founding the documents if it is the first.
func (d *Driver) Begin(ctx context.Context, dir string) (*Round, error) {
	if d.rounds++; d.rounds > record.MaxRounds {
		return nil, fmt.Errorf("a check has at most %d rounds", record.MaxRounds)
	}
	r := &Round{Driver: d, Number: d.rounds, dir: dir, days: map[string]bool{}}
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	var err error
	if r.main, err = record.Create(dir, d.Recorder, "main"); err != nil {
		return nil, err
	}
	r.began = time.Now()
	r.Write(record.Event{Header: &record.Header{
		Seed: d.Seed, Round: r.Number, Recorder: d.Recorder, Recorders: d.Recorders, Began: r.began, Duration: d.Duration,
		Rate: d.Rate, Nodes: d.Nodes, Limit: d.Limit, Period: d.Period, Local: d.Local, Ledgers: d.ledgers,
	}})
	for _, doc := range d.docs {
		doc.acked.Store(&position{version: doc.founded})
		doc.watched.Store(doc.acked.Load())
		if d.Recorder == 0 {
			r.Write(record.Event{Opening: &record.Opening{Doc: doc.name, Text: doc.text}})
		}
	}
	return r, nil
}

// Now is the time on the round's clock.
func (r *Round) Now() record.Time { return time.Since(r.began) }

// Write adds to the record.
func (r *Round) Write(event record.Event) { r.main.Write(event) }

// Load runs the clients for the round's duration, and returns once every request has ended.
func (r *Round) Load(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	errs := make([]error, r.Watchers+1+r.RangeWatchers)
	for i := range r.Watchers {
		wg.Go(func() { errs[i] = r.watch(running, i) })
	}
	wg.Go(func() { errs[r.Watchers] = r.readLarge(ctx, running) })
	for i := range r.RangeWatchers {
		wg.Go(func() { errs[r.Watchers+1+i] = r.watchRange(running, i) })
	}
	var pasters sync.WaitGroup
	for i := range r.Pasters {
		pasters.Go(func() { r.paste(ctx, i) })
	}
	wg.Go(func() { r.pollPool(ctx, running) })
	wg.Go(func() { r.createDocs(ctx, running) })
	if r.Tools && len(r.docs) > 1 {
		wg.Go(func() { r.nameVersions(ctx, running) })
	}
	if r.LimitChanges && r.Recorder == 0 {
		wg.Go(func() { r.changeLimits(ctx, running) })
	}
	// A slow machine makes its edits late, not fewer.
	var clients errgroup.Group
	if r.Clients > 0 {
		clients.SetLimit(r.Clients)
	}
	for i := range int(r.Rate * r.Duration.Seconds()) {
		if !sleep(ctx, time.Duration(float64(i)/r.Rate*float64(time.Second))-r.Now()) {
			break
		}
		clients.Go(func() error { r.newClient(uint64(i)).work(ctx); return ctx.Err() })
	}
	err := clients.Wait()
	pasters.Wait()
	stop()
	wg.Wait()
	return errors.Join(append(errs, err)...)
}

// Finish completes the record. Recorder 0 first records how the round ended, given when the last fault and edit did.
func (r *Round) Finish(ctx context.Context, quiet record.Time) error {
	if r.Recorder == 0 {
		r.close(ctx, quiet)
	}
	if ctx.Err() == nil {
		r.Write(record.Event{End: &record.End{Skipped: r.skipped.Load()}})
	}
	return errors.Join(r.main.Close(), ctx.Err())
}

// random returns one of the round's streams of choices.
func (r *Round) random(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(r.Seed, uint64(r.Number)<<48|uint64(r.Recorder)<<40|stream))
}

// Streams below these are the clients'.
const (
	readerStream = 1<<32 + iota
	poolStream
	limitStream
	createStream
	closingStream
	watcherStream
	pasterStream = 1 << 33
	rangeStream  = 1 << 37
	namerStream  = 1 << 34
)

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}
