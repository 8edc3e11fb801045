package sim

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
)

// The other two sites retire the one that is catching up, at different points of that.
func TestEntriesThatWereFetchedOutliveAChangeOfView(t *testing.T) {
	const edits, editBytes, rate = 300, 10_000, 500_000
	for _, retireAfter := range []time.Duration{3 * time.Second, 5500 * time.Millisecond} {
		tuning := replica.Standard
		tuning.FetchBytes, tuning.TailBytes = 128<<10, 1<<30
		tuning.DropAfter, tuning.RetireAfter = retireAfter, retireAfter
		b := newBulky(t, tuning)
		for range edits {
			b.rewrite(editBytes)
		}
		b.stop(2)
		b.revive(2) // Its new view starts with all those edits, and so cannot be entered without them.
		b.timeUntil(2, b.typing())
		b.stop(2)
		b.sites[2].disk = newDisk()
		sent := b.limitLineTo(2, rate)
		b.revive(2)
		took := b.timeUntil(2, b.typing())
		if t.Logf("%d bytes were sent for %d, in %v", *sent, edits*editBytes, took); took < retireAfter || *sent > edits*editBytes*11/10 {
			t.Fail()
		}
	}
}
