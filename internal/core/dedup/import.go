package dedup

import (
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file lets a converter of old backups write records. A running node never uses it.

// Imported returns the record of an entry that has been applied. It pays unless another copy of its edit was charged instead.
func Imported(r Record, pays bool) *Record {
	r.applied, r.pays = true, pays
	return &r
}

// ImportRecent holds each site's applied records beyond evicted, in order. It is only to be written.
func ImportRecent(evicted mesh.Vector, applied [mesh.Sites][]*Record) *Recent {
	return &Recent{evicted: evicted, applied: applied}
}

// Import archives some of one site's records, in order, as one block.
func (t Tables) Import(records []*Record) error {
	if len(records) == 0 {
		return nil
	}
	var batch kv.Batch
	t.addBlock(&batch, blockOf(records))
	return t.Disk.Commit(batch)
}

// FinishImport says how far the imported blocks go.
func (t Tables) FinishImport(archived mesh.Vector) error {
	var batch kv.Batch
	t.setArchived(&batch, archived, 0)
	return t.Disk.Commit(batch)
}
