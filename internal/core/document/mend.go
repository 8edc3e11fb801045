package document

import (
	"errors"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
)

// A damaged chunk costs only itself. If a load would need it, the document gets a new image: from its text if that is in memory,
// and otherwise by a load, which fails and so has the text copied from another site. If the history needs it, a gap is opened there.
// Nothing is deleted until that gap has been filled.

// mending is the damaged chunks that a Set has yet to look into.
type mending struct {
	waiting []chunk.ID
	looking bool       // a job is listing one document's history
	unused  []chunk.ID // see TakeUnused
}

// TakeUnused returns the damaged chunks that no document needs. An entry that is still to be applied may.
func (s *Set) TakeUnused() (unused []chunk.ID) {
	unused, s.mending.unused = s.mending.unused, nil
	return unused
}

// EachChunk visits the chunks that the saved manifests and histories name, some of them twice.
func (t Tables) EachChunk(visit func(chunk.ID)) error {
	var unreadable error
	err := t.eachRecord("", func(name string, m *pb.Document) bool {
		var segments []Segment
		segments, unreadable = t.oldestSegments(name, math.MaxInt)
		var refs []chunk.Ref
		if !m.Gap.GetGivenUp() {
			refs = ManifestFrom(m.Manifest).Chunks()
		}
		for _, s := range segments {
			refs = append(refs, s.Chunks()...)
		}
		for _, ref := range refs {
			visit(chunk.ID{Doc: name, Ref: ref})
		}
		return unreadable == nil
	})
	return errors.Join(err, unreadable)
}

// mend takes up one damaged chunk at a time.
func (s *Set) mend() {
	m := &s.mending
	for _, id := range s.tables.Damage.Take() {
		s.awaitMending(id)
	}
	m.waiting = slices.DeleteFunc(m.waiting, func(id chunk.ID) bool {
		if m.looking {
			return false
		}
		switch d := s.Get(id.Doc); {
		case !s.tables.Damage.Has(id):
		case d == nil:
			m.unused = append(m.unused, id)
		case !s.mayOpenGap(d):
			return false
		default:
			s.findUses(d, id)
		}
		return true
	})
}

func (s *Set) awaitMending(id chunk.ID) {
	if !slices.Contains(s.mending.waiting, id) {
		s.mending.waiting = append(s.mending.waiting, id)
	}
}

// mayOpenGap is false until an earlier gap is closed on the disk, since the end of its copying would close the new one too.
func (s *Set) mayOpenGap(d *Document) bool { return d.gap == nil && !s.gaps.has(d.name) && !d.busy }

func (s *Set) findUses(d *Document, id chunk.ID) {
	tables := s.tables
	s.mending.looking = true
	s.startJob(job.Quick, func() job.Result {
		saved, err := tables.oldestSegments(id.Doc, math.MaxInt)
		saved = slices.DeleteFunc(saved, func(segment Segment) bool { return !slices.Contains(segment.Chunks(), id.Ref) })
		return job.Result{Err: err, Then: func() {
			s.mending.looking = false
			if s.byName[id.Doc] == d && s.mayOpenGap(d) {
				s.replace(d, id, saved)
			} else {
				s.awaitMending(id)
			}
		}}
	})
}

// replace is given the saved segments that need a damaged chunk.
func (s *Set) replace(d *Document, id chunk.ID, segments []Segment) {
	neededToLoad := slices.Contains(d.manifest.Chunks(), id.Ref)
	for _, open := range d.unsaved {
		if slices.Contains(open.Payloads, id.Ref) {
			neededToLoad, segments = true, append(segments, open.Segment)
		}
	}
	d.needsImage = d.needsImage || neededToLoad
	switch {
	case len(segments) > 0:
		s.openHistoryGap(d, segments)
	case neededToLoad:
	case id.Kind == chunk.Image:
		d.oldImages, s.saveWanted = true, true
	default:
		s.mending.unused = append(s.mending.unused, id)
	}
	s.markDirty(d)
	s.activate(d)
}

func (s *Set) openHistoryGap(d *Document, segments []Segment) {
	d.gap, d.suspect = gapAround(segments), segments
	s.gaps.noteSaved(d.name, &pb.Document_Gap{})
	s.gaps.found = append(s.gaps.found, d.name)
}

// gapAround is nil for no segments.
func gapAround(segments []Segment) *Gap {
	if len(segments) == 0 {
		return nil
	}
	gap := &Gap{After: segments[0].From}
	for _, segment := range segments {
		gap.After, gap.Through = gap.After.Meet(segment.From), gap.Through.Join(segment.To)
	}
	return gap
}

// takeReplaced returns the segments for which another site's have been copied.
func (d *Document) takeReplaced() (replaced []Segment) {
	if d.gap == nil {
		replaced, d.suspect = d.suspect, nil
	}
	return replaced
}

// dropIfDamaged adds to a batch the removal of a replaced segment that cannot be read.
// Only a payload has the same name at every site, so only that is mended in its place.
func (t Tables) dropIfDamaged(batch *kv.Batch, doc string, s Segment) {
	own := []chunk.Ref{s.Chunk}
	if s.Origin {
		own = s.Chunks()
	}
	for _, ref := range own {
		if id := (chunk.ID{Doc: doc, Ref: ref}); t.Damage.Has(id) {
			batch.Delete(t.historyKey(doc, s))
			t.Chunks().Delete(batch, id)
		}
	}
}
