package docx

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
)

// A negotiator is all that an exporter knows of the turn whose file it writes.
type negotiator interface {
	// use is called first, by each exporter that is made for the turn.
	use(*exporter)
	// ours is the revision by which our changes are tracked. It is always the same pointer.
	ours() *revision
	// turnMark is the mark that the file is to have.
	turnMark() Mark
	// isAnswer is false for a first draft of our own.
	isAnswer() bool
	// track marks all in which the paragraphs differ from their wording as changes of ours.
	track([]line) []line
	// trackHeaders does the same for the headers and footers, once they are up to date.
	trackHeaders() error
	// theirNote gives one of our notes in their wording, or nil.
	theirNote(sheet.ID) *part
	// withTheirSpan amends what comes before a cell's blocks, so that rejecting our changes gives their span of rows.
	withTheirSpan(cell *grid.Block, before string) string
	// previewPart is told of each note as it goes out.
	previewPart(kind, xml string)
}
