package text

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

var (
	age = flag.Int("age", 3_600_000, "how many edits BenchmarkPeak applies")
	// -hot measures the merge at Hot: 10.2 µs an edit in journal/decisions/text-speed.md. Off because it takes minutes and 8 GB; turn it on after a change
	// to the merge.
	hot = flag.Bool("hot", false, "run BenchmarkHot, which takes minutes and 8 GB")
)

func peak(edits int) load {
	return load{clauses: 3000, perSecond: 2000, writers: 550, window: 260_000, edits: edits}
}

// shortDocument is one of a hundred documents of 30 KB that share the Peak load.
func shortDocument(edits int) load {
	return load{clauses: 30, perSecond: 20, writers: 550, window: 260_000, edits: edits}
}

// BenchmarkShortDocument has a checkpoint every 1,000 edits, and then a restart.
func BenchmarkShortDocument(b *testing.B) {
	for _, count := range []int{36_000, 250_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			edits := shortDocument(count).generate()
			var d *Doc
			var image []byte
			var editing, encoding time.Duration
			without := liveHeap()
			for b.Loop() {
				d, editing, encoding = New(), 0, 0
				for some := range slices.Chunk(edits, 1000) {
					start := time.Now()
					for _, e := range some {
						d.Apply(e)
						d.Tidy()
					}
					editing += time.Since(start)
					start = time.Now()
					image = checkpoint(d)
					encoding += time.Since(start)
				}
			}
			b.ReportMetric(float64(liveHeap()-without-int64(cap(image)))/1e6, "heap-MB")
			b.ReportMetric(editing.Seconds()*1e6/float64(count), "edit-µs")
			b.ReportMetric(encoding.Seconds()*1e6/float64(count), "checkpoint-ms")
			b.ReportMetric(float64(len(image))/1e6, "encoded-MB")
			b.ReportMetric(fastest(func() { d = must(Decode(image)) }), "decode-ms")
			b.ReportMetric(float64(liveHeap()-without-int64(cap(image)))/1e6, "decoded-MB")
			b.ReportMetric(fastest(func() { must(Decode(image)).Len(mesh.Vector{1}) }), "decode-oldest-ms")
			runtime.KeepAlive(d)
			runtime.KeepAlive(edits)
		})
	}
}

// BenchmarkPeakNewAuthors has a new author's name every five edits.
func BenchmarkPeakNewAuthors(b *testing.B) {
	l := peak(*age)
	edits := l.generate()
	for i, e := range edits {
		e.Author = Author{Name: fmt.Sprintf("writer-%08x", uint32(i/5)*0x9e3779b1)}
	}
	measure(b, l, edits)
}

func BenchmarkPeak(b *testing.B) { benchmarkLoad(b, peak(*age)) }

// BenchmarkPeakOneAuthor differs from BenchmarkPeak by what authors cost.
func BenchmarkPeakOneAuthor(b *testing.B) {
	l := peak(*age)
	edits := l.generate()
	for _, e := range edits {
		e.Author = Author{}
	}
	measure(b, l, edits)
}

func BenchmarkHot(b *testing.B) {
	if !*hot {
		b.Skip("needs -hot")
	}
	benchmarkLoad(b, load{clauses: 3000, perSecond: 50_000, writers: 5000, window: 6_000_000, edits: 12_000_000})
}

func benchmarkLoad(b *testing.B, l load) { measure(b, l, l.generate()) }

// measure does what a replica does: Len and Apply for each edit, and Tidy between batches.
// The rate, the garbage and the pauses are for the edits after the window has filled.
func measure(b *testing.B, l load, edits []*Edit) {
	var d *Doc
	applies, tidies := make(pauses, 0, len(edits)), make(pauses, 0, len(edits)/10)
	without := liveHeap()
	for b.Loop() {
		d, applies, tidies = New(), applies[:0], tidies[:0]
		var t trail
		var full time.Time
		var allocated uint64
		for i, e := range edits {
			if i == l.window {
				full, allocated, applies, tidies = time.Now(), memStats().TotalAlloc, applies[:0], tidies[:0]
			}
			applies.time(func() { d.Len(e.Base); d.Apply(e) })
			if i%editsPerImage == 0 {
				go compressPages(d.patches.excerpts.full)
			}
			if t.follow(d, l.window) {
				for more := true; more; {
					tidies.time(func() { more = d.Tidy() })
				}
			}
		}
		b.ReportMetric(float64(len(applies))/time.Since(full).Seconds(), "edits/s")
		b.ReportMetric(float64(memStats().TotalAlloc-allocated)/float64(len(applies)), "garbage-B/edit")
	}
	b.ReportMetric(float64(liveHeap()-without)/1e6, "heap-MB")
	applies.report(b, "apply")
	tidies.report(b, "tidy")

	var f *Frozen
	var encoded []byte
	b.ReportMetric(fastest(func() { f = d.Freeze() }), "freeze-ms")
	b.ReportMetric(fastest(func() { f.Text(f.Version(), 0, 1<<30) }), "read-ms")
	b.ReportMetric(fastest(func() { encoded = f.Encode() }), "encode-ms")
	b.ReportMetric(fastest(func() { must(Decode(encoded)) }), "decode-ms")
	b.ReportMetric(float64(len(encoded))/1e6, "encoded-MB")
	b.ReportMetric(float64(d.Len(d.Version()))/1e6, "text-MB")
	runtime.KeepAlive(edits)
}

// editsPerImage is about what a node has at Peak.
const editsPerImage = 16_000

// compressPages is the part of writing an image that changes the document's memory.
func compressPages(pages []excerptPage) {
	out := columnWriters.Get().(*columnWriter)
	defer columnWriters.Put(out)
	for _, p := range pages {
		p.compressed(out)
	}
}

type pauses []time.Duration

var epoch = time.Now()

func (p *pauses) time(f func()) {
	start := time.Since(epoch)
	f()
	*p = append(*p, time.Since(epoch)-start)
}

// report gives the tenth longest as well, since the very longest may be the machine's doing.
func (p pauses) report(b *testing.B, name string) {
	slices.Sort(p)
	b.ReportMetric(p[len(p)-1].Seconds()*1e3, name+"-longest-ms")
	b.ReportMetric(p[max(0, len(p)-10)].Seconds()*1e3, name+"-10th-ms")
}

// fastest is the best of three runs, in milliseconds.
func fastest(f func()) float64 {
	var p pauses
	for range 3 {
		p.time(f)
	}
	return slices.Min(p).Seconds() * 1e3
}

func memStats() (m runtime.MemStats) {
	runtime.ReadMemStats(&m)
	return m
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	return int64(memStats().HeapAlloc)
}

// BenchmarkRivals has k inserts at one spot, each made without seeing the others,
// or with a base that is up to k/2 of them behind.
func BenchmarkRivals(b *testing.B) {
	for _, k := range []uint64{400, 10_000, 60_000, 250_000} {
		for _, kind := range []string{"same-base", "stale-bases", "stale-appends", "one-author", "rewrites"} {
			b.Run(fmt.Sprint(kind, "/", k), func(b *testing.B) {
				for b.Loop() {
					rivals(k, kind)
				}
				b.ReportMetric(float64(k)*float64(b.N)/b.Elapsed().Seconds(), "edits/s")
			})
		}
	}
}

func rivals(k uint64, kind string) {
	d, r := New(), rand.New(rand.NewPCG(1, 2))
	write(d, Patch{Insert: "The Supplier shall deliver."})
	for n := range k {
		e := Edit{Site: 1, Base: mesh.Vector{1}, Seen: d.Version(), Key: r.Uint64()}
		if kind != "one-author" {
			e.Author.Name = fmt.Sprint("agent-", n%400)
		}
		if strings.HasPrefix(kind, "stale") {
			e.Base[1] = n - min(n, r.Uint64N(k/2))
		}
		e.Patches = []Patch{{At: 13, Insert: "must, without any undue delay,"}}
		if kind == "stale-appends" {
			e.Patches[0].At = d.Len(e.Base)
		}
		if kind == "rewrites" {
			e.Patches[0].Delete = 5
		}
		d.Apply(&e)
	}
}

func BenchmarkPaste(b *testing.B) {
	paste := Patch{At: 1, Insert: strings.Repeat("Clause № 7 holds. ", 16<<20/20)}
	pasted := func() *Doc {
		d := New()
		write(d, Patch{Insert: "[]"})
		write(d, paste)
		return d
	}
	b.Run("16MiB", func(b *testing.B) {
		for b.Loop() {
			pasted()
		}
	})
	b.Run("edit-inside", func(b *testing.B) {
		d, r := pasted(), rand.New(rand.NewPCG(1, 2))
		for length := d.Len(d.Version()); b.Loop(); {
			write(d, Patch{r.IntN(length - 5), 5, "shall"})
		}
	})
	b.Run("replace-500", func(b *testing.B) {
		d, r := pasted(), rand.New(rand.NewPCG(1, 2))
		for patches := make([]Patch, 500); b.Loop(); {
			for i := range patches {
				patches[i] = Patch{i*30_000 + r.IntN(29_000), 5, "shall"}
			}
			write(d, patches...)
		}
	})
}

// BenchmarkSmallDocuments reports the heap of a document beyond its text.
func BenchmarkSmallDocuments(b *testing.B) {
	const size = 10_000
	contract := strings.Repeat("x", size)
	for _, edits := range []int{0, 100} {
		b.Run(fmt.Sprint(edits, "-edits"), func(b *testing.B) {
			for b.Loop() {
				without, docs := liveHeap(), make([]*Doc, 10_000)
				for i := range docs {
					docs[i] = New()
					write(docs[i], Patch{Insert: contract})
					for n := range edits {
						write(docs[i], Patch{n * 97, 5, "shall"})
					}
				}
				b.ReportMetric(float64(liveHeap()-without)/float64(len(docs))-size, "overhead-B")
				runtime.KeepAlive(docs)
			}
		})
	}
}

// write applies an edit to the newest text, from site 0.
func write(d *Doc, patches ...Patch) Change {
	return d.Apply(&Edit{Base: d.Version(), Seen: d.Version(), Key: d.Version().Sum(), Author: Author{Name: "ann"}, Patches: patches})
}
