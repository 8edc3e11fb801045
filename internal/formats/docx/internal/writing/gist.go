package writing

import (
	"cmp"
	"context"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// GistOfSheet is that of the agreed text. No suggestion and no XML of a paragraph has any part in it.
func GistOfSheet(ctx context.Context, s *sheet.Sheet, f wordfile.File) drafts.Gist {
	doc := read.Open(s)
	fields := doc.Fields(0, s.Len())
	updates, _ := AlterationsOf(ctx, doc, fields, nil)
	w := NewWeave(doc, fields, updates, func(sheet.Props) bool { return true })
	w.FindsUnseen = true
	d := drafts.NewDraft(doc, f, w.Lines(w.Events()), drafts.Alphabet{}, drafts.InOurObjects(false), drafts.CountsNone)
	// Release 0.2 read a note without its symbols and marks. Such a note goes out as it came, until somebody rewords it.
	mayBeOfRelease02 := s.Value(reading.AllRecordedKey) == ""
	return drafts.GistOf(d.View(drafts.IsAgreed), nil, func(mark *wordfile.Piece) (string, bool) {
		content := cmp.Or(s.Content(mark.Note), w.Content(mark.Note))
		isReadOtherwise := mayBeOfRelease02 && content.Get(vocab.RewordedKey)+content.Get(vocab.MadeKey) == ""
		words := strings.Map(drafts.AsWrittenInNotes, vocab.Agreed(s, content).Text)
		return words, isReadOtherwise || len(reading.ValuesIn(doc, mark.Note)) > 0
	})
}
