// Command runner runs the project's tests from one queue, longest first, each job on the cores that it declares.
// "make test" and "make test-long" call it, from the module's root. See journal/decisions/test-queue.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"time"
)

// workDir holds the test binaries and each job's log, until the next run.
const workDir = ".bin/tests"

// A selection says which tests to run.
type selection struct {
	short, long bool
	only        *regexp.Regexp // of folders, and of the names of other jobs
	run         *regexp.Regexp // of tests' names
}

func main() {
	log.SetFlags(0)
	short := flag.Bool("test", false, "run the short tests, the web's tests and the linters")
	long := flag.Bool("test-long", false, `run the tests with the build tag "long", and those of open bugs`)
	only := flag.String("only", "", "run only in the folders and web test files that match this regular expression")
	run := flag.String("run", "", "run only the Go tests that match this regular expression")
	record := flag.Bool("record", false, "write the time that each test took to "+durationsFile)
	flag.Parse()
	chosen := selection{*short, *long, compile(*only), compile(*run)}

	began := time.Now()
	check(os.RemoveAll(workDir))
	check(os.MkdirAll(workDir, 0o755))
	packages, err := findPackages(chosen.only)
	check(err)
	recorded, err := readDurations()
	check(err)
	cores, err := usableCores()
	check(err)

	summary := &summary{out: os.Stdout, began: began, took: durations{}}
	others := otherJobs(chosen, recorded)
	for _, failure := range prepare(packages, chosen, others) {
		summary.fail(failure)
	}
	jobs := append(goJobs(packages, chosen, recorded), others...)
	fmt.Printf("built in %.0f s: %d jobs for %d cores, with their logs in %s\n", time.Since(began).Seconds(), len(jobs), len(cores), workDir)
	runAll(jobs, cores, summary)

	if *record {
		check(recorded.update(summary.took, chosen.all()))
	}
	if !summary.finish() {
		os.Exit(1)
	}
}

func (s selection) all() bool {
	return s.short && s.long && s.only.String() == "" && s.run.String() == ""
}

// runAll starts each job when the queue has cores for it, and returns once all have ended.
func runAll(jobs []*job, cores []int, summary *summary) {
	queue, ended, began := newQueue(jobs, len(cores)), make(chan result), time.Now()
	for range jobs {
		for _, p := range queue.start(time.Since(began).Seconds()) {
			go func() { ended <- p.job.run(cores[p.first:p.first+p.cores], min(len(cores), lane)) }()
		}
		result := <-ended
		queue.end(result.job)
		summary.add(result)
	}
}

func compile(pattern string) *regexp.Regexp {
	compiled, err := regexp.Compile(pattern)
	check(err)
	return compiled
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
