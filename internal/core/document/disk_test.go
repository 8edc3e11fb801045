package document

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const gib = 1 << 30

// largeDisk has a reserve of 1 GiB.
type largeDisk struct {
	*Resources
	free int64
}

func newLargeDisk(free int64) *largeDisk {
	d := &largeDisk{Resources: NewResources(gib, nil), free: free}
	d.Disk = new(capacity.Disk)
	d.take(0)
	return d
}

func (d *largeDisk) take(bytes int) {
	d.free -= int64(bytes)
	d.Disk.Measured(d.free, 100*gib)
}

func (d *largeDisk) write(payer string, bytes int) bool {
	if !d.LeavesDiskForOthers(payer, bytes) {
		return false
	}
	d.CountWrite(payer, bytes)
	d.take(bytes + diskBytesPerEdit)
	return true
}

func TestAHeavyWriterAndItsImagesLeaveTheOthersRoom(t *testing.T) {
	d := newLargeDisk(10 * gib)
	for size := 16 << 20; size > 0; size /= 2 {
		for d.write("mallory", size) {
		}
	}
	if d.free > 2*gib+1000 || d.free < 2*gib-1000 {
		t.Errorf("it was stopped with %d bytes free", d.free)
	}
	for d.HasDiskForCopy(1 << 20) {
		d.take(1 << 20)
	}
	if d.write("mallory", 1) || !d.write("ann", 16<<20) {
		t.Errorf("with %d bytes free, the heavy writer goes on or the other is stopped", d.free)
	}
}

// Five minutes at Peak, with 500 MB above the reserve.
func TestADiskThatOthersHaveNearlyFilledTakesAnOrdinaryLoad(t *testing.T) {
	for _, agents := range []int{1, 400} {
		d := newLargeDisk(gib + 500<<20)
		for i := range 2000 * 300 {
			if !d.write(fmt.Sprint("agent-", i%agents), 100) {
				t.Fatalf("of %d agents' edits, number %d was refused", agents, i)
			}
		}
		if !d.HasDiskForCopy(80 << 20) {
			t.Errorf("after %d agents' edits there is no room for an image", agents)
		}
	}
}

func TestAWriterIsNotHeavyForItsAgeAndAHeavyOneGainsLittleByWaiting(t *testing.T) {
	for _, free := range []int64{10 * gib, 2*gib - gib/10} {
		d, now := newLargeDisk(free), mesh.Instant(1)
		hourlyForAYear := func(do func()) {
			for range 365 * 24 {
				now = now.Add(time.Hour)
				d.FadeWrites(now)
				do()
			}
		}
		hourlyForAYear(func() {
			if !d.write("ann", 1<<20) {
				t.Fatalf("the light writer is stopped with %d bytes free", d.free)
			}
			d.take(-1<<20 - diskBytesPerEdit) // As much expires.
		})
		hourlyForAYear(func() {
			for d.write("mallory", 1<<20) {
			}
		})
		if d.free < (gib+min(free, 2*gib))/2 || !d.write("ann", 16<<20) {
			t.Errorf("the heavy writer has left %d bytes free, which is too little for the light one", d.free)
		}
	}
}
