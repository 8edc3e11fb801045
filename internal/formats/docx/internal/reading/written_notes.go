package reading

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// writtenNotes are the footnotes or the endnotes of a file, as they are written.
type writtenNotes struct {
	Root    string
	ByID    map[string]string
	Related map[string]ooxml.Relationship
}

func (r *Reading) NotesOf(kind string) *writtenNotes {
	if r.notesParts[kind] == nil {
		name, p := r.Part(kind+"s"), &writtenNotes{ByID: map[string]string{}, Related: map[string]ooxml.Relationship{}}
		related, _ := r.Relationships(name) // Reading the file has checked those, and the part.
		for _, r := range related {
			p.Related[r.ID] = r
		}
		if s, err := r.Stream(name); err == nil {
			_, root := s.Root()
			p.Root = strings.Clone(cmp.Or(root, &ooxml.Node{}).Tag)
			_ = r.Each(name, func(n *ooxml.Node) { p.ByID[strings.Clone(n.Attr("id"))] = strings.Clone(n.Raw) })
		}
		r.notesParts[kind] = p
	}
	return r.notesParts[kind]
}
