package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestAWritersFreeNumbersAreKnownJustBelowItsHighest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ws, used, highest := writers{used: map[string]numbers{}}, map[int]bool{}, 0
	for range 2000 {
		n := max(0, highest+random.IntN(160)-80)
		ws.note(fmt.Sprint("w:", n), 1)
		used[n], highest = true, max(highest, n)
		for k := max(0, highest-100); k < highest+3; k++ {
			if got, want := ws.surelyNew(fmt.Sprint("w:", k)), !used[k] && k > highest-64; got != want {
				t.Fatalf("after %d, with %d the highest: %d is new: %v", n, highest, k, got)
			}
		}
	}
}
