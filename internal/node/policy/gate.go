package policy

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Stamp is a checksum of a whole list. That of an empty one is zero.
type Stamp uint64

// StampBits is the width of a Stamp.
const StampBits = 48

// Stamp must go with every message from which another node may learn of an edit, or of its commit.
func (l *List) Stamp() Stamp { return Stamp(l.gate.own.Load()) }

// Covers reports whether this list is known to have all that a peer's had, when it gave a message its stamp.
// If not, the node must not act on the message yet: see Hold.
func (l *List) Covers(peer string, stamp Stamp) bool { return l.gate.covers(peer, stamp) }

// Hold calls deliver once the list covers a message's stamp, or has all that was confirmed before the message came.
// It loses the message, as a link may, if that takes long or too many wait.
func (l *List) Hold(peer string, stamp Stamp, bytes int, deliver func()) {
	if first := l.gate.hold(heldMessage{peer, stamp, bytes + heldOverhead, time.Now(), deliver}); first {
		signal(l.toCompare)
	}
	l.gate.release() // The list may have grown since the caller asked.
}

const (
	// keptStamps outlasts the messages that are on their way when a list changes. A stamp that is forgotten only costs a wait.
	keptStamps   = 256
	holdFor      = 2 * time.Second
	maxHeldBytes = 16 << 20
	heldOverhead = 4 << 10 // Also bounds their number.
)

// gate keeps messages from a node until its list has caught up with their senders'.
type gate struct {
	own atomic.Uint64

	mu        sync.Mutex
	past      []Stamp            // of this node's list
	covered   map[string][]Stamp // of each peer's
	held      []heldMessage
	heldBytes int
	whole     time.Time // see List.AsOf
	learned   bool      // something, since held was last searched
}

type heldMessage struct {
	from    string
	stamp   Stamp
	bytes   int
	since   time.Time
	deliver func()
}

func remember(stamps []Stamp, stamp Stamp) []Stamp {
	if slices.Contains(stamps, stamp) {
		return stamps
	}
	return append(stamps[max(0, len(stamps)+1-keptStamps):], stamp)
}

func (g *gate) setOwn(stamp Stamp) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.past, g.learned = remember(g.past, stamp), true
	g.own.Store(uint64(stamp))
}

// learn notes that this node has all that was in a peer's list when that had the stamp.
func (g *gate) learn(peer string, stamp Stamp) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.covered == nil {
		g.covered = map[string][]Stamp{}
	}
	g.covered[peer], g.learned = remember(g.covered[peer], stamp), true
}

func (g *gate) forgetCovered() {
	g.mu.Lock()
	defer g.mu.Unlock()
	clear(g.covered)
}

func (g *gate) setWhole(asOf time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.whole, g.learned = asOf, true
}

func (g *gate) lastCovered(peer string) Stamp {
	g.mu.Lock()
	defer g.mu.Unlock()
	if stamps := g.covered[peer]; len(stamps) > 0 {
		return stamps[len(stamps)-1]
	}
	return 0
}

func (g *gate) covers(peer string, stamp Stamp) bool {
	if stamp == Stamp(g.own.Load()) {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.knows(peer, stamp)
}

func (g *gate) knows(peer string, stamp Stamp) bool {
	return stamp == 0 || slices.Contains(g.past, stamp) || slices.Contains(g.covered[peer], stamp)
}

// hold reports whether the message is the only one that waits.
func (g *gate) hold(m heldMessage) (first bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.heldBytes >= maxHeldBytes {
		return false
	}
	g.held, g.heldBytes = append(g.held, m), g.heldBytes+m.bytes
	g.learned = g.learned || g.knows(m.from, m.stamp)
	return len(g.held) == 1
}

// release delivers what need wait no longer. The caller holds no lock.
func (g *gate) release() {
	for _, m := range g.takeCovered() {
		m.deliver()
	}
}

func (g *gate) takeCovered() []heldMessage {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.learned {
		return nil
	}
	g.learned = false
	return g.take(func(m heldMessage) bool { return m.since.Before(g.whole) || g.knows(m.from, m.stamp) })
}

// expire loses the messages that have waited too long, and reports whether any others wait.
func (g *gate) expire() (holding bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.take(func(m heldMessage) bool { return time.Since(m.since) > holdFor })
	return len(g.held) > 0
}

func (g *gate) take(chosen func(heldMessage) bool) (taken []heldMessage) {
	g.held = slices.DeleteFunc(g.held, func(m heldMessage) bool {
		if !chosen(m) {
			return false
		}
		taken, g.heldBytes = append(taken, m), g.heldBytes-m.bytes
		return true
	})
	return taken
}
