package word

import (
	"bytes"
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A reply becomes their wording, against which the next turn is tracked. A file of ours in its place would say that they had
// agreed to all that it has, and the next turn would hide our changes from them.

var errOurFile = problem.New(problem.NotAReply, "we wrote this very file, and nobody has saved it since, so it seems to be our own copy: "+
	"choose the file that they sent, or add force=true if they did send this one. It then counts as their wording")

// turnWithFile finds the one that gave the file with a hash.
func (n negotiation) turnWithFile(hash string) (_ step, found bool) {
	return n.last(func(s step) bool { return !s.isReply() && s.File == hash })
}

// checkNotOurs refuses a file that we wrote. The exception is a turn's own file as the first answer since that turn,
// which is how a program says that they have agreed.
func (s *stepping) checkNotOurs(ctx context.Context, q Receiving, reading *docx.Reading, doc docx.Document) error {
	turn, _ := s.earlier.find(q.Turn, false)
	isAnswered := slices.ContainsFunc(s.earlier[s.earlier.numberOf(q.Turn):], step.isReply)
	isOurs := false
	if giver, isGiven := s.earlier.turnWithFile(hashOf(q.File)); isGiven {
		isOurs = giver.ID != q.Turn || isAnswered
	} else if reading.IsAsWritten() {
		isOurs = s.earlier.isPreview(reading.Marks(), turn) || isExport(ctx, q.File, doc)
	}
	if !isOurs && doc.ImportIsOurs && isAnswered {
		draft, _ := docx.ImportedFile(doc.Sheet) // Receiving fails if that cannot be read.
		isOurs = bytes.Equal(draft, q.File)
	}
	if isOurs {
		return errOurFile
	}
	return nil
}

// isPreview is true of the marks of a file that was written for a turn, but never recorded as one.
func (n negotiation) isPreview(marks []docx.Mark, turn step) bool {
	return slices.ContainsFunc(marks, func(m docx.Mark) bool {
		_, isRecorded := n.last(func(s step) bool { return s.Mark == m })
		return m.Document == turn.Mark.Document && !isRecorded
	})
}

// isExport knows only those of the present version, since an export has no mark and leaves no record.
func isExport(ctx context.Context, file []byte, doc docx.Document) bool {
	isEdition := func(doc docx.Document, edition docx.Edition) bool {
		out := boundedFile{room: len(file)}
		return docx.Export(ctx, &out, doc, edition) == nil && bytes.Equal(out.bytes, file)
	}
	agreed := docx.Document{Sheet: doc.Sheet, ImportIsOurs: doc.ImportIsOurs}
	return isEdition(agreed, docx.Clean) || isEdition(doc, docx.Outgoing) || isEdition(doc, docx.Internal)
}
