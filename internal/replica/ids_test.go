package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/wire"
)

func TestAWritersFreeNumbersAreKnownFarBelowItsHighest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ws, used, highest := writers{used: map[string]numbers{}}, map[int]bool{0: true}, 0
	ws.note("w:0", 1)
	for i := range 300 {
		n := max(0, highest+random.IntN(1<<(i%15))-1<<(i%15)*2/3)
		ws.note(fmt.Sprint("w:", n), 1)
		used[n], highest = true, max(highest, n)
		for k := max(0, highest-5000); k < highest+70; k++ {
			if got, want := ws.used["w"].isFree(uint64(k)), !used[k] && k/64 > highest/64-keptWords; got != want {
				t.Fatalf("after %d, with %d the highest: %d is free: %v", n, highest, k, got)
			}
		}
	}
}

func TestNoUsedNumberIsNewAfterARestart(t *testing.T) {
	for _, highest := range []uint64{70, 127, 128, 1 << 40, math.MaxUint64} {
		ws := writers{used: map[string]numbers{}}
		ids := []string{"w:0", fmt.Sprint("w:", highest), fmt.Sprint("w:", highest-1), "w:69"}
		for _, id := range ids {
			ws.note(id, 1)
		}
		read := readWriters(wire.NewReader(encode(ws.write)))
		for _, id := range ids {
			if ws.surelyNew(id) || read.surelyNew(id) {
				t.Errorf("%s is new, with %d the highest", id, highest)
			}
		}
	}
}
