package peer

import (
	"testing"
	"time"
)

func TestOnlySteadyLossMakesALinkLossy(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for _, test := range []struct {
		name     string
		readings []packets // what each adds
		every    time.Duration
		lossy    bool
	}{
		{"one in a hundred", []packets{{100, 1, 0}, {100, 1, 0}, {100, 1, 0}}, time.Second, true},
		{"one in two thousand", []packets{{2000, 1, 0}, {2000, 1, 0}, {2000, 1, 0}}, time.Second, false},
		{"now and then", []packets{{100, 1, 0}, {100, 1, 0}, {100, 1, 0}}, 2 * cleanTime, false},
		{"one burst", []packets{{100, 50, 0}, {100, 50, 0}, {100, 50, 0}}, tick, false},
		{"lost, and late too", []packets{{100, 1, 0}, {100, 1, 1}, {100, 1, 0}, {100, 1, 1}, {100, 1, 0}}, time.Second, true},
		{"only late", []packets{{100, 1, 0}, {0, 0, 1}, {100, 1, 0}, {100, 1, 2}, {100, 1, 0}}, time.Second, false},
	} {
		var s losses
		var total packets
		now := time.Hour
		for _, more := range test.readings {
			before := total
			total, now = packets{total.sent + more.sent, total.resent + more.resent, total.needless + more.needless}, now+test.every
			s.note(before, total, roundTrip, now)
		}
		if s.lossy(now) != test.lossy || s.lossy(now+lossyFor) {
			t.Errorf("%s: %+v", test.name, s)
		}
	}
}

func TestAConnectionThatIsOpenedBehindAQueueKnowsOfIt(t *testing.T) {
	const empty, full = 20 * time.Millisecond, 300 * time.Millisecond
	var s losses
	if s.isQueued(empty, empty, time.Second) || !s.isQueued(full, full, time.Minute) {
		t.Error("the queue was not told from the line")
	}
	if s.isQueued(full, full, time.Hour) {
		t.Error("a longer route is taken for a queue for ever")
	}
}
