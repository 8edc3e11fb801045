package document

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Segment is a chunk of a document's history: the edits that lead from one version to another, in an order
// in which some site applied them. Sites cut their histories in different places, and a site that has copied
// another's segments may hold an edit twice. A reader knows an edit by its site and its number there.
type Segment struct {
	From, To mesh.Vector
	Chunk    chunk.Ref
	Payloads []chunk.Ref

	Watermark mesh.Vector // no edit beyond From has a base that lacks any of it
	UnixMS    int64       // by when all its edits had been made, both by their own stamps and by the fastest site's clock
	// Origin marks a segment that holds no edits. Its chunks are an image of the text at To, with which the history begins.
	Origin bool
}

// Chunks lists all that the segment needs.
func (s Segment) Chunks() []chunk.Ref { return append([]chunk.Ref{s.Chunk}, s.Payloads...) }

func (s Segment) Proto() *pb.Segment {
	return &pb.Segment{
		From: pb.Numbers(s.From), To: pb.Numbers(s.To), Chunk: s.Chunk.Proto(), Payloads: mapped(s.Payloads, chunk.Ref.Proto),
		Watermark: pb.Numbers(s.Watermark), UnixMilliseconds: s.UnixMS, Origin: s.Origin,
	}
}

func SegmentFrom(m *pb.Segment) Segment {
	return Segment{
		From: pb.Vector(m.GetFrom()), To: pb.Vector(m.GetTo()), Chunk: chunk.RefFrom(m.GetChunk()), Payloads: mapped(m.GetPayloads(), chunk.RefFrom),
		Watermark: pb.Vector(m.GetWatermark()), UnixMS: m.GetUnixMilliseconds(), Origin: m.GetOrigin(),
	}
}

func mapped[A, B any](list []A, convert func(A) B) (converted []B) {
	for _, item := range list {
		converted = append(converted, convert(item))
	}
	return converted
}

// openSegment is a segment that is still in memory, and has no chunk yet.
type openSegment struct {
	Segment
	edits wire.Writer
}

// segmentBytes is the size at which a segment is full, before it is compressed.
const segmentBytes = 2 << 20

func (s *openSegment) add(e *Edit, now time.Time) {
	s.UnixMS = max(s.UnixMS, e.UnixMS, now.UnixMilli())
	s.edits.Byte(byte(e.Site))
	s.edits.Int(e.Tokens)
	e.Write(&s.edits)
	s.To[e.Site]++
	if e.Payload != nil {
		s.Payloads = append(s.Payloads, e.Payload.Ref)
	}
}

func (e *Edit) readFromSegment(r *wire.Reader) {
	*e = Edit{}
	e.Site, e.Tokens = r.Site(), r.Int()
	e.Read(r)
}

// editsOf yields the edits of a segment that begins at from, each with its number among its site's edits.
// The reader fails if they are malformed.
func editsOf(r *wire.Reader, from mesh.Vector) iter.Seq2[uint64, *Edit] {
	return func(yield func(uint64, *Edit) bool) {
		for version := from; len(r.Rest()) > 0; {
			e := new(Edit)
			e.readFromSegment(r)
			version[e.Site]++
			if r.Err() != nil || !yield(version[e.Site], e) {
				return
			}
		}
	}
}

// historyKey sorts a document's segments from old to new.
func (t Tables) historyKey(doc string, s Segment) []byte {
	return append(t.Segments.Within(doc).Key(s.To.Sum()), s.Chunk.Hash[:8]...)
}

// History reads up to limit of the saved segments that hold any of a document's edits in (after, through].
// It begins at cursor, or at the start if that is empty, and returns the cursor for the next page, if there is one.
func (t Tables) History(doc string, after, through mesh.Vector, cursor []byte, limit int) (page []Segment, next []byte, err error) {
	rows := t.Segments.Within(doc)
	var malformed error
	err = t.Disk.Scan(append(slices.Clip(rows), cursor...), rows.End(), func(key, row []byte) bool {
		if len(page) == limit {
			next = bytes.Clone(key[len(rows):])
			return false
		}
		var m pb.Segment
		malformed = proto.Unmarshal(row, &m)
		if s := SegmentFrom(&m); !after.Includes(s.To) && !s.From.Includes(through) {
			page = append(page, s)
		}
		return malformed == nil
	})
	if malformed != nil {
		return nil, nil, kv.Damaged("history of "+doc, malformed)
	}
	return page, next, err
}

// EachEdit visits the edits of a saved segment, with their patches.
func (t Tables) EachEdit(doc string, s Segment, visit func(number uint64, e *Edit)) error {
	if s.Origin {
		return nil
	}
	raw, err := t.Chunks().GetRaw(chunk.ID{Doc: doc, Ref: s.Chunk})
	if err != nil {
		return err
	}
	r := wire.NewReader(raw)
	for number, e := range editsOf(r, s.From) {
		whole, err := e.whole(t.Chunks(), doc)
		if err != nil {
			return err
		}
		e.Edit = *whole
		visit(number, e)
	}
	return r.Err()
}

// HistoryHasPayload reports whether any saved segment of the payload's document refers to it.
func (t Tables) HistoryHasPayload(id chunk.ID) (bool, error) {
	segments, err := t.oldestSegments(id.Doc, math.MaxInt)
	return slices.ContainsFunc(segments, func(s Segment) bool { return slices.Contains(s.Payloads, id.Ref) }), err
}

func (t Tables) oldestSegments(doc string, limit int) ([]Segment, error) {
	const all = math.MaxUint64
	segments, _, err := t.History(doc, mesh.Vector{}, mesh.Vector{all, all, all}, nil, limit)
	return segments, err
}
