package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// batchSeconds is how long a job of several tests should take. Shorter jobs pack better, and start more processes.
const batchSeconds = 30

// A test is one test function in one build.
type test struct {
	build     build
	dir, name string
}

// String is what the rules match, and what a duration is recorded under.
func (t test) String() string { return fmt.Sprint(t.build, " ", t.dir, " ", t.name) }

func (p *pkg) isLong(name string) bool {
	return strings.HasPrefix(name, "TestBug") || strings.HasPrefix(name, "TestUnfixable") || slices.Contains(p.long, name)
}

// builds says in which builds a test runs. Any test that a binary lists runs in at least one.
func (p *pkg) builds(name string) []build {
	in := func(b build) bool { return slices.Contains(p.tests[b], name) }
	test := p.dir + " " + name
	switch {
	case !in(plain) && in(race):
		return []build{race}
	case !in(plain):
		return []build{faults}
	case !in(race) || p.isLong(name) || tooSlowForDetector.MatchString(test):
		return []build{plain}
	case onlyComputes(p.dir):
		return []build{plain, race}
	}
	return []build{race}
}

// goJobs puts each chosen test into a job, with others of its package, build and need.
func goJobs(packages []*pkg, chosen selection, recorded durations) (jobs []*job) {
	for _, p := range packages {
		type kind struct {
			build
			need
			long bool
		}
		open := map[kind]*job{}
		names := slices.Concat(p.tests[plain], p.tests[race], p.tests[faults])
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			long := p.isLong(name)
			if long && !chosen.long || !long && !chosen.short || !chosen.run.MatchString(name) {
				continue
			}
			for _, b := range p.builds(name) {
				t := test{b, p.dir, name}
				k, seconds := kind{b, needOf(t, p.clustered, long), long}, cmp.Or(recorded[t.String()], guess(p.clustered, long))
				j := open[k]
				if j == nil || j.seconds+seconds > batchSeconds {
					j = &job{need: k.need, pkg: p, build: b, long: long}
					jobs = append(jobs, j)
					if seconds < batchSeconds {
						open[k] = j
					}
				}
				j.tests, j.seconds = append(j.tests, name), j.seconds+seconds
			}
		}
	}
	return jobs
}

const modules = "web/node_modules/.package-lock.json"

// otherJobs lists the web's test files, and the checks that are targets of the Makefile.
func otherJobs(chosen selection, recorded durations) (jobs []*job) {
	if !chosen.short || chosen.run.String() != "" {
		return nil
	}
	for target, tools := range map[string][]string{
		"lint": nil, "test-perf": nil, "lint-web": {modules}, "test-package": {modules}, "test-alerts": {"promtool"}, "lint-python": {"python-tools"},
	} {
		jobs = append(jobs, &job{target: target, tools: tools})
	}
	for folder, tools := range map[string][]string{"web/test": {"bundle-tests"}, "web/browser": {"bundle-tests", "firefox", "nginx"}} {
		files, _ := filepath.Glob(folder + "/*.test.ts")
		for _, file := range files {
			jobs = append(jobs, &job{file: file, tools: tools})
		}
	}
	for _, j := range jobs {
		j.need, j.seconds = declaredNeed(j.name(), computing), cmp.Or(recorded[j.name()], unknownSeconds)
	}
	return slices.DeleteFunc(jobs, func(j *job) bool { return !chosen.only.MatchString(j.name()) })
}

// command is the one that runs the selection.
func (s selection) command() string {
	command := "make"
	if s.short {
		command += " test"
	}
	if s.long {
		command += " test-long"
	}
	if s.only.String() != "" {
		command += fmt.Sprintf(" ONLY='%s'", s.only)
	}
	if s.run.String() != "" {
		command += fmt.Sprintf(" RUN='%s'", s.run)
	}
	return command
}

func exactly(names ...string) *regexp.Regexp {
	if len(names) == 1 {
		return regexp.MustCompile("^" + names[0] + "$")
	}
	return regexp.MustCompile("^(" + strings.Join(names, "|") + ")$")
}
