package peer

import (
	"sync"
	"time"
)

// inflow measures how fast copies arrive, over the present period and the one before.
type inflow struct {
	mu            sync.Mutex
	last, present period
}

type period struct {
	from  time.Duration
	bytes int
}

const inflowPeriod = 3 * time.Second

func (f *inflow) add(bytes int, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch age := now - f.present.from; {
	case age > 2*inflowPeriod:
		f.last, f.present = period{from: now}, period{from: now}
	case age > inflowPeriod:
		f.last, f.present = f.present, period{from: now}
	}
	f.present.bytes += bytes
}

func (f *inflow) rate(now time.Duration) float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now-f.present.from > 2*inflowPeriod || now-f.last.from < tick {
		return 0
	}
	return float64(f.last.bytes+f.present.bytes) / (now - f.last.from).Seconds()
}

// CopyRate is the bytes a second at which copies have lately come to this node, or 0 if none have.
func (m *Mesh) CopyRate() float64 { return m.inflow.rate(m.now()) }
