package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// besideEachOther need few cores. The longest come first, so that the lanes end together.
var besideEachOther = []job{
	{name: "peak", args: "peak", figures: steadyFigures},
	{name: "neighbours", args: "neighbours --duration 5s",
		figures: "watchers_adds_ms paste_adds_ms replace_all_adds_ms one_sentence_adds_ms full_reads_adds_ms"},
	{name: "empty-disk", args: "catch-up --fault wipe --retire --behind 10000 --duration 2s", figures: returnFigures},
	{name: "kill", args: "site-failure --duration 12s --fault kill", figures: failureFigures},
	{name: "pause", args: "site-failure --duration 12s --fault pause", figures: failureFigures},
	{name: "cut", args: "site-failure --duration 12s --fault cut", figures: failureFigures},
	{name: "slow-disk", args: "site-failure --duration 12s --fault slow-disk", figures: failureFigures, faults: true},
	{name: "dry-pool", args: "dry-pool --pool-limit 5000000 --duration 3s", fresh: true,
		figures: "tokens_over spent_percent first_429_percent last_edits_p90_ms refusal_p99_ms editors_p99_before_ms ack_p99_ms"},
}

// These have the machine to themselves.
var (
	hot      = job{name: "hot", args: "hot --duration 10s --warm-up 2s", figures: steadyFigures}
	ceiling  = job{name: "ceiling", args: "ceiling --rate 25000 --duration 3s --warm-up 2s", figures: "ceiling rate node_cores"}
	overload = job{name: "overload", args: "overload --duration 6s --warm-up 2s", figures: "goodput_percent recovered_ms shed_unsent resident_mb"}
)

// ageDocuments plays the full catch-up from a stale disk, every run of both builds at once.
// Each build's first cluster is kept, as the aged document of the other scenarios.
func ageDocuments() error {
	staleDisk := job{name: "stale-disk", fresh: true,
		args:    fmt.Sprintf("catch-up --fault kill --behind %d --age-tail %v --duration 5s", *age, *ageTail),
		figures: returnFigures + " live_heap_mb resident_above_idle_mb ageing_rate"}
	var tasks []task
	for run := range *runs {
		for _, build := range builds {
			tasks = append(tasks, func(cores string) error {
				dir := agedDir(build)
				if run > 0 {
					dir = fmt.Sprint(dir, "-", run)
					defer os.RemoveAll(dir)
				}
				_, err := staleDisk.playIn(dir, build, cores)
				return err
			})
		}
	}
	return inLanes(5, tasks)
}

func agedDir(build string) string { return filepath.Join(*workDir, "aged-"+build) }

func playRound(build string) error {
	var tasks []task
	for _, j := range besideEachOther {
		tasks = append(tasks, func(cores string) error {
			_, err := j.play(build, cores)
			return err
		})
	}
	return errors.Join(inLanes(8, tasks), playAlone(build))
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
