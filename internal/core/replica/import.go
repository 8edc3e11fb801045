package replica

import (
	"cmp"
	"errors"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Importer writes a shard to a disk that has nothing of it, for a converter of old backups.
// The parts may come in any order, and the disk is of no use until all have come.
type Importer struct {
	disk   kv.Disk
	tables tables
}

func NewImporter(disk kv.Disk, shard mesh.Shard) *Importer {
	return &Importer{disk, tablesOf(disk, shard)}
}

func (im *Importer) set(key, value []byte) error {
	var batch kv.Batch
	batch.Set(key, value)
	return im.disk.Commit(batch)
}

func (im *Importer) SetHardState(hard view.HardState) error {
	return im.set(im.tables.hardState, pb.Encode(hard.Proto()))
}

func (im *Importer) SetView(v view.View) error { return im.set(im.tables.View, pb.Encode(v.Proto())) }

// SetLog takes all the entries beyond the checkpoint's floor.
func (im *Importer) SetLog(record shardlog.Record) error {
	return im.set(im.tables.Log.Key(1), record.Encode())
}

// MoveToPayload puts a large edit's patches in a chunk, which the edit then names. Every site makes the same one.
func (im *Importer) MoveToPayload(doc string, e *document.Edit) error {
	var body wire.Writer
	document.WriteBody(&body, &e.Edit)
	payload, data := document.PackPayload(body, document.SizeOf(&e.Edit), e.Key)
	e.Patches, e.Payload = nil, payload
	var batch kv.Batch
	im.tables.Docs.Chunks().Put(&batch, chunk.ID{Doc: doc, Ref: payload.Ref}, data)
	return im.disk.Commit(batch)
}

// SetCheckpoint fills in the checkpoint's account and dedup records.
func (im *Importer) SetCheckpoint(checkpoint *pb.Checkpoint, account *pool.Account, records *dedup.Recent) error {
	checkpoint.Account, checkpoint.DedupRecords = encode(account.Encode), encode(records.Write)
	return im.set(im.tables.State, pb.Encode(checkpoint))
}

// AmendCheckpoint changes the one that the disk has already.
func (im *Importer) AmendCheckpoint(amend func(*pb.Checkpoint)) error {
	saved, err := loadRow(im.disk, im.tables.State, "checkpoint", new(pb.Checkpoint), func(m *pb.Checkpoint) (*pb.Checkpoint, error) { return m, nil })
	if saved == nil {
		return cmp.Or(err, errors.New("the shard has no checkpoint"))
	}
	amend(saved)
	return im.set(im.tables.State, pb.Encode(saved))
}

// AddDocument fills in all of the record that follows from the text. The document's history begins here.
func (im *Importer) AddDocument(name string, record *pb.Document, t *text.Doc) error {
	frozen, image := t.Freeze(), im.tables.Docs.Chunks().NewWriter(name, chunk.Size)
	_, err := frozen.WriteTo(image)
	frozen.Release()
	refs, lastErr := image.Finish()
	if err != nil || lastErr != nil {
		return errors.Join(err, lastErr)
	}
	record.Version, record.Watermark, record.Weight = pb.Numbers(t.Version()), pb.Numbers(t.Watermark()), int64(t.Weight())
	record.Manifest = document.Manifest{ImageVersion: t.Version(), Image: refs}.Proto()
	var origin kv.Batch // Its history begins here. A named version has none.
	if !strings.Contains(name, "~") {
		im.tables.Docs.PutOrigin(&origin, name, t)
	}
	if err := im.tables.Docs.Disk.Commit(origin); err != nil {
		return err
	}
	return im.set(im.tables.Docs.Records.Named(name), pb.Encode(record))
}

// Archive is where the dedup records that are final go.
func (im *Importer) Archive() dedup.Tables { return im.tables.archive }
