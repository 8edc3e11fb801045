package document

import (
	"errors"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// History expires from its old end. The text at the new beginning takes the place of the deleted segments, as an origin.
// That is copied to other sites as any segment is, so they too can tell what the later edits deleted.

// Cutoff says which segments may expire.
type Cutoff struct {
	UnixMS int64
	Logged map[chunk.ID]bool // the payloads that must stay, since another site may fetch their entries
	Parse  VersionParser     // for the labels of named versions, which must stay too
}

func (c Cutoff) allows(doc string, s Segment) bool {
	isLogged := func(ref chunk.Ref) bool { return c.Logged[chunk.ID{Doc: doc, Ref: ref}] }
	return s.UnixMS < c.UnixMS && !slices.ContainsFunc(s.Payloads, isLogged)
}

// expirable is the first few segments, so long as the cutoff allows them and the saved record can be loaded without them.
func expirable(doc string, segments []Segment, record *pb.Document, cutoff Cutoff) []Segment {
	image := pb.Vector(record.GetManifest().GetImageVersion())
	n := 0
	for n < len(segments) && cutoff.allows(doc, segments[n]) && image.Includes(segments[n].To) {
		n++
	}
	if record.GetGap() != nil {
		return nil
	}
	return segments[:n]
}

// WithOldHistory lists the documents that may have history to expire. Companions, such as named versions, never do. It is for a job.
func (t Tables) WithOldHistory(cutoff Cutoff) (names []string, err error) {
	scanErr := t.eachRecord("", func(name string, record *pb.Document) bool {
		if pb.Vector(record.GetManifest().GetImageVersion()) == (mesh.Vector{}) {
			return true // Its text needs all of its history. That is so of most cold documents, and spares a seek for each.
		}
		var oldest []Segment
		oldest, err = t.throughOldestEdits(name)
		old := expirable(name, oldest, record, cutoff)
		isDue := slices.ContainsFunc(old, Segment.hasEdits)
		if !isDue && len(old) > 1 && err == nil {
			isDue, err = t.hasErasedName(name) // Its origin may be one of those.
		}
		if ownerOf(name) == name && isDue {
			names = append(names, name)
		}
		return err == nil
	})
	return names, errors.Join(err, scanErr)
}

func (s Segment) hasEdits() bool { return !s.Origin }

// throughOldestEdits lists a document's first segments, up to at least one that is no origin.
func (t Tables) throughOldestEdits(doc string) ([]Segment, error) {
	for limit := mesh.Sites + 1; ; limit *= 2 {
		oldest, err := t.oldestSegments(doc, limit)
		if len(oldest) < limit || slices.ContainsFunc(oldest, Segment.hasEdits) {
			return oldest, err
		}
	}
}

// ErrExpireAgain says that the batch only keeps a named version, since all of them together might not fit in memory.
var ErrExpireAgain = errors.New("more is to be done once this batch is written")

// keepNamed adds an origin for the first named version that lacks one, and to which a history that begins at start would not lead.
func (p *Past) keepNamed(batch *kv.Batch, named []mesh.Vector, start mesh.Vector, segments []Segment, images []Image) error {
	for _, version := range named {
		isItsOrigin := func(s Segment) bool { return s.Origin && s.To == version }
		if version == (mesh.Vector{}) || version.Includes(start) || slices.ContainsFunc(segments, isItsOrigin) {
			continue
		}
		if t, err := p.TextAt(version, images); err == nil {
			p.Tables.PutOrigin(batch, p.Name, t)
			return ErrExpireAgain
		} else if !errors.Is(err, ErrNotHeld) {
			return err
		}
	}
	return nil
}

// Expire adds to a batch the deletion of the history from before the cutoff, and returns the version with which the rest begins.
// That is zero if there is nothing to delete. The caller must see to it that the document is under no legal hold.
func (p *Past) Expire(batch *kv.Batch, cutoff Cutoff, images []Image) (start mesh.Vector, err error) {
	record, err := p.Tables.Record(p.Name)
	segments, listErr := p.Tables.oldestSegments(p.Name, math.MaxInt)
	old := expirable(p.Name, segments, record, cutoff)
	if err != nil || listErr != nil || len(old) == 0 {
		return start, errors.Join(err, listErr)
	}
	for _, s := range old {
		start = start.Join(s.To)
	}
	named, err := p.namedVersions(cutoff.Parse)
	isNamed := func(s Segment) bool { return s.Origin && slices.Contains(named, s.To) }
	if !slices.ContainsFunc(old, func(s Segment) bool { return s.hasEdits() || s.To != start && !isNamed(s) }) {
		return mesh.Vector{}, err
	}
	if err == nil {
		err = p.keepNamed(batch, named, start, segments, images)
	}
	if err != nil {
		return start, err
	}
	t, err := p.TextAt(start, images)
	if err != nil {
		return start, err
	}
	needed := map[chunk.Ref]bool{}
	for i, s := range segments {
		for _, ref := range s.Chunks() {
			needed[ref] = needed[ref] || i >= len(old) || isNamed(s)
		}
	}
	p.deleteSegments(batch, slices.DeleteFunc(old, isNamed), needed)
	p.Tables.PutOrigin(batch, p.Name, t)
	return start, nil
}

func (p *Past) deleteSegments(batch *kv.Batch, segments []Segment, needed map[chunk.Ref]bool) {
	for _, s := range segments {
		batch.Delete(p.Tables.historyKey(p.Name, s))
		for _, ref := range s.Chunks() {
			if !needed[ref] {
				p.Tables.Chunks().Delete(batch, chunk.ID{Doc: p.Name, Ref: ref})
			}
		}
	}
}

// PutOrigin adds to a batch the text with which a document's history begins.
func (t Tables) PutOrigin(batch *kv.Batch, doc string, origin *text.Doc) {
	frozen := origin.Freeze()
	defer frozen.Release()
	var refs []chunk.Ref
	for data := range slices.Chunk(frozen.Encode(), chunk.Size) {
		ref := chunk.RefOf(chunk.History, data)
		t.Chunks().Put(batch, chunk.ID{Doc: doc, Ref: ref}, data)
		refs = append(refs, ref)
	}
	s := Segment{To: origin.Version(), Chunk: refs[0], Payloads: refs[1:], Origin: true}
	batch.Set(t.historyKey(doc, s), pb.Encode(s.Proto()))
}
