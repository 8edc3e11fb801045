package pool

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The rest and the saved days are always the whole book, and a closed day is written again only after a late draw on it.
func TestAClosedDayIsWrittenOnceForEachChange(t *testing.T) {
	for seed := range uint64(50) {
		random, a := rand.New(rand.NewPCG(seed, 0)), NewAccount(0, 0, 1000)
		rows, changed := map[Day][]byte{}, map[Day]bool{}
		for step := range 100 {
			b := a.applied
			b.day += Day(random.IntN(4) / 3)
			day := max(0, b.day-Day(random.IntN(6)/5*random.IntN(10)))
			b.draw(mesh.Site(step%3), day, SpenderOf(fmt.Sprint(random.IntN(5)), "agent"), 3)
			changed[day] = true

			writeRest, closed := a.FreezeApart()
			var rest wire.Writer
			writeRest(&rest)
			again := NewAccount(0, 0, 1000)
			err := again.Decode(wire.NewReader(rest))
			for _, c := range closed {
				if (c.Encode != nil) != changed[c.Day] {
					t.Fatalf("seed %d, step %d: day %d has changed: %v, and is written: %v", seed, step, c.Day, changed[c.Day], c.Encode != nil)
				} else if c.Encode != nil {
					rows[c.Day], changed[c.Day] = c.Encode(), false
				}
				if err == nil {
					err = again.RecallClosedDay(c.Day, rows[c.Day])
				}
			}
			if err != nil || !bytes.Equal(bytesOf(again), bytesOf(a)) {
				t.Fatalf("seed %d, step %d: the parts make another book: %v", seed, step, err)
			}
			if random.IntN(10) == 0 {
				a = again // a restart
			}
		}
	}
}

func TestAClosedDayThatIsMissingOrMisplacedIsRefused(t *testing.T) {
	a, row := NewAccount(0, 0, 1000), newDrawn().bytes()
	a.applied.day = 5
	if a.RecallClosedDay(3, nil) == nil || a.RecallClosedDay(5, row) == nil {
		t.Error("a missing row, or the open day, was taken")
	}
	if a.RecallClosedDay(3, row) != nil || a.RecallClosedDay(3, row) == nil {
		t.Error("a day should be taken once")
	}
}
