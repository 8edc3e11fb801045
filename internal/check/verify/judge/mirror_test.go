package judge

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMirrorAgreesWithASlice(t *testing.T) {
	random, next := rand.New(rand.NewPCG(1, 2)), word(0)
	fresh := func(n int) (words []word) {
		for range n {
			words, next = append(words, next), next+1
		}
		return words
	}
	want := fresh(3 * blockSize)
	m := newMirror(want)
	for step := range 2000 {
		at := random.IntN(len(want) + 1)
		n, inserted := min(random.IntN(1500), len(want)-at), fresh(random.IntN(1400))
		if deleted, _ := m.splice(at, n, inserted); !slices.Equal(deleted, want[at:at+n]) {
			t.Fatalf("step %d: deleted the wrong words", step)
		}
		want = slices.Replace(want, at, at+n, inserted...)
		if !slices.Equal(m.slice(0, m.length+1), want) || m.digest != digest(edge, want, edge) {
			t.Fatalf("step %d: the text or its digest is wrong", step)
		}
	}
}
