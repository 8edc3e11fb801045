package heap

import (
	"testing"
	"time"
)

// The figures are those of a node during an overload: 80 MB of heap and stacks, and 15 MB allocated a second.
func TestAStarvedNodeCollectsNoMoreOftenAsItsHeapGrows(t *testing.T) {
	const live, perSecond = 80 << 20, 15 << 20
	if got := percent(live, 0, perSecond, time.Hour); got != leastPercent {
		t.Errorf("a node with CPU to spare lets its heap grow by %d%%", got)
	}
	Starved(true)
	defer Starved(false)
	if got := percent(live, 0, perSecond, time.Hour); got != pressedPercent {
		t.Errorf("a starved node lets its heap grow by %d%%", got)
	}
}

func TestAStartGetsExtraRoomOnlyIfItsHeapIsSmall(t *testing.T) {
	Starved(true)
	Busy(true)
	defer Starved(false)
	defer Busy(false)
	if got := percent(280<<20, 0, 15<<20, 2*time.Second); got != leastPercent {
		t.Errorf("a starting node lets a large heap grow by %d%%", got)
	}
	if got := percent(60<<20, 0, 15<<20, 2*time.Second); got != pressedPercent {
		t.Errorf("a starting node lets a small heap grow by %d%%", got)
	}
}

func TestManyGoroutinesMakeCollectionsRare(t *testing.T) {
	few, many := percent(200<<20, 2<<20, 30<<20, time.Hour), percent(200<<20, 25<<20, 30<<20, time.Hour)
	if few != leastPercent || many != 200 {
		t.Errorf("the heap may grow by %d%% with few stacks, and by %d%% with many", few, many)
	}
}

func TestAWorkingNodeGetsRoomForItsRateWithinItsLimit(t *testing.T) {
	const live, perSecond = 100 << 20, 20 << 20
	Working(2048)
	defer Working(0)
	defer limit.Store(0)
	for bytes, want := range map[int64]int{8 << 30: 160, 400 << 20: 50, 160 << 20: leastPercent} {
		limit.Store(bytes)
		if got := percent(live, 0, perSecond, time.Hour); got != want {
			t.Errorf("under a limit of %d MB the heap may grow by %d%%", bytes>>20, got)
		}
	}
}

func TestAYoungNodeThatIsBusyWithItsClientsGetsItsRoom(t *testing.T) {
	Busy(true)
	InService(true)
	defer Busy(false)
	defer InService(false)
	if got := percent(256<<20, 0, 15<<20, 5*time.Second); got != 200 {
		t.Errorf("its heap may grow by %d%%", got)
	}
}

func TestABusyNodeGetsNoLessRoomThanItsRateEarns(t *testing.T) {
	Working(20_000)
	Busy(true)
	limit.Store(8 << 30)
	defer Working(0)
	defer Busy(false)
	defer limit.Store(0)
	if got := percent(256<<20, 0, 15<<20, time.Hour); got != 400 {
		t.Errorf("its heap may grow by %d%%", got)
	}
}

// The figures are those of a takeover at 50,000 edits a second on twelve machines.
func TestATakeoverGrowsABusyNodesHeapOnlyByWhatIsLive(t *testing.T) {
	const before, after = 1000 << 20, 1400 << 20
	Working(12_500)
	Busy(true)
	limit.Store(15 << 30)
	defer Working(0)
	defer Busy(false)
	defer Starved(false)
	defer limit.Store(0)
	room := func(live uint64) uint64 { return live / 100 * uint64(percent(live, 0, 200<<20, time.Hour)) }
	steady := room(before)
	Starved(true)
	if starved := room(after); steady < 2<<30 || starved > steady+steady/20 {
		t.Errorf("the room for garbage goes from %d MB to %d", steady>>20, starved>>20)
	}
}
