package pool

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A node that starts cannot tell a long stop from a jump of all the clocks. So the time between two of its runs does not count
// towards an age at first. It counts once the node has run for the whole period since: all that came before is then old enough anyway.

// A pastRun is an earlier process of the node.
type pastRun struct {
	end time.Time     // by its own reckoning
	ago time.Duration // for how long later processes have run since
}

// present is what time it would be if nothing had been missed since.
func (r pastRun) present() time.Time { return r.end.Add(r.ago) }

// keptPastRuns bounds the record. Joining two runs only keeps data for longer.
const keptPastRuns = 16

// Unmeasured is how much of the latest period, by the clocks, no process of this node has seen pass.
// What is to be kept for that period must be kept so much longer.
func (g *Gate) Unmeasured(now mesh.Instant, period time.Duration) (longest time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.past {
		if r.ago+now.Sub(g.first.at) < period {
			longest = max(longest, g.first.wall.Sub(r.present()))
		}
	}
	return longest
}

// Runs is a record for the next process's RecallRuns.
func (g *Gate) Runs(now mesh.Instant) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	runs := slices.Clone(g.past)
	if !g.first.wall.IsZero() {
		running := now.Sub(g.first.at)
		for i := range runs {
			runs[i].ago += running
		}
		runs = append(runs, pastRun{end: g.first.wall.Add(running)})
	}
	if len(runs) > keptPastRuns {
		runs = joinNearest(runs)
	}
	var w wire.Writer
	w.Count(len(runs))
	for _, r := range runs {
		w.Int(r.end.UnixMilli())
		w.Int(int64(r.ago))
	}
	return w
}

// joinNearest takes the two runs that ended closest together for one, as recent as the second and as far behind as either.
func joinNearest(runs []pastRun) []pastRun {
	nearest := 0
	for i := range len(runs) - 1 {
		if runs[i].ago-runs[i+1].ago < runs[nearest].ago-runs[nearest+1].ago {
			nearest = i
		}
	}
	if first, second := runs[nearest], &runs[nearest+1]; first.present().Before(second.present()) {
		second.end = first.present().Add(-second.ago)
	}
	return slices.Delete(runs, nearest, nearest+1)
}

// RecallRuns takes in the last process's record, if there is one.
func (g *Gate) RecallRuns(record []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := wire.NewReader(record)
	for range r.Count() {
		g.past = append(g.past, pastRun{time.UnixMilli(r.Int()), time.Duration(r.Int())})
	}
}
