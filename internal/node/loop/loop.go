// Package loop runs all of a node's replicas in cycles, on as few goroutines as the load needs.
//
// In a cycle, each replica that has input or a due timer takes one step, those with input first. What the steps wrote
// then goes to the disk in one commit, and what they sent leaves in one burst. A cycle begins
// as soon as there is work, unless the node is busy: see Rounds.
//
// Cycles may overlap. A cycle holds each replica that it visits until it ends, and the others pass over that one.
// So no replica belongs to a goroutine, and a busy one is soon alone in its cycles.
//
// Loop is that logic. It has no goroutine, clock, disk or socket, so the simulator runs it too.
// Runner and Host give it those on a real node, and the crew decides how many cycles run at once.
package loop

import (
	"errors"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// ErrPanic is the end of a replica whose code panicked. Its memory cannot be trusted.
var ErrPanic = errors.New("the replica panicked")

// Environment does a loop's I/O. It calls each done function later, on any goroutine.
type Environment interface {
	Now() mesh.Instant
	Clock() replica.Clock
	// Commit starts to write a batch. Several commits may be under way, but never two for one replica.
	Commit(batch kv.Batch, done func(error))
	// Background starts slow work, away from the loop.
	Background(Task)
	// Wake has a cycle begin soon.
	Wake()
	// WakeAt has a cycle begin at an instant. A later call may replace an earlier one.
	WakeAt(mesh.Instant)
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

// Owner connects one replica to its clients and peers. The loop calls it, on one goroutine at a time, so it must not block.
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

// Loop is safe for concurrent use.
type Loop struct {
	env     Environment
	commits commits

	mu                   sync.Mutex
	places               []place
	nextWoken, nextTimed int // the indexes in places at which a cycle's two passes go on
	rounds               rounds
}

// place says when a replica is due. Every cycle looks through them all, so they lie side by side.
type place struct {
	slot    *Slot
	dueAt   mesh.Instant // for its first input or event, or else its timer
	applied int          // entries, since the rounds were measured
	woken   bool         // it has input
	held    bool         // by a cycle
	slow    bool         // its last step took longer than a cycle should
}

// longestSleep is how long a loop with no replicas sleeps.
const longestSleep = time.Minute

// New returns a loop with no replicas.
func New(env Environment, r Rounds) *Loop {
	return &Loop{env: env, commits: commits{env: env}, rounds: rounds{Rounds: r}}
}

// Add gives a replica its first step in the next cycle.
func (l *Loop) Add(r Replica, owner Owner) *Slot {
	now := l.env.Now()
	s := &Slot{loop: l, replica: r, owner: owner, timerAt: now, left: make(chan struct{})}
	s.hearSynced = s.synced
	l.mu.Lock()
	defer l.mu.Unlock()
	s.index, l.places = len(l.places), append(l.places, place{slot: s, dueAt: now})
	return s
}

// Cycle runs one whole cycle, and returns what Cycle.End does.
func (l *Loop) Cycle() time.Duration {
	c := l.NewCycle()
	c.Step()
	return c.End()
}
