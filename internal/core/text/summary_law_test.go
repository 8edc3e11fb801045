package text

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/prose"
)

// leastSought bytes span the ends of several short leaves.
const leastSought = 11

// The law: while a text changes, and readers of several of its moments share its summaries, a search is given every occurrence of its words.
func TestSummariesHideNoOccurrence(t *testing.T) {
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
			sought := d.Slice(d.Version(), at, at+leastSought+words.IntN(40))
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
		readers.Wait()
	}
}

// The law: summaries change nothing that a search finds, or where. Texts of few letters have many near misses across the ends of leaves,
// and words that overlap themselves.
func TestSummariesHideNoOccurrenceInATextThatRepeatsItself(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		r, small := rand.New(rand.NewPCG(*firstSeed+seed, 0)), defaultLimits
		small.segmentBytes, small.leafBytes, small.leafSegments, small.blockLeaves = 8, 8+r.IntN(40), 6, 8<<r.IntN(4)
		letters := strings.Split([]string{"ab", "abcd", "aaaaaaab", "abcdefgh \né"}[r.IntN(4)], "")
		some := func(n int) (s string) {
			for range n {
				s += letters[r.IntN(len(letters))]
			}
			return s
		}
		d, refrain := newDoc(New().Version(), &small), some(40)
		apply := func(p Patch) {
			d.Apply(&Edit{Base: d.Version(), Seen: d.Version(), Key: r.Uint64(), Patches: []Patch{p}})
		}
		apply(Patch{Insert: some(2000)})
		for range 100 {
			at := r.IntN(d.Len(d.Version()) - 60)
			apply(Patch{At: at, Delete: r.IntN(40), Insert: string([]rune(refrain)[:r.IntN(40)]) + some(r.IntN(3))})
			if r.IntN(10) == 0 {
				d.Settle(d.Version())
			}
			d.Tidy()
			f, length := d.Freeze(), d.Len(d.Version())
			from, to := r.IntN(2)*r.IntN(length/2), length-r.IntN(2)*r.IntN(length/2)
			for _, sought := range []string{string([]rune(refrain)[:leastSought+r.IntN(25)]), d.Slice(d.Version(), at, at+leastSought+r.IntN(25))} {
				var got []int
				var stretch []byte
				start := 0
				for p := range f.Reader(f.Version()).PiecesWith(strings.ToUpper(sought), from, to) {
					if !p.Follows {
						got, stretch, start = appendPlaces(got, string(stretch), sought, start), nil, p.Offset()
					}
					stretch = append(stretch, p.Text...)
				}
				got = appendPlaces(got, string(stretch), sought, start)
				if want := appendPlaces(nil, f.Text(f.Version(), from, to), sought, from); !slices.Equal(got, want) {
					t.Fatalf("seed %d: %q is in the pieces at %v, and in the text at %v", *firstSeed+seed, sought, got, want)
				}
			}
			f.Release()
		}
	}
}

// appendPlaces counts occurrences that overlap, too.
func appendPlaces(places []int, text, words string, start int) []int {
	for i := range text {
		if strings.HasPrefix(text[i:], words) {
			places = append(places, start)
		}
		start++
	}
	return places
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
