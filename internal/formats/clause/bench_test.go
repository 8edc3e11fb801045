package clause

import (
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

// contract is the 3 MB contract, as the Day load edits it a thousand times a second.
type contract struct {
	prose.Writer
	doc      *text.Doc
	versions []mesh.Vector
	hot      *rand.Zipf
	cursors  [75]int
}

const (
	contractSize = 3_000_000
	oldestBase   = 30_000 // edits
)

// agedContract has had 200,000 rewrites in clauses drawn by Zipf's law, and then 40 s of Day.
func agedContract() *contract {
	c := &contract{Writer: prose.New(1)}
	c.doc = written(c.Contract(contractSize)).doc
	c.versions, c.hot = []mesh.Vector{c.doc.Version()}, rand.NewZipf(c.Rand, 1.001, 1, 2990)
	for range 200_000 {
		c.rewrite(c.inHotClause(), 2000)
	}
	for range 40_000 {
		c.edit()
	}
	return c
}

func (c *contract) inHotClause() int {
	return int(c.hot.Uint64())*1237%2990*prose.ClauseLength + c.IntN(prose.ClauseLength)
}

func (c *contract) base(oldest int) mesh.Vector {
	return c.versions[len(c.versions)-1-c.IntN(min(oldest, len(c.versions)))]
}

func (c *contract) apply(site int, base mesh.Vector, p text.Patch) {
	p.At = min(p.At, c.doc.Len(base)-p.Delete)
	c.doc.Apply(&text.Edit{Site: mesh.Site(site % mesh.Sites), Base: base, Seen: c.doc.Version(), Key: c.Uint64(), Patches: []text.Patch{p}})
	c.versions = append(c.versions, c.doc.Version())
}

func (c *contract) rewrite(at, oldest int) {
	n := 5 + c.IntN(56)
	c.apply(c.Int(), c.base(oldest), text.Patch{At: at, Delete: n, Insert: string(c.AppendWords(nil, n))})
}

func (c *contract) edit() {
	if c.IntN(10) < 7 {
		c.rewrite(c.IntN(contractSize), oldestBase)
		return
	}
	editor := c.IntN(len(c.cursors))
	if c.cursors[editor] == 0 || c.IntN(50) == 0 {
		c.cursors[editor] = c.inHotClause()
	}
	at := c.cursors[editor]
	c.apply(editor, c.doc.Version(), text.Patch{At: at, Insert: c.Word()[:1]})
	for i := range c.cursors {
		if c.cursors[i] >= at {
			c.cursors[i]++
		}
	}
}

func (c *contract) passage(at mesh.Vector) string {
	from := c.IntN(contractSize - 100)
	return c.doc.Slice(at, from, from+45)
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Each question comes after four edits, as at one site under Day, and its time includes theirs.
func BenchmarkAgedContract(b *testing.B) {
	c := agedContract()
	newest := func() mesh.Vector { return c.doc.Version() }
	search := func(words string) Question {
		return Question{Search: &SearchQuery{Words: words, Limit: 10, Context: 60}}
	}
	for _, load := range []struct {
		name     string
		at       func() mesh.Vector
		question func(at mesh.Vector) Question
	}{
		{"the edits alone", newest, func(mesh.Vector) Question { return Question{} }},
		{"search for a passage", newest, func(at mesh.Vector) Question { return search(c.passage(at)) }},
		{"quotation on a base up to 30 s old", func() mesh.Vector { return c.base(oldestBase) }, func(at mesh.Vector) Question { return Question{Quotation: c.passage(at)} }},
		{"search for two words", newest, func(mesh.Vector) Question { return search("confidential records") }},
		{"search for a word that is everywhere", newest, func(mesh.Vector) Question { return search("shall") }},
		{"outline", newest, func(mesh.Vector) Question { return Question{Outline: &OutlineQuery{Depth: 9, Limit: 100}} }},
	} {
		b.Run(load.name, func(b *testing.B) {
			once := func() {
				for range 4 {
					c.edit()
				}
				at := load.at()
				q := load.question(at)
				q.To = math.MaxInt
				version{c.doc, at}.ask(q)
			}
			for range 50 {
				once()
			}
			runtime.GC()
			before := processCPU()
			for b.Loop() {
				once()
			}
			b.ReportMetric(float64((processCPU()-before).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(c.doc.Weight())/1e6, "weight-MB")
		})
	}
}
