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

	"golang.org/x/tools/cover"
)

var (
	record = flag.Bool("record", false, "write the counts to testdata")
	play   = flag.Int("play", -1, "only make so many edits after the warm-up, for a parent that counts the statements")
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
	t.Log(now)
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
		t.Errorf("%s\nIf that is meant, run \"make costs\" and say why in the commit.", strings.Join(lines, "\n"))
	}
}

// A subject is warm, and makes the edits that it is given. It returns its own counts of work.
type subject func([]edit) counts

// guard counts what a subject in this process costs for each of so many edits.
func guard(t *testing.T, name string, edits int, start func(*load, string) subject) {
	// Pools keep their contents, and no work is split by the machine's size.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l, contract := newLoad()
	apply, all := start(l, contract), l.next(edits)
	if *play >= 0 {
		apply(all[:*play])
		return
	}
	runtime.GC()
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	total := counts{}
	total.add(allocated(func() { total.add(apply(all), 1) }), 1)
	total["statements"] = statements(t, edits) - statements(t, 0)
	compare(t, name, total.each(edits))
}

func allocated(work func()) counts {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return counts{"allocations": float64(after.Mallocs - before.Mallocs), "bytes allocated": float64(after.TotalAlloc - before.TotalAlloc)}
}

// statements runs the test again with Go's coverage counters, and adds up how often the product's statements ran.
// That shows work which allocates nothing.
func statements(t *testing.T, edits int) (total float64) {
	profile := filepath.Join(t.TempDir(), "profile")
	output, err := exec.Command("go", "test", "-vet=off", "-covermode=count", "-coverpkg=../../core/...,../../wire,../../mesh,../../kv",
		"-coverprofile="+profile, "-run=^"+t.Name()+"$", ".", fmt.Sprint("-play=", edits)).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	files, err := cover.ParseProfiles(profile)
	must(t, err)
	for _, file := range files {
		for _, block := range file.Blocks {
			total += float64(block.NumStmt) * float64(block.Count)
		}
	}
	return total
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
