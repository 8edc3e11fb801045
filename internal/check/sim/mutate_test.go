package sim

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/mutation"
)

var mutantSeeds = flag.Int("mutants", 0, "build every mutant, and give it the scenarios and this many seeds")

// mutant is the production code with one rule taken out. The code has no switches for that.
type mutant struct {
	name      string
	changes   []change
	redundant string // why nothing breaks without it, if so
}

// change replaces the one occurrence of a text in a file under internal/.
type change struct{ file, from, to string }

func (m *mutant) sources(t *testing.T) mutation.Sources {
	sources := mutation.Sources{}
	for _, c := range m.changes {
		sources.Replace(t, filepath.Join("..", "..", c.file), c.from, c.to)
	}
	return sources
}

func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range mutants {
		m.sources(t)
	}
}

func TestMutants(t *testing.T) {
	if *mutantSeeds == 0 {
		t.Skip("run make mutants")
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := m.sources(t).Overlay(t)
			binary := build(t, overlay)
			broken, differs := failingScenarios(t, binary)
			seed := firstFailingSeed(binary, len(broken) > 0)
			fmt.Printf("| %s | %s | %s | %s |\n", m.name, strings.Join(broken, " "), strings.Join(differs, " "), seed)
			if killed := len(broken) > 0 || seed != ""; killed && m.redundant != "" {
				t.Errorf("it is not redundant after all")
			} else if !killed && len(differs) == 0 && m.redundant == "" {
				m.expectOwnTestsToFail(t, overlay)
			}
		})
	}
}

// expectOwnTestsToFail is for a bug so rare that its seed stops reaching it whenever the timing changes.
func (m *mutant) expectOwnTestsToFail(t *testing.T, overlay string) {
	out, _ := exec.Command("go", "test", "-failfast", "-vet=off", "-overlay", overlay, "../../"+filepath.Dir(m.changes[0].file)).CombinedOutput()
	if failure := regexp.MustCompile(`--- FAIL: \S+`).Find(out); failure != nil {
		t.Logf("only its own package notices: %s", failure)
	} else {
		t.Errorf("it survives")
	}
}

func build(t *testing.T, overlay string) (binary string) {
	binary = filepath.Join(filepath.Dir(overlay), "sim.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func output(binary string, args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, append(args, "-test.cpu=1")...)
	cmd.Dir = filepath.Dir(binary)
	out, _ := cmd.CombinedOutput()
	return string(out)
}

// failingScenarios separates the scenarios in which a promise is broken from those that only come out differently.
// It rewrites a copy of them, so that each is told to its end.
func failingScenarios(t *testing.T, binary string) (broken, differs []string) {
	copied := filepath.Join(filepath.Dir(binary), scenarios)
	if err := os.CopyFS(copied, os.DirFS(scenarios)); err != nil {
		t.Fatal(err)
	}
	out := output(binary, "-test.run=TestScenarios", "-rewrite")
	for _, file := range must(os.ReadDir(scenarios)) {
		name := file.Name()
		if strings.Contains(out, "--- FAIL: TestScenarios/"+name+" ") {
			broken = append(broken, name)
		} else if !bytes.Equal(must(os.ReadFile(filepath.Join(scenarios, name))), must(os.ReadFile(filepath.Join(copied, name)))) {
			differs = append(differs, name)
		}
	}
	return broken, differs
}

var seedFailure = regexp.MustCompile(`(seed \d+): at \S+ ([^:\n]{1,40})`)

const seedTests = "TestSeeds|TestListings|TestReturns|TestSealsUnder|TestHalfAlive|TestStarved|TestLargeEdits|TestErasing|TestSettings|TestReviews|TestHistory|TestConflictsAreListed|TestHolds|TestTwoWrongClocks|TestModelCalls|TestCaps|TestOldDisks|TestRestores|" +
	"TestAFollower|TestANodeThatReturns|TestACopyThatMayBeOld|TestAHandoffBrings"

// firstFailingSeed looks less far for a mutant that is already dead.
// The kinds of seed run one after another, so it tries a few of each before it tries many.
func firstFailingSeed(binary string, dead bool) string {
	limit := *mutantSeeds
	if dead {
		limit /= 20
	}
	for seeds := 0; seeds < limit; {
		seeds = min(max(5*seeds, 20), limit)
		match := seedFailure.FindStringSubmatch(output(binary, "-test.run="+seedTests, "-test.failfast", "-failures=1", fmt.Sprint("-seeds=", seeds)))
		if match != nil {
			return match[1] + ": " + match[2]
		}
	}
	return ""
}
