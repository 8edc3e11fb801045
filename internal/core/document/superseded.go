package document

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// IsSuperseded reports whether a document has only a text from before a snapshot, while a text that fills more than a chunk is copied.
// A smaller text comes as soon as another site's answer would.
func (s *Set) IsSuperseded(d *Document) bool {
	return d.lacksText() && !d.TextGivenUp() && s.hasEarlier(d) && d.manifest.isLargerThan(s.tuning.ChunkBytes)
}

func (s *Set) hasEarlier(d *Document) bool { return d.earlier != nil || s.stored[d.name] != nil }

// OutdateEarlier lets go of a superseded text, because a client of this site has been given an answer that the text lacks. The document stays superseded.
func (s *Set) OutdateEarlier(d *Document) {
	s.dropEarlier(d)
	s.forgetStored(d.name)
	d.earlier = &earlier{isOutdated: true}
	s.activate(d)
}

// HasEarlierTexts reports whether any document may be superseded.
func (s *Set) HasEarlierTexts() bool {
	return !s.HasAllTexts() && (len(s.stored) > 0 || slices.ContainsFunc(s.active, s.hasEarlier))
}

func (m Manifest) isLargerThan(bytes int) bool {
	for _, ref := range m.Chunks() {
		bytes -= ref.Size
	}
	return bytes < 0
}

// NoteShownElsewhere says that another site may have shown, in this site's place, a version that has been applied here.
// Unlike Show, it leaves a cut-off site free to give its earlier text to a watch, a search or a list.
func (d *Document) NoteShownElsewhere(v mesh.Vector) { d.elsewhere = new(d.ShownElsewhere().Join(v)) }

// ShownElsewhere has all those versions.
func (d *Document) ShownElsewhere() mesh.Vector {
	if d.elsewhere == nil {
		return mesh.Vector{}
	}
	return *d.elsewhere
}

// Bind has later reads include all that has been applied, because another site may have shown as much.
func (s *Set) Bind(d *Document) {
	if s.IsSuperseded(d) {
		d.NoteShownElsewhere(d.version)
	} else {
		d.Show()
	}
}
