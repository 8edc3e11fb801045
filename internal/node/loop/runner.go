package loop

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/admission"
)

var (
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "quillmesh_log_sync_seconds",
		Help:    "How long a commit of the replicas' writes took to become durable. An acknowledgement waits for one at each of two sites.",
		Buckets: []float64{.0005, .001, .002, .005, .01, .02, .05, .2, 1},
	})
	cycleSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "quillmesh_loop_turn_seconds",
		Help:    "How long a turn of the node's loop took. All of the node's shards wait for it.",
		Buckets: []float64{.0001, .001, .005, .02, .1, .5, 2},
	})
)

// timerSlack is how late a timer may be, to save moving it.
const timerSlack = 200 * time.Microsecond

// Clock is a node's time.
type Clock interface {
	Now() mesh.Instant
	Clock() replica.Clock
}

// Runner gives a Loop a goroutine, a clock and a disk. It is safe for concurrent use.
type Runner struct {
	loop     *Loop
	gates    *admission.Gates
	messages *capacity.Share
	wake     chan struct{}
	closing  chan struct{}
	closed   chan struct{}

	mu     sync.Mutex
	events []func() // to be called before the next cycle
}

// NewRunner starts a loop with no replicas. The messages that wait for them are counted in a share.
func NewRunner(disk kv.Disk, clock Clock, messages *capacity.Share) *Runner {
	r := &Runner{gates: admission.New(), messages: messages, wake: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{})}
	r.loop = New(&environment{clock, r, disk, make(chan func()), coresForJobs()})
	go r.run()
	return r
}

// Close ends the loop's goroutine. Every Host must be Done first.
func (r *Runner) Close() {
	close(r.closing)
	<-r.closed
}

// BetweenTurns has f called on the loop's goroutine, which shows that the loop is not stuck.
func (r *Runner) BetweenTurns(f func()) { r.post(f) }

// post has an event called on the loop's goroutine, between two cycles.
func (r *Runner) post(event func()) {
	r.mu.Lock()
	r.events = append(r.events, event)
	first := len(r.events) == 1
	r.mu.Unlock()
	if first {
		signal(r.wake)
	}
}

func (r *Runner) run() {
	defer close(r.closed)
	timer := time.NewTimer(longestSleep)
	defer timer.Stop()
	var timerAt time.Time // zero once the timer has fired
	var events []func()
	for {
		select {
		case <-r.wake:
		case <-timer.C:
			timerAt = time.Time{}
		case <-r.closing:
			return
		}
		began := time.Now()
		r.mu.Lock()
		events, r.events = r.events, events[:0]
		r.mu.Unlock()
		for _, event := range events {
			event()
		}
		clear(events)
		sleep := r.loop.Cycle()
		cycleSeconds.Observe(time.Since(began).Seconds())

		// Moving a timer may wake another thread, so it is only ever brought forward.
		due := time.Now().Add(sleep)
		if sleep == 0 {
			signal(r.wake)
		} else if timerAt.IsZero() || due.Before(timerAt.Add(-timerSlack)) {
			timerAt = due
			timer.Reset(sleep)
		}
	}
}

// environment is a Runner as its loop sees it.
type environment struct {
	clock   Clock
	runner  *Runner
	disk    kv.Disk
	commits chan func() // to a goroutine that has made one commit, and waits for the next
	cores   map[job.Class]*cores
}

func (e *environment) Now() mesh.Instant    { return e.clock.Now() }
func (e *environment) Clock() replica.Clock { return e.clock.Clock() }

func (e *environment) Commit(batch kv.Batch, done func(error)) {
	commit := func() {
		began := time.Now()
		err := e.disk.Commit(batch)
		syncSeconds.Observe(time.Since(began).Seconds())
		e.runner.post(func() { done(err) })
	}
	select {
	case e.commits <- commit:
	default:
		go e.keepCommitting(commit)
	}
}

// keepCommitting stays for later commits, because a new goroutine would have to grow its stack for each.
func (e *environment) keepCommitting(commit func()) {
	for {
		commit()
		select {
		case commit = <-e.commits:
		case <-e.runner.closing:
			return
		}
	}
}

func (e *environment) Background(t Task) {
	go func() {
		if cores := e.cores[t.Class]; cores == nil {
			t.Work()
		} else if cores.take(t.Rank, t.Abandoned) {
			t.Work()
			cores.giveBack()
		}
		e.runner.post(t.Done)
	}()
}

// signal wakes whoever waits on a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
