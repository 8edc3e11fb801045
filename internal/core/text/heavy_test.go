package text

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// BenchmarkHeavy times the heaviest edits that a request can hold, in a contract with a full window of history.
func BenchmarkHeavy(b *testing.B) {
	l := peak(300_000)
	edits, pasted := l.generate(), strings.Repeat("The Buyer pays. ", 1<<20)
	spread := func(d *Doc, p Patch) []Patch {
		patches, length := make([]Patch, 500_000), d.Len(d.Version())
		for i := range patches {
			patches[i], p.At = p, (i+1)*length/len(patches)
		}
		return patches
	}
	for name, patchesFor := range map[string]func(*Doc) []Patch{
		"paste": func(d *Doc) []Patch { return []Patch{{At: 1000, Insert: pasted}} },
		"cut": func(d *Doc) []Patch {
			write(d, Patch{At: 1000, Insert: pasted})
			return []Patch{{At: 1000, Delete: len(pasted)}}
		},
		"inserts":  func(d *Doc) []Patch { return spread(d, Patch{Insert: "x"}) },
		"deletes":  func(d *Doc) []Patch { return spread(d, Patch{Delete: 1}) },
		"replaces": func(d *Doc) []Patch { return spread(d, Patch{Delete: 1, Insert: "x"}) },
	} {
		b.Run(name, func(b *testing.B) {
			var took time.Duration
			for range b.N {
				d := New()
				for _, e := range edits {
					d.Apply(e)
				}
				took += timeWrite(d, patchesFor(d))
			}
			b.ReportMetric(float64(took)/float64(b.N), "ns/op")
		})
	}
}

// BenchmarkDeleteAgain deletes 1,200,000 segments of one character again and again, from all sites, on the same base.
func BenchmarkDeleteAgain(b *testing.B) {
	d := fragmented(600_000)
	base, n := d.Version(), 0
	deleteAll := func() {
		d.Apply(&Edit{Site: mesh.Site(n % mesh.Sites), Base: base, Patches: []Patch{{Delete: 1_200_000}}})
		n++
	}
	for range 2 * mesh.Sites {
		deleteAll()
	}
	for b.Loop() {
		deleteAll()
	}
}

func timeWrite(d *Doc, patches []Patch) time.Duration {
	start := time.Now()
	write(d, patches...)
	return time.Since(start)
}
