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
	args    string
	figures string
	fresh   bool   // it starts on an empty cluster, and not on a copy of the aged one
	since   string // the oldest build that plays it, if not all do
}

const (
	steadyFigures  = "rate ack_p50_ms ack_p99_ms visible_p99_ms late_p99_ms node_cores resident_mb"
	failureFigures = "ack_p99_ms longest_gap_ms"
	returnFigures  = "caught_up_ms ack_p99_ms"
)

// Clusters on one machine slow each other even on separate cores, so at most two run at once.
var (
	// Peak warms up until the node has begun to index its history.
	peak  = job{name: "peak", args: "peak --plain --warm-up 15s --duration 15s", figures: steadyFigures}
	light = []job{
		{name: "kill", args: "site-failure --duration 12s --fault kill", figures: failureFigures},
		{name: "pause", args: "site-failure --duration 12s --fault pause", figures: failureFigures},
		{name: "dry-pool", args: "dry-pool --pool-limit 5000000 --duration 3s", fresh: true, since: final, figures: "tokens_over spent_percent"},
		{name: "idle", args: "idle --warm-up 1s --duration 10s", figures: "idle_cores", fresh: true, since: final},
	}
	heavy = []job{
		{name: "secure", args: peak.args + " --secure --one-credential", figures: steadyFigures, since: previous},
		{name: "day", args: "day --duration 20s --longest-wait 10s --period 15s", fresh: true, since: previous,
			figures: "ack_p99_ms node_cores if_unchanged_p99_ms search_p99_ms name_p99_ms redline_p99_ms"},
		{name: "warm", args: "hot --rate 20000 --duration 30s --warm-up 2s", figures: steadyFigures},
		{name: "hot", args: "hot --duration 12s --warm-up 2s", figures: steadyFigures, fresh: true},
		{name: "flood", args: "hot --rate 80000 --duration 10s --warm-up 2s", figures: "rate node_cores", fresh: true, since: final},
		{name: "firm", args: "firm --secure --scale 0.1 --nodes 1 --rate 25000 --duration 15s", figures: steadyFigures, fresh: true, since: previous},
	}
)

// ageDocuments plays the full catch-up from a stale disk, on all the builds at once.
// Each cluster is kept, as the aged document of the other scenarios.
func ageDocuments(builds ...string) error {
	staleDisk := job{name: "stale-disk", fresh: true,
		args:    fmt.Sprintf("catch-up --fault kill --bandwidth 5000000 --behind %d --age-tail %v", *age, *ageTail),
		figures: returnFigures + " live_heap_mb resident_above_idle_mb"}
	var all []task
	for _, build := range builds {
		all = append(all, func(cores string) error { return staleDisk.playIn(agedDir(build), build, cores) })
	}
	return inLanes(10, all)
}

// playRound lays all the disks first and removes them last, so that neither disturbs a measurement.
func playRound(build string) error {
	if err := layDisks(build, chosen(slices.Concat([]job{peak}, light, heavy))); err != nil {
		return err
	}
	return errors.Join(
		inLanes(runtime.NumCPU(), tasks(build, peak)),
		inLanes(16, tasks(build, light...)),
		inLanes(runtime.NumCPU(), tasks(build, heavy...)),
		os.RemoveAll(roundDir()))
}

// chosen leaves out the jobs that the flag -only does not name.
func chosen(jobs []job) []job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j job) bool {
		return *only != "" && !slices.Contains(strings.Split(*only, ","), j.name)
	})
}

func tasks(build string, jobs ...job) (all []task) {
	for _, j := range chosen(jobs) {
		if slices.Index(builds, build) < slices.Index(builds, j.since) {
			continue
		}
		all = append(all, func(cores string) error { return j.playIn(filepath.Join(roundDir(), j.name), build, cores) })
	}
	return all
}
