package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// A job is one process: some tests of a Go package, a file of the web's tests, or a target of the Makefile.
type job struct {
	need
	seconds float64 // as expected

	pkg   *pkg
	build build
	long  bool
	tests []string

	file   string
	target string
	tools  []string // the targets that must be made before it
}

// A result is what a job's process did.
type result struct {
	job          *job
	output       string
	err          error
	seconds, cpu float64
}

func (j *job) name() string {
	if j.pkg == nil {
		return cmp.Or(j.file, j.target)
	}
	return test{j.build, j.pkg.dir, j.tests[0]}.String()
}

func (j *job) logFile() string {
	return workDir + "/" + strings.NewReplacer("/", "-", " ", "-").Replace(j.name()) + ".log"
}

func (j *job) command(processors int) (dir string, words []string) {
	switch {
	case j.target != "":
		return ".", []string{"make", j.target}
	case j.file != "":
		bundle := ".built" + strings.TrimSuffix(strings.TrimPrefix(j.file, "web"), ".ts") + ".js"
		return "web", []string{"node", "--enable-source-maps", "--test", "--test-timeout=1200000", "--test-reporter=spec", bundle}
	}
	parallel, flags := j.parallel, []string(nil)
	if !j.long {
		// On a small machine each cluster needs two cores.
		parallel, flags = min(parallel, max(1, processors/2)), flagsOf(j.build, j.pkg.dir)
	}
	return j.pkg.dir, append([]string{j.pkg.binary(j.build), "-test.v=test2json", "-test.paniconexit0", "-test.timeout=40m",
		fmt.Sprint("-test.parallel=", parallel), fmt.Sprint("-test.run=", exactly(j.tests...))}, flags...)
}

// run runs the job on some cores, and tells its Go processes that they have so many processors.
func (j *job) run(cores []int, processors int) result {
	dir, words := j.command(processors)
	if j.yields {
		words = append([]string{"nice"}, words...)
	}
	words = pinned(cores, words)
	// With a pipe we would wait for any process that the job leaves behind.
	logFile, err := os.Create(j.logFile())
	if err != nil {
		return result{job: j, err: err}
	}
	defer logFile.Close()
	process := exec.Command(words[0], words[1:]...)
	process.Dir, process.Stdout, process.Stderr = dir, logFile, logFile
	process.Env = append(environment(), fmt.Sprint("GOMAXPROCS=", processors))
	if j.pkg != nil && onlyComputes(j.pkg.dir) {
		process.Env = append(process.Env, "GOGC=300") // Their heaps are small, and collecting them took up to half their time.
	}
	began := time.Now()
	r := result{job: j, err: process.Run(), seconds: time.Since(began).Seconds()}
	if state := process.ProcessState; state != nil {
		r.cpu = (state.UserTime() + state.SystemTime()).Seconds()
	}
	output, err := os.ReadFile(j.logFile())
	r.output, r.err = string(output), cmp.Or(r.err, err)
	return r
}

// environment tells the tests which programs are built already.
func environment() []string {
	return append(os.Environ(), "QUILLMESH="+fromRoot(".bin/quillmesh"), "QUILLMESH_BUILT="+strings.Join(slices.Collect(maps.Keys(programs)), " "))
}
