// Package heap paces the garbage collector by how fast the process allocates.
//
// Go's default lets the heap double between collections. For a node that is too
// much when it is quiet and holds large documents, and too little when it is busy
// and holds small ones.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	adjustEvery = 250 * time.Millisecond
	// The room for garbage is about a second's worth, within these bounds, and at least a quarter of the live heap.
	minRoom      = 12 << 20
	maxRoom      = 256 << 20
	leastPercent = 25
	// A busy node gets at least this: each collection is a tenth of a second of late edits.
	busyRoom = 512 << 20
	// Edits are late while the collector marks. With so much room for each entry a second, it marks for well under 1% of the time.
	// That room is at most one part in workShare of the limit.
	roomPerEntry = 80 << 10
	workShare    = 8
	// Stacks are far slower to scan than the heap, and their goroutines are made to help. Thousands of open streams get up to busyRoom too.
	roomPerStackByte = 16
	// A starved node allocates slowly while waiting requests swell its heap. Pacing by that rate would take ever more of its CPU.
	// A busy node has the same room beforehand, since fresh pages are dear just when it is starved.
	// That room is at most one part in pressedShare of the limit, so that a large heap grows only by what is live.
	pressedPercent = 300
	pressedShare   = 5
	// A start replays and loads at full speed, which looks both busy and starved. So at first
	// neither lets the heap grow past startHeap, unless the node is busy with its clients' edits.
	startTime = 15 * time.Second
	startHeap = 240 << 20
)

var (
	busy, starved atomic.Bool
	inService     atomic.Bool
	workRoom      atomic.Uint64
	limit         atomic.Int64 // the runtime's
)

// Working says how many entries a second the node has lately kept up.
func Working(rate float64) { workRoom.Store(uint64(rate * roomPerEntry)) }

// Busy says whether the process has so much to do that rare collections are worth more memory.
func Busy(is bool) { busy.Store(is) }

// InService says whether the process has been ready for so long that its rate of entries is no longer that of its start.
func InService(is bool) { inService.Store(is) }

// Starved says whether the process is short of CPU, which makes memory the cheaper of the two.
func Starved(is bool) { starved.Store(is) }

// Limit has the collector work as hard as it must to keep the runtime within so many bytes. It leaves an operator's GOMEMLIMIT alone.
func Limit(bytes int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(bytes))
	}
}

// Pace adjusts the collector until ctx ends. Call Limit first. It leaves an operator's GOGC alone.
func Pace(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	limit.Store(debug.SetMemoryLimit(-1))
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	var allocated, lately, sustained uint64
	set, began := 100, time.Now()
	for ticks := time.Tick(adjustEvery); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		total, stacks := samples[0].Value.Uint64(), samples[2].Value.Uint64()
		live := samples[1].Value.Uint64() + stacks
		// The lesser of the averages over 2 and 32 seconds, so that a start does not pass for a load, and the end of a load shows soon.
		rate := (total - allocated) * uint64(time.Second/adjustEvery)
		lately, sustained = (7*lately+rate)/8, (127*sustained+rate)/128
		perSecond := min(lately, sustained)
		allocated = total
		// A change stops the world for a moment, so small ones are not made, but for the last step down.
		if want := percent(live, stacks, perSecond, time.Since(began)); 4*want < 3*set || 4*want > 5*set || want == leastPercent && set != want {
			set = want
			debug.SetGCPercent(set)
		}
	}
}

func percent(live, stacks, perSecond uint64, age time.Duration) int {
	room, extra := min(max(perSecond, minRoom), maxRoom), min(roomPerStackByte*stacks, busyRoom)
	extra = max(extra, min(workRoom.Load(), uint64(limit.Load())/workShare))
	if busy.Load() {
		extra = max(extra, busyRoom)
	}
	if busy.Load() || starved.Load() {
		extra = max(extra, min(live*pressedPercent/100, max(uint64(limit.Load())/pressedShare, busyRoom)))
	}
	if age < startTime && !(busy.Load() && inService.Load()) {
		extra = min(extra, startHeap-min(live, startHeap))
	}
	return int(min(max(100*max(room, extra)/max(live, 1), leastPercent), 800))
}
