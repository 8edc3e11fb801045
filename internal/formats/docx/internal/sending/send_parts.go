package sending

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// TrackHeaders is for after they have been brought up to date. It also lists the changes in them.
func (s *sending) TrackHeaders() error {
	if s.theirs == nil {
		return nil
	}
	shown, err := s.File.WithWords(s.File.ShownHeaders(s.Lines, s.Origin.LastSection()), func(root *ooxml.Node) *wordfile.Part {
		return &wordfile.Part{Pieces: story.Read(root, wordfile.StylesOf(s.Doc.Catalog)).Pieces}
	})
	if err != nil {
		return err
	}
	isDone := map[string]bool{"": true}
	for ours, theirs := range wordfile.PairHeaders(shown, s.theirs.Headers) {
		if isDone[ours.Target] {
			continue
		}
		isDone[ours.Target] = true
		root, err := s.File.Whole(ours.Target)
		if err != nil {
			return err
		}
		xml := s.TrackedAgainst(root.Raw, theirs.Part, s.as)
		if s.PreviewPart(ours.Kind, xml); xml != root.Raw {
			s.Err = cmp.Or(s.Err, s.File.Put(ours.Target, markup.XMLHeader+xml))
		}
	}
	return nil
}

// named gives a note of theirs, which goes out as deleted, a content in the plan.
func (t *tracker) named(p wordfile.Piece) wordfile.Piece {
	if vocab.IsNote(p.Kind) {
		p.Note = t.plan.NewID()
		t.plan.SetContent(p.Note, vocab.Store(p.Item).With(sheet.NameKey, ""))
		p.Item = writing.WithXML(p.Item)
	}
	return p
}
