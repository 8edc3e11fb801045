package api

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/clause"
	"quillmesh.dev/quillmesh/internal/node"
)

const (
	// copyRate bounds the bytes a second that are copied and indexed for one document,
	// however many agents search it: four copies a second of the 3 MB contract.
	copyRate = 12 << 20
	copyLife = 5 * time.Second
)

// copies shares indexed copies of whole documents between outlines and searches. A request
// takes the last copy if that is still the newest text, and otherwise waits for the next one.
type copies struct {
	// Work on whole documents is kept to a quarter of the cores. Reading one has turns of its own,
	// because it may wait for another node, and a copy that is already here would meanwhile go stale.
	working, reading turns

	mu    sync.Mutex
	byDoc map[string]*docCopies
}

type docCopies struct {
	last, next *docCopy
	notBefore  time.Time
}

type docCopy struct {
	done  chan struct{}
	read  node.Text
	taken time.Time // when read came, whose staleness counts all the time before
	index *clause.Text
	err   error
}

func newCopies() *copies {
	atOnce := max(1, runtime.GOMAXPROCS(0)/4)
	return &copies{working: make(turns, atOnce), reading: make(turns, atOnce), byDoc: map[string]*docCopies{}}
}

type turns chan struct{}

// take runs work that takes milliseconds of a core or more.
func (ts turns) take(ctx context.Context, work func()) error {
	select {
	case ts <- struct{}{}:
		defer func() { <-ts }()
		work()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// inspect shows look the whole of the text that a read asks for, whatever its range.
func (s *server) inspect(ctx context.Context, read node.Read, look func(*clause.Text)) (state, error) {
	// The empty read does the waiting, and says which version would do.
	read.Range = &node.Range{}
	wanted, err := s.node.Read(ctx, read)
	if err != nil {
		return state{}, err
	}
	found := &docCopy{read: wanted, taken: time.Now()}
	if found.index = s.copies.of(read.Doc, wanted.Version); found.index == nil {
		if read.At != "" {
			return s.inspectOld(ctx, read, look)
		}
		if found, err = s.nextCopy(ctx, read.Doc, wanted.Version); err != nil {
			return state{}, err
		}
	}
	err = s.copies.working.take(ctx, func() { look(found.index) })
	return stateOf(found.read, time.Since(found.taken)), err
}

// inspectOld copies a version for one request alone. It keeps its turn until it has looked, or such copies would pile up.
func (s *server) inspectOld(ctx context.Context, read node.Read, look func(*clause.Text)) (seen state, err error) {
	late := s.copies.reading.take(ctx, func() {
		var old node.Text
		if old, err = s.node.Read(ctx, node.Read{Doc: read.Doc, At: read.At}); err == nil {
			taken := time.Now()
			err = s.copies.working.take(ctx, func() { look(clause.New(old.Text)) })
			seen = stateOf(old, time.Since(taken))
		}
	})
	return seen, cmp.Or(late, err)
}

// excerpt reads, in turn, a version that the node is known to have.
func (s *server) excerpt(ctx context.Context, read node.Read) (text node.Text, err error) {
	if late := s.copies.reading.take(ctx, func() { text, err = s.node.Read(ctx, read) }); late != nil {
		return text, late
	}
	return text, err
}

func (cs *copies) of(doc, version string) *clause.Text {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if d := cs.byDoc[doc]; d != nil && d.last != nil && d.last.read.Version == version {
		return d.last.index
	}
	return nil
}

// nextCopy waits for a copy that is begun after this call, so it holds all that a read here has shown.
func (s *server) nextCopy(ctx context.Context, doc, after string) (*docCopy, error) {
	cs := s.copies
	cs.mu.Lock()
	d := cs.byDoc[doc]
	if d == nil {
		d = new(docCopies)
		cs.byDoc[doc] = d
	}
	if d.next == nil {
		d.next = &docCopy{done: make(chan struct{})}
		time.AfterFunc(time.Until(d.notBefore), func() { s.takeCopy(doc, after, d) })
	}
	next := d.next
	cs.mu.Unlock()

	select {
	case <-next.done:
		return next, next.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *server) takeCopy(doc, after string, d *docCopies) {
	cs := s.copies
	cs.mu.Lock()
	taking := d.next
	d.next = nil
	if d.last != nil {
		pause := time.Duration(len(d.last.read.Text)) * time.Second / copyRate
		d.notBefore = time.Now().Add(min(pause, time.Second))
	}
	cs.mu.Unlock()

	ctx, cancel := context.WithTimeout(s.life, answerWithin)
	defer cancel()
	taking.read, taking.err = s.excerpt(ctx, node.Read{Doc: doc, After: after})
	taking.taken = time.Now()
	taking.index = clause.New(taking.read.Text)

	cs.mu.Lock()
	d.last = taking
	cs.mu.Unlock()
	close(taking.done)
	// The timer holds only the channel, so that a copy that is replaced can be freed.
	done := taking.done
	time.AfterFunc(copyLife, func() { cs.forget(doc, done) })
}

func (cs *copies) forget(doc string, done chan struct{}) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if d := cs.byDoc[doc]; d != nil && d.next == nil && d.last != nil && d.last.done == done {
		delete(cs.byDoc, doc)
	}
}
