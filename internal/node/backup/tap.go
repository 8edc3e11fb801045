package backup

import (
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Followed is a node's disk, as a store.Store offers it.
type Followed interface {
	kv.Disk
	Follow(observe func(kv.Batch) (inOrder func()))
	ViewBetweenCommits(inOrder func()) (kv.View, uint64)
	Found() (by kv.Run, commit uint64)
}

// Tap keeps a disk's commits until they are shipped. It never makes one wait: if it is full, it notes which parts have a hole.
type Tap struct {
	disk    Followed
	now     func() time.Time
	running func() time.Duration // which no step of the clock changes
	limit   int
	bytes   atomic.Int64
	large   atomic.Int64 // the bytes of the batches that have room of their own
	filling chan struct{}

	mu     sync.Mutex
	open   taken
	lastAt int64
}

// taken is what was committed between two cuts.
type taken struct {
	commits []commit
	holes   Parts
	raised  raised
	at      int64 // of the cut
}

type commit struct {
	at  int64 // in Unix milliseconds, which never go back within a run
	ops []byte
}

// NewTap must be called before the disk's first commit. It keeps up to so many bytes and one large file, and its Shipper as many again.
func NewTap(disk Followed, limit int) *Tap {
	began := time.Now()
	t := &Tap{disk: disk, now: time.Now, running: func() time.Duration { return time.Since(began) }, limit: limit, filling: make(chan struct{}, 1)}
	disk.Follow(t.observe)
	return t
}

// roomForLarge is beyond the limit, and fits the largest Word file. Every site commits that at once, so to drop it would make a hole at all three.
const roomForLarge = 36 << 20

// observe copies the batch before it takes its place among the commits, so that a large one holds up no other.
func (t *Tap) observe(batch kv.Batch) (inOrder func()) {
	size := 0
	for _, op := range batch {
		size += len(op.Key) + len(op.Value) + 12
	}
	used := &t.bytes
	if size > t.limit/4 && t.large.Load()+int64(size) <= roomForLarge {
		used = &t.large
	} else if int(t.bytes.Load())+size > t.limit {
		return func() { t.drop(batch) }
	}
	ops := make(wire.Writer, 0, size)
	for _, op := range batch {
		addOp(&ops, op)
	}
	return func() { t.keep(ops, used) }
}

func (t *Tap) keep(ops []byte, used *atomic.Int64) {
	const overhead = 64
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open.commits = append(t.open.commits, commit{t.stamp(), ops})
	if used.Add(int64(cap(ops)+overhead)) > int64(t.limit/4) {
		signal(t.filling)
	}
}

func (t *Tap) drop(batch kv.Batch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, op := range batch {
		split(op, func(p Part, _ kv.Op) { t.open.holes[p] = true })
	}
}

// NoteRaising is called just before a later format is turned on. The Tap may be nil.
func (t *Tap) NoteRaising(from wire.Format) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open.raised.At == 0 {
		t.open.raised = raised{from, t.stamp()}
	}
}

// stamp needs the lock.
func (t *Tap) stamp() int64 {
	t.lastAt = max(t.lastAt, t.now().UnixMilli())
	return t.lastAt
}

// dateFrom is called as a run begins or goes on. It forgets any date that the clock has since been set back from.
func (t *Tap) dateFrom(at int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastAt = max(min(t.lastAt, t.now().UnixMilli()), at)
	for i := range t.open.commits {
		t.open.commits[i].at = min(max(t.open.commits[i].at, at), t.lastAt)
	}
}

func (t *Tap) isSetBack() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lastAt > t.now().UnixMilli()+clockSlack
}

// cut takes the commits so far, once they are durable. The view shows the disk just after them, and number is the last one's.
func (t *Tap) cut() (got taken, view kv.View, number uint64) {
	view, number = t.disk.ViewBetweenCommits(func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		got, t.open = t.open, taken{}
		got.at = t.stamp()
		t.bytes.Store(0)
		t.large.Store(0)
	})
	return got, view, number
}

func addOp(w *wire.Writer, op kv.Op) {
	w.Byte(byte(op.Verb))
	w.Bytes(op.Key)
	w.Bytes(op.Value)
}

// eachOp undoes addOp, and splits each op by part.
func eachOp(ops []byte, visit func(Part, kv.Op)) error {
	r := wire.NewReader(ops)
	for len(r.Rest()) > 0 && r.Err() == nil {
		if op := (kv.Op{Verb: kv.Verb(r.Byte()), Key: r.Bytes(), Value: r.Bytes()}); r.Err() == nil {
			split(op, visit)
		}
	}
	return r.Err()
}

// signal wakes whoever waits on a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
