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
  age [BUILD]  both builds, or one, age documents with a site away, and time its return
  round BUILD  plays every other scenario once against "baseline" or "final"
  sustain RATE holds the final build at so many edits a second for three minutes
  engine       replays the peers' trace in our text engine once
  peers        runs etcd, Hocuspocus, Yjs and Loro once
  compare      plays Peak and Hot on both builds in turn, and prints how they differ
  report       rewrites the document's tables and plots from the results`

// The two builds, in the order in which they take turns.
const baseline, final = "baseline", "final"

var builds = []string{baseline, final}

var (
	workDir    = flag.String("work", "../out/perf", "the `folder` with the programs, and for the clusters' disks")
	resultsDir = flag.String("results", "results", "the `folder` of result files")
	docsDir    = flag.String("docs", "../docs", "the `folder` with performance.md")
	age        = flag.Int("age", 3_600_000, "the `edits` by which documents are aged")
	ageTail    = flag.Duration("age-tail", 2*time.Minute, "how much of the ageing, at its end, is at Peak's pace")
	only       = flag.String("only", "", "the `scenarios` of a round, by their result files and with commas (default: all)")
	runs       = flag.Int("runs", 3, "how many documents each build ages, or how often it is compared")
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
	case name == "sustain" && argument != "":
		return sustain(argument)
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
