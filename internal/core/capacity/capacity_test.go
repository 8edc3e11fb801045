package capacity

import (
	"strconv"
	"testing"
)

func TestTheReserveStopsClientsFirstAndOtherSitesLater(t *testing.T) {
	var d Disk
	if !d.HasRoom(1 << 40) {
		t.Error("a disk that has not been measured should take anything")
	}
	for _, c := range []struct {
		free           int64
		room, toFollow bool
	}{{260, true, true}, {259, false, true}, {135, false, true}, {134, false, false}, {1000, true, true}} {
		d.Measured(c.free, 1000)
		if d.HasRoom(10) != c.room || d.HasRoomToFollow(10) != c.toFollow {
			t.Errorf("with %d of 1000 free: room %v, room to follow %v", c.free, d.HasRoom(10), d.HasRoomToFollow(10))
		}
	}
}

func TestAWriteCountsBeforeItCanBeMeasured(t *testing.T) {
	var d Disk
	d.Measured(1000, 1000)
	d.Spend(700)
	for measurements, want := range []bool{false, false, true} {
		if d.HasRoom(100) != want {
			t.Errorf("after %d measurements: room is %v", measurements, !want)
		}
		d.Measured(1000, 1000)
	}
}

func TestATallyStaysSmallAndKeepsItsHeavyNames(t *testing.T) {
	var tally Tally
	tally.Add("mallory", 1_000_000)
	for i := range 100 * maxNames {
		tally.Add(strconv.Itoa(i), 300)
	}
	if tally.Of("mallory") != 1_000_000 || len(tally.used) > maxNames {
		t.Errorf("it has %d names, and %d for the heavy one", len(tally.used), tally.Of("mallory"))
	}
}
