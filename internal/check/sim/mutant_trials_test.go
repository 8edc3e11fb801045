package sim

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/mutation"
)

// A trial is one short run that may catch a mutant.
type trial struct {
	kind       string
	name       string // of the scenario, the test or the package
	only       string // the tests of the package to run, if not all
	skip, take int    // which of the test's seeds
}

const (
	byScenario = "scenario"
	bySeeds    = "seeds"
	byOwnTests = "package"
)

func (tr trial) String() string {
	if tr.kind == bySeeds {
		return fmt.Sprint(tr.kind, " ", tr.name, " ", tr.skip, " ", tr.take)
	}
	return strings.TrimSpace(tr.kind + " " + tr.name + " " + tr.only)
}

type verdict int

const (
	passes     verdict = iota
	unfinished         // It crashed or hung, which catches nothing: the machine may be at fault.
	differs            // A scenario comes out differently, with no promise broken.
	breaks
)

type outcome struct {
	trial
	verdict verdict
	detail  string
}

func scenarioTrials() (trials []trial) {
	for _, file := range must(os.ReadDir(scenarios)) {
		trials = append(trials, trial{kind: byScenario, name: file.Name()})
	}
	return trials
}

var seedFailure = regexp.MustCompile(`(seed \d+): at \S+ ([^:\n]{1,40})`)

const seedTests = "TestSeeds|TestListings|TestReturns|TestSealsUnder|TestHalfAlive|TestStarved|TestLargeEdits|TestErasing|TestSettings|TestReviews|TestHistory|TestConflictsAreListed|TestHolds|TestTwoWrongClocks|TestModelCalls|TestCaps|TestOldDisks|TestRestores|" +
	"TestAFollower|TestANodeThatReturns|TestACopyThatMayBeOld|TestAHandoffBrings|TestNodeGroupsOnNarrowLines"

// seedCounts says how many seeds each of seedTests has. One that does not count its seeds runs whole, as if it had one.
func seedCounts(t *testing.T, sound program) map[string]int {
	list, err := sound.run(t.Context(), ".", sound.binary, "-test.list="+seedTests)
	if err != nil {
		t.Fatalf("%v\n%s", err, list)
	}
	// The tests that then miss something which seeds should reach fail, so the exit status says nothing.
	told, _ := sound.run(t.Context(), ".", sound.binary, "-test.run="+seedTests, fmt.Sprint("-seeds=", *mutantSeeds), "-take=0")
	if !regexp.MustCompile(`(?m)^(PASS|FAIL)$`).MatchString(told) {
		t.Fatalf("the tests did not count their seeds:\n%s", told)
	}
	counts := map[string]int{}
	for _, test := range strings.Fields(list) {
		counts[test] = 1
	}
	for _, match := range regexp.MustCompile(`(?m)^(Test\w+)\S* has (\d+) seeds$`).FindAllStringSubmatch(told, -1) {
		counts[match[1]] = max(counts[match[1]], must(strconv.Atoi(match[2])))
	}
	return counts
}

// seedRounds cuts all the seeds into rounds, each with a few more of every kind.
// The kinds that have few seeds are those of node groups, whose seeds take a hundred times as long. They begin so many rounds late.
func seedRounds(counts map[string]int, late int) (rounds [][]trial) {
	for _, test := range slices.Sorted(maps.Keys(counts)) {
		round := 0
		if counts[test] <= int(*groupSeeds) {
			round = late
		}
		for skip, take := 0, 1; skip < counts[test]; skip, take, round = skip+take, min(take+1, 10), round+1 {
			for len(rounds) <= round {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], trial{kind: bySeeds, name: test, skip: skip, take: take})
		}
	}
	return rounds
}

func (tr trial) run(t *testing.T, p program) outcome {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	var (
		out string
		err error
	)
	switch tr.kind {
	case byScenario:
		// It rewrites a copy, so that the scenario is told to its end.
		dir := must(os.MkdirTemp(filepath.Dir(p.binary), ""))
		defer os.RemoveAll(dir)
		script, copied := must(os.ReadFile(filepath.Join(scenarios, tr.name))), filepath.Join(dir, scenarios, tr.name)
		if err = os.MkdirAll(filepath.Dir(copied), 0o700); err != nil {
			break
		}
		if err = os.WriteFile(copied, script, 0o600); err != nil {
			break
		}
		out, err = p.run(ctx, dir, p.binary, "-test.run=^TestScenarios$", "-rewrite")
		if strings.Contains(out, "--- FAIL: TestScenarios/"+tr.name+" ") {
			return outcome{tr, breaks, "breaks"}
		} else if !bytes.Equal(script, must(os.ReadFile(copied))) {
			return outcome{tr, differs, "only comes out differently"}
		}
	case bySeeds:
		out, err = p.run(ctx, filepath.Dir(p.binary), p.binary, "-test.run=^"+tr.name+"$", "-test.failfast", "-failures=1",
			fmt.Sprint("-seeds=", *mutantSeeds), fmt.Sprint("-skip=", tr.skip), fmt.Sprint("-take=", tr.take))
		if match := seedFailure.FindStringSubmatch(out); match != nil {
			return outcome{tr, breaks, match[1] + ": " + match[2]}
		} else if strings.HasSuffix(out, "\nFAIL\n") {
			err = nil // Only the oracle's word counts, and not that so few seeds failed to reach something.
		}
	case byOwnTests:
		out, err = p.run(ctx, ".", "go", "test", "-count=1", "-failfast", "-vet=off", "-overlay", p.overlay, "-run=^("+cmp.Or(tr.only, ".*")+")$", "../../"+tr.name)
		var failed []string // All are kept, since one may have failed only because another cut it short.
		for _, failure := range regexp.MustCompile(`(?m)^--- FAIL: (\w+)`).FindAllStringSubmatch(out, -1) {
			failed = append(failed, failure[1])
		}
		if failed != nil {
			tr.only = strings.Join(failed, "|")
			return outcome{tr, breaks, "only its own package notices"}
		}
	}
	if err != nil {
		return outcome{tr, unfinished, fmt.Sprintf("%v\n%.1000s", err, out)}
	}
	return outcome{trial: tr}
}

// run keeps a command to one core, and lets it collect garbage seldom, since its heap is small.
func (p program) run(ctx context.Context, dir, command string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, command, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), mutation.Switch+"="+p.mutant)
	if command == p.binary {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1", "GOGC=400")
	}
	out, err := cmd.CombinedOutput()
	return string(out), err
}
