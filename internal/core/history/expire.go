package history

import (
	"errors"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// expiry is the search for old history, and its deletion, one document at a time.
type expiry struct {
	keep     time.Duration // by which the rest was decided
	next     mesh.Instant  // of the next search
	busy     bool
	cutoff   document.Cutoff
	due      []string
	prepared *deletion

	ofErased   bool         // the search was only for the origins of erased named versions
	missedOne  bool         // of those
	nextErased mesh.Instant // the earliest for another such search
}

func (e *expiry) noteMiss() { e.missedOne = e.missedOne || e.ofErased }

// deletion is a batch that is ready to be written.
type deletion struct {
	doc   *kept
	batch kv.Batch
	again bool // the document has more to expire after it
}

// searchesPerKeep makes it once a day, for the 400 days of the default.
const searchesPerKeep = 400

// KeepFor is a Tuning.Keep that never changes.
func KeepFor(period time.Duration) func() time.Duration {
	return func() time.Duration { return period }
}

// Period is for how long history is kept now. Zero is for ever.
func (t *Tuning) Period() time.Duration {
	if t.Keep == nil {
		return 0
	}
	return t.Keep()
}

func (k *Keeper) expire(docs *document.Set) {
	e, keep := &k.expiry, k.config.Tuning.Period()
	if keep != e.keep && !e.busy { // What was found by another period may not be old by this one.
		if e.prepared != nil {
			k.end(e.prepared.doc, replay{})
		}
		*e = expiry{keep: keep, missedOne: e.ofErased}
	}
	if e.missedOne {
		e.missedOne = false
		docs.RetryErasedOrigins()
	}
	switch {
	case e.busy:
	case keep != 0 && e.next == 0:
		e.next = k.clock.Now.Add(min(keep, 10*k.config.Tuning.IdleAfter)) // A start has enough to do.
	case e.prepared != nil:
		k.delete(docs)
	case len(e.due) > 0:
		k.prepareDeletion(docs)
	case k.clock.Now >= e.nextErased && !k.isTooEarly() && docs.TakeErasedOrigins():
		e.ofErased, e.nextErased = true, k.clock.Now.Add(k.config.Tuning.IdleAfter/2)
		e.cutoff = document.Cutoff{Parse: k.config.NewParser()}
		tables := docs.Tables()
		k.startExpiry(job.Heavy, func() func() {
			names, err := tables.WithErasedOrigins()
			return func() { e.due, e.missedOne = names, err != nil }
		})
	case keep != 0 && k.clock.Now >= e.next && k.clock.WallConfirmed:
		e.ofErased, e.next = false, k.clock.Now.Add(max(keep/searchesPerKeep, time.Second))
		e.cutoff = document.Cutoff{UnixMS: k.clock.Wall.Add(-keep).UnixMilli(), Logged: k.config.LoggedPayloads(), Parse: k.config.NewParser()}
		tables, cutoff := docs.Tables(), e.cutoff
		k.startExpiry(job.Heavy, func() func() {
			names, _ := tables.WithOldHistory(cutoff) // What it cannot read, it keeps.
			return func() { e.due = names }
		})
	}
}

func (k *Keeper) startExpiry(class job.Class, run func() (then func())) {
	k.expiry.busy = true
	k.config.Start(class, func() job.Result {
		then := run()
		return job.Result{Then: func() {
			k.expiry.busy, k.ready = false, true
			then()
		}}
	})
}

// prepareDeletion leaves a document for the next search if there is no memory for it now.
func (k *Keeper) prepareDeletion(docs *document.Set) {
	e := &k.expiry
	d := k.get(e.due[0])
	if d.busy {
		return
	}
	e.due, k.ready = e.due[1:], true
	doc := docs.Get(d.name)
	if doc == nil || docs.OnLegalHold(d.name) {
		e.noteMiss()
		return
	}
	past, cutoff, add := k.begin(docs, doc, d, d.replayWeight(doc)), e.cutoff, addExpiry
	if e.ofErased {
		add = addErasedOrigins
	}
	if past == nil {
		e.noteMiss()
		return
	}
	d.replay = replay{}
	k.startExpiry(job.Heavy, func() func() {
		var batch kv.Batch
		err := document.Contain(func() error { return add(&batch, past, cutoff) })
		again := errors.Is(err, document.ErrExpireAgain)
		return func() {
			if err != nil && !again {
				batch = nil
				e.noteMiss()
			}
			e.prepared = &deletion{d, batch, again}
		}
	})
}

// delete looks again for a legal hold, an erasure or a snapshot, since the batch may have taken long to make.
func (k *Keeper) delete(docs *document.Set) {
	d, batch, again, disk := k.expiry.prepared.doc, k.expiry.prepared.batch, k.expiry.prepared.again, docs.Tables().Disk
	k.expiry.prepared = nil
	doc := docs.Get(d.name)
	if batch == nil || doc == nil || docs.Past(doc) == nil || docs.OnLegalHold(d.name) {
		if batch != nil {
			k.expiry.noteMiss()
		}
		k.end(d, replay{})
		return
	}
	k.startExpiry(job.Disk, func() func() {
		err := disk.Commit(batch) // If it fails, the next search finds the same history.
		return func() {
			if err != nil {
				k.expiry.noteMiss()
			} else if again {
				k.expiry.due = append(k.expiry.due, d.name)
			}
			d.indexed = nil
			k.end(d, replay{})
		}
	})
}

func addErasedOrigins(batch *kv.Batch, past *document.Past, cutoff document.Cutoff) error {
	return past.DeleteUnnamedOrigins(batch, cutoff.Parse)
}

// addExpiry deletes the old segments, and what the index has of them.
func addExpiry(batch *kv.Batch, past *document.Past, cutoff document.Cutoff) error {
	r := rowsOf(past, past.Tables.Disk)
	h, _, err := r.head()
	if err != nil {
		return err
	}
	start, err := past.Expire(batch, cutoff, h.imagesIn(past))
	if err != nil || start == (mesh.Vector{}) {
		return err
	}
	if !h.version.Includes(start) {
		batch.DeleteRange(r.table, r.table.End())
		return nil
	}
	// The blocks that have only expired edits go. Segments are in another order, which may leave a few more in the next, where they are hidden.
	h.expired = h.expired.Join(start)
	err = r.disk.Scan(r.of(summaryRows), r.of(summaryRows).End(), func(_, row []byte) bool {
		s, _ := cutSpan(row)
		if start.Includes(s.to) {
			h.first = s.to.Sum()
		}
		return start.Includes(s.to)
	})
	if err != nil {
		return err
	}
	h.last = max(h.last, h.first)
	for _, letter := range blockRows {
		batch.DeleteRange(r.of(letter), r.of(letter).Key(h.first))
	}
	h.images = slices.DeleteFunc(h.images, func(i image) bool { return !i.version.Includes(start) })
	r.putHead(batch, &h)
	return h.deleteOtherImages(batch, past)
}
