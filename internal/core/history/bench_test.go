package history

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

// BenchmarkIndexing times the Keeper's jobs alone, under Peak's mix of edits with bases up to a minute old. Run it with -benchtime 600000x -cpu 1.
func BenchmarkIndexing(b *testing.B) {
	const clauses, perSecond, usable, inFlight = 3000, 2000, 250_000, 100
	r, words := newRig(b, 0), prose.New(1)
	r.open(document.Tuning{GrowthEdits: 1024, ChunkBytes: chunk.Size, MaxBacklog: 5000, IdleAfter: time.Hour, MinReplay: time.Hour})
	r.keeper.config.Tuning = Tuning{BlockEdits: 512, JobEdits: 65_536, JobTime: time.Second, FarBehind: usable, ImageAfter: 3 * time.Second, IdleAfter: time.Minute}
	var indexing time.Duration
	r.keeper.config.Start = func(class job.Class, run func() job.Result) {
		r.start(class, func() job.Result {
			defer func(began time.Time) { indexing += time.Since(began) }(time.Now())
			return run()
		})
	}
	versions := []mesh.Vector{r.patchAt(0, 1, mesh.Vector{}, text.Patch{Insert: string(words.AppendWords(nil, clauses*prose.ClauseLength))})}
	zipf, hottest := rand.NewZipf(r.rand, 1.01, 1, clauses*9/10-1), r.rand.Perm(clauses*9/10)
	edit := func() {
		n, writer, age, deleted, inserted := len(versions), r.rand.IntN(150), perSecond/5, 0, 1
		if r.rand.IntN(10) < 7 {
			writer, age, deleted, inserted = 150+r.rand.IntN(400), inFlight+r.rand.IntN(60*perSecond), 5+r.rand.IntN(56), 5+r.rand.IntN(20)
		}
		e := &document.Edit{UnixMS: int64(n * 1000 / perSecond), Edit: text.Edit{
			ID: fmt.Sprint(writer, ":", n), Author: text.Author{Name: fmt.Sprint(writer), Agent: writer >= 150}, Key: r.rand.Uint64(),
			Site: mesh.Site(writer % mesh.Sites), Base: versions[max(0, n-age)], Seen: versions[max(0, n-inFlight)],
		}}
		at := hottest[zipf.Uint64()]*prose.ClauseLength + r.rand.IntN(prose.ClauseLength)
		e.Patches = []text.Patch{{At: at, Delete: deleted, Insert: string(words.AppendWords(nil, inserted))}}
		e.Quote(r.load(e.Base))
		r.docs.Apply(r.doc, e, nil, r)
		if versions = append(versions, r.doc.Version()); n%inFlight == 0 {
			r.pass(inFlight * time.Second / perSecond)
		}
		if n%perSecond == 0 && n > usable {
			r.docs.ApplyPromise(r.doc, 0, versions[n-usable], mesh.SiteSetOf(0), r)
		}
	}
	for b.Loop() {
		edit()
	}
	b.ReportMetric(float64(indexing)/float64(b.N), "ns/op")
	r.reader()
	indexing = 0
	for range 10 {
		for range perSecond / 2 {
			edit()
		}
		r.reader()
	}
	b.ReportMetric(float64(indexing.Milliseconds())/10, "ms/query")
	with := liveHeap()
	r.restartKeeper()
	b.ReportMetric(float64(with-liveHeap())/1e6, "MB-kept")
	b.ReportMetric(float64(len(r.bytesOf(r.tables.Index)))/float64(b.N), "disk-B/op")
}
