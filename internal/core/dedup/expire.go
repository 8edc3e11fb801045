package dedup

import (
	"encoding/binary"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Each site thins its own archive, and agrees nothing with the others. These laws make that safe:
//
//  1. An ID's content is forgotten only once it is a day old and no site can admit its base. So the retry of an edit is never applied.
//  2. A counted ID is never forgotten: one bit remains. Nor is any record that has no Number.
//  3. A day's ledger is given whole, or refused. It is refused only once the day is older than Retention.Ledger.
//  4. An age runs from the fastest site's clock to the slowest site's. So one right clock is enough to keep anything from going early.
//
// This file says when blocks are looked at, and thin.go what becomes of them.

// Retention is the time, and how long records are kept.
type Retention struct {
	Earliest, Latest time.Time     // by the slowest and the fastest of all three sites' clocks; the first is zero until they are known
	IDs              time.Duration // the least for which an ID is remembered
	Ledger           time.Duration // from the end of a pool day; zero is for ever
	Period           time.Duration // of a pool day
}

const (
	// looksPerDay makes it every ten minutes.
	looksPerDay = 144
	// mostDaysUnseen bounds how long a shorter retention goes unnoticed.
	mostDaysUnseen = 100
)

// expiry is how far a disk has come. It is one row, written with whatever it speaks of.
type expiry struct {
	queued     mesh.Vector // the blocks up to here have been put in the queue
	thinned    mesh.Vector // no block beyond this has been changed, here or at a site that it was copied from
	ledgerFrom pool.Date   // the ledgers of earlier dates may have lost rows
}

func (t Tables) expiryKey() []byte { return t.Archived.Key(3) }

func (t Tables) readExpiry(disk kv.Reader) (expiry, error) {
	row, err := disk.Get(t.expiryKey())
	if row == nil {
		return expiry{}, err
	}
	r := wire.NewReader(row)
	return expiry{r.Vector(), r.Vector(), pool.Date(r.Int())}, damagedArchive(r.End())
}

func (t Tables) setExpiry(batch *kv.Batch, e expiry) {
	var row wire.Writer
	row.Vector(e.queued)
	row.Vector(e.thinned)
	row.Int(int64(e.ledgerFrom))
	batch.Set(t.expiryKey(), row)
}

func damagedArchive(err error) error {
	if err != nil {
		return kv.Damaged("archive", err)
	}
	return nil
}

// A span is a row of the queue: some of one site's blocks, in which something may yet expire.
type span struct {
	due            time.Time // when to look at them next
	site           mesh.Site
	after, through uint64    // the keys of the block before them, and of the last
	queuedAt       time.Time // all their records are older
}

// queue is keyed by when a span is due, its site, and where it begins.
func (t Tables) queue() kv.Table { return t.Archived.Key(4) }

func (t Tables) spanKey(s span) []byte {
	return t.queue().Key(uint64(s.due.UnixMilli()), uint64(s.site), s.after)
}

func (t Tables) putSpan(batch *kv.Batch, s span) {
	var row wire.Writer
	row.Uint(s.through)
	row.Int(s.queuedAt.UnixMilli())
	batch.Set(t.spanKey(s), row)
}

// firstDue returns nil if no span is due.
func (t Tables) firstDue(now time.Time) (first *span, _ error) {
	var damage error
	queue := t.queue()
	err := t.Disk.Scan(queue, queue.Key(uint64(max(now.UnixMilli(), 0))), func(key, row []byte) bool {
		number := func(i int) uint64 { return binary.BigEndian.Uint64(key[len(queue)+8*i:]) }
		r := wire.NewReader(row)
		first = &span{time.UnixMilli(int64(number(0))), mesh.Site(number(1)), number(2), r.Uint(), time.UnixMilli(r.Int())}
		damage = damagedArchive(r.End())
		return false
	})
	return first, errors.Join(err, damage)
}

// Expire thins about one block, if any is due. Call it at every tick, after Advance.
func (a *Archive) Expire(keep Retention) {
	now, rest := a.config.Now(), keep.IDs/looksPerDay
	if a.nextLook == 0 { // A start has enough to do, and the shards take turns.
		a.nextLook = now.Add(rest + rest*time.Duration(a.config.Shard)/mesh.Shards)
	}
	if now < a.nextLook || a.busy || !a.Backfilled() || keep.Earliest.IsZero() {
		return
	}
	a.busy = true
	tables, progress, begins := a.config.Tables, a.expiry, !a.looking
	a.config.Start(job.Disk, func() job.Result {
		var err error
		more := true
		if begins {
			err = tables.queueNewBlocks(&progress, keep)
		} else {
			more, err = tables.thinFirstDue(&progress, keep, a.config.BlockRecords)
		}
		return job.Result{Err: err, Then: func() {
			a.expiry, a.looking, a.busy = progress, more, false
			if !more {
				a.nextLook = now.Add(rest)
			}
		}}
	})
}

// queueNewBlocks dates the blocks that have come since the last call: from the log, from a backfill, or with a store of an earlier format.
func (t Tables) queueNewBlocks(progress *expiry, keep Retention) error {
	var batch kv.Batch
	for site := range mesh.Everyone.All() {
		s := span{due: keep.Latest.Add(keep.IDs), site: site, after: progress.queued[site], queuedAt: keep.Latest}
		blocks := kv.Table(t.Blocks.Key(uint64(site)))
		err := t.Disk.Keys(blocks.Key(s.after+1), blocks.End(), func(key []byte) bool {
			s.through = kv.LastNumber(key)
			return true
		})
		if err != nil {
			return err
		}
		if s.through != 0 {
			t.putSpan(&batch, s)
			progress.queued[site] = s.through
		}
	}
	if batch == nil {
		return nil
	}
	t.setExpiry(&batch, *progress)
	return t.Disk.Commit(batch)
}

// thinFirstDue thins a span's blocks until it has seen enough records. It reports whether any span was due.
func (t Tables) thinFirstDue(progress *expiry, keep Retention, enough int) (bool, error) {
	s, err := t.firstDue(keep.Earliest)
	if s == nil || err != nil {
		return false, err
	}
	th := newThinning(t, keep, s.site, enough)
	th.batch.Delete(t.spanKey(*s))
	done, rest := *s, *s
	if done.through, err = th.thinBlocks(s.after, s.through, progress.thinned[s.site]); err != nil {
		return false, err
	}
	if rest.after = done.through; rest.after < rest.through {
		t.putSpan(&th.batch, rest)
	}
	if done.due = th.nextDue(s.queuedAt); !done.due.IsZero() {
		t.putSpan(&th.batch, done)
	}
	if th.ledgerFrom > progress.ledgerFrom {
		progress.ledgerFrom = th.ledgerFrom
		th.batch.DeleteRange(t.Days, t.Days.Key(uint64(th.ledgerFrom)))
		for l := range levels {
			th.batch.DeleteRange(t.sumsOf(l), t.sumsOf(l).Key(uint64(th.ledgerFrom)))
		}
	}
	progress.thinned[s.site] = max(progress.thinned[s.site], done.through)
	t.setExpiry(&th.batch, *progress)
	return true, t.Disk.Commit(th.batch)
}

// nextDue is when more may have expired in the blocks that were thinned, or zero if nothing ever will.
// Where that cannot be known, it is when they are twice as old.
func (th *thinning) nextDue(queuedAt time.Time) time.Time {
	if !th.hasUsableBase && !th.hasCharge {
		return time.Time{}
	}
	keep := th.keep
	wait := keep.Earliest.Sub(queuedAt)
	if !th.hasUsableBase && keep.Ledger != 0 {
		end := pool.Day(th.lastCharged + 1).Start(keep.Period)
		wait = end.Add(keep.Ledger).Sub(keep.Earliest)
	}
	return keep.Earliest.Add(min(wait, mostDaysUnseen*keep.IDs))
}
