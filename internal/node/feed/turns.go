package feed

import (
	"sync"
	"time"
)

// When a site returns, all its watchers need the whole text at once. Sent together, that overruns
// the node's network, and its readers and its links wait behind it. So large catch-ups take turns.
const (
	largeCatchUp = 256 << 10
	turnsAtOnce  = 2
	longestTurn  = 250 * time.Millisecond // or slow clients would hold up the rest
	longestQueue = 3 * time.Second
	// A stream that has no version yet can have no status, and must not stay silent.
	longestFirstQueue = 500 * time.Millisecond
)

// turns holds a token for each turn in progress.
type turns chan struct{}

// take waits for a turn, though not for ever, and returns the function that ends it.
func (t turns) take(patience time.Duration, cancelled <-chan struct{}) (end func()) {
	select {
	case t <- struct{}{}:
		end = sync.OnceFunc(func() { <-t })
		time.AfterFunc(longestTurn, end)
		return end
	case <-time.After(patience):
	case <-cancelled:
	}
	return func() {}
}
