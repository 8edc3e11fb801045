//go:build long

package conformance

import (
	"net/http"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// longestLinks are the longest that promise 2 allows. They leave a test the most time in which to break a connection under a message.
var longestLinks = lab.Triangle(120*time.Millisecond, 120*time.Millisecond, 120*time.Millisecond)

// leaveBehind cuts Northmoor off, and has the other two sites edit a small contract until it will need a snapshot.
func leaveBehind(t *testing.T, c *lab.Cluster) {
	contract := createBusy(t, c, "contract", 300_000)
	time.Sleep(time.Second)
	c.Isolate(c.Site(lab.Northmoor), lab.Reset)
	time.Sleep(12 * time.Second) // It is dropped from the view.
	sendLoad(t.Context(), c, []int{0, 1}, 4000, 30_000, func() *busyDoc { return contract })
	for i := range 6 { // Each site logs something after those, so that they are stable and the snapshot is small.
		time.Sleep(time.Second)
		if result := sendBatch(c, i%2, []*busyDoc{contract})[0]; result.Status != http.StatusOK {
			t.Fatal(result)
		}
	}
}

// loseSnapshots heals the links, and then resets Northmoor's connections each time that a snapshot has just left for it.
// After each reset all links are up, and there are no edits.
func loseSnapshots(t *testing.T, losses int) {
	c := labtest.Start(t, lab.Config{PoolLimit: 1e15, Delays: &longestLinks})
	leaveBehind(t, c)
	want, northmoor := readText(c.Nodes[0], "contract?fresh=true"), c.Site(lab.Northmoor)[0]
	sent := func() float64 {
		return metricOf(c.Nodes[0], "quillmesh_snapshots_sent_total") + metricOf(c.Nodes[1], "quillmesh_snapshots_sent_total")
	}
	// The count is told up to a beat late, and the link takes only 120 ms. A snapshot names the contract, so this keeps it from arriving first.
	snag := func(word string) { c.Snag(c.Except(c.Site(lab.Northmoor)), c.Site(lab.Northmoor), word) }
	snag("contract")
	before := sent()
	c.Heal()
	healed := time.Now()
	for lost := 0; lost < losses; lost++ {
		for sent() == before {
			if time.Since(healed) > time.Minute {
				t.Fatal("no snapshot was sent for a minute")
			}
			time.Sleep(time.Millisecond)
		}
		if metricOf(northmoor, "quillmesh_snapshots_installed_total") > 0 {
			t.Fatalf("snapshot %d was not lost", lost+1)
		}
		if lost == losses-1 {
			snag("")
		}
		resetBriefly(c, lab.Northmoor)
		t.Logf("snapshot %d left %.1f s after the links had healed", lost+1, time.Since(healed).Seconds())
		before, healed = sent(), time.Now()
	}
	if took := untilIdentical(t, northmoor, want, healed); took > 3*time.Second {
		t.Errorf("northmoor was identical %.1f s after the links had healed", took.Seconds())
	}
}

// Promise 2: "Once links heal and edits pause, all three sites return byte-identical text within 3 seconds."
func TestALostSnapshotIsSentAgainInTime(t *testing.T) { loseSnapshots(t, 1) }

// No wait from before a heal outlasts it.
func TestSixLostSnapshotsLeaveNoLongerWait(t *testing.T) { loseSnapshots(t, 6) }

// The same promise. The connections are reset once, for 20 ms, just as the returning site has asked for the contract's chunks.
func TestALostRequestForChunksIsRepeatedInTime(t *testing.T) {
	c := labtest.Start(t, lab.Config{PoolLimit: 1e15, Delays: &longestLinks})
	contract, northmoor := createBusy(t, c, "contract", 3_000_000), c.Site(lab.Northmoor)[0]
	c.Isolate(c.Site(lab.Northmoor), lab.Reset)
	sendLoad(t.Context(), c, []int{0, 1}, 16_000, 300_000, func() *busyDoc { return contract })
	time.Sleep(5 * time.Second)
	want := readText(c.Nodes[0], "contract?fresh=true")
	c.Heal()
	for began := time.Now(); metricOf(northmoor, `quillmesh_memory_used_bytes{share="pulls"}`) == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no chunk was asked for")
		}
	}
	resetBriefly(c, lab.Northmoor)
	if took := untilIdentical(t, northmoor, want, time.Now()); took > 3*time.Second {
		t.Errorf("northmoor was identical %.1f s after the links had healed", took.Seconds())
	}
}
