package dedup

import (
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A snapshot replaces the records in memory. They may not be final, so they cannot be archived, and a backfill brings the final ones.
// But if the other disks are lost first, these are the last copies. So they are kept in one row, as spares, until the archive has passed them.

func (t Tables) sparesKey() []byte { return t.Archived.Key(1) }

// KeepSpares adds the records of the applied entries to the batch that installs a snapshot.
func (a *Archive) KeepSpares(batch *kv.Batch, applied mesh.Vector) {
	if !a.Backfilled() || a.archived.Includes(applied) {
		return // Only spares that follow the archive can extend it.
	}
	var row wire.Writer
	row.Vector(applied)
	for site, records := range a.recent.applied {
		writeRecords(&row, between(records, a.archived[site], applied[site]))
	}
	batch.Set(a.config.Tables.sparesKey(), row)
}

// readSpares gives the spares, and the entries up to which they go.
func (t Tables) readSpares() (lists [mesh.Sites][]*Record, through mesh.Vector, err error) {
	row, err := t.Disk.Get(t.sparesKey())
	if row == nil {
		return lists, through, err
	}
	r := wire.NewReader(row)
	through = r.Vector()
	for site := range mesh.Everyone.All() {
		lists[site] = readRecords(r, site)
	}
	if err := r.End(); err != nil {
		return lists, through, kv.Damaged("archive", err)
	}
	return lists, through, nil
}

func (a *Archive) hasSpares() bool { return !a.archived.Includes(a.spares.Meet(a.recent.evicted)) }

// Lacking reports whether records are missing, and this disk has no spares for any of them.
func (a *Archive) Lacking() bool { return !a.Backfilled() && !a.hasSpares() }

// UseSpares archives them, under the same conditions as GiveUp. Other sites can then copy them.
func (a *Archive) UseSpares(overridden mesh.Vector) {
	if !a.hasSpares() || !a.stranded(overridden) {
		return
	}
	tables, after, through := a.config.Tables, a.archived, a.archived.Join(a.spares.Meet(a.recent.evicted))
	a.extend(job.Disk, through, func() ([]block, error) {
		lists, _, err := tables.readSpares()
		return blocksOf(lists, after, through), err
	})
}
