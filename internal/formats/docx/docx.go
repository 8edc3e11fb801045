// Package docx turns a Word file into a sheet, and any sheet into a Word file. It also writes the turns of a
// negotiation, and makes suggestions of the replies. docs/word.md and docs/negotiation.md say what it does.
//
// An import keeps the file itself, and for each paragraph a hash of the XML that an export would write for it.
// An export writes every paragraph afresh, and wherever the hash is the same it copies the file's own bytes instead.
// So what nobody has touched comes back exactly as it came, whether or not we understood it.
//
// The work is done in the packages under internal/. Each imports only those before it: markup, wordfile, drafts,
// reading, writing, translating, sending and receiving. This package names what the rest of the program may use of
// them, and has their tests, most of which take a file through several.
package docx

import (
	"context"
	"io"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/sending"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// Each of these is described where it is declared.
type (
	Mark = wordfile.Mark

	Reserve         = reading.Reserve
	Imported        = reading.Imported
	Report          = reading.Report
	Reading         = reading.Reading
	Insertions      = reading.Insertions
	ComputedNumbers = reading.ComputedNumbers

	Document = writing.Document
	Edition  = writing.Edition
	Printout = writing.Printout

	Turn        = sending.Turn
	TurnPreview = sending.TurnPreview

	Reply       = receiving.Reply
	Received    = receiving.Received
	ReplyCounts = receiving.ReplyCounts
)

// The editions: for the other side, for the firm itself, and with the agreed text only.
const (
	Outgoing = writing.Outgoing
	Internal = writing.Internal
	Clean    = writing.Clean
)

// MediaType is that of a Word file.
const MediaType = writing.MediaType

// Counterparty is the author of a change that the other side did not track.
const Counterparty = receiving.Counterparty

// Import reads a Word file. Its errors are the context's, or problems that a client may be told.
// Where authors are known by their credentials, markNames keeps the names in the file from passing for theirs.
func Import(ctx context.Context, bytes []byte, markNames bool, reserve Reserve) (*Imported, error) {
	return reading.ImportFile(ctx, bytes, reading.Options{MarkNames: markNames}, reserve, writing.HashSources)
}

// Read opens a file that one side of a negotiation has sent the other. It has the errors of Import.
func Read(ctx context.Context, bytes []byte, reserve Reserve) (*Reading, error) {
	return reading.Read(ctx, bytes, reserve)
}

// MarksOf gives the marks that a file still has, and reads no more of it. It has the errors of Import.
func MarksOf(ctx context.Context, bytes []byte, reserve Reserve) ([]Mark, error) {
	return reading.MarksOf(ctx, bytes, reserve)
}

// SameName reports whether a reader would take two authors for one.
func SameName(a, b string) bool { return reading.SameName(a, b) }

// ToCheck lists what a person should check in a document, with what only its imported file shows.
func ToCheck(ctx context.Context, s *sheet.Sheet) ([]read.Item, error) {
	return reading.ToCheck(ctx, s, s.Len(), nil)
}

// FirstToCheck gives only the items up to an offset, if isEnough is true of those. Otherwise it is ToCheck.
func FirstToCheck(ctx context.Context, s *sheet.Sheet, upTo int, isEnough func([]read.Item) bool) ([]read.Item, error) {
	return reading.ToCheck(ctx, s, upTo, isEnough)
}

// ImportedFile is the one from which a document came, or nil.
func ImportedFile(s *sheet.Sheet) ([]byte, error) { return writing.ImportedFile(s) }

// Export writes a Word file.
func Export(ctx context.Context, w io.Writer, doc Document, edition Edition) error {
	return writing.Export(ctx, w, doc, edition)
}

// ForPrinting gives a document's Printout. Pictures beyond mostPictureBytes in all are left undrawn.
func ForPrinting(ctx context.Context, s *sheet.Sheet, mostPictureBytes int) (*Printout, error) {
	return writing.ForPrinting(ctx, s, mostPictureBytes)
}

// Send writes the file of a turn, in which all that differs from their wording is tracked as ours.
func Send(ctx context.Context, w io.Writer, all Document, turn Turn) (TurnPreview, error) {
	return sending.Send(ctx, w, all, turn)
}

// CheckExport says where a clean export does not read as the agreed text. It gives "" if it does.
func CheckExport(ctx context.Context, file []byte, agreed *sheet.Sheet, reserve Reserve) (fault string, _ error) {
	return sending.CheckExport(ctx, file, agreed, reserve)
}

// CheckTurn says where the file of a turn does not give the agreed text once only our changes are accepted,
// or their wording once only theirs are. It is given what Send returned.
func CheckTurn(ctx context.Context, file []byte, agreed *sheet.Sheet, turn Turn, sent TurnPreview,
	reserve Reserve) (fault string, _ error) {
	return sending.CheckTurn(ctx, file, agreed, turn, sent, reserve)
}

// CheckAnswers refuses a file that does not seem to be a reply to one that was sent with a mark.
func CheckAnswers(returned, sent *Reading, mark Mark, doc Document) error {
	return receiving.CheckAnswers(returned, sent, mark, doc)
}

// Receive makes a suggestion of each difference between what was sent and their wording, and a comment of each of
// theirs that is new. The document is the text's, and the plan is on that. It gets no words.
func Receive(ctx context.Context, doc Document, reviewed review.Text, plan *sheet.Plan, reply Reply) (Received, error) {
	return receiving.Receive(ctx, doc, reviewed, plan, reply)
}
