package sim

import (
	"flag"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/mutation"
)

var mutantSeeds = flag.Int("mutants", 0, "give every mutant the scenarios and this many seeds, until something catches it")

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

// TestMutants wants something to catch each mutant, and nothing to catch one that is called redundant: see journal/decisions/mutants.md.
func TestMutants(t *testing.T) {
	if *mutantSeeds == 0 {
		t.Skip("run make mutants")
	}
	var weave mutation.Weave
	woven := map[string]bool{}
	for _, m := range mutants {
		if woven[m.name] = weave.Add(t, m.name, m.sources(t)); !woven[m.name] {
			t.Logf("%s is built alone", m.name)
		}
	}
	sound := build(t, weave.Sources())
	h := hunt{sound: sound, scenarios: scenarioTrials(), seeds: seedCounts(t, sound), catchers: loadCatchers(t)}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			p := sound
			if !woven[m.name] {
				p = build(t, m.sources(t))
			}
			p.mutant = m.name
			if m.redundant != "" {
				h.expectNoBreach(t, p)
			} else {
				h.expectCatch(t, m, p)
			}
		})
	}
}

// hunt is what the searches for all mutants share.
type hunt struct {
	sound     program // without a mutant
	scenarios []trial
	seeds     map[string]int // by test
	catchers  *catchers
}

// expectCatch tries the cheap and the likely first. The order decides only how long it takes: a survivor has been through everything.
func (h *hunt) expectCatch(t *testing.T, m mutant, p program) {
	byRelevance := h.catchers.relevanceTo(m)
	stages := [][]trial{byRelevance(h.scenarios)}
	late := 4
	if strings.HasPrefix(m.changes[0].file, "node/") {
		late = 0
	}
	for i, round := range seedRounds(h.seeds, late) {
		if stages = append(stages, byRelevance(round)); i == 0 {
			// For a bug so rare that its seed stops reaching it whenever the timing changes.
			stages = append(stages, []trial{{kind: byOwnTests, name: filepath.Dir(m.changes[0].file)}})
		}
	}
	// Only a trial of the full search may go first, so the table cannot make the check any easier.
	last := h.catchers.last(m)
	if slices.Contains(slices.Concat(stages...), trial{kind: last.kind, name: last.name, skip: last.skip, take: last.take}) {
		stages = slices.Insert(stages, 0, []trial{last})
	}
	for _, stage := range stages {
		if found := search(t, p, stage); found.verdict >= differs {
			if control := search(t, h.sound, []trial{found.trial}); control.verdict != passes {
				t.Fatalf("%v fails without the mutant too: %s", found.trial, control.detail)
			}
			fmt.Printf("| %s | %v | %s |\n", m.name, found.trial, found.detail)
			h.catchers.record(t, m, found.trial)
			return
		} else if found.verdict == unfinished {
			t.Logf("%v: %s", found.trial, found.detail)
		}
	}
	t.Errorf("it survives")
}

// expectNoBreach lets scenarios come out differently, but no trial break a promise or fail to end.
// It is long, so -skip can resume it.
func (h *hunt) expectNoBreach(t *testing.T, p program) {
	trials := slices.Concat(h.scenarios, slices.Concat(seedRounds(h.seeds, 0)...))
	trials = slices.DeleteFunc(trials, func(tr trial) bool { return tr.skip < int(*skip) })
	for batch := range slices.Chunk(trials, 100) {
		t.Logf("to resume here, pass -skip %d", batch[0].skip)
		for len(batch) > 0 {
			outcomes := try(t, p, batch)
			for _, found := range outcomes {
				if found.verdict == passes || found.verdict == differs {
					continue
				}
				if search(t, h.sound, []trial{found.trial}).verdict == passes {
					t.Fatalf("it is not redundant after all: %v: %s", found.trial, found.detail)
				}
				t.Errorf("%v fails without the mutant too: %s", found.trial, found.detail)
			}
			batch = batch[len(outcomes):]
		}
	}
	fmt.Printf("| %s | nothing | redundant |\n", p.mutant)
}

// search returns the gravest outcome of the trials.
func search(t *testing.T, p program, trials []trial) outcome {
	return slices.MaxFunc(append(try(t, p, trials), outcome{}), func(a, b outcome) int { return int(a.verdict - b.verdict) })
}

// cores is shared by all mutants, so that the last long search has the whole machine.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// try starts the trials in their order, as cores come free, until one breaks a promise. It returns the outcomes of those that it started.
func try(t *testing.T, p program, trials []trial) []outcome {
	var (
		outcomes = make([]outcome, len(trials))
		broken   atomic.Bool
		running  sync.WaitGroup
	)
	for i, trial := range trials {
		if cores <- struct{}{}; broken.Load() {
			<-cores
			running.Wait()
			return outcomes[:i]
		}
		running.Go(func() {
			defer func() { <-cores }()
			if outcomes[i] = trial.run(t, p); outcomes[i].verdict == breaks {
				broken.Store(true)
			}
		})
	}
	running.Wait()
	return outcomes
}

// program is this package's tests, built from changed sources.
type program struct{ overlay, binary, mutant string }

func build(t *testing.T, sources mutation.Sources) program {
	overlay := sources.Overlay(t)
	return program{overlay: overlay, binary: mutation.BuildTests(t, overlay)}
}
