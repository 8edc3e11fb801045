package wordfile

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A Part is a note, a header or a footer that has been read.
type Part struct {
	Pieces     []story.Piece
	References []story.Field // those that give the number of a clause or of a note, or the words of a bookmark
	Links      []story.Field
	Recomputed []story.Field // see RecomputedFields
	Changes    []*story.Change
	Tracked    []*story.Change

	Object      sheet.ID                 // of its last mark
	Suggestions map[*story.Change]string // the IDs, once they have been made. A file may give one note several marks
}

// IsDeletedBy is true if one author's changes would leave no words, as when Word deletes a note with its mark.
func (p *Part) IsDeletedBy(author string) bool {
	stays := func(piece story.Piece) bool { return piece.Deleted == nil && strings.TrimSpace(piece.Words) != "" }
	return !slices.ContainsFunc(p.Pieces, stays) && slices.ContainsFunc(p.Changes, func(c *story.Change) bool { return c.Author == author })
}

// WordsWith gives them with one author's changes accepted.
func (p *Part) WordsWith(author string) string {
	var words strings.Builder
	for _, piece := range p.Pieces {
		if (piece.Inserted == nil || piece.Inserted.Author == author) && (piece.Deleted == nil || piece.Deleted.Author != author) {
			words.WriteString(piece.Words)
		}
	}
	return strings.TrimSpace(words.String())
}

var NoteKinds = []string{vocab.Footnote, vocab.Endnote}
