package node

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

const (
	// clockTolerance is how far a clock may be from the cluster's time before it is named.
	clockTolerance = 2 * time.Second
	// compareClocksEvery is how often the log is told of clocks that disagree.
	compareClocksEvery = time.Second
)

// clockOffsets returns, by SITE/NODE, the clocks that disagree with the cluster's time, and how far ahead of it
// they are. The cluster's time is the middle one of the sites' clocks, or the earlier if only two are heard.
func (n *Node) clockOffsets() map[string]time.Duration {
	clock := n.clock.Clock()
	self := directory.ClockReading{Wall: n.clock.Wall(), Asked: clock.Now, Heard: clock.Now}
	readings := map[string]directory.ClockReading{n.config.Self.String(): self}
	for _, c := range n.directory.Peers() {
		if c.Up(clock.Now) {
			readings[c.ID] = c.Clock()
		}
	}
	offsets := map[string]time.Duration{}
	for id, r := range readings {
		offset := r.Wall.Add(clock.Now.Sub(r.Heard)).Sub(clock.Wall)
		if offset.Abs() > clockTolerance+r.Heard.Sub(r.Asked)+min(clock.WallLag, clockTolerance) {
			offsets[id] = offset.Round(time.Second)
		}
	}
	return offsets
}

func describeClock(id string, offset time.Duration) string {
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("the clock of %s is %v %s the cluster's time. The pool's day follows any two sites that agree, "+
		"even if they are the wrong ones: check the time at every site", id, offset.Abs(), direction)
}

func describeClocks(offsets map[string]time.Duration) (warnings []string) {
	for _, id := range slices.Sorted(maps.Keys(offsets)) {
		warnings = append(warnings, describeClock(id, offsets[id]))
	}
	return warnings
}

// keepComparingClocks logs each clock that starts or ceases to disagree, and each time that the pool's day goes back.
func (n *Node) keepComparingClocks(ctx context.Context) {
	var named map[string]time.Duration
	var previous pool.Day
	every(ctx, compareClocksEvery, func() {
		offsets := n.clockOffsets()
		for id, offset := range offsets {
			if _, known := named[id]; !known {
				slog.Warn(describeClock(id, offset))
			}
		}
		for id := range named {
			if _, still := offsets[id]; !still {
				slog.Info("a clock is no longer heard to disagree", "clock", id)
			}
		}
		today := n.clock.Today()
		if today.Date() < previous.Date() {
			slog.Warn("two sites' clocks are before the pool's day, so it has gone back", "from", previous.Start(n.Period()), "to", today.Start(n.Period()))
		}
		named, previous = offsets, today
	})
}
