package writing

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// A Negotiator is all that an exporter knows of the turn whose file it writes.
type Negotiator interface {
	// Use is called first, by each exporter that is made for the turn.
	Use(*Exporter)
	// Ours is the revision by which our changes are tracked. It is always the same pointer.
	Ours() *wordfile.Revision
	// TurnMark is the mark that the file is to have.
	TurnMark() wordfile.Mark
	// IsAnswer is false for a first draft of our own.
	IsAnswer() bool
	// Track marks all in which the paragraphs differ from their wording as changes of ours.
	Track([]wordfile.Line) []wordfile.Line
	// TrackHeaders does the same for the headers and footers, once they are up to date.
	TrackHeaders() error
	// TheirNote gives one of our notes in their wording, or nil.
	TheirNote(sheet.ID) *wordfile.Part
	// WithTheirSpan amends what comes before a cell's blocks, so that rejecting our changes gives their span of rows.
	WithTheirSpan(cell *grid.Block, before string) string
	// PreviewPart is told of each note as it goes out.
	PreviewPart(kind, xml string)
}
