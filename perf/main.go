// Perf takes the figures of docs/performance.md, and draws its tables and plots from them.
// It is a module of its own, so that the systems it compares with are not the product's dependencies.
// The script run.sh builds the programs, and calls these steps in order.
package main

import (
	"errors"
	"flag"
	"log"
	"slices"
	"time"
)

const usage = `usage: perf [flags] STEP
  age [BUILD]  all builds, or one, age a document with a site away, and time its return
  round BUILD  plays every other scenario once against "baseline", "previous" or "final"
  engine       replays the peers' trace in our text engine once
  peers        runs etcd, Hocuspocus, Yjs and Loro once
  compare      plays Peak and Hot on "baseline" and "final" in turn, and prints how they differ
  report       rewrites the document's tables and plots from the results`

// The builds, from the oldest: the first version, the last release, and this source.
const baseline, previous, final = "baseline", "previous", "final"

var builds = []string{baseline, previous, final}

var (
	workDir    = flag.String("work", "../out/perf", "the `folder` with the programs, and for the clusters' disks")
	resultsDir = flag.String("results", "results", "the `folder` of result files")
	docsDir    = flag.String("docs", "../docs", "the `folder` with performance.md")
	age        = flag.Int("age", 3_600_000, "the `edits` by which documents are aged")
	ageTail    = flag.Duration("age-tail", time.Minute, "how much of the ageing, at its end, is at Peak's pace")
	only       = flag.String("only", "", "the `scenarios` of a round, by their result files and with commas (default: all)")
	runs       = flag.Int("runs", 3, "how often each build is compared")
	duration   = flag.Duration("duration", 30*time.Second, "how long each run of a comparison is measured")
)

func main() {
	log.SetFlags(log.Ltime)
	flag.Parse()
	if err := step(flag.Arg(0), flag.Arg(1)); err != nil {
		log.Fatal(err)
	}
}

func step(name, argument string) error {
	switch {
	case name == "age" && argument == "":
		return ageDocuments(builds...)
	case name == "age" && slices.Contains(builds, argument):
		return ageDocuments(argument)
	case name == "round" && slices.Contains(builds, argument):
		return playRound(argument)
	case name == "engine":
		return recordEngine("quillmesh", replayTrace())
	case name == "peers":
		return runPeers()
	case name == "compare":
		return compare()
	case name == "report":
		return writeReport()
	}
	return errors.New(usage)
}
