package view

import "testing"

func TestAViewKeepsAClocksLeapThroughManyViewChanges(t *testing.T) {
	const hour = 3_600_000
	v := View{Leaps: []Leap{{Ballot{Round: 1}, Ballot{Round: hour}}}}
	for round := uint64(hour); round < hour+2*maxLeaps; round++ {
		v.Leaps = withLeaps(v.Leaps, Leap{Ballot{Round: round}, Ballot{Round: round + 1}})
	}
	if len(v.Leaps) != maxLeaps || !v.leapsOver(Ballot{Round: 2}) {
		t.Errorf("it has %d, and the first is %+v", len(v.Leaps), v.Leaps[0])
	}
	for _, own := range []uint64{1, hour, hour + 2*maxLeaps - 1} {
		if v.leapsOver(Ballot{Round: own}) {
			t.Errorf("it leaps over %d, which is a view of its own history", own)
		}
	}
}
