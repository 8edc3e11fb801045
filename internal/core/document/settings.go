package document

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// OnLegalHold reports whether a hold has been placed on this very document. Set.OnLegalHold also answers for its companions.
func (r *record) OnLegalHold() bool {
	if last, changed := r.settings.Get(setting.LegalHold); changed {
		return last.Value().On()
	}
	return r.legalHold != mesh.Vector{}
}

// OnLegalHold reports whether a document must be kept with all its history. A hold covers the document's companions too.
func (s *Set) OnLegalHold(name string) bool {
	d := s.Get(ownerOf(name))
	return d != nil && d.OnLegalHold()
}

// ownerOf is the document that a companion, such as a named version, belongs to. Any other document is its own.
func ownerOf(name string) string {
	owner, _, _ := strings.Cut(name, "~")
	return owner
}

// PlaceLegalHold applies the newest entry of a site's log, of format 11 or earlier.
func (s *Set) PlaceLegalHold(d *Document, site mesh.Site, at Position) {
	d.legalHold[site] = at.Applied()[site]
	s.touch(d, at)
}

// LiftLegalHold is for such a log too. It ends the holds that its entry had seen. One that was placed concurrently stays, in whichever order the two are applied.
func (s *Set) LiftLegalHold(d *Document, seen mesh.Vector, at Position) {
	for site, placed := range d.legalHold {
		if placed <= seen[site] {
			d.legalHold[site] = 0
		}
	}
	s.touch(d, at)
}

// Settings is the last change of each of the document's settings.
func (r *record) Settings() setting.Registers { return r.settings }

// ChangeSetting applies a decision.
func (s *Set) ChangeSetting(d *Document, change setting.Register, at Position) {
	d.settings = d.settings.With(change)
	s.touch(d, at)
}
