package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A summary judges each job's output, prints it, and counts the tests.
type summary struct {
	out             io.Writer
	began           time.Time
	passed, skipped int
	failures        []failure
	skips           []string // each with its reason, subtests included
	took            durations
}

type failure struct{ name, output, repeat string }

func (s *summary) add(r result) {
	before, j := len(s.failures), r.job
	name, repeat := j.name(), selection{short: true, only: exactly(j.name()), run: compile("")}.command()
	switch {
	case j.pkg != nil:
		s.addGo(r)
		if len(j.tests) > 1 {
			name += fmt.Sprintf(" and %d more", len(j.tests)-1)
		}
	case j.file != "":
		count := nodeCounts(r.output)
		s.passed, s.skipped, s.took[name] = s.passed+count["pass"], s.skipped+count["skipped"]+count["todo"], r.seconds
		for _, match := range nodeSkip.FindAllStringSubmatch(r.output, -1) {
			s.noteSkip(name+" "+match[1], match[2])
		}
		if r.err != nil || count["tests"] == 0 {
			s.fail(failure{name, fmt.Sprintf("%s%d of its tests failed (%v)", r.output, count["fail"]+count["cancelled"], r.err), repeat})
		}
	case r.err != nil:
		s.fail(failure{name, fmt.Sprint(r.output, r.err), repeat})
	default:
		s.passed, s.took[name] = s.passed+1, r.seconds
	}
	verdict := "ok"
	if len(s.failures) > before {
		verdict = "FAIL"
	}
	fmt.Fprintf(s.out, "%-4s at %3.0f s, took %5.1f s, used %.1f of %g cores: %s\n", verdict, time.Since(s.began).Seconds(), r.seconds, r.cpu/r.seconds, j.busy, name)
}

// addGo wants a verdict for each of the job's tests, and a clean exit.
func (s *summary) addGo(r result) {
	j, before := r.job, len(s.failures)
	repeat := func(tests ...string) string {
		return selection{short: !j.long, long: j.long, only: exactly(j.pkg.dir), run: exactly(tests...)}.command()
	}
	outcomes, total := parseGo(r.output), 0.0
	var unfinished []string
	for _, name := range j.tests {
		switch o := outcomes[name]; o.verdict {
		case "PASS":
			s.passed++
		case "SKIP":
			s.skipped++
		case "FAIL":
			s.fail(failure{test{j.build, j.pkg.dir, name}.String(), strings.Join(o.lines, ""), repeat(name)})
		default:
			unfinished = append(unfinished, name)
		}
		total += outcomes[name].seconds()
		for _, skipped := range outcomes[name].skips {
			s.noteSkip(test{j.build, j.pkg.dir, skipped.name}.String(), skipped.reason)
		}
	}
	ending := fmt.Sprintf("%sThe process ended with: %v. Its whole log is %s", lastLines(r.output, 100), r.err, j.logFile())
	for _, name := range unfinished {
		s.fail(failure{test{j.build, j.pkg.dir, name}.String() + " did not finish", ending, repeat(name)})
		ending = ""
	}
	if r.err != nil && len(s.failures) == before {
		s.fail(failure{j.name() + ": its process failed outside any test", ending, repeat(j.tests...)})
	}
	// Tests may overlap, so each is given its share of the job's time.
	for _, name := range without(j.tests, unfinished) {
		if seconds := r.seconds * outcomes[name].seconds() / total; seconds >= quickSeconds || j.pkg.clustered {
			s.took[test{j.build, j.pkg.dir, name}.String()] = seconds
		}
	}
}

func (s *summary) fail(f failure) {
	s.failures = append(s.failures, f)
	fmt.Fprintf(s.out, "--- FAIL: %s\n%s\n", f.name, f.output)
}

func (s *summary) noteSkip(name, reason string) {
	s.skips = append(s.skips, name+": "+cmp.Or(strings.TrimSpace(reason), "it gave no reason"))
}

// finish lists the skips, names each failure again, and says whether the run passed.
func (s *summary) finish() bool {
	if s.passed+s.skipped+len(s.failures) == 0 {
		s.fail(failure{"no test was chosen", "Check ONLY and RUN. Long tests and those of open bugs belong to test-long.", "make test test-long"})
	}
	slices.Sort(s.skips)
	for _, skipped := range s.skips {
		fmt.Fprintln(s.out, "SKIP", skipped)
	}
	for _, f := range s.failures {
		fmt.Fprintf(s.out, "FAIL %s\n    %s\n", f.name, f.repeat)
	}
	fmt.Fprintf(s.out, "took %s\n%d passed, %d failed, %d skipped\n", time.Since(s.began).Round(time.Second), s.passed, len(s.failures), s.skipped)
	return len(s.failures) == 0
}

// An outcome is what a Go test and its subtests printed.
type outcome struct {
	verdict       string // empty if it did not finish
	lines         []string
	skips         []skip
	own, subtests float64 // seconds; its own leave out those of parallel subtests
}

type skip struct{ name, reason string }

func (o outcome) seconds() float64 { return max(0.001, o.own, o.subtests) }

// With -test.v=test2json, a control character marks the testing package's own lines, so that a test cannot print one by chance.
var goMarker = regexp.MustCompile(`\x16(?:=== \w+ *|--- (\w+): )([^/\s]*)(\S*)(?: \(([\d.]+)s\))?`)

// goMessage finds the first line of what a test logs. A skip's reason is its last message.
var goMessage = regexp.MustCompile(`^ {4}\S+\.go:\d+: (.*)`)

func parseGo(output string) map[string]outcome {
	outcomes, current, subtest := map[string]outcome{}, "", ""
	lastMessage := map[string]string{}
	for line := range strings.Lines(output) {
		match := goMarker.FindStringSubmatch(line)
		if match != nil {
			current, subtest = match[2], match[3]
		} else if message := goMessage.FindStringSubmatch(line); message != nil {
			lastMessage[current+subtest] = message[1]
		}
		o := outcomes[current]
		if match != nil && match[1] == "SKIP" {
			o.skips = append(o.skips, skip{current + subtest, lastMessage[current+subtest]})
		}
		if match == nil || match[1] == "FAIL" {
			o.lines = append(o.lines, strings.ReplaceAll(line, "\x16", ""))
		}
		if match != nil && match[1] != "" {
			seconds, _ := strconv.ParseFloat(match[4], 64)
			if match[3] == "" {
				o.verdict, o.own = match[1], seconds
			} else {
				o.subtests += seconds
			}
		}
		outcomes[current] = o
	}
	return outcomes
}

var (
	nodeCount = regexp.MustCompile(`(?m)^ℹ (\w+) (\d+)$`)
	nodeSkip  = regexp.MustCompile(`(?m)^ *﹣ (.*?)(?: \([\d.]+ms\))? # (.*)$`)
)

func nodeCounts(output string) map[string]int {
	counts := map[string]int{}
	for _, match := range nodeCount.FindAllStringSubmatch(output, -1) {
		counts[match[1]], _ = strconv.Atoi(match[2])
	}
	return counts
}

func lastLines(output string, count int) string {
	lines := strings.SplitAfter(strings.ReplaceAll(output, "\x16", ""), "\n")
	return strings.Join(lines[max(0, len(lines)-count):], "")
}
