package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestABurstOfShortEntriesGoesInSmallMessages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		r := newRig()
		var lengths []int
		for range 1 + random.IntN(8000) {
			lengths = append(lengths, 1+random.IntN(500))
			r.append(0, lengths[len(lengths)-1])
		}
		u, _ := r.sender.Next(1, r.progress(), &r.current)
		var sent []int
		for piece := range r.sender.Pieces(u) {
			if run := piece.Runs[0]; piece.Size() >= BulkBytes || run.After != uint64(len(sent)) || piece.Awaited != u.Awaited {
				t.Fatalf("after %d entries, a piece has %d bytes from after entry %d", len(sent), piece.Size(), run.After)
			}
			for _, data := range piece.Runs[0].Entries {
				sent = append(sent, len(data))
			}
		}
		if !slices.Equal(sent, lengths) {
			t.Fatalf("the pieces of %d entries have %d, or others", len(lengths), len(sent))
		}
	}
}

func TestLongEntriesAndBacklogsStayInOneLargeMessage(t *testing.T) {
	for _, c := range []struct{ entries, length int }{{10, 100 << 10}, {30_000, 200}} {
		r := newRig()
		for range c.entries {
			r.append(0, c.length)
		}
		u, _ := r.sender.Next(1, r.progress(), &r.current)
		if pieces := slices.Collect(r.sender.Pieces(u)); len(pieces) != 1 || pieces[0].Size() != u.Size() {
			t.Errorf("%d entries of %d bytes go in %d messages", c.entries, c.length, len(pieces))
		}
	}
}
