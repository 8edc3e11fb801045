package feed

import (
	"cmp"
	"slices"
	"time"
)

// Waking thousands of watchers at once would put every edit behind thousands of writes.
// So only the first few are woken by each batch. The rest are woken in groups, one after another,
// and each then takes all the batches that it has missed: 5,000 take about 120 ms.
const (
	groupSize = 64
	groupGap  = 1500 * time.Microsecond
	// maxGroups keeps a pass over them short enough for a status every second. Beyond it, groups grow.
	maxGroups = 128
)

// A watcherSet is the watchers of one kind: the first few, and the groups of the rest.
type watcherSet struct {
	parking parking // of the first few

	// The rest is guarded by the feed's lock.
	ungrouped int // watchers in no group
	groups    []*wakeGroup
}

type wakeGroup struct {
	parking parking

	// The rest is guarded by the feed's lock.
	members int
	woken   chan struct{} // closed and replaced to wake its members
}

// joinGroup finds a watcher its group, which is nil for the first few.
func (f *Feed) joinGroup(all *watcherSet) *wakeGroup {
	f.mu.Lock()
	defer f.mu.Unlock()
	if all.ungrouped < groupSize {
		all.ungrouped++
		return nil
	}
	var g *wakeGroup
	if i := slices.IndexFunc(all.groups, func(g *wakeGroup) bool { return g.members < groupSize }); i >= 0 {
		g = all.groups[i]
	} else if len(all.groups) == maxGroups {
		g = slices.MinFunc(all.groups, func(a, b *wakeGroup) int { return cmp.Compare(a.members, b.members) })
	} else {
		g = &wakeGroup{woken: make(chan struct{})}
		all.groups = append(all.groups, g)
		if len(all.groups) == 1 {
			go f.wakeGroups(all)
		}
	}
	g.members++
	return g
}

func (f *Feed) leaveGroup(all *watcherSet, g *wakeGroup) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if g == nil {
		all.ungrouped--
	} else {
		g.members--
	}
}

// wakeGroups wakes each group whenever the feed has changed since the last pass began.
func (f *Feed) wakeGroups(all *watcherSet) {
	for {
		f.mu.RLock()
		groups, changed := all.groups, f.changed
		f.mu.RUnlock()
		for _, g := range groups {
			f.wake(g)
		}
		select {
		case <-changed:
		case <-f.ended:
			return
		}
	}
}

func (f *Feed) wake(g *wakeGroup) {
	f.mu.RLock()
	empty := g.members == 0
	f.mu.RUnlock()
	if empty {
		return
	}
	time.Sleep(groupGap)
	f.mu.Lock()
	close(g.woken)
	g.woken = make(chan struct{})
	f.mu.Unlock()
	g.parking.writeAll()
}
