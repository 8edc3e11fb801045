//go:build !race

package cost

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/tools/cover"
)

var (
	record = flag.Bool("record", false, "write the counts to testdata")
	play   = flag.Int("play", -1, "only play so many stages after the warm-up, for a parent that counts the statements")
)

// counts are by name: "allocations", "syncs" and so on.
type counts map[string]float64

func (c counts) add(other counts, times float64) {
	for name, count := range other {
		c[name] += count * times
	}
}

func (c counts) each(edits int) counts {
	each := counts{}
	each.add(c, 1/float64(edits))
	return each
}

const (
	mayRise = 1.03
	mayFall = 0.90 // A larger gain must be recorded, or it could be lost again unseen.
	slack   = 0.05 // for counts near zero
)

// moved describes the counts that are no longer as recorded.
func moved(recorded, now counts) (lines []string) {
	names := slices.Concat(slices.Collect(maps.Keys(recorded)), slices.Collect(maps.Keys(now)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		was, is := recorded[name], now[name]
		if is > was*mayRise+min(slack, was/10) || is < was*mayFall-min(slack, was/10) {
			lines = append(lines, fmt.Sprintf("%s: %.3f for each edit, where %.3f are recorded (%+.1f%%)", name, is, was, 100*(is/was-1)))
		}
	}
	return lines
}

func compare(t *testing.T, subject string, now counts) {
	file := filepath.Join("testdata", subject+".json")
	for name, count := range now {
		now[name] = math.Round(count*1000) / 1000
	}
	t.Log(subject, now)
	if *record {
		content, err := json.MarshalIndent(now, "", "  ")
		must(t, err)
		must(t, os.WriteFile(file, append(content, '\n'), 0o644))
		return
	}
	content, err := os.ReadFile(file)
	must(t, err)
	var recorded counts
	must(t, json.Unmarshal(content, &recorded))
	if lines := moved(recorded, now); lines != nil {
		t.Errorf("%s:\n%s\nIf that is meant, run \"make costs\" and say why in the commit.", subject, strings.Join(lines, "\n"))
	}
}

// A subject is warm, and makes the edits that it is given. It returns its own counts of work.
type subject func([]edit) counts

// guard counts what a subject in this process costs for each of so many edits.
func guard(t *testing.T, name string, edits int, start func(*load, string) subject) {
	guardEach(t, func() []stage {
		l, contract := newLoad()
		apply, all := start(l, contract), l.next(edits)
		return []stage{{name, edits, func() counts { return apply(all) }}}
	})
}

// A stage is some work whose counts are recorded under its name, divided by its edits. It returns its own counts of work.
type stage struct {
	name  string
	edits int
	do    func() counts
}

// guardEach counts the stages that follow a warm-up, in order.
func guardEach(t *testing.T, warmUp func() []stage) {
	// Pools keep their contents, and no work is split by the machine's size.
	processors := runtime.GOMAXPROCS(1)
	defer runtime.GOMAXPROCS(processors)
	stages := warmUp()
	if *play >= 0 {
		for _, s := range stages[:*play] {
			s.do()
		}
		return
	}
	soFar := statements(t, len(stages), processors)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for i, s := range stages {
		runtime.GC()
		runtime.GC()
		total := counts{"statements": soFar[i+1] - soFar[i]}
		total.add(allocated(func() { total.add(s.do(), 1) }), 1)
		compare(t, s.name, total.each(s.edits))
	}
}

func allocated(work func()) counts {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return counts{"allocations": float64(after.Mallocs - before.Mallocs), "bytes allocated": float64(after.TotalAlloc - before.TotalAlloc)}
}

// statements runs the test again with Go's coverage counters, and adds up how often the product's statements ran.
// That shows work which allocates nothing. It returns the total after the warm-up, and after each stage.
func statements(t *testing.T, stages, atOnce int) []float64 {
	dir := t.TempDir()
	program := filepath.Join(dir, "counting")
	must(t, run("go", "test", "-c", "-o", program, "-vet=off", "-covermode=count", "-coverpkg=../../core/...,../../wire,../../mesh,../../kv", "."))
	totals := make([]float64, stages+1)
	var runs errgroup.Group
	runs.SetLimit(min(atOnce, 4))
	for played := range totals {
		runs.Go(func() error {
			profile := filepath.Join(dir, fmt.Sprint("profile-", played))
			if err := run(program, "-test.coverprofile="+profile, "-test.run=^"+t.Name()+"$", fmt.Sprint("-play=", played)); err != nil {
				return err
			}
			files, err := cover.ParseProfiles(profile)
			for _, file := range files {
				for _, block := range file.Blocks {
					totals[played] += float64(block.NumStmt) * float64(block.Count)
				}
			}
			return err
		})
	}
	must(t, runs.Wait())
	return totals
}

func run(program string, arguments ...string) error {
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

func must(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func TestACountThatMovesIsNoticed(t *testing.T) {
	recorded := counts{"allocations": 10, "syncs": 0.1}
	for want, cases := range [][]counts{
		{{"allocations": 10.2, "syncs": 0.1}, {"allocations": 9.5, "syncs": 0.105}},
		{{"allocations": 11, "syncs": 0.1}, {"allocations": 8, "syncs": 0.1}, {"allocations": 10, "syncs": 0.12}, {"allocations": 10}},
	} {
		for _, now := range cases {
			if got := moved(recorded, now); len(got) != want {
				t.Errorf("%v gives %q", now, got)
			}
		}
	}
}
