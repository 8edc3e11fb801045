package api

import (
	"context"
	"runtime"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/clause"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// copyRate bounds the bytes a second that are copied and indexed for one document,
	// however many agents search it: four copies a second of the 3 MB contract.
	copyRate = 12 << 20
	copyLife = 5 * time.Second
	// maxInspected is in code points: ten times the 3 MB contract.
	maxInspected = 32 << 20
)

// copies shares indexed copies of whole documents between outlines and searches. A request
// takes the last copy if that is still the newest text, and otherwise waits for the next one.
type copies struct {
	// Work on whole documents is kept to a quarter of the cores. Reading one has turns of its own,
	// because it may wait for another node, and a copy that is already here would meanwhile go stale.
	working, reading *turns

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
	return &copies{working: newTurns(atOnce), reading: newTurns(atOnce), byDoc: map[string]*docCopies{}}
}

// checkInspectable refuses a text that would take too long, or too much memory, to copy and go through.
func checkInspectable(length int) error {
	if length > maxInspected {
		return problem.New(problem.TooLarge, "an outline, a search or a redline takes a text of up to %d characters, and this has %d: read it in ranges", maxInspected, length)
	}
	return nil
}

// inspect shows look the whole of the text that a read asks for, whatever its range.
func (s *server) inspect(ctx context.Context, who caller, read node.Read, look func(*clause.Text)) (state, error) {
	// The empty read does the waiting, and says which version would do.
	read.Range = &node.Range{}
	wanted, err := s.node.Read(ctx, read)
	if err == nil {
		err = checkInspectable(wanted.Length)
	}
	if err != nil {
		return state{}, err
	}
	found := &docCopy{read: wanted, taken: time.Now(), index: s.copies.of(read.Doc, wanted.Version)}
	if found.index == nil {
		if read.At != "" {
			return s.inspectOld(ctx, who, read, look)
		}
		if found, err = s.nextCopy(ctx, who, read.Doc, wanted.Version); err != nil {
			return state{}, err
		}
	}
	return s.lookAt(ctx, who, found, look)
}

func (s *server) lookAt(ctx context.Context, who caller, found *docCopy, look func(*clause.Text)) (state, error) {
	err := s.copies.working.take(ctx, who, func() error {
		look(found.index)
		return nil
	})
	return stateOf(found.read, time.Since(found.taken)), err
}

// inspectOld copies a version for one request alone. It keeps its turn until it has looked, or such copies would pile up.
func (s *server) inspectOld(ctx context.Context, who caller, read node.Read, look func(*clause.Text)) (seen state, err error) {
	err = s.copies.reading.take(ctx, who, func() error {
		old, err := s.node.Read(ctx, node.Read{Doc: read.Doc, At: read.At})
		if err != nil {
			return err
		}
		seen, err = s.lookAt(ctx, who, &docCopy{read: old, taken: time.Now(), index: clause.New(old.Text)}, look)
		return err
	})
	return seen, err
}

// excerpt reads, in turn, a version that the node is known to have.
func (s *server) excerpt(ctx context.Context, who caller, read node.Read) (text node.Text, err error) {
	err = s.copies.reading.take(ctx, who, func() (err error) {
		text, err = s.node.Read(ctx, read)
		return err
	})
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
func (s *server) nextCopy(ctx context.Context, who caller, doc, after string) (*docCopy, error) {
	cs := s.copies
	cs.mu.Lock()
	d := cs.byDoc[doc]
	if d == nil {
		d = new(docCopies)
		cs.byDoc[doc] = d
	}
	if d.next == nil {
		d.next = &docCopy{done: make(chan struct{})}
		time.AfterFunc(time.Until(d.notBefore), func() { s.takeCopy(who, doc, after, d) })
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

func (s *server) takeCopy(who caller, doc, after string, d *docCopies) {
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
	taking.read, taking.err = s.excerpt(ctx, who, node.Read{Doc: doc, After: after})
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
