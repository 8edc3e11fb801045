package lab

import (
	"math/rand/v2"
	"time"
)

// jitterLasts is how long a wire keeps one delay. A delay that lasts for about a round trip is the hardest to tell from a queue.
const jitterLasts = 100 * time.Millisecond

// A jitter is the part of a wire's delay that wanders. Its zero value adds nothing.
type jitter struct {
	most time.Duration
	seed uint64
}

// at returns the same delay to all the wire's connections, as a real line would.
func (j jitter) at(now time.Time) time.Duration {
	if j.most <= 0 {
		return 0
	}
	return time.Duration(rand.NewPCG(j.seed, uint64(now.UnixNano()/int64(jitterLasts))).Uint64() % uint64(j.most))
}
