package congestion

import (
	"testing"
	"time"
)

// paste sends so many bytes under a ceiling. It returns the time for all, and the longest for a piece.
func paste(c *Ceiling, bytes int, rate float64, roundTrip func(now time.Duration) time.Duration) (now, longest time.Duration) {
	type sent struct {
		at, answeredAt time.Duration
		ticket         Ticket
	}
	var flight []sent
	var freeAt time.Duration
	for bytes > 0 || len(flight) > 0 {
		for ; bytes > 0 && c.HasRoom(len(flight)*piece); bytes -= piece {
			freeAt = max(freeAt, now) + time.Duration(piece/rate*float64(time.Second))
			flight = append(flight, sent{now, freeAt + roundTrip(now), c.Sending(len(flight) * piece)})
		}
		first := flight[0]
		now, flight = max(now, first.answeredAt), flight[1:]
		c.Delivered(piece, first.ticket, now-first.at)
		longest = max(longest, now-first.at)
	}
	return now, longest
}

func TestAPasteFillsAnyLineAndFloodsNone(t *testing.T) {
	const bytes = 16 << 20
	for _, rate := range []float64{250e3, 2e6, 25e6, 1e9} {
		for _, roundTrip := range []time.Duration{ms, 20 * ms, 80 * ms, 240 * ms} {
			took, longest := paste(NewCeiling(roundTrip), bytes, rate, always(roundTrip))
			onTheLine := func(bytes float64) time.Duration { return time.Duration(bytes / rate * float64(time.Second)) }
			if took > onTheLine(bytes+piece)+7*roundTrip || longest > max(time.Second, onTheLine(firstSize(roundTrip)+piece)+roundTrip) {
				t.Errorf("%.2f MB/s, %v: it took %v, and one piece %v", rate/1e6, roundTrip, took, longest)
			}
		}
	}
}

func TestARouteThatGrowsLongerDoesNotStarveAPaste(t *testing.T) {
	for _, change := range []time.Duration{0, 100 * ms} {
		if took, _ := paste(NewCeiling(ms), 16<<20, 25e6, changesAt(change, ms, 800*ms)); took > 20*800*ms { // It halves down to one piece, and grows again.
			t.Errorf("with the change at %v, it took %v", change, took)
		}
	}
}
