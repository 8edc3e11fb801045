package transfer

import (
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// No client waits for old history or old ledger rows, but reading, checking and writing them takes cores and disks at both ends.
// So while edits are late at either end, they get about a tenth of the cores. That never stops, since a full copy is what the next failure needs.

// Each is about ten times what it takes one core.
const (
	timePerHistoryByte = 200 * time.Nanosecond
	timePerLedgerRow   = 20 * time.Microsecond
)

// Yield is shared by a node's replicas. It is safe for concurrent use. A nil one never holds anything back.
type Yield struct {
	isOn   atomic.Bool
	cores  atomic.Int64
	nextAt atomic.Int64
}

// Set says whether edits are late, at this node or at one that it copies from, and how many cores this one has.
func (y *Yield) Set(isOn bool, cores int) {
	y.cores.Store(int64(cores))
	y.isOn.Store(isOn)
}

// Allows reports whether more history, or more of a ledger, may be asked for.
func (y *Yield) Allows(now mesh.Instant) bool {
	return y == nil || !y.isOn.Load() || int64(now) >= y.nextAt.Load()
}

// AskedForRows is told of each page of a ledger.
func (y *Yield) AskedForRows(rows int, now mesh.Instant) {
	y.pause(time.Duration(rows)*timePerLedgerRow, now)
}

func (y *Yield) pause(d time.Duration, now mesh.Instant) {
	if y != nil {
		y.nextAt.Store(int64(now.Add(d / time.Duration(max(1, y.cores.Load())))))
	}
}
