// Package loop runs all of a node's replicas in cycles, on one goroutine.
//
// In a cycle, each replica that has input or a due timer takes one step, those with input first. What the steps wrote
// then goes to the disk in one commit, and what they sent leaves in one burst. There is no fixed
// tick: a cycle begins as soon as there is work, and work gathers only while the loop or the disk is busy.
//
// Loop is that logic. It has no goroutine, clock, disk or socket, so the simulator runs it too.
// Runner and Host give it those on a real node.
package loop

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// inputsPerStep keeps a flooded replica from holding back the others, or its own timers.
	inputsPerStep = 512
	// cycleLength ends a cycle early, so that the first replicas' output does not wait for the last ones' steps.
	cycleLength = time.Millisecond / 2
	// leastForTimers is how long a cycle may always spend on replicas that have no input: a few steps.
	leastForTimers = 60 * time.Microsecond
	// largeWrite is the size from which a replica's writes get a commit of their own, which delays nobody else.
	largeWrite = 256 << 10
	// longestSleep is how long a loop with no replicas sleeps.
	longestSleep = time.Minute
)

// ErrPanic is the end of a replica whose code panicked. Its memory cannot be trusted.
var ErrPanic = errors.New("the replica panicked")

// Environment does a loop's I/O. It calls each done function later, between two cycles, and then has a cycle run.
type Environment interface {
	Now() mesh.Instant
	Clock() replica.Clock
	// Commit starts to write a batch. Several commits may be under way, but never two for one replica.
	Commit(batch kv.Batch, done func(error))
	// Background starts slow work, away from the loop.
	Background(Task)
}

// Task is one of a replica's jobs, as an Environment sees it.
type Task struct {
	Class job.Class
	Rank  uint64
	// Abandoned is closed once the replica has stopped. Work that has not begun by then does nothing, and may be left out.
	Abandoned  <-chan struct{}
	Work, Done func()
}

// Replica is what the loop needs of a *replica.Replica.
type Replica interface {
	Ready(replica.Clock) *replica.Ready
	Probed(site mesh.Site, status *replica.Status, sentAt mesh.Instant)
	Reassure(clock *replica.Clock, site mesh.Site, status *replica.Status, sentAt mesh.Instant) (freshAt mesh.Instant, ok bool)
	Synced(write uint64)
	Finish(job.Result)
}

// Owner connects one replica to its clients and peers. The loop calls it, so it must not block.
type Owner interface {
	// Feed hands the replica at most limit of the inputs that wait for it, and reports whether more wait.
	Feed(limit int) (more bool)
	// Post gives the replica's status, before anything else of the same step is acted on.
	Post(*replica.Status)
	Send(replica.Envelope)
	// Publish acts on the rest of a step: all but its status, write, messages and jobs.
	Publish(*replica.Ready)
	// Freshen says that the last Ready's FreshAt has moved on, though the replica has taken no step.
	Freshen(at mesh.Instant)
	// Stopped says that the replica will take no more steps.
	Stopped(why error)
	// Released follows Stopped, once none of the replica's writes or jobs can touch the disk any more.
	Released()
}

// Loop is for one goroutine.
type Loop struct {
	env   Environment
	slots []*Slot
	steps []*Slot // those that have stepped in this cycle

	nextWoken, nextTimed int // the indexes in slots at which the next cycle's two passes begin

	sharing bool     // the shared commit is under way
	shared  kv.Batch // its memory is used again
}

// Slot is one replica's place in a loop.
type Slot struct {
	replica Replica
	owner   Owner
	woken   bool           // it has input
	probed  bool           // it has an answer to a probe, for which no client is likely to be waiting
	timerAt mesh.Instant   // the earliest step that it has asked for, and not yet had
	ready   *replica.Ready // of this cycle
	stopped atomic.Bool    // which its jobs read too
	left    chan struct{}  // closed at that moment

	unwritten      kv.Batch // waits for a commit
	unwrittenBytes int
	lastWrite      uint64
	committing     bool
	jobs           int // that are running
}

// New returns a loop with no replicas.
func New(env Environment) *Loop { return &Loop{env: env} }

// Add gives a replica its first step in the next cycle.
func (l *Loop) Add(r Replica, owner Owner) *Slot {
	s := &Slot{replica: r, owner: owner, left: make(chan struct{})}
	l.slots = append(l.slots, s)
	return s
}

// Wake gives the replica a step in the next cycle, because it has input.
func (s *Slot) Wake() { s.woken = true }

// Probed hands over another site's answer to a probe, between two cycles. The replica gets a step as for a timer, unless it can sleep on.
func (s *Slot) Probed(clock *replica.Clock, site mesh.Site, status *replica.Status, sentAt mesh.Instant) {
	s.protect(func() {
		freshAt, asleep := s.replica.Reassure(clock, site, status, sentAt)
		if asleep {
			s.owner.Freshen(freshAt)
			return
		}
		s.replica.Probed(site, status, sentAt)
		s.probed = true
	})
}

// dueAt is when the replica's next step is due.
func (s *Slot) dueAt() mesh.Instant {
	if s.woken || s.probed {
		return 0
	}
	return s.timerAt
}

// Stop ends the replica, between two cycles. The writes that it has already asked for are still made, but jobs that have not begun never will.
func (s *Slot) Stop(why error) {
	if !s.stopped.Load() {
		s.stopped.Store(true)
		close(s.left)
		s.owner.Stopped(why)
	}
}

// Writing reports whether the replica has a write that is not yet durable.
func (s *Slot) Writing() bool { return s.committing || len(s.unwritten) > 0 }

// Cycle runs one cycle, and returns how soon the next is due if no input comes.
func (l *Loop) Cycle() time.Duration {
	now := l.stepThoseDue()
	l.commit()
	for _, s := range l.steps {
		s.protect(func() {
			for _, envelope := range s.ready.Messages {
				s.owner.Send(envelope)
			}
		})
	}
	for _, s := range l.steps {
		s.protect(func() {
			for _, j := range s.ready.Jobs {
				l.start(s, j)
			}
			s.owner.Publish(s.ready)
		})
	}
	clear(l.steps)
	l.steps = l.steps[:0]
	l.release()
	return l.untilDue(now)
}

// stepThoseDue steps each replica once at most, and returns the time after that. Clients wait for the replicas that have input,
// so those go first. The others then get half as long, so that new input soon has its step and timers are never starved.
func (l *Loop) stepThoseDue() mesh.Instant {
	began := l.env.Now()
	now := l.goThrough(&l.nextWoken, began, cycleLength, func(s *Slot) bool { return s.woken })
	isDue := func(s *Slot) bool { return !s.woken && s.dueAt() <= now && !slices.Contains(l.steps, s) }
	return l.goThrough(&l.nextTimed, now, max(leastForTimers, now.Sub(began)/2), isDue)
}

// goThrough steps the replicas that are due, from where the last such round ended, until the limit has passed. It returns the time after that.
func (l *Loop) goThrough(next *int, began mesh.Instant, limit time.Duration, isDue func(*Slot) bool) mesh.Instant {
	now := began
	for range len(l.slots) {
		*next %= len(l.slots)
		s := l.slots[*next]
		if s.stopped.Load() || !isDue(s) {
			*next++
			continue
		}
		if now.Sub(began) >= limit {
			break
		}
		*next++
		s.protect(func() { l.step(s) })
		now = l.env.Now()
	}
	return now
}

func (l *Loop) step(s *Slot) {
	s.woken, s.probed = s.owner.Feed(inputsPerStep), false
	clock := l.env.Clock() // after the inputs, as replica.Clock requires
	ready := s.replica.Ready(clock)
	if ready.Err != nil {
		s.Stop(ready.Err)
		return
	}
	if wanted := clock.Now.Add(ready.Wake); s.timerAt <= clock.Now || wanted < s.timerAt {
		s.timerAt = wanted
	}
	if len(ready.Write.Batch) > 0 {
		s.unwritten = append(s.unwritten, ready.Write.Batch...)
		s.unwrittenBytes += size(ready.Write.Batch)
		s.lastWrite = ready.Write.N
	}
	s.owner.Post(&ready.Status)
	s.ready = ready
	l.steps = append(l.steps, s)
}

func size(batch kv.Batch) (bytes int) {
	for _, op := range batch {
		bytes += len(op.Value)
	}
	return bytes
}

// write is one replica's part of a commit.
type write struct {
	slot    *Slot
	through uint64
}

// commit starts the shared commit, unless one is under way. Writes gather for as long as the disk takes.
func (l *Loop) commit() {
	var writes []write
	for _, s := range l.slots {
		switch {
		case len(s.unwritten) == 0 || s.committing:
		case s.unwrittenBytes >= largeWrite:
			batch, w := s.takeUnwritten(nil)
			l.env.Commit(batch, w.finish)
		case !l.sharing:
			var w write
			l.shared, w = s.takeUnwritten(l.shared)
			writes = append(writes, w)
		}
	}
	if writes == nil {
		return
	}
	l.sharing = true
	l.env.Commit(l.shared, func(err error) {
		clear(l.shared)
		l.shared, l.sharing = l.shared[:0], false
		for _, w := range writes {
			w.finish(err)
		}
	})
}

// takeUnwritten moves the replica's waiting writes to the end of a batch.
func (s *Slot) takeUnwritten(batch kv.Batch) (kv.Batch, write) {
	batch = append(batch, s.unwritten...)
	clear(s.unwritten)
	s.unwritten, s.unwrittenBytes, s.committing = s.unwritten[:0], 0, true
	return batch, write{s, s.lastWrite}
}

func (w write) finish(err error) {
	s := w.slot
	s.committing = false
	if err != nil {
		s.unwritten = nil // They must not reach the disk without the write before them.
		s.Stop(fmt.Errorf("writing to disk: %w", err))
		return
	}
	s.protect(func() { s.replica.Synced(w.through) })
	s.Wake()
}

func (l *Loop) start(s *Slot, j job.Job) {
	var result job.Result
	var err error
	s.jobs++
	work := func() {
		// Slow jobs queue for cores. Running those of a replica that has stopped would only keep it, and its node, from ending.
		if !s.stopped.Load() {
			err = catch(func() { result = j.Run() })
		}
	}
	done := func() {
		s.jobs--
		if err != nil {
			s.Stop(err)
		}
		s.protect(func() { s.replica.Finish(result) })
		s.Wake()
	}
	l.env.Background(Task{j.Class, j.Rank, s.left, work, done})
}

// release removes the stopped replicas that no longer use the disk.
func (l *Loop) release() {
	for i, s := range slices.Backward(l.slots) {
		if s.stopped.Load() && !s.Writing() && s.jobs == 0 {
			l.slots = slices.Delete(l.slots, i, i+1)
			s.owner.Released()
		}
	}
}

func (l *Loop) untilDue(now mesh.Instant) time.Duration {
	first := now.Add(longestSleep)
	for _, s := range l.slots {
		if !s.stopped.Load() {
			first = min(first, s.dueAt())
		}
	}
	return max(0, first.Sub(now))
}

// protect runs code of a replica that has not stopped. A panic in it stops that replica alone.
func (s *Slot) protect(f func()) {
	if s.stopped.Load() {
		return
	}
	if err := catch(f); err != nil {
		s.Stop(err)
	}
}

// catch turns a panic into an error.
func catch(f func()) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v\n%s", ErrPanic, p, debug.Stack())
		}
	}()
	f()
	return nil
}
