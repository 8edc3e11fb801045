package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
)

// A job is one scenario of "quillmesh bench", and the figures that we keep from it.
type job struct {
	name    string // of its result file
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

// A round has three parts. The first two run their jobs side by side, on separate cores but one disk,
// so jobs that write in bursts have a part to themselves. The order lets the lanes end together.
var (
	light = []job{
		{name: "peak", args: "peak", figures: steadyFigures},
		{name: "dry-pool", args: "dry-pool --pool-limit 5000000 --duration 3s", fresh: true,
			figures: "tokens_over spent_percent first_429_percent last_edits_p90_ms refusal_p99_ms editors_p99_before_ms ack_p99_ms"},
		{name: "kill", args: "site-failure --duration 12s --fault kill", figures: failureFigures},
		{name: "pause", args: "site-failure --duration 12s --fault pause", figures: failureFigures},
		{name: "neighbours", args: "neighbours --duration 5s --only watchers,replace-all,one-sentence,full-reads",
			figures: "watchers_adds_ms replace_all_adds_ms one_sentence_adds_ms full_reads_adds_ms"},
		{name: "cut", args: "site-failure --duration 12s --fault cut", figures: failureFigures},
		{name: "slow-disk", args: "site-failure --duration 12s --fault slow-disk", figures: failureFigures, faults: true},
	}
	bursty = []job{
		{name: "empty-disk", args: "catch-up --fault wipe --retire --behind 10000 --duration 2s", figures: returnFigures},
		{name: "paste", args: "neighbours --duration 5s --only paste", figures: "paste_adds_ms"},
	}

	// These have the machine to themselves.
	hot      = job{name: "hot", args: "hot --duration 10s --warm-up 2s", figures: steadyFigures}
	ceiling  = job{name: "ceiling", args: "ceiling --rate 30000 --duration 3s --warm-up 2s", figures: "ceiling rate node_cores"}
	overload = job{name: "overload", args: "overload --duration 6s --warm-up 2s", figures: "goodput_percent recovered_ms shed_unsent resident_mb"}
)

// ageDocuments plays the full catch-up from a stale disk, every run of both builds at once.
// Each build's first cluster is kept, as the aged document of the other scenarios.
func ageDocuments() error {
	staleDisk := job{name: "stale-disk", fresh: true,
		args:    fmt.Sprintf("catch-up --fault kill --behind %d --age-tail %v", *age, *ageTail),
		figures: returnFigures + " live_heap_mb resident_above_idle_mb ageing_rate"}
	var tasks []task
	for run := range *runs {
		for _, build := range builds {
			tasks = append(tasks, func(cores string) error {
				dir := agedDir(build)
				if run > 0 {
					dir = fmt.Sprint(dir, "-", run)
				}
				_, err := staleDisk.playIn(dir, build, cores)
				return err
			})
		}
	}
	return inLanes(5, tasks)
}

// playRound lays all the disks first and removes them last, so that neither disturbs a measurement.
func playRound(build string) error {
	if err := layDisks(build, slices.Concat(light, bursty, []job{hot, ceiling, overload})); err != nil {
		return err
	}
	return errors.Join(playBeside(build, light), playBeside(build, bursty), playAlone(build), os.RemoveAll(roundDir()))
}

func playBeside(build string, jobs []job) error {
	var tasks []task
	for _, j := range jobs {
		tasks = append(tasks, func(cores string) error {
			_, err := j.play(build, cores)
			return err
		})
	}
	return inLanes(8, tasks)
}

func playAlone(build string) error {
	_, hotErr := hot.play(build, allCores())
	found, err := ceiling.play(build, allCores())
	if err == nil && found["ceiling"] != "" {
		twice := overload
		twice.args += " --rate " + found["ceiling"]
		_, err = twice.play(build, allCores())
	}
	return cmp.Or(hotErr, err)
}
