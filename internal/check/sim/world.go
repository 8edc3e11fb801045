// Package sim runs the production cores of three sites in one goroutine, on
// virtual time, under faults drawn from a seed. It checks every promise as it
// goes, and then progress. The same seed always gives the same run.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// World is one simulated cluster, with its network, its clients and its clock.
type World struct {
	returns ReturnCoverage

	Traced HistoryCoverage

	setup     Setup
	rand      *rand.Rand
	now       time.Duration
	events    events
	chaosEnds time.Duration
	serial    uint64

	sites     [mesh.Sites]*site
	processes []*process // every one ever started
	shards    []mesh.Shard
	onStop    func(*process, error) // what the operator does about a replica that stops itself
	intercept func(message) bool    // lets a scenario take messages off the network
	tamper    func([]byte) []byte   // lets a test change what replicas send each other
	seals     map[*disk]*seal
	auditor   pool.Auditor

	overlapped int // cycles that began beside another of their process
	inRounds   int // cycles that began while their loop had rounds

	network
	oracle
	erasing
	following
	settings
	upgrade
	capping

	holdsCompute bool // no job that keeps a core busy may begin

	trace   io.Writer
	failure error
}

// Setup is what stays the same throughout a run.
type Setup struct {
	Docs         []string // their shards are the ones simulated,
	AllShards    bool     // unless all are
	Dry          bool     // the others have spent their share, so that the sites can see the pool run out
	Exits        bool     // processes are reported to have ended, truly or not
	Seals        bool     // a process that is killed leaves a seal
	Returns      bool     // documents are made all the time, and a stale disk lists those that it has missed
	Listings     bool     // snapshots may be partial, and sites are often wiped
	LosesNotices bool     // every notice of bounds is lost
	Erases       bool     // clients also make, hold and erase documents of their own
	Follows      bool     // clients also follow the changes of documents of their own
	Settings     bool     // clients also race to change settings, with requests that are held back
	SlowTexts    bool     // during the faults, a job that keeps a core busy can take seconds
	Calls        bool     // agents call models, and documents have budgets
	Caps         bool     // agents and matters have caps instead
	Hostile      bool     // agents misuse the IDs of their calls
	SharedIDs    bool     // they give those IDs to edits too
	Authors      bool     // edits have several authors, and every reading's conflicts are checked
	Reviews      bool     // clients also propose, decide and comment
	History      bool     // clients also read the history
	Expires      bool     // IDs expire within the run
	Branches     bool     // the format that has them is on
	Upgrades     bool     // a newer format is turned on during the faults
	Overlaps     bool     // cycles take time, and several run at once
	Rounds       bool     // with those, input waits for rounds even at the low rates of a run
	Limit        int64
	Period       time.Duration
	Tuning       replica.Tuning
	QuickJobs    time.Duration // the most that a quick job waits before it runs, and again before its result is used
	Patient      mesh.SiteSet  // these sites are a little slower to drop an absent member, so that another proposes it
	Unsaved      mesh.SiteSet  // these sites take checkpoints as seldom as a real one, whatever the others do
	Keeping      mesh.SiteSet  // these sites keep history for ever, whatever the others do
}

func (s *Setup) tuningAt(site mesh.Site) replica.Tuning {
	tuning := s.Tuning
	if s.Unsaved.Has(site) {
		tuning.CheckpointBytes = replica.Standard.CheckpointBytes
	}
	if s.Keeping.Has(site) {
		tuning.History.Keep = nil
	}
	if s.Patient.Has(site) {
		tuning.DropAfter += 300 * time.Millisecond
	}
	return tuning
}

// NewWorld starts three blank sites. A trace, if given, gets a line for each fault and each change of view.
func NewWorld(seed uint64, setup Setup, trace io.Writer) *World {
	w := &World{setup: setup, rand: rand.New(rand.NewPCG(seed, 0)), trace: trace}
	w.onStop = w.restartIfFenced
	w.oracle.init(setup)
	w.charges = map[charge]*sentCharge{}
	for shard := range mesh.Shard(mesh.Shards) {
		if setup.AllShards || slices.ContainsFunc(setup.Docs, func(doc string) bool { return mesh.ShardOf(doc) == shard }) {
			w.shards = append(w.shards, shard)
		}
	}
	for s := range mesh.Everyone.All() {
		w.sites[s] = &site{id: s, disk: newDisk(), syncTime: time.Millisecond}
		w.start(s)
	}
	return w
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *World) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, do})
}

// runUntil advances time until done, and reports whether that came within the limit.
func (w *World) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for w.failure == nil && !done() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = max(w.now, end)
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now = max(w.now+1, e.at) // no two things happen at once
		e.do()
	}
	return w.failure == nil
}

func (w *World) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *World) failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.now.Round(time.Millisecond), fmt.Sprintf(format, args...))
	}
}

func (w *World) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *World) chance(p float64) bool { return w.rand.Float64() < p }

func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// spread draws a duration up to d, with each order of magnitude from d/1000 about as likely.
func (w *World) spread(d time.Duration) time.Duration { return w.upTo(d >> w.rand.IntN(10)) }

func (w *World) anySite() mesh.Site { return mesh.Site(w.rand.IntN(mesh.Sites)) }

func pick[T any](w *World, from ...T) T { return from[w.rand.IntN(len(from))] }

func siteName(s mesh.Site) string { return string(rune('A' + s)) }
