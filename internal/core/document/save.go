package document

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
)

// Saving is the documents' part of one checkpoint.
type Saving struct {
	set        *Set
	docs       []saving
	erased     []string
	tidied     *doclist.Progress // nil unless it takes a step of tidying the list's index
	newlySaved int               // of the documents, since they came into memory
	// Bytes is how much new history AddTo wrote.
	Bytes int
}

type saving struct {
	doc              *Document
	name             string
	record           *pb.Document
	manifest         Manifest
	segments         []openSegment
	unindexed        []Segment
	replaced         []Segment
	rowsBefore, rows []change.Row
	closesGap        bool
	dropsImages      bool
}

// WantsSave reports whether a checkpoint would be useful now, whatever the length of the log.
func (s *Set) WantsSave() bool { return s.saveWanted || s.gaps.worthSaving() }

// BeginSave takes note of the documents as they are now. One checkpoint must finish before the next begins.
// Old images are deleted only if dropImages is set, which it must not be while chunks are being copied from or to this disk.
func (s *Set) BeginSave(dropImages bool) *Saving {
	sv := &Saving{set: s, docs: make([]saving, len(s.dirty)), erased: slices.Collect(maps.Keys(s.erasures.pending))}
	dirty := s.dirty
	s.dirty, s.beingSaved, s.saveWanted = nil, dirty, false
	for i, d := range dirty {
		d.oldImages = d.oldImages && !d.TextGivenUp() // An old image may be all that is left of it.
		sv.docs[i] = saving{
			doc: d, name: d.name, record: d.proto(s.session, s.now.Instant), manifest: d.manifest,
			segments: slices.Clone(d.unsaved), unindexed: d.unindexed, replaced: d.takeReplaced(),
			rowsBefore: d.rows, rows: d.positions.Rows(),
			closesGap: d.gap == nil && s.gaps.has(d.name), dropsImages: dropImages && d.oldImages && !d.imaging,
		}
		d.rows = sv.docs[i].rows
		if !d.wasSaved {
			d.wasSaved = true
			sv.newlySaved++
		}
		d.isDirty, d.busy, d.beingSaved, d.unindexed = false, true, len(d.unsaved), nil
		d.oldImages = d.oldImages && !sv.docs[i].dropsImages
		if d.oldImages {
			s.markDirty(d)
		}
	}
	s.gaps.unsaved = 0
	return sv
}

// AddTo compresses the new history, and adds it and the records to the checkpoint's batch. It is for a job.
func (sv *Saving) AddTo(batch *kv.Batch) error {
	tables := sv.set.tables
	list, err := sv.updateList(batch)
	if err != nil {
		return err
	}
	for i := range sv.docs {
		d := &sv.docs[i]
		for _, s := range d.replaced {
			tables.dropIfDamaged(batch, d.name, s)
		}
		for k := range d.segments {
			ref, data := chunk.Compress(d.segments[k].edits)
			d.segments[k].Chunk, sv.Bytes = ref, sv.Bytes+len(data)
			tables.Chunks().Put(batch, chunk.ID{Doc: d.name, Ref: ref}, data)
		}
		for _, s := range slices.Concat(d.unindexed, d.saved()) {
			batch.Set(tables.historyKey(d.name, s), pb.Encode(s.Proto()))
		}
		d.record.Manifest = d.manifest.extended(d.saved()).Proto()
		tables.putRecord(batch, list, d.name, d.record)
		tables.moveRows(batch, d.name, d.rowsBefore, d.rows)
		if d.closesGap {
			batch.Delete(tables.Gaps.Named(d.name))
		}
		if d.dropsImages {
			if err := tables.Chunks().DeleteOtherImages(batch, d.name, d.manifest.Image); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *saving) saved() []Segment {
	return mapped(d.segments, func(s openSegment) Segment { return s.Segment })
}

// Payloads visits the large edits that the checkpoint adds to the history.
func (sv *Saving) Payloads(visit func(chunk.ID)) {
	for _, d := range sv.docs {
		for _, s := range d.segments {
			for _, ref := range s.Payloads {
				visit(chunk.ID{Doc: d.name, Ref: ref})
			}
		}
	}
}

// Finish is called once the batch is on the disk.
func (sv *Saving) Finish() {
	sv.set.beingSaved = nil
	sv.set.tidying.newlySaved += sv.newlySaved
	if sv.tidied != nil {
		sv.set.tidying.Progress = *sv.tidied
		sv.set.endTidying()
	}
	if l := sv.set.listing; l != nil {
		l.saved = true
	}
	for _, saved := range sv.docs {
		d := saved.doc
		if d.erased {
			continue
		}
		d.manifest = d.manifest.extended(saved.saved())
		d.unsaved = slices.Clone(d.unsaved[d.beingSaved:])
		d.beingSaved, d.busy = 0, false
		sv.set.gaps.noteSaved(d.name, saved.record.Gap)
		sv.set.activate(d)
		if saved.closesGap && d.version.Sum() >= max(sv.set.tuning.GrowthEdits, sv.set.tuning.ShortEdits) {
			sv.set.grown = append(sv.set.grown, d.name)
		}
	}
}

// InUse names the documents whose texts are in memory.
func (s *Set) InUse() map[string]bool {
	names := map[string]bool{}
	for _, d := range s.open {
		if d.IsResident() {
			names[d.name] = true
		}
	}
	return names
}
