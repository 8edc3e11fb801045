package text

import (
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The oracle moves each end of the range through the edits one by one, as a watcher would see them.
func TestFollowAgreesWithMovingTheEndsEditByEdit(t *testing.T) {
	for seed := range uint64(300) {
		random, d := rand.New(rand.NewPCG(seed, 0)), New()
		var versions []mesh.Vector
		var patches []Patch
		for i := range 120 {
			length := d.Len(d.Version())
			p := Patch{At: random.IntN(length + 1), Insert: string([]rune("aé😀defgh")[:random.IntN(2)*random.IntN(8)])}
			p.Delete = random.IntN(2) * random.IntN(min(8, length-p.At)+1)
			if i == 0 {
				p.Insert = string(make([]byte, []int{30, 9000}[seed%2]))
			}
			versions, patches = append(versions, d.Version()), append(patches, p)
			d.Apply(&Edit{Base: d.Version(), Key: uint64(i+1) << 32, Patches: []Patch{p}})
		}
		frozen := d.Freeze()
		for range 100 {
			first := random.IntN(len(versions))
			last := first + random.IntN(len(versions)-first)
			length := frozen.Len(versions[first])
			from := max(0, patches[first].At+random.IntN(20)-10)
			to := from + random.IntN(2)*random.IntN(20)
			wantFrom, wantTo := min(from, length), min(to, length)
			for _, p := range patches[first:last] {
				inserted := len([]rune(p.Insert))
				if p.At < wantFrom {
					wantFrom += inserted - min(p.Delete, wantFrom-p.At)
				}
				if p.At <= wantTo {
					wantTo += inserted - min(p.Delete, wantTo-p.At)
				}
			}
			if gotFrom, gotTo := frozen.Follow(versions[first], versions[last], from, to); gotFrom != wantFrom || gotTo != wantTo {
				t.Fatalf("seed %d: %d-%d became %d-%d, not %d-%d, through %v", seed, from, to, gotFrom, gotTo, wantFrom, wantTo, patches[first:last])
			}
		}
	}
}
