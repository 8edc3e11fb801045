package text

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The spans of a crowd each have much of the others. So do those of a run of keys, which all end at one neighbour.
func TestTheFootprintsOfACrowdWeighLittleEach(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]func(length int, r *rand.Rand) int{
		"typing forwards":  func(length int, _ *rand.Rand) int { return length - 1 },
		"typing backwards": func(int, *rand.Rand) int { return 1 },
		"near one end":     func(length int, r *rand.Rand) int { return length - r.IntN(3) },
	} {
		r, random, versions := newRivalry("[   ]"), rand.New(rand.NewPCG(1, 1)), []mesh.Vector{firstVersion}
		const edits = 30_000
		for i := range edits {
			base := versions[max(0, i-random.IntN(300))]
			patch := Patch{At: place(r.Len(base), random), Insert: "x"}
			r.Apply(&Edit{Base: base, Key: random.Uint64(), Author: Author{Name: fmt.Sprint(i % 400)}, Patches: []Patch{patch}})
			versions = append(versions, r.Version())
		}
		if each := r.Weight() / edits; each > 200 {
			t.Errorf("%s, an edit weighs %d bytes", name, each)
		}
	}
}
