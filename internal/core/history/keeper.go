package history

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Tuning holds the times and sizes.
type Tuning struct {
	// Keep says for how long history is kept now. That is for ever if it is nil, or gives zero.
	Keep func() time.Duration

	BlockEdits uint64
	LooseEdits uint64 // the newest, which each job indexes again; fewer than JobEdits
	JobEdits   int
	JobTime    time.Duration // of merging, after which a job ends however few its edits
	FarBehind  uint64        // in edits: an index that lacks more catches up only on a quiet node, or for a query
	ImageAfter time.Duration // of merging, between two images
	IdleAfter  time.Duration // until a replayed text leaves memory
}

// Config is what a Keeper is made with.
type Config struct {
	Tuning  Tuning
	Node    *document.Resources
	Start   job.Starter
	Indexed func() // is told when an index that was asked for in vain is worth asking for again
	// LoggedPayloads names those whose entries are still in the log. An idle shard may keep these for longer than its history.
	LoggedPayloads func() map[chunk.ID]bool
}

// Clock is one reading of the clocks.
type Clock struct {
	Now           mesh.Instant
	Wall          time.Time // every legal hold that was acknowledged by then is applied
	WallConfirmed bool      // both other sites' clocks are at least as late
}

// Keeper keeps the indexes of one shard's documents. It is for one goroutine.
//
// A document is indexed at once when a query needs that. Otherwise it is indexed in the node's spare time, after every few thousand edits,
// so that a query seldom has much to wait for. One that has had few edits, and whose history nobody reads, has no index.
// Each document has one job at a time.
type Keeper struct {
	config Config
	clock  Clock
	opened mesh.Moment
	docs   []*kept // in the order in which they came
	byName map[string]*kept
	ready  bool // there may be a job to start
	// closed is also read by its jobs, which then give up.
	closed atomic.Bool
	// hasSpareTime is set while one of its jobs has the node's spare time.
	hasSpareTime bool

	expiry expiry
}

// kept is a document that has lately been indexed or asked about.
type kept struct {
	name    string
	indexed *document.Version // nil until a job has read the head
	text    *text.Doc         // at its firm point, or nil
	weight  int               // that is counted for the text
	weighed int               // what the text last weighed. It is more than the document does now, if its edits once came faster.
	failure error

	tidyWeight int // as in an indexer

	wanted, behind bool // a query waits for it; it is to be indexed though none does
	farBehind      bool // as its last job found
	damaged        bool // its index is to be made afresh
	busy           bool
	usedAt         mesh.Instant // by a query or a job
	askedAt        mesh.Instant // by a query that had to wait
}

// mostLoad is the load up to which it is indexed in spare time. To catch up from far behind takes minutes, and the memory for
// a flood's versions. That is left for a quiet hour, unless somebody has asked and may come back.
func (d *kept) mostLoad() document.Load {
	if d.farBehind && d.askedAt == 0 {
		return document.Quiet
	}
	return document.Working
}

func NewKeeper(config Config) *Keeper { return &Keeper{config: config, byName: map[string]*kept{}} }

// Close gives back the Keeper's memory and time. Its jobs may never be heard from again.
func (k *Keeper) Close() {
	k.endSpareTime(0)
	for _, d := range k.docs {
		k.weigh(d, 0)
	}
	k.closed.Store(true)
}

func (k *Keeper) get(name string) *kept {
	d := k.byName[name]
	if d == nil {
		d = &kept{name: name}
		k.byName[name], k.docs = d, append(k.docs, d)
	}
	return d
}

// Has reports whether a document's index includes a version. If not, Config.Indexed will say when to ask again.
func (k *Keeper) Has(doc *document.Document, version mesh.Vector) (bool, error) {
	d := k.get(doc.Name())
	d.usedAt = k.clock.Now
	if i := d.indexed; i != nil && i.Includes(version) && doc.Version().Includes(i.Vector) && doc.VersionAt(i.Vector) == *i {
		return true, nil
	}
	err := d.failure
	d.askedAt = k.clock.Now
	d.wanted, d.failure, k.ready = err == nil, nil, true
	return false, err
}

// IsFarFrom reports whether a document's index may need more than one job to include a version. Call Has first.
func (k *Keeper) IsFarFrom(name string, version mesh.Vector) bool {
	var indexed uint64
	if i := k.get(name).indexed; i != nil {
		indexed = i.Sum()
	}
	return version.Sum() > indexed+uint64(k.config.Tuning.JobEdits)
}

// Remake has a document's index made afresh, because one of its rows is damaged.
func (k *Keeper) Remake(name string) {
	d := k.get(name)
	d.damaged, d.wanted, d.usedAt, k.ready = true, true, k.clock.Now, true
}

// Advance starts the jobs that are due. Call it after the turn's requests.
func (k *Keeper) Advance(docs *document.Set, clock Clock, tick bool) {
	k.clock = clock
	if k.opened.IsZero() {
		k.opened = mesh.At(clock.Now)
	}
	if !tick && !k.ready {
		return
	}
	k.ready = false
	for _, name := range docs.TakeGrown() {
		k.get(name).behind = true
	}
	k.docs = slices.DeleteFunc(k.docs, func(d *kept) bool {
		if d.busy || k.advance(docs, d) {
			return false
		}
		k.weigh(d, 0)
		delete(k.byName, d.name)
		return true
	})
	k.expire(docs)
}

// advance reports whether a document is still worth remembering.
func (k *Keeper) advance(docs *document.Set, d *kept) bool {
	now, idleAfter := k.clock.Now, k.config.Tuning.IdleAfter
	idle := now.Sub(d.usedAt) >= idleAfter
	d.wanted = d.wanted && !idle
	unloading := idle && d.text != nil && !d.behind
	due := unloading || d.behind && !k.tooEarlyFor(d)
	if d.wanted || due && k.config.Node.Spare.Available(d.mostLoad(), now) {
		k.index(docs, d, unloading)
	}
	awaited := now.Sub(d.askedAt) < idleAfter/6 // A client that gave up waiting will be back.
	overdue := now.Sub(d.usedAt) >= 2*idleAfter // There has been no spare time to unload it.
	inTheWay := !k.config.Node.RoomToReplay(d.weight, d.weight, false) || !d.wanted && k.config.Node.ReplayRoomIsAwaited(now)
	if d.text != nil && (overdue || !awaited && inTheWay) {
		d.text = nil
		k.weigh(d, 0)
	}
	return !idle || d.busy || d.behind || d.text != nil
}

// tooEarlyFor reports whether a job would have to replay seconds of edits to make its text,
// while a replica that has just started or moved needs the processors itself.
func (k *Keeper) tooEarlyFor(d *kept) bool {
	return d.text == nil && k.clock.Now.Since(k.opened) < k.config.Tuning.IdleAfter/4
}

func (k *Keeper) weigh(d *kept, weight int) {
	if !k.closed.Load() {
		k.config.Node.CountReplay(weight-d.weight, k.clock.Now)
		d.weight = weight
	}
}

// begin gives a job a document's past and the memory to replay it, or returns nil if it must wait for either.
func (k *Keeper) begin(docs *document.Set, d *kept) *document.Past {
	doc := docs.Get(d.name)
	if doc == nil {
		d.wanted, d.behind = false, false
		return nil
	}
	weight := max(d.weighed, doc.Weight()) + min(doc.Weight(), 2*jobBytes)
	room := k.config.Node.RoomToReplay(d.weight, weight, d.wanted)
	if !room && d.wanted {
		k.config.Node.AwaitReplayRoom(k.clock.Now)
	}
	if !room || !k.config.Node.HasDiskForCopy(doc.Weight()) {
		return nil
	}
	past := docs.Past(doc)
	if past != nil {
		past.Stopped = k.stopped
		d.busy = true
		k.weigh(d, weight)
	}
	return past
}

var errClosed = errors.New("the replica has stopped")

func (k *Keeper) stopped() error {
	if k.closed.Load() {
		return errClosed
	}
	return nil
}

// end takes back a document from its job. The text may be nil.
func (k *Keeper) end(d *kept, t *text.Doc) {
	d.busy, d.text, d.usedAt, k.ready = false, t, k.clock.Now, true
	if t == nil {
		k.weigh(d, 0)
	} else {
		d.weighed = t.Weight()
		k.weigh(d, d.weighed)
	}
}

// index starts a job. If there is no memory for one that nobody waits for, the document's next few thousand edits will bring it up again.
func (k *Keeper) index(docs *document.Set, d *kept, unloading bool) {
	d.behind = false
	past := k.begin(docs, d)
	if past == nil {
		return
	}
	stopwatch := k.config.Node.Stopwatch
	x := &indexer{past: past, tuning: k.config.Tuning, stopwatch: stopwatch, text: d.text, tidyWeight: d.tidyWeight, unloading: unloading}
	x.mayCatchUp = d.wanted || d.farBehind
	if d.damaged {
		x.afresh, d.damaged, d.indexed = true, false, nil
	}
	d.text = nil
	inSpareTime := !d.wanted
	if inSpareTime {
		k.config.Node.Spare.Begin()
		k.hasSpareTime = true
	}
	k.config.Start(job.Compute, func() job.Result {
		began := stopwatch()
		err := document.Contain(x.run)
		took := stopwatch() - began
		return job.Result{Then: func() {
			if inSpareTime {
				k.endSpareTime(took)
			}
			k.finish(d, x, err)
		}}
	})
}

func (k *Keeper) endSpareTime(took time.Duration) {
	if k.hasSpareTime {
		k.config.Node.Spare.End(took, k.clock.Now)
		k.hasSpareTime = false
	}
}

// finish leaves it to the replica's own reads and writes to find that a disk has failed. An index can do it no harm.
func (k *Keeper) finish(d *kept, x *indexer, err error) {
	if err == nil {
		d.indexed = new(x.head.version) // A pointer into x would keep all the job's memory.
		d.behind = d.behind || !x.head.version.Includes(x.past.Version)
		d.tidyWeight, d.farBehind = x.tidyWeight, x.isFarBehind()
		k.end(d, x.text)
	} else {
		d.indexed = nil
		k.end(d, nil)
	}
	if d.wanted && !errors.Is(err, errAhead) {
		d.failure = err
		k.config.Indexed()
	}
	d.wanted = d.damaged
}
