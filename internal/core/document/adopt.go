package document

import (
	"cmp"
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Adoption is a snapshot's records as they are to be on this disk.
type Adoption struct {
	tables       Tables
	docs, erased []*pb.NamedDocument
	history      SkippedHistory
	hadGap       map[string]bool // before this snapshot
	stored       map[string]*stored
	rows         map[string][]change.Row // likewise
}

// Adopt works out what to keep of this disk's documents beside a snapshot's. It changes the records that it is given. It is for a job.
func (t Tables) Adopt(docs []*pb.NamedDocument) (*Adoption, error) {
	a := &Adoption{tables: t, hadGap: map[string]bool{}, stored: map[string]*stored{}, rows: map[string][]change.Row{}}
	a.history = SkippedHistory{gaps: map[string]*Gap{}, arrived: map[string][]Segment{}}
	for _, doc := range docs {
		if doc.GetTombstone() != nil {
			a.erased = append(a.erased, doc)
			continue
		}
		saved, err := t.Record(doc.GetName())
		erasedHere, lastErr := t.HasTombstone(doc.GetName())
		if err != nil || lastErr != nil {
			return nil, errors.Join(err, lastErr)
		}
		if erasedHere {
			continue // The donor has yet to hear of that.
		}
		if doc.Document == nil {
			doc.Document = new(pb.Document)
		}
		own, theirs := recordFrom(saved, session{}), doc.Document
		a.rows[doc.Name] = own.positions.Rows()
		if own.gap != nil {
			a.hadGap[doc.Name] = true
		}
		if st := own.asStored(nil); st != nil {
			a.stored[doc.Name] = st
		}
		// A donor with a gap of its own is not the only site that has the history.
		if theirs.Gap == nil && !own.version.Includes(pb.Vector(theirs.Manifest.GetImageVersion())) {
			a.history.expect(doc.Name, own.version, pb.Vector(theirs.Version))
		}
		adopt(own, theirs)
		a.docs = append(a.docs, doc)
	}
	return a, nil
}

// adopt gives the donor's record this disk's manifest and gap.
func adopt(own record, theirs *pb.Document) {
	gap, manifest := Gap{After: own.version, Through: pb.Vector(theirs.Version), Text: true}, ManifestFrom(theirs.Manifest)
	if own.gap != nil {
		gap.After = own.gap.After
	}
	if !own.lacksText() && own.version.Includes(manifest.ImageVersion) {
		// Only a few segments are missing, so this disk keeps its own image.
		own.manifest.Replay += manifest.Replay
		manifest = own.manifest.extended(manifest.Tail)
	}
	theirs.Manifest = manifest.Proto()
	hasText := !own.lacksText() && own.version.Includes(gap.Through)
	gap.GivenUp = theirs.Gap.GetGivenUp() && !hasText
	theirs.Gap = gap.proto()
}

// Chunks lists all that is needed to load the adopted documents. The disk may have some of it already.
func (a *Adoption) Chunks() (ids []chunk.ID) {
	for _, doc := range a.docs {
		if doc.Document.Gap.GivenUp {
			continue
		}
		for _, ref := range ManifestFrom(doc.Document.Manifest).Chunks() {
			ids = append(ids, chunk.ID{Doc: doc.Name, Ref: ref})
		}
	}
	return ids
}

// InUse names the documents that the donor's clients were using, the most edited first.
func (a *Adoption) InUse() []string {
	docs := slices.DeleteFunc(slices.Clone(a.docs), func(doc *pb.NamedDocument) bool { return !doc.InUse })
	edits := func(doc *pb.NamedDocument) uint64 { return pb.Vector(doc.Document.Version).Sum() }
	slices.SortStableFunc(docs, func(a, b *pb.NamedDocument) int { return cmp.Compare(edits(b), edits(a)) })
	return mapped(docs, (*pb.NamedDocument).GetName)
}

// AddTo puts the records in the batch that installs the snapshot. The Set must then be opened afresh.
func (a *Adoption) AddTo(batch *kv.Batch) error {
	list, err := a.tables.ListIndex().Update(batch, nil) // A tombstone's document leaves it with the rest.
	if err != nil {
		return err
	}
	for _, doc := range a.docs {
		segments, listed := a.history.arrived[doc.Name]
		for _, s := range segments {
			batch.Set(a.tables.historyKey(doc.Name, s), pb.Encode(s.Proto()))
		}
		if gap := doc.Document.Gap; listed && a.history.gaps[doc.Name] == nil && !a.hadGap[doc.Name] {
			gap.After = gap.Through
		}
		a.tables.putRecord(batch, list, doc.Name, doc.Document)
		a.tables.moveRows(batch, doc.Name, a.rows[doc.Name], rowsOf(doc.Document))
	}
	for _, doc := range a.erased {
		a.tables.putTombstone(batch, doc.Name, tombstoneFrom(doc.Tombstone))
	}
	return nil
}

// History is the edits that the snapshot skips, for a replica that must have them before it installs that.
func (a *Adoption) History() *SkippedHistory { return &a.history }

// SkippedHistory is the part of the donor's history that is neither on this disk nor in the adopted manifests.
// It has gaps as a Set does, and they are filled in the same way.
type SkippedHistory struct {
	gaps    map[string]*Gap // that are still open
	found   []string
	arrived map[string][]Segment
}

func (h *SkippedHistory) expect(name string, after, through mesh.Vector) {
	h.gaps[name], h.found = &Gap{After: after, Through: through}, append(h.found, name)
}

// Copied reports whether the disk has all of its chunks.
func (h *SkippedHistory) Copied() bool { return len(h.gaps) == 0 }

func (h *SkippedHistory) TakeGaps() (found, wanted []string) {
	found, h.found = h.found, nil
	return found, nil
}

func (h *SkippedHistory) TakeGivenUp() []string { return nil }

func (h *SkippedHistory) GapOf(name string) (*Gap, Manifest) { return h.gaps[name], Manifest{} }

// TextArrived is never due, since these gaps lack no text.
func (h *SkippedHistory) TextArrived(string, Manifest) bool { return false }

// TextIsLost is never due either.
func (h *SkippedHistory) TextIsLost(string) *Gap { return nil }

// GiveUpText is never due either.
func (h *SkippedHistory) GiveUpText(string) {}

func (h *SkippedHistory) HistoryArrived(name string, segments []Segment, last bool) {
	h.arrived[name] = append(h.arrived[name], segments...)
	if last {
		delete(h.gaps, name)
	}
}
