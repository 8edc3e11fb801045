package lab

import (
	"sync"
	"sync/atomic"
	"time"
)

// A wire is one direction of the link between two nodes. All their connections share its fate.
type wire struct {
	base    time.Duration
	jitter  jitter
	narrow  *bottleneck // nil if there is no limit
	extra   atomic.Int64
	carried atomic.Int64
	snag    atomic.Pointer[[]byte]

	mu      sync.Mutex
	state   Cut
	changed chan struct{}     // closed and replaced when state changes
	dialled map[*session]bool // the open connections that were dialled in this direction
}

func newWire(delay time.Duration) *wire {
	return &wire{base: delay, changed: make(chan struct{}), dialled: map[*session]bool{}}
}

func (w *wire) delay() time.Duration {
	return w.base + w.jitter.at(time.Now()) + time.Duration(w.extra.Load())
}

func (w *wire) slow(extra time.Duration) { w.extra.Store(int64(extra)) }

func (w *wire) isCut() bool {
	state, _ := w.look()
	return state != whole
}

func (w *wire) look() (Cut, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.state, w.changed
}

func (w *wire) cut(how Cut) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.state = how
	close(w.changed)
	w.changed = make(chan struct{})
	if how == Reset {
		for s := range w.dialled {
			s.reset()
		}
	}
}

// admit records a new connection, unless the wire refuses it.
func (w *wire) admit(s *session) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state == Reset {
		return false
	}
	w.dialled[s] = true
	return true
}

func (w *wire) forget(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.dialled, s)
}

// passes waits out a silent cut, and reports whether bytes that are due now get through.
func (w *wire) passes(ended <-chan struct{}) bool {
	for {
		state, changed := w.look()
		if state != Silent {
			return state != Blackhole
		}
		select {
		case <-changed:
		case <-ended:
			return false
		}
	}
}
