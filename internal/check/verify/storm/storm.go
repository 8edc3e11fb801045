// Package storm draws faults from a seed and does them to a lab cluster.
//
// A storm is a few faults that overlap. It has at most one bad disk and one fault of the clocks, and the next storm
// waits until every node is ready and backfilled: those are the limits under which safety is promised.
// The seed fixes every storm and its inner timing; when each begins depends on how fast the nodes recover.
package storm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/lab"
)

// Maker makes the storms of a check, one round at a time.
type Maker struct {
	Cluster *lab.Cluster
	Period  time.Duration // Of the pool, to size the clocks' jumps.
	Longest time.Duration // Of an ordinary fault.
	Kinds   []string      // The kinds to draw from; the usual ones if empty.
	// DiskFaults says that the nodes' program lets the lab make a disk slow, full or failing.
	DiskFaults bool
	Duration   time.Duration // Of a round.
	Patience   time.Duration // For a node to recover.
	// Backfilled asks a ready node whether its disk is good again.
	Backfilled func(context.Context, *lab.Node) bool
	// Drain asks a node to give its shards to its neighbours.
	Drain func(context.Context, *lab.Node) bool
	// Owners asks a node where some of its site's shards are. The answer is only compared.
	Owners func(context.Context, *lab.Node) string
	// Attack and Holds are the scripts of the kinds of those names.
	Attack, Holds Script
	Now           func() record.Time
	Record        func(*record.Fault)

	random *rand.Rand
	saved  map[*lab.Node]bool // Has an old copy of its disk.
}

// A fault is planned in full before it begins.
type fault struct {
	record.Fault
	after, lasts time.Duration
	claims       []string // No two faults of a storm may share one.
	// cue, if set, holds the fault back until its moment.
	cue func(context.Context)
	// do makes the fault and keeps it up for its time, which ends early with ctx. undo ends it.
	do       func(ctx context.Context, f *fault) error
	undo     func() error
	restarts lab.Group // The nodes that undo starts.
}

// Run makes storms until ctx ends, then undoes the last. It returns when that was, and stops early if a node does not recover.
func (m *Maker) Run(ctx context.Context, seed uint64, round int) (healed record.Time) {
	m.random = rand.New(rand.NewPCG(seed, uint64(round)))
	if m.saved == nil {
		m.saved = map[*lab.Node]bool{}
	}
	for first := true; m.recovered(ctx); first = false {
		faults := m.draw()
		if first && m.opensWithAbsence(round) {
			faults = m.absence()
		}
		if len(faults) == 0 {
			break
		}
		// Some storms follow hard on the last; others leave time to check that all is well.
		if !sleep(ctx, m.upTo(m.Longest)) {
			break
		}
		var wg sync.WaitGroup
		for _, f := range faults {
			wg.Go(func() { m.run(ctx, f) })
		}
		wg.Wait()
		for _, f := range faults {
			healed = max(healed, f.To)
		}
		for _, f := range faults {
			if f.Failure != "" {
				return healed
			}
		}
	}
	return healed
}

func (m *Maker) run(ctx context.Context, f *fault) {
	if sleep(ctx, f.after) && f.cue != nil {
		f.cue(ctx)
	}
	if ctx.Err() != nil {
		return
	}
	f.From = m.Now()
	err := f.do(ctx, f)
	f.To = m.Now()
	if undoErr := f.undo(); err == nil {
		err = undoErr
	}
	if err == nil && len(f.restarts) > 0 {
		started := m.Now()
		patient, cancel := context.WithTimeout(context.WithoutCancel(ctx), m.Patience)
		defer cancel()
		err = f.restarts.WaitReady(patient)
		f.Ready = m.Now() - started
	}
	if f.Over = m.Now(); err != nil {
		f.Failure = err.Error()
	}
	m.Record(&f.Fault)
}

// recovered waits until every node is ready and backfilled. One that never is, or that has crashed, is recorded as a failure.
func (m *Maker) recovered(ctx context.Context) bool {
	from := m.Now()
	for _, n := range m.Cluster.Nodes {
		for !n.Ready(ctx) || !m.Backfilled(ctx, n) {
			if !sleep(ctx, 50*time.Millisecond) {
				return false
			}
			if n.State() == lab.Crashed || m.Now() > from+m.Patience {
				m.Record(&record.Fault{Kind: "stuck", What: "after the storm", From: from, To: m.Now(), Over: m.Now(),
					Failure: fmt.Sprintf("%s is %s, and not both ready and backfilled; its log ends:\n%s", n, n.State(), n.LogTail(20))})
				return false
			}
		}
	}
	return true
}

// wait keeps a fault up for its time.
func (f *fault) wait(ctx context.Context) error {
	sleep(ctx, f.lasts)
	return nil
}

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
