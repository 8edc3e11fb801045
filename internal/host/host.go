// Package host runs one replica: it gives the I/O-free core a goroutine, a
// clock and a disk, and carries out what each Ready asks for, in order.
package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/replica"
)

// Surroundings is a replica's world. Its functions are called on the host's goroutine, and must not block.
type Surroundings struct {
	Disk  kv.Disk
	Clock func() replica.Clock
	Post  func(replica.Status)
	Send  func(replica.Envelope)
	Warm  func(replica.Address)
	Ask   func(pool.Ask)
	Probe func()
}

const (
	// stride is the most inputs between two Readies, so that a flood cannot hold back what is due.
	stride = 512
	// maxQueued requests wait for the goroutine: about 100 ms of work. More would only be late.
	maxQueued = 8192
	// maxQueuedBytes of messages wait for it. The replica fetches again what is dropped.
	maxQueuedBytes = 128 << 20
	describeEvery  = 50 * time.Millisecond
	timerSlack     = 200 * time.Microsecond
)

// ErrStopped is the end of a host that was told to stop.
var ErrStopped = errors.New("the replica was stopped")

// input is a request, a message, or anything else to do to the replica.
type input struct {
	call    *call
	from    replica.Address
	message []byte
	do      func(*replica.Replica)
}

// Host is one run of one replica. It is safe for concurrent use.
type Host struct {
	around    Surroundings
	wake      chan struct{}
	left      chan struct{} // closed once there is an estate
	done      chan struct{}
	freshAt   atomic.Int64
	condition atomic.Pointer[replica.Condition]
	swamped   atomic.Bool
	ration    ration

	mu                  sync.Mutex
	inbox               []input
	queued, queuedBytes int
	err                 error
	estate              *replica.Estate

	// The rest belongs to the host's goroutine.
	replica     *replica.Replica
	writer      *writer
	background  sync.WaitGroup
	calls       []*call // that the replica has
	taps        map[string]*Tap
	status      replica.Status
	describedAt mesh.Instant
}

// Start opens a replica in the background, and runs it until it fails or is stopped.
func Start(open func() (*replica.Replica, error), around Surroundings) *Host {
	h := &Host{
		around: around, wake: make(chan struct{}, 1), left: make(chan struct{}), done: make(chan struct{}),
		taps: map[string]*Tap{},
	}
	h.condition.Store(&replica.Condition{Waiting: "reading its disk"})
	h.writer = newWriter(around.Disk)
	h.background.Go(func() { h.writer.run(h) })
	go func() {
		var err error
		if h.replica, err = open(); err == nil {
			err = h.run()
			h.estate = h.replica.Leave()
			close(h.left)
		}
		h.finish(err)
	}()
	return h
}

// Step hands over a message from another replica, and keeps it.
func (h *Host) Step(from replica.Address, message []byte) { h.put(input{from: from, message: message}) }

// Do has f called on the replica's goroutine, unless the host stops first.
func (h *Host) Do(f func(*replica.Replica)) { h.put(input{do: f}) }

// Condition is at most a tick old.
func (h *Host) Condition() *replica.Condition { return h.condition.Load() }

// FreshAt is when the replica's text was last known to hold every acknowledged edit; zero if never.
func (h *Host) FreshAt() mesh.Instant { return mesh.Instant(h.freshAt.Load()) }

// Stop does not wait: Done does.
func (h *Host) Stop() { h.fail(ErrStopped) }

// Done is closed once the replica has let go of its disk.
func (h *Host) Done() <-chan struct{} { return h.done }

// Bequeath waits for the replica to stop, though not for its disk, and returns what it leaves to a learner.
func (h *Host) Bequeath(ctx context.Context, committed mesh.Vector) ([]byte, error) {
	select {
	case <-h.left:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.estate.Bequeath(committed), nil
}

// Err says why the host has stopped, or is stopping.
func (h *Host) Err() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.err
}

func (h *Host) fail(err error) {
	h.mu.Lock()
	if h.err == nil {
		h.err = err
	}
	h.mu.Unlock()
	signal(h.wake)
}

func (h *Host) put(in input) error {
	h.mu.Lock()
	switch {
	case h.err != nil:
		h.mu.Unlock()
		return errGone
	case in.call != nil && h.queued >= maxQueued, in.message != nil && h.queuedBytes >= maxQueuedBytes:
		h.mu.Unlock()
		return errBusy
	case in.call != nil:
		h.queued++
	}
	h.queuedBytes += len(in.message)
	h.inbox = append(h.inbox, in)
	first := len(h.inbox) == 1
	h.mu.Unlock()
	if first {
		signal(h.wake)
	}
	return nil
}

// take swaps the inbox for an empty one.
func (h *Host) take(empty []input) ([]input, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	inbox := h.inbox
	h.inbox, h.queued, h.queuedBytes = empty, 0, 0
	return inbox, h.err
}

func (h *Host) run() (err error) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var inputs []input
	var armed time.Time // when the timer is due; zero once it has fired
	for {
		select {
		case <-h.wake:
		case <-timer.C:
			armed = time.Time{}
		}
		clear(inputs)
		inputs, err = h.take(inputs[:0])
		wake := time.Duration(0)
		for i := 0; i < len(inputs) && err == nil; i++ {
			if h.feed(&inputs[i]); i%stride == stride-1 {
				_, err = h.turn()
			}
		}
		if err == nil {
			wake, err = h.turn()
		}
		if err != nil {
			refuse(inputs)
			return err
		}
		// Moving a timer may wake another thread, so it is only ever brought forward.
		if due := time.Now().Add(wake); wake == 0 {
			signal(h.wake)
		} else if armed.IsZero() || due.Before(armed.Add(-timerSlack)) {
			armed = due
			timer.Reset(wake)
		}
	}
}

// feed empties an input into the replica.
func (h *Host) feed(in *input) {
	switch {
	case in.call != nil:
		in.call.index, h.calls = len(h.calls), append(h.calls, in.call)
		h.replica.Submit(in.call.request, in.call)
	case in.do != nil:
		in.do(h.replica)
	default:
		h.replica.Step(in.from, in.message) // One that cannot be read is as good as lost.
	}
	*in = input{}
}

// turn carries out one Ready.
func (h *Host) turn() (wake time.Duration, err error) {
	clock := h.around.Clock()
	ready := h.replica.Ready(clock)
	if ready.Err != nil {
		return 0, ready.Err
	}
	if ready.Status != h.status {
		h.status = ready.Status
		h.around.Post(ready.Status)
	}
	h.writer.add(ready.Write)
	for _, envelope := range ready.Messages {
		h.around.Send(envelope)
	}
	for _, to := range ready.Coming {
		h.around.Warm(to)
	}
	for _, job := range ready.Jobs {
		h.background.Go(func() {
			result := job()
			h.Do(func(r *replica.Replica) { r.Finish(result) })
		})
	}
	h.tell(ready.Jumped, ready.Changes)
	h.freshAt.Store(int64(ready.FreshAt))
	h.swamped.Store(ready.Swamped)
	h.answer(ready.Answers, ready.FreshAt)
	for _, ask := range ready.Asks {
		h.around.Ask(ask)
	}
	if ready.Probe {
		h.around.Probe()
	}
	if !h.Condition().Serving || clock.Now.Sub(h.describedAt) >= describeEvery {
		h.describedAt = clock.Now
		h.condition.Store(new(h.replica.Condition()))
	}
	return ready.Wake, nil
}

// finish ends everything that waits on the replica, and waits for all that uses its disk.
func (h *Host) finish(err error) {
	h.fail(err)
	h.swamped.Store(false)
	inputs, _ := h.take(nil)
	refuse(inputs)
	for _, c := range h.calls {
		c.refuse(errGone)
	}
	h.tell(true, nil)
	h.writer.stop()
	h.background.Wait()
	h.replica, h.calls = nil, nil
	close(h.done)
}

func refuse(inputs []input) {
	for _, in := range inputs {
		if in.call != nil {
			in.call.refuse(errGone)
		}
	}
}

// signal wakes whoever waits on a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
