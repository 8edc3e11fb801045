package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// A job is one scenario of "quillmesh-lab bench", and the figures that we keep from it.
type job struct {
	name    string // of its result file
	subject string // of its row there, if not the build
	args    string
	figures string
	fresh   bool // it starts on an empty cluster, and not on a copy of the aged one
	faults  bool // its nodes must be able to fake a bad disk
}

const (
	steadyFigures  = "rate ack_p50_ms ack_p99_ms ack_p999_ms ack_max_ms visible_p99_ms late_p99_ms node_cores resident_mb"
	failureFigures = "ack_p99_ms longest_gap_ms caught_up_ms"
	returnFigures  = "caught_up_ms ack_p99_ms snapshot_mb"
)

// Clusters on one machine slow each other even on separate cores, so at most two run at once,
// and the jobs that write in bursts run only beside each other. The order lets the lanes end together.
var (
	light = []job{
		{name: "neighbours", args: "neighbours --duration 5s --warm-up 10s --only watchers,replace-all,one-sentence,full-reads",
			figures: "ack_p99_ms watchers_adds_ms replace_all_adds_ms one_sentence_adds_ms full_reads_adds_ms"},
		{name: "kill", args: "site-failure --duration 12s --fault kill", figures: failureFigures},
		{name: "pause", args: "site-failure --duration 12s --fault pause", figures: failureFigures},
		{name: "cut", args: "site-failure --duration 12s --fault cut", figures: failureFigures},
		{name: "slow-disk", args: "site-failure --duration 12s --fault slow-disk", figures: failureFigures, faults: true},
		{name: "dry-pool", args: "dry-pool --pool-limit 5000000 --duration 3s", fresh: true,
			figures: "tokens_over spent_percent first_429_percent last_edits_p90_ms refusal_p99_ms editors_p99_before_ms ack_p99_ms"},
	}
	bursty = []job{
		{name: "empty-disk", args: "catch-up --fault wipe --retire --behind 10000 --duration 2s", figures: returnFigures},
		{name: "paste", args: "neighbours --duration 5s --only paste", figures: "ack_p99_ms paste_adds_ms"},
	}

	// These have the machine to themselves. Peak warms up until the node has begun to index its history.
	peak  = job{name: "peak", args: "peak --warm-up 20s --duration 30s", figures: steadyFigures}
	heavy = []job{
		{name: "idle", args: "idle --warm-up 1s --duration 10s", figures: "idle_cores", fresh: true},
		// Version 0.1 has no if_unchanged.
		{name: "day", args: "day --merge-only --duration 20s --longest-wait 10s --period 15s", figures: steadyFigures + " search_p99_ms", fresh: true},
		{name: "warm", args: "hot --rate 15000 --duration 10s --warm-up 2s", figures: steadyFigures},
		{name: "hot", args: "hot --duration 15s --warm-up 2s", figures: steadyFigures},
		{name: "ceiling", args: "ceiling --rate 30000 --duration 4s --warm-up 2s", figures: "ceiling rate node_cores"},
		// Twice the ceiling that latency sets is no overload, so this offers twice Hot.
		{name: "overload", args: "overload --rate 50000 --times 2 --writers 5000 --duration 6s --warm-up 2s",
			figures: "rate ack_p99_ms goodput_percent recovered_ms shed_unsent resident_mb"},
	}
)

// ageDocuments plays the full catch-up from a stale disk, every run of the builds at once.
// Each build's first cluster is kept, as the aged document of the other scenarios.
func ageDocuments(builds ...string) error {
	staleDisk := job{name: "stale-disk", fresh: true,
		args:    fmt.Sprintf("catch-up --fault kill --behind %d --age-tail %v", *age, *ageTail),
		figures: returnFigures + " live_heap_mb resident_above_idle_mb ageing_rate"}
	var all []task
	for run := range *runs {
		for _, build := range builds {
			all = append(all, func(cores string) error {
				dir := agedDir(build)
				if run > 0 {
					dir = fmt.Sprint(dir, "-", run)
				}
				return staleDisk.playIn(dir, build, cores)
			})
		}
	}
	return inLanes(5, all)
}

// playRound lays all the disks first and removes them last, so that neither disturbs a measurement.
func playRound(build string) error {
	if err := layDisks(build, chosen(slices.Concat([]job{peak}, light, bursty, heavy))); err != nil {
		return err
	}
	return errors.Join(
		inLanes(8, tasks(build, peak)),
		inLanes(16, tasks(build, light...)),
		inLanes(16, tasks(build, bursty...)),
		inLanes(runtime.NumCPU(), tasks(build, heavy...)),
		os.RemoveAll(roundDir()))
}

// sustain holds one rate on the final build for three minutes: through the first sweep of its window, which short runs never meet.
func sustain(rate string) error {
	j := job{name: "sustained", subject: rate, args: "hot --duration 3m --rate " + rate, figures: steadyFigures}
	if err := layDisks(final, []job{j}); err != nil {
		return err
	}
	return errors.Join(inLanes(runtime.NumCPU(), tasks(final, j)), os.RemoveAll(roundDir()))
}

// chosen leaves out the jobs that the flag -only does not name.
func chosen(jobs []job) []job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j job) bool {
		return *only != "" && !slices.Contains(strings.Split(*only, ","), j.name)
	})
}

func tasks(build string, jobs ...job) (all []task) {
	for _, j := range chosen(jobs) {
		all = append(all, func(cores string) error { return j.playIn(filepath.Join(roundDir(), j.name), build, cores) })
	}
	return all
}
