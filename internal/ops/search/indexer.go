package search

import (
	"context"
	"log/slog"
	"runtime"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	tick = time.Second
	// A document is indexed once its edits have paused. That is sooner while people are asking.
	restIfAsked, restOtherwise = time.Second, 5 * time.Second
	askingLasts                = time.Minute
	// pausePerChange spaces the looks at a busy node's changes, each of which costs by the documents that have changed.
	pausePerChange, longestPause = 5 * time.Millisecond, 15 * time.Second
	// scrubEvery lets many erasures share one rewriting of their shards. A large index rests longer.
	scrubEvery, longestScrubPause = 10 * time.Second, time.Minute
	// unhostedFor outlasts a start, and is well within the time for which erased words may stay.
	unhostedFor = time.Minute
	// These bound a burst of indexing. Each round looks at every backlog, which too short a burst would not repay.
	leastCredit, mostCredit = 50 * time.Millisecond, 250 * time.Millisecond
	// worthFlushing is how many documents a node at rest would rather write out than index again after a crash.
	worthFlushing = 1000
	// mostDebt is for a document that took long because the process was held up, and not by its work.
	mostDebt = 5 * time.Second
)

// indexer is the one goroutine that changes the index.
type indexer struct {
	*Ops
	ctx context.Context

	credit          time.Duration // of work that it may do now
	creditedAt      time.Time
	lookAt, scrubAt time.Time
	resumeAt        time.Time // after a failure
	firstShard      [ranks]int
	hasWorkLeft     bool
	unflushed       int // documents, at most
}

// KeepIndexing runs until the node stops.
func (o *Ops) KeepIndexing() {
	x := &indexer{Ops: o, ctx: o.node.Life(), credit: mostCredit, creditedAt: time.Now()}
	x.load()
	defer x.close()
	for {
		pause := tick
		if x.hasWorkLeft {
			pause = min(tick, time.Duration(float64(leastCredit-x.credit)/x.share()))
		}
		select {
		case <-x.ctx.Done():
			return
		case <-time.After(pause):
		}
		if x.hasWorkLeft = false; time.Now().After(x.resumeAt) {
			x.round()
		}
		if err := o.index.Err(); err != nil {
			x.startAnew(err)
		}
	}
}

func (x *indexer) load() {
	defer close(x.loaded)
	err := x.index.Load()
	for shard := 0; shard < mesh.Shards && err == nil; shard++ {
		var saved []byte
		saved, err = x.index.Bookmark(mesh.Shard(shard))
		x.shards[shard].restore(saved)
	}
	if err != nil {
		x.startAnew(err)
	}
}

func (x *indexer) startAnew(why error) {
	for shard := range x.shards {
		x.shards[shard].void()
	}
	slog.Warn("making the index of words anew: searches are partial meanwhile", "because", why, "removing", x.index.Discard())
	x.resumeAt = time.Now().Add(3 * tick)
}

func (x *indexer) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	x.saveBookmarks()
	_ = x.index.Close(ctx) // The next run does again whatever is lost.
}

func (x *indexer) saveBookmarks() {
	for shard := range x.shards {
		x.saveBookmark(&x.shards[shard])
	}
}

func (x *indexer) saveBookmark(b *backlog) {
	if saved := b.unsaved(); saved != nil {
		_ = x.index.SetBookmark(b.shard, saved) // The index keeps its own failure.
	}
}

// cover comes before each change to the index, so that after a crash too the bookmark reaches as far as the entries do.
func (x *indexer) cover(b *backlog, h *loop.Host) {
	if b.extendReach(source{h, x.node}) {
		x.saveBookmark(b)
	}
}

func (x *indexer) remove(b *backlog, h *loop.Host, doc string) error {
	x.cover(b, h)
	return x.index.Remove(doc)
}

func (o *Ops) isAsked() bool {
	at := mesh.Instant(o.askedAt.Load())
	return at != 0 && o.node.Now().Sub(at) < askingLasts
}

// share is the part of one core that indexing may take. Pebble's compactions take about as much again.
func (x *indexer) share() float64 {
	switch {
	case x.node.Load() == document.Quiet:
		return min(max(float64(runtime.GOMAXPROCS(0))/8, 0.25), 1)
	case x.isAsked():
		return 0.04 // A node has about one core's work at Peak, and may lose a twentieth.
	}
	return 0.005
}

func (x *indexer) round() {
	now := time.Now()
	x.credit, x.creditedAt = min(x.credit+time.Duration(float64(now.Sub(x.creditedAt))*x.share()), mostCredit), now
	rest, looks, read := restOtherwise, now.After(x.lookAt), 0
	if x.isAsked() {
		rest = restIfAsked
	}
	var hosts [mesh.Shards]*loop.Host
	for shard := 0; shard < mesh.Shards && x.ctx.Err() == nil; shard++ {
		b := &x.shards[shard]
		if hosts[shard] = x.hostOf(b, now); hosts[shard] != nil && (looks || b.hasMore() && x.credit > 0) {
			read += x.look(b, hosts[shard])
		}
		if b.takeVoid() {
			_ = x.index.Clear(b.shard)
		}
	}
	for r := range ranks {
		for i, first := 0, x.firstShard[r]; i < mesh.Shards && (r == erasedRank || x.credit > 0); i++ {
			if b := &x.shards[(first+i)%mesh.Shards]; hosts[b.shard] != nil && x.work(b, hosts[b.shard], b.due(hosts[b.shard], r, time.Now(), rest)) {
				x.firstShard[r] = int(b.shard) + 1 // so that every shard gets its turn at the credit
			}
		}
	}
	x.hasWorkLeft = x.hasWorkLeft || x.credit <= 0
	if looks {
		x.lookAt = now.Add(min(time.Duration(read)*pausePerChange, longestPause))
	}
	if now.After(x.scrubAt) {
		x.saveBookmarks()
		began := time.Now()
		if x.unflushed >= worthFlushing && !x.hasWorkLeft {
			x.unflushed, _ = 0, x.index.Flush(x.ctx)
		}
		_ = x.index.Scrub(x.ctx)
		x.scrubAt = time.Now().Add(min(scrubEvery+10*time.Since(began), longestScrubPause))
	}
}

// hostOf gives nil unless the shard's replica here can be read. It voids a shard whose erasures this node would not hear of.
func (x *indexer) hostOf(b *backlog, now time.Time) *loop.Host {
	h, _ := x.node.Host(b.shard)
	if !x.node.Format().Has(wire.Events) { // as after a restore from before the upgrade
		h = nil
	}
	if h != nil && h.Condition().Serving && !h.Condition().Listing {
		b.hostedAt = now
		return h
	}
	if now.Sub(b.hostedAt) > unhostedFor && (h == nil || h.Condition().Listing) {
		b.hostedAt = now
		b.void()
	}
	return nil
}

// look tries again in the next round if the replica cannot answer.
func (x *indexer) look(b *backlog, h *loop.Host) (read int) {
	ctx, cancel := context.WithTimeout(x.ctx, 5*time.Second)
	defer cancel()
	read, _ = b.refresh(ctx, source{h, x.node})
	for more := true; more; {
		var erased []string
		erased, more, _ = b.erasedAhead(ctx, h)
		for _, doc := range erased {
			_ = x.remove(b, h, doc)
		}
	}
	return read
}

// work indexes some documents, as far as the credit goes, and reports whether it has spent any. An erasure needs none.
func (x *indexer) work(b *backlog, h *loop.Host, tasks []task) (hasSpent bool) {
	for _, t := range tasks {
		switch {
		case t.rank() == erasedRank:
			b.finish(t, time.Now(), x.remove(b, h, t.doc))
		case x.credit <= 0 || !x.node.HasDiskToSpare() || x.ctx.Err() != nil:
			return hasSpent
		default:
			err := problem.Surviving(func() error { return x.update(b, h, t.doc) })
			b.finish(t, time.Now(), err)
			hasSpent, x.hasWorkLeft = true, x.hasWorkLeft || err == nil && b.hasMore()
		}
	}
	return hasSpent
}

func (x *indexer) update(b *backlog, h *loop.Host, doc string) error {
	ctx, cancel := context.WithTimeout(x.ctx, time.Minute)
	defer cancel()
	text, err := x.glance(ctx, doc)
	if problem.Has(err, problem.NoSuchDocument) {
		return x.remove(b, h, doc)
	} else if err != nil {
		return err
	}
	began := time.Now() // A wait for the replica is no work.
	defer func() { x.credit = max(x.credit-time.Since(began), -mostDebt) }()
	e, err := x.entryOf(ctx, doc, text)
	if err != nil {
		return err
	}
	x.indexed.Inc()
	x.unflushed++
	x.cover(b, h)
	return x.index.Put(doc, e.terms, e.open.encode())
}
