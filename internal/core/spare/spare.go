// Package spare is a node's one budget of processor time for all work that can wait.
//
// The law: each kind of work always gets its least share, so none waits for ever. Beyond that it gets only the surplus
// that the kinds before it leave. The surplus grows while goroutines find a core at once, and is soon gone when they queue.
package spare

import (
	"sync"
	"sync/atomic"
	"time"
)

// Work is a kind of work that can wait. Earlier kinds come first.
type Work uint8

const (
	// Warming loads the texts that clients are using at another site meanwhile.
	Warming Work = iota
	// Texts copies the texts that nobody has asked for.
	Texts
	// History copies old edits.
	History
	// Ledgers copies old charges and IDs.
	Ledgers
	// Indexes indexes history that no query waits for.
	Indexes
	// Backups reads the bases of backups ahead of their schedule. The shipping of commits never waits.
	Backups
	kinds
)

// leastShare is of the node's cores. Warming has the most, because a cold text costs more in requests that are passed on than in its load.
var leastShare = [kinds]float64{Warming: 1.0 / 4, Texts: 1.0 / 32, History: 1.0 / 64, Ledgers: 1.0 / 64, Indexes: 1.0 / 64, Backups: 1.0 / 64}

const (
	// fewestCores is what a smaller node is counted as, since it has as much to copy.
	fewestCores = 4

	// LongDelay is the mean wait for a core from which edits suffer. An edit meets about twenty such waits.
	LongDelay = 700 * time.Microsecond

	// These are shares of the node's cores. A surplus that is not being used falls back to the first, so new work begins gently.
	firstSurplus, mostSurplus = 1.0 / 8, 1.0 / 2
	// The surplus grows by growth each second, and is gone after shrinksIn of long delays.
	growth    = 1.0 / 4
	shrinksIn = 100 * time.Millisecond

	// longestStep keeps a process that was frozen from spending all that time at once.
	longestStep = 250 * time.Millisecond
)

// Budget is safe for concurrent use. One that is nil, or has never been steered, holds nothing back.
type Budget struct {
	isLimited atomic.Bool
	credit    [kinds]atomic.Int64 // in nanoseconds of one core

	mu      sync.Mutex // for Steer
	surplus float64
}

// Reading is how a node has fared since the last one.
type Reading struct {
	Elapsed time.Duration
	Cores   int
	// Delay is the mean wait of a runnable goroutine for a core.
	Delay time.Duration
	// HasEdits is false of a node that has no clients of its own to give way to.
	HasEdits bool
	// OthersAreLate is true if a node of another site is short of cores. Copies cost their donors too.
	OthersAreLate bool
}

// Allows reports whether a piece of some work may begin. Spend must then be told of its cost, at once or when that is known.
func (b *Budget) Allows(work Work) bool {
	return b == nil || !b.isLimited.Load() || b.credit[work].Load() > 0
}

// Spend counts the time of one core that some work has taken, or is expected to. The next piece waits until that is earned.
func (b *Budget) Spend(work Work, cost time.Duration) {
	if b != nil && b.isLimited.Load() {
		b.credit[work].Add(-int64(cost))
	}
}

// Steer deals out the time that has elapsed. Call it about twenty times a second.
func (b *Budget) Steer(r Reading) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isLimited.Store(r.HasEdits || r.OthersAreLate); !b.isLimited.Load() {
		b.surplus = firstSurplus
		for work := range kinds {
			b.credit[work].Store(0)
		}
		return
	}
	elapsed := min(r.Elapsed, longestStep)
	isUsedUp := b.deal(float64(elapsed) * float64(max(r.Cores, fewestCores)))
	most := mostSurplus
	if !isUsedUp || r.OthersAreLate {
		most = firstSurplus
	}
	if r.HasEdits && r.Delay > LongDelay {
		b.surplus *= max(0, 1-float64(elapsed)/float64(shrinksIn))
	} else {
		b.surplus += growth * elapsed.Seconds()
	}
	b.surplus = min(b.surplus, most)
}

// deal is given the time of all the cores, and reports whether any work could have used more than it got.
// No work saves up more than one step's worth, so work that has nothing to do leaves the surplus to the next.
func (b *Budget) deal(all float64) (isUsedUp bool) {
	surplus := int64(b.surplus * all)
	left := surplus
	for work := range kinds {
		least := int64(leastShare[work] * all)
		room := least + surplus - b.credit[work].Load()
		extra := min(max(room-least, 0), left)
		b.credit[work].Add(min(room, least+extra))
		left -= extra
	}
	return left == 0
}
