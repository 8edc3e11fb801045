package docx

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugTheLawsHoldInATextThatIsMostlyATable(t *testing.T) {
	known.Bug(t, "turn-cells-2", "ours and (accept|reject)ing theirs has|accepting all their suggestions has")
	for _, seed := range []uint64{100, 1216, 1417, 2236, 2372, 2791} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			playFiveRounds(t, fileOfCells("Rent|ten‖Tax|two"), rand.New(rand.NewPCG(seed, 44)))
		})
	}
}
