package text

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The oracle is the patches, applied to a plain string. Their bases differ by edits that lie beyond them all.
// Authors may have several edits in flight. One that is no rival is in no wording.
func TestAWordingIsItsSidesPatchAppliedToTheOldWords(t *testing.T) {
	whole, cut := 0, 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		old := []string{"ABCDEFGHIJKL", "ABABAABBABAB"}[seed%2]
		r := newRivalry("<" + old + ">.")
		bases := []mesh.Vector{firstVersion, r.at(0, "zed", firstVersion, Patch{At: len(old) + 3, Insert: "!"})}[:1+seed/2%2]
		patches := map[string]Patch{}
		for i := range 2 + random.IntN(3) {
			p, author := Patch{At: 1 + random.IntN(len(old))}, fmt.Sprint("a", random.IntN(3))
			if p.Delete = random.IntN(min(7, len(old)+2-p.At)); p.Delete == 0 || random.IntN(3) > 0 {
				p.Insert = fmt.Sprint(i)
			}
			patches[fmt.Sprint(author, ":", r.Version().Sum())] = p
			r.at(mesh.Site(random.IntN(mesh.Sites)), author, bases[random.IntN(len(bases))], p)
		}
		conflicts := r.conflicts()
		if r.purgeAndRestart(); !reflect.DeepEqual(r.conflicts(), conflicts) {
			t.Fatalf("seed %d: purging changed the list", seed)
		}
		for _, c := range conflicts {
			if c.Cut && len(c.Rivals) < len(patches) {
				cut++
				continue
			}
			whole++
			from, to := len(old), 0
			for _, rival := range c.Rivals {
				p := patches[rival.ID]
				from, to = min(from, p.At), max(to, p.At+p.Delete)
			}
			var want []Wording
			for _, rival := range c.Rivals {
				p := patches[rival.ID]
				want = append(want, Wording{rival.Author, old[from-1:p.At-1] + p.Insert + old[p.At-1+p.Delete:to-1]})
			}
			if before := old[from-1 : to-1]; !slices.Equal(c.Wordings, want) || c.Before != before || c.Original != before {
				t.Errorf("seed %d: %v of %s gives %+v\nwant %v of %q", seed, patches, old, c, want, before)
			}
		}
	}
	if t.Logf("%d are whole, and %d cut", whole, cut); cut > whole/10 {
		t.Error("too many are cut")
	}
}
