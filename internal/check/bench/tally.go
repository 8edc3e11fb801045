package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A tally counts things by kind, and keeps the first example of each.
type tally struct {
	mu       sync.Mutex
	counts   map[string]int
	examples map[string]string
}

// count notes an error's text. Only what follows its last colon is the kind, since addresses come before.
func (t *tally) count(why string) {
	t.add(strings.TrimSpace(why[strings.LastIndexByte(why, ':')+1:]), func() string { return why })
}

func (t *tally) add(kind string, example func() string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts, t.examples = map[string]int{}, map[string]string{}
	}
	if t.counts[kind]++; t.counts[kind] == 1 {
		t.examples[kind] = example()
	}
}

func (t *tally) totals() map[string]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.counts)
}

func (t *tally) lines() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	lines := []string{}
	for _, kind := range slices.Sorted(maps.Keys(t.counts)) {
		lines = append(lines, fmt.Sprintf("%s (%d times), first: %.600s", kind, t.counts[kind], t.examples[kind]))
	}
	return lines
}

// fail records a broken promise. The run goes on, so that its report says all that went wrong.
func (r *run) fail(kind, format string, args ...any) {
	r.failures.add(kind, func() string { return fmt.Sprintf(format, args...) })
}

// days is the pool days in which the run may have been charged.
type days struct{ set sync.Map }

func (d *days) add(day string) {
	if _, known := d.set.Load(day); !known && day != "" {
		d.set.Store(day, true)
	}
}

func (d *days) list() (list []string) {
	for day := range d.set.Range {
		list = append(list, day.(string))
	}
	return list
}
