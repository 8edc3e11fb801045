package text

import (
	"runtime"
	"sync/atomic"
)

// workers run two rounds of short jobs on a few cores, with one step between them.
//
// A round lasts only a few times as long as it takes to wake a thread. So the same goroutines stay for
// both, they spin a little before they sleep, and nobody waits for one that has not yet taken a job.
type workers struct {
	firsts, seconds int
	first, second   func(int)
	between         func()

	taken, done atomic.Int64
	half, whole latch
}

// mergeCores is how many one document may use at once.
func mergeCores() int { return min((runtime.GOMAXPROCS(0)+1)/2, 4) }

// run needs at least one job in each round.
func (c *workers) run() {
	c.half.opened, c.whole.opened = make(chan struct{}), make(chan struct{})
	for range mergeCores() - 1 {
		go c.work()
	}
	c.work()
	c.whole.await()
}

func (c *workers) work() {
	for {
		switch i := int(c.taken.Add(1)) - 1; {
		case i < c.firsts:
			c.first(i)
		case i < c.firsts+c.seconds:
			c.half.await()
			c.second(i - c.firsts)
		default:
			return
		}
		switch int(c.done.Add(1)) {
		case c.firsts:
			c.between()
			c.half.open()
		case c.firsts + c.seconds:
			c.whole.open()
		}
	}
}

// latch blocks its waiters until it has been opened once.
type latch struct {
	isOpen atomic.Bool
	opened chan struct{}
}

// spins take about 60 µs.
const spins = 200_000

func (g *latch) open() {
	g.isOpen.Store(true)
	close(g.opened)
}

func (g *latch) await() {
	for range spins {
		if g.isOpen.Load() {
			return
		}
	}
	<-g.opened
}
