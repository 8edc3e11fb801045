package document

import "quillmesh.dev/quillmesh/internal/mesh"

// Superseded reports whether a document has only a text from before a snapshot, while one that fills more than a chunk is copied. It returns that text's version.
func (s *Set) Superseded(d *Document) (had mesh.Vector, is bool) {
	if !d.lacksText() || d.TextGivenUp() || !d.manifest.isLargerThan(s.tuning.ChunkBytes) {
		return had, false
	}
	switch st := s.stored[d.name]; {
	case d.earlier != nil && d.earlier.text != nil:
		return d.earlier.text.Version(), true
	case st != nil:
		return st.version, true
	}
	return had, false
}

func (m Manifest) isLargerThan(bytes int) bool {
	for _, ref := range m.Chunks() {
		bytes -= ref.Size
	}
	return bytes < 0
}

// NoteBorrowed says that a plain read gives another site's words for a version that has been applied here.
func (d *Document) NoteBorrowed(v mesh.Vector) { d.borrowed = new(d.Borrowed().Join(v)) }

// Borrowed has all those versions.
func (d *Document) Borrowed() mesh.Vector {
	if d.borrowed == nil {
		return mesh.Vector{}
	}
	return *d.borrowed
}
