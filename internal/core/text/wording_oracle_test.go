package text

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The oracle is the patches, applied to a plain string. Their bases differ by edits that lie beyond them all.
// Authors may have several edits in flight. One that is no rival goes with its author's rival whose span has it.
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
		conflicts, merged := r.conflicts(), r.Slice(r.Version(), 0, 99)
		if r.purgeAndRestart(); !reflect.DeepEqual(r.conflicts(), conflicts) {
			t.Fatalf("seed %d: purging changed the list", seed)
		}
		for _, c := range conflicts {
			if c.Cut && len(c.Rivals) < len(patches) {
				cut++
				continue
			}
			whole++
			from, to, strays := len(old), 0, merged[c.From:c.To]
			for _, rival := range c.Rivals {
				p := patches[rival.ID]
				from, to, strays = min(from, p.At), max(to, p.At+p.Delete), strings.Replace(strays, p.Insert, "", 1)
			}
			var got, want []Wording
			for _, rival := range c.Rivals {
				p := patches[rival.ID]
				want = append(want, Wording{rival.Author, old[from-1:p.At-1] + p.Insert + old[p.At-1+p.Delete:to-1]})
			}
			for _, w := range c.Wordings {
				for id, p := range patches {
					if strings.HasPrefix(id, w.Author) && strings.Contains(strays, p.Insert) && strings.Contains(w.Text, p.Insert) {
						w.Text, strays = strings.Replace(w.Text, p.Insert, "", 1), strings.Replace(strays, p.Insert, "", 1)
					}
				}
				got = append(got, w)
			}
			if before := old[from-1 : to-1]; !slices.Equal(got, want) || strays != "" || c.Before != before || c.Original != before {
				t.Errorf("seed %d: %v of %s gives %+v\nwant %v of %q; no wording has %q", seed, patches, old, c, want, before, strays)
			}
		}
	}
	if t.Logf("%d are whole, and %d cut", whole, cut); cut > whole/10 {
		t.Error("too many are cut")
	}
}
