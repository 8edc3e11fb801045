package text

import (
	"runtime"
	"sync/atomic"
)

// workers run a round of short jobs on a few cores, and perhaps a second, with one step between them.
// They are the only goroutines that a text starts, so its panics always reach the caller, who can contain them.
//
// A round lasts only a few times as long as it takes to wake a thread. So the same goroutines stay for
// both, they spin a little before they sleep, and nobody waits for one that has not yet taken a job.
// The caller, which is sure to be awake, takes the step, and then the second round's first job. That should be the longest.
type workers struct {
	cores           int
	firsts, seconds int
	first, second   func(int)
	between         func()

	rounds [2]round
	begun  latch               // the second round has
	failed atomic.Pointer[any] // the panic of a job
}

type round struct {
	taken, done atomic.Int64
	ended       latch
}

// coresFor is how many are worth waking for so many edits or inquiries.
func coresFor(edits int) int {
	const most, editsPerCore = 8, 8
	return max(1, min((runtime.GOMAXPROCS(0)+1)/2, most, edits/editsPerCore))
}

// inParallel runs jobs 0 to n-1 on a few goroutines, and waits for them.
// It leaves half the cores alone: edits would queue behind a job for its whole time slice.
func inParallel(n int, job func(int)) { onCores(min((runtime.GOMAXPROCS(0)+1)/2, 4), n, job) }

// inParallelUrgently is inParallel for work that a whole shard waits for.
func inParallelUrgently(n int, job func(int)) {
	onCores(min(runtime.GOMAXPROCS(0), urgentCores), n, job)
}

const urgentCores = 8

// onCores panics if a job does, on whichever goroutine.
func onCores(cores, n int, job func(int)) {
	if cores = min(cores, n); cores > 1 {
		(&workers{cores: cores, firsts: n, first: job}).run()
		return
	}
	for i := range n {
		job(i)
	}
}

// run needs at least one job in the first round. If a job panics, so does run, once the others have ended.
func (c *workers) run() {
	first, second := &c.rounds[0], &c.rounds[1]
	c.begun.opened, first.ended.opened, second.ended.opened = make(chan struct{}), make(chan struct{}), make(chan struct{})
	second.taken.Store(1)
	for range c.cores - 1 {
		go func() {
			if c.work(first, c.firsts, c.first); c.seconds > 0 {
				c.begun.await()
				c.work(second, c.seconds, c.second)
			}
		}()
	}
	c.work(first, c.firsts, c.first)
	if first.ended.await(); c.seconds > 0 {
		c.try(func(int) { c.between() }, 0)
		c.begun.open()
		c.do(second, c.seconds, c.second, 0)
		c.work(second, c.seconds, c.second)
		second.ended.await()
	}
	if p := c.failed.Load(); p != nil {
		panic(*p)
	}
}

func (c *workers) work(r *round, jobs int, job func(int)) {
	for i := int(r.taken.Add(1)) - 1; i < jobs; i = int(r.taken.Add(1)) - 1 {
		c.do(r, jobs, job, i)
	}
}

func (c *workers) do(r *round, jobs int, job func(int), i int) {
	if c.try(job, i); int(r.done.Add(1)) == jobs {
		r.ended.open()
	}
}

// try does nothing once a job has failed.
func (c *workers) try(job func(int), i int) {
	defer func() {
		if p := recover(); p != nil {
			c.failed.CompareAndSwap(nil, new(p))
		}
	}()
	if c.failed.Load() == nil {
		job(i)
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
