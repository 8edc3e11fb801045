// Package audit keeps, at every node, the log of who did what at any site.
//
// Each process writes its own stream of numbered records, under a random ID, so a node that comes back on an old
// or empty disk never uses a number twice, and nodes need no agreement. A node offers its new records to the others,
// and regularly asks one of them for whatever it lacks of any stream. Records are never changed or removed.
package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Record is one line of the log. It never holds text of a document.
type Record struct {
	Time       time.Time   `json:"time"`
	Who        string      `json:"who"`
	Action     string      `json:"action"`
	Doc        string      `json:"doc" jsonschema:"empty if the act was not about one document"`
	Site       string      `json:"site"`
	From       string      `json:"from,omitempty" jsonschema:"the client's address, as the node saw it"`
	Detail     string      `json:"detail,omitempty"`
	Count      int         `json:"count,omitempty" jsonschema:"this record stands for so many, which came too fast to be kept one by one"`
	Credential *Credential `json:"credential,omitempty" jsonschema:"that was issued, or used for the first time"`
}

// Credential describes one that was issued. It cannot be used in its place.
type Credential struct {
	ID       string    `json:"id"`
	Name     string    `json:"name"`
	RealName string    `json:"real_name,omitempty"`
	Role     string    `json:"role"`
	Docs     []string  `json:"docs,omitempty"`
	Reads    []string  `json:"reads,omitempty" jsonschema:"more documents, which it may only read"`
	Groups   []string  `json:"groups,omitempty"`
	SignOn   bool      `json:"sign_on,omitempty" jsonschema:"issued by a node, through single sign-on"`
	Issued   time.Time `json:"issued"`
	Expires  time.Time `json:"expires"`
	After    time.Time `json:"after,omitzero" jsonschema:"the revocation of its name that it was made to follow"`
	Follows  bool      `json:"follows,omitempty" jsonschema:"its after, and not its date, decides which revocations of its name end it"`
}

// Latest is a time from which on every revocation of the name covers the credential, whatever the clocks said.
func (c Credential) Latest() time.Time {
	if follows := c.After.Add(time.Millisecond); follows.After(c.Issued) {
		return follows
	}
	return c.Issued
}

// Two actions have bounds of their own.
const (
	Opened  = "open"
	Refused = "refused"
)

const (
	// gatherFor spaces out the writes of records that nobody waits for.
	gatherFor = 100 * time.Millisecond
	askEvery  = 500 * time.Millisecond
	// maxUnsaved bounds what waits for a disk that is slow or full. Refusals, which anyone can cause, have as many places of their own.
	maxUnsaved = 4096
)

// Config connects a log to its node. Send must not block, and may lose a message.
type Config struct {
	Site string
	Disk kv.Disk
	Send func(to string, message []byte)
	// Peers lists the other nodes that answer.
	Peers func() []Peer
	// HasRoom reports whether the disk has so many bytes free, above its reserve. It must not block.
	HasRoom func(bytes int64) bool
}

// Peer is another node.
type Peer struct {
	Name, Site string
	// Failing says that its disk is full or hangs. It is still asked, but not waited for, since it may answer only probes.
	Failing bool
}

// Log is one node's copy. It is safe for concurrent use.
type Log struct {
	config     Config
	stream     uint64
	added      chan struct{}
	flushes    chan chan struct{}
	inbox      chan received
	caughtUp   chan struct{} // closed once another site, and every node that answers, has sent all that it has
	mayLack    atomic.Bool
	hasRefused atomic.Bool // the disk has, some records of other nodes, and none has been asked for all that it has since

	deposits   sync.Map       // that this node waits for: each ID's channel
	depositing errgroup.Group // other nodes' records

	mu       sync.Mutex
	limiter  *limiter
	unsaved  []Record
	refusals int // among the unsaved
	saved    int // of this process's records

	// Only Run uses these.
	store          *store
	drained        peerSet // those that have sent all that they have, since they were last away
	asks           int
	heardEverySite bool // each has sent all that it has, at some time
}

// Open reads how far each stream goes on this disk. Call Run next.
func Open(config Config) (*Log, error) {
	s, err := openStore(config.Disk)
	if err != nil {
		return nil, err
	}
	l := &Log{
		config: config, stream: rand.Uint64() | 1, store: s, limiter: newLimiter(config.HasRoom),
		added: make(chan struct{}, 1), flushes: make(chan chan struct{}), inbox: make(chan received, 32), caughtUp: make(chan struct{}),
	}
	l.depositing.SetLimit(maxDeposits)
	return l, nil
}

// Add gives a record its time and site, and has it saved soon. It never waits for a disk or another node.
func (l *Log) Add(r Record) { _ = l.add(r) }

// add fails if the record was left out for want of room, in memory or in its name's part of the disk.
func (l *Log) add(r Record) error {
	r.Time, r.Site = time.Now().UTC(), cmp.Or(r.Site, l.config.Site)
	l.mu.Lock()
	defer l.mu.Unlock()
	room := l.hasRoomFor(r)
	if !l.limiter.admit(r, room) {
		if l.limiter.tooHeavy(r) {
			return errHeavy
		} else if !room {
			return errUnsaved
		}
		return nil
	}
	if l.unsaved = append(l.unsaved, r); r.isOneRefusal() {
		l.refusals++
	}
	select {
	case l.added <- struct{}{}:
	default:
	}
	return nil
}

func (r Record) isOneRefusal() bool { return r.Action == Refused && r.Count == 0 }

// hasRoomFor needs the lock.
func (l *Log) hasRoomFor(r Record) bool {
	if r.isOneRefusal() {
		return l.refusals < maxUnsaved
	}
	return len(l.unsaved)-l.refusals < maxUnsaved
}

var errUnsaved = problem.New(problem.Overloaded, "this node's disk does not take the audit log's records, so nothing was done: try another site, and tell the operator")

var errHeavy = problem.New(problem.Overloaded, "this name's records in the audit log have taken their part of this node's disk, so nothing was done: "+
	"ask the operator for more room, or for a credential in another name")

// Save is Add, and waits until the record, or the earlier opening that stands for it, is on this node's disk and has been sent
// to the others. Patience counts from when that was added, so a disk that hangs does not delay every read of a document.
func (l *Log) Save(r Record, patience time.Duration) error {
	_, err := l.saveWithin(r, patience)
	return err
}

// saveWithin also gives the number of a record that still waits for the disk, and one that is never reached if it was left out.
func (l *Log) saveWithin(r Record, patience time.Duration) (number int, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if since, full := l.fullSince(r); full {
		l.flushUntil(ctx, since.Add(patience))
	}
	if err := l.add(r); err != nil {
		return math.MaxInt, err
	}
	number, added, waits := l.findUnsaved(r)
	if !waits {
		return 0, nil
	}
	if l.flushUntil(ctx, added.Add(patience)); !l.hasSaved(number) {
		return number, errUnsaved
	}
	return number, nil
}

func (l *Log) hasSaved(number int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return number < l.saved
}

// fullSince reports whether there is no room for r, and when the last record was let in.
func (l *Log) fullSince(r Record) (since time.Time, full bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasRoomFor(r) {
		return time.Time{}, false
	}
	return l.unsaved[len(l.unsaved)-1].Time, true
}

func (l *Log) flushUntil(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	l.Flush(ctx)
}

// findUnsaved finds the last record like r that waits for the disk.
func (l *Log) findUnsaved(r Record) (number int, added time.Time, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, u := range slices.Backward(l.unsaved) {
		if u.Who == r.Who && u.Action == r.Action && u.Doc == r.Doc {
			return l.saved + i, u.Time, true
		}
	}
	return 0, time.Time{}, false
}

// Flush waits until what was added has been written to this node's disk and sent to the others, or ctx ends.
func (l *Log) Flush(ctx context.Context) {
	done := make(chan struct{})
	select {
	case l.flushes <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// Run saves records and exchanges them with the other nodes, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	asking, summing := time.Tick(askEvery), time.Tick(summariseEvery)
	var gathered <-chan time.Time
	for {
		select {
		case <-l.added:
			if gathered == nil {
				gathered = time.After(gatherFor)
			}
		case <-gathered:
			gathered = nil
			l.save()
		case done := <-l.flushes:
			l.save()
			close(done)
		case m := <-l.inbox:
			l.hear(m)
		case <-asking:
			l.askNext()
		case <-summing:
			l.summarise(false)
		case <-ctx.Done():
			l.summarise(true)
			return
		}
	}
}

func (l *Log) summarise(last bool) {
	l.mu.Lock()
	if len(l.unsaved)-l.refusals <= maxUnsaved {
		l.unsaved = append(l.unsaved, l.limiter.summaries(time.Now().UTC(), l.config.Site, last)...)
	}
	l.mu.Unlock()
	l.save()
}

// save keeps the records if the disk fails. They are tried again with the next record or summary, under the same numbers.
func (l *Log) save() {
	l.mu.Lock()
	records := l.unsaved
	l.mu.Unlock()
	if len(records) == 0 {
		return
	}
	run := &Message_Run{Stream: l.stream, First: l.store.head(l.stream)}
	for _, r := range records {
		encoded, _ := json.Marshal(r)
		run.Records = append(run.Records, encoded)
	}
	if err := l.store.append(run); err != nil {
		slog.Error("cannot save the audit log", "error", err, "waiting", len(records))
		return
	}
	l.mu.Lock()
	for i, r := range records {
		l.limiter.taken.Add(r.Who, int64(len(run.Records[i])+keyBytes))
		if r.isOneRefusal() {
			l.refusals--
		}
	}
	l.unsaved, l.saved = append([]Record(nil), l.unsaved[len(records):]...), l.saved+len(records)
	l.mu.Unlock()
	l.offer(run)
}
