package format2

import (
	"encoding/json"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// convertDocuments converts the hidden documents too, such as named versions.
func (s *shard) convertDocuments() error {
	docs := s.table(tableDocs)
	return s.eachRow(docs, func(key, row []byte) error {
		s.documents++
		return s.convertDocument(docs.NameOf(key), row)
	})
}

func (s *shard) convertDocument(name string, row []byte) error {
	var record *pb.Document
	if err := decode(row, "document "+name, func(r *wire.Reader) { record = readDocument(r) }); err != nil {
		return err
	}
	image, err := s.from.Get(s.table(tableTexts).Named(name))
	if err != nil {
		return err
	}
	t, err := text.Decode(image)
	if err != nil {
		return kv.Damaged("text of "+name, err)
	}
	if name == revocationsDoc {
		if err := s.revocations.add(t.Slice(t.Version(), 0, t.Len(t.Version()))); err != nil {
			return err
		}
	}
	return s.to.AddDocument(name, record, t)
}

func readDocument(r *wire.Reader) *pb.Document {
	m := &pb.Document{Touched: pb.Numbers(r.Vector())}
	for range mesh.Sites {
		m.Promises = append(m.Promises, &pb.Document_Promise{Version: pb.Numbers(r.Vector())})
	}
	for range r.Count() {
		// Format 2 has no time of day for these. Taking the present one keeps old versions usable for longer, never for less.
		m.Candidates = append(m.Candidates, &pb.Document_Candidate{
			Version: pb.Numbers(r.Vector()), AgeMilliseconds: int64(r.Below(1 << 42)),
		})
	}
	skipWriters(r)
	for range r.Count() {
		m.Forks = append(m.Forks, &pb.Document_Fork{Timeline: readTimeline(r), After: pb.Numbers(r.Vector())})
	}
	return m
}

// skipWriters passes over each writer's highest number, which only saved lookups in the archive.
func skipWriters(r *wire.Reader) {
	r.Bool()
	r.Bool()
	for range r.Count() {
		r.Bytes()
		r.Uint()
	}
}

// In format 2 the revocations were a hidden document. Each edit of it inserted a line of JSON, and none deleted anything.
const revocationsDoc = "~revocations"

type revocations []auth.Revocation

func (list *revocations) add(lines string) error {
	for line := range strings.Lines(lines) {
		var old struct {
			ID, Name string
			At       time.Time
		}
		if err := json.Unmarshal([]byte(line), &old); err != nil {
			return kv.Damaged("revocations", err)
		}
		*list = append(*list, auth.Revocation{ID: old.ID, Name: old.Name, At: old.At})
	}
	return nil
}
