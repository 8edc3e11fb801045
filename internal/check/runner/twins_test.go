package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

const twinsFile = "internal/check/runner/twins.txt"

// readTwins gives the indented lines of the table, by each of the tests or folders that they stand under.
func readTwins(t *testing.T) map[string][]string {
	table, err := os.ReadFile(twinsFile)
	if err != nil {
		t.Fatal(err)
	}
	twins := map[string][]string{}
	for entry := range strings.SplitSeq(string(table), "\n\n") {
		var timed, indented []string
		for line := range strings.Lines(entry) {
			if strings.HasPrefix(line, "\t") {
				indented = append(indented, strings.TrimSpace(line))
			} else if !strings.HasPrefix(line, "#") {
				timed = append(timed, strings.TrimSpace(line))
			}
		}
		for _, name := range timed {
			twins[name] = append(twins[name], indented...)
		}
	}
	return twins
}

func TestEveryTestThatARuleGivesQuietCoresHasATwinOrAReason(t *testing.T) {
	tests, twins := writtenTests(t), readTwins(t)
	for _, w := range tests {
		n := declaredNeed(w.String(), shared(1, 1))
		if isQuiet := n.busy == float64(n.cores); isQuiet && twins[w.name] == nil && twins[w.dir] == nil {
			t.Errorf("%s has quiet cores: give it a twin in %s, or say there why it has none", w, twinsFile)
		}
	}
}

func TestTheTableOfTwinsNamesOnlyWhatExists(t *testing.T) {
	tests := writtenTests(t)
	for timed, lines := range readTwins(t) {
		if !slices.ContainsFunc(tests, func(w written) bool { return w.name == timed || w.dir == timed }) {
			t.Errorf("%s has %q, which is neither a test nor a folder of tests", twinsFile, timed)
		}
		if len(lines) == 0 {
			t.Errorf("%s has neither a twin nor a reason", timed)
		}
		for _, line := range lines {
			isTwin := func(w written) bool { return w.name == line && !w.long && !w.startsNodes }
			switch kind, rest, _ := strings.Cut(line, ": "); {
			case kind == "scenario" && exists("internal/check/sim/testdata/scenarios/"+rest):
			case kind == "no twin" && rest != "":
			case !slices.ContainsFunc(tests, isTwin):
				t.Errorf("%s: %q is no scenario, no reason, and no short test in a file that starts no node", timed, line)
			}
		}
	}
}
