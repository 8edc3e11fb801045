package feed

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// Waking thousands of watchers at once would put every edit behind thousands of writes.
// So only the first few are woken by each batch. The rest are woken in cohorts, in turn,
// and each then takes all the batches that it has missed: 5,000 take about 120 ms.
const (
	cohortSize = 64
	cohortGap  = 1500 * time.Microsecond
	// maxCohorts keeps a round short enough for a status every second. Beyond it, cohorts grow.
	maxCohorts = 128
)

// A crowd is the watchers of one kind: the first few, and the cohorts of the rest.
type crowd struct {
	crowded chan struct{} // closed with the first cohort

	// The rest is guarded by the feed's lock.
	front   int // watchers in no cohort
	cohorts []*cohort
}

// A cohort's fields are guarded by the feed's lock.
type cohort struct {
	members int
	woken   chan struct{} // closed and replaced at its turn
}

// enlist finds a watcher its cohort, which is nil for the first few.
func (f *Feed) enlist(all *crowd) *cohort {
	f.mu.Lock()
	defer f.mu.Unlock()
	if all.front < cohortSize {
		all.front++
		return nil
	}
	var c *cohort
	if i := slices.IndexFunc(all.cohorts, func(c *cohort) bool { return c.members < cohortSize }); i >= 0 {
		c = all.cohorts[i]
	} else if len(all.cohorts) == maxCohorts {
		c = slices.MinFunc(all.cohorts, func(a, b *cohort) int { return cmp.Compare(a.members, b.members) })
	} else {
		c = &cohort{woken: make(chan struct{})}
		if all.cohorts = append(all.cohorts, c); len(all.cohorts) == 1 {
			close(all.crowded)
		}
	}
	c.members++
	return c
}

func (f *Feed) disband(all *crowd, c *cohort) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c == nil {
		all.front--
	} else {
		c.members--
	}
}

// cry goes round the cohorts whenever the feed has changed since its last round began.
func (f *Feed) cry(ctx context.Context, all *crowd) {
	for changed := all.crowded; ; {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
		f.mu.RLock()
		cohorts := all.cohorts
		changed = f.changed
		f.mu.RUnlock()
		for _, c := range cohorts {
			f.wake(c)
		}
	}
}

func (f *Feed) wake(c *cohort) {
	f.mu.RLock()
	empty := c.members == 0
	f.mu.RUnlock()
	if empty {
		return
	}
	time.Sleep(cohortGap)
	f.mu.Lock()
	defer f.mu.Unlock()
	close(c.woken)
	c.woken = make(chan struct{})
}
