package heap

import "testing"

// The figures are those of a node during an overload: 80 MB of heap and stacks, and 15 MB allocated a second.
func TestAStarvedNodeCollectsNoMoreOftenAsItsHeapGrows(t *testing.T) {
	const live, perSecond = 80 << 20, 15 << 20
	if got := percent(live, perSecond); got != leastPercent {
		t.Errorf("a node with CPU to spare lets its heap grow by %d%%", got)
	}
	Starved(true)
	defer Starved(false)
	if got := percent(live, perSecond); got != starvedPercent {
		t.Errorf("a starved node lets its heap grow by %d%%", got)
	}
}
