package text

import (
	"bytes"
	"math"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/prose"
)

// The law: while a text changes, and readers of several of its moments share its sieves, a search is given every occurrence of its words.
func TestASieveHidesNoOccurrence(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		words, small := prose.New(seed), defaultLimits
		small.segmentBytes, small.leafBytes, small.leafSegments = 30, []int{40, 200}[seed%2], 12
		d := newDoc(New().Version(), &small)
		apply := func(p Patch) {
			d.Apply(&Edit{Base: d.Version(), Seen: d.Version(), Key: words.Uint64(), Patches: []Patch{p}})
		}
		apply(Patch{Insert: string(words.AppendWords(nil, 12_000))})
		var readers sync.WaitGroup
		for range 150 {
			for range words.IntN(8) {
				length := d.Len(d.Version())
				at := words.IntN(length)
				insert := string(words.AppendWords(nil, words.IntN(60))) + []string{"", "", "x", "\r"}[words.IntN(4)]
				apply(Patch{At: at, Delete: min(length-at, words.IntN(60)), Insert: insert})
			}
			if words.IntN(10) == 0 {
				d.Settle(d.Version())
			}
			d.Tidy()
			f, at := d.Freeze(), words.IntN(d.Len(d.Version())-60)
			sought := d.Slice(d.Version(), at, at+leastSifted+words.IntN(40))
			readers.Go(func() {
				defer f.Release()
				if got, want := occurrencesInPieces(f, sought), strings.Count(f.Text(f.Version(), 0, math.MaxInt), sought); got != want {
					t.Errorf("seed %d: %q is in the pieces %d times, and in the text %d", seed, sought, got, want)
				}
			})
			if words.IntN(3) > 0 {
				readers.Wait()
			}
		}
		if readers.Wait(); d.blocks[0].sieve.Load() == nil {
			t.Errorf("seed %d: no search used a sieve", seed)
		}
	}
}

func occurrencesInPieces(f *Frozen, words string) int {
	var all []byte
	for p := range f.Reader(f.Version()).PiecesWith(words, 0, math.MaxInt) {
		if !p.Follows {
			all = append(all, 0)
		}
		all = append(all, p.Text...)
	}
	return bytes.Count(all, []byte(words))
}
