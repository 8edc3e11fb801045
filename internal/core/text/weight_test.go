package text

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// fragmented has n one-character inserts between the characters of a paste.
func fragmented(n int) *Doc {
	d := New()
	write(d, Patch{Insert: strings.Repeat("a", n)})
	patches := make([]Patch, n)
	for i := range patches {
		patches[i] = Patch{At: i + 1, Insert: "b"}
	}
	write(d, patches...)
	return d
}

func replay(edits []*Edit, window int) *Doc {
	d := New()
	var behind trail
	for _, e := range edits {
		d.Apply(e)
		if behind.follow(d, window) {
			tidyAll(d)
		}
	}
	return d
}

// This test measures the whole heap, so it must not run in parallel with others.
func TestWeightIsCloseToTheHeap(t *testing.T) {
	const size = 2 << 20
	paste := func(d *Doc) *Doc {
		write(d, Patch{Insert: strings.Repeat("条款 ", size/7)})
		return d
	}
	cut := func(d *Doc) *Doc {
		write(d, Patch{Delete: d.Len(d.Version())})
		return d
	}
	aged := load{clauses: 3000, perSecond: 200, writers: 550, window: 26_000, edits: 40_000}
	edits, short := aged.generate(), shortDocument(12_000).generate()
	for name, build := range map[string]func() *Doc{
		"pastes":             func() *Doc { return paste(paste(paste(New()))) },
		"pasted and deleted": func() *Doc { return cut(paste(cut(paste(cut(paste(New())))))) },
		"a paste edited nearly everywhere": func() *Doc {
			d := paste(New())
			for at := 0; at < size/7*3-50_000; at += 2000 {
				write(d, Patch{at, 1, "x"})
			}
			return d
		},
		"purged": func() *Doc {
			d := paste(cut(paste(cut(paste(New())))))
			d.Settle(d.Version())
			tidyAll(d)
			return d
		},
		"fragmented": func() *Doc { return fragmented(100_000) },
		"fragmented and deleted often": func() *Doc {
			d := fragmented(100_000)
			base := d.Version()
			for i := range 9 {
				d.Apply(&Edit{Site: mesh.Site(i % mesh.Sites), Base: base, Patches: []Patch{{Delete: 200_000}}})
			}
			return d
		},
		"many authors": func() *Doc {
			d := New()
			for i := range 20_000 {
				d.Apply(&Edit{Base: d.Version(), Author: Author{Name: fmt.Sprintf("%040d", i)}, Patches: []Patch{{At: i, Insert: "x"}}})
			}
			return d
		},
		"looks":         func() *Doc { return applied(wordLike(10_000)) },
		"looks decoded": func() *Doc { return must(Decode(applied(wordLike(10_000)).Freeze().Encode())) },
		"looks painted": func() *Doc {
			d := applied(wordLike(10_000))
			for at := 0; at < 900_000; at += 50 {
				writeValues(d, paintK(at, at+80, fmt.Sprint(at), true))
			}
			return d
		},
		"looks painted, folded and half deleted": func() *Doc {
			d := applied(wordLike(20_000))
			writeValues(d, paintK(0, 2e6, strings.Repeat("link", 20), true))
			write(settled(d), Patch{Delete: 1e6})
			return settled(d)
		},
		"registers":        func() *Doc { return withProperties(New(), 30_000) },
		"registers folded": func() *Doc { return settled(withProperties(New(), 30_000)) },
		"archived":         func() *Doc { return must(Decode(replay(short, len(short)).Freeze().Encode())) },
		"aged":             func() *Doc { return replay(edits, aged.window) },
		"aged and decoded": func() *Doc { return must(Decode(replay(edits, aged.window).Freeze().Encode())) },
	} {
		without := liveHeap()
		d := build()
		heap := float64(liveHeap() - without)
		ratio := float64(d.Weight()) / heap
		t.Logf("%s: the weight is %.2f of a heap of %.1f MB", name, ratio, heap/1e6)
		if ratio < 0.8 || ratio > 1.25 {
			t.Errorf("%s: the weight is too far from the heap", name)
		}
	}
	runtime.KeepAlive(edits)
	runtime.KeepAlive(short)
}
