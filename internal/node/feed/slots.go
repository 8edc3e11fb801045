package feed

import (
	"sync"
	"time"
)

// When a site returns, all its watchers need the whole text at once. Sent together, that overruns
// the node's network, and its readers and its links wait behind it. So only a few large catch-ups are sent at once.
const (
	largeCatchUp   = 256 << 10
	catchUpsAtOnce = 2
	longestHold    = 250 * time.Millisecond // or slow clients would hold up the rest
	longestQueue   = 3 * time.Second
	// A stream that has no version yet can have no status, and must not stay silent.
	longestFirstQueue = 500 * time.Millisecond
)

// catchUpSlots holds a token for each large catch-up that is being sent.
type catchUpSlots chan struct{}

// take waits for a slot, though not for ever, and returns the function that frees it.
func (s catchUpSlots) take(patience time.Duration, cancelled <-chan struct{}) (free func()) {
	select {
	case s <- struct{}{}:
		free = sync.OnceFunc(func() { <-s })
		time.AfterFunc(longestHold, free)
		return free
	case <-time.After(patience):
	case <-cancelled:
	}
	return func() {}
}
