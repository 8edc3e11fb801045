package sim

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

var recordCatchers = flag.Bool("record", false, "keep what catches each mutant, to try it first the next time")

const catchersFile = "testdata/catchers.txt"

// catchers are the trials that last caught each mutant. They only order the search, so a stale or missing line costs nothing but time.
type catchers struct {
	mu sync.Mutex
	of map[string]trial
}

func loadCatchers(t *testing.T) *catchers {
	c := &catchers{of: map[string]trial{}}
	for line := range strings.Lines(string(must(os.ReadFile(catchersFile)))) {
		var (
			name string
			tr   trial
		)
		fields := []any{&name, &tr.kind, &tr.name, &tr.skip, &tr.take}
		if strings.Contains(line, " "+byOwnTests+" ") {
			fields = append(fields[:3], &tr.only)
		}
		if n, _ := fmt.Sscan(line, fields...); n < 3 {
			t.Fatalf("%s has the line %q", catchersFile, line)
		}
		c.of[name] = tr
	}
	return c
}

// record writes at once, so that a run which is cut short has not searched in vain.
func (c *catchers) record(t *testing.T, m mutant, tr trial) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of[m.name] = tr; !*recordCatchers {
		return
	}
	var table []byte
	for _, m := range mutants {
		if tr, ok := c.of[m.name]; ok {
			table = fmt.Appendln(table, m.name, tr)
		}
	}
	if err := os.WriteFile(catchersFile, table, 0o644); err != nil {
		t.Error(err)
	}
}

func (c *catchers) last(m mutant) trial {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.of[m.name]
}

// relevanceTo returns a function that puts first the trials that are named like the mutant, and those that caught mutants near it.
func (c *catchers) relevanceTo(m mutant) func([]trial) []trial {
	c.mu.Lock()
	defer c.mu.Unlock()
	near := map[string]int{}
	for _, other := range mutants {
		score := 1
		if other.changes[0].file == m.changes[0].file {
			score = 30
		} else if filepath.Dir(other.changes[0].file) == filepath.Dir(m.changes[0].file) {
			score = 5
		}
		near[c.of[other.name].name] += score
	}
	relevance := func(tr trial) int {
		score := near[tr.name]
		for word := range strings.SplitSeq(m.name, "-") {
			if len(word) > 3 && strings.Contains(strings.ToLower(tr.name), word) {
				score += 50
			}
		}
		return score
	}
	return func(trials []trial) []trial {
		return slices.SortedStableFunc(slices.Values(trials), func(a, b trial) int { return cmp.Compare(relevance(b), relevance(a)) })
	}
}
