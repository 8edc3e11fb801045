package receiving

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
)

// undoesRewording finds their hunks that remove a note which we have reworded since it was sent, and those that bring it back elsewhere
// with the words that it had. In the body every note is the same character, so no comparison of that shows our change.
func (r *receiver) undoesRewording() func(collate.Hunk) bool {
	isReworded, formerWords := map[*drafts.Atom]bool{}, map[string]bool{}
	for _, h := range r.theirs {
		for a, s := range r.sent.Within(h.Old) {
			mark := r.sent.PieceOf(a)
			if mark == nil || !vocab.IsNote(mark.Kind) || collate.Meets(r.ourReaches, s) {
				continue
			}
			sent, ours := drafts.DraftOfPart(r.sentFile.NoteOf(mark)), r.agreed.PieceOf(r.agreed.AtomAt(collate.Follow(r.ours, s.From)))
			was, is := sent.View(drafts.Accepting(r.isOurs)), drafts.DraftOfHolder(r.doc.Sheet, r.doc.Sheet.Content(ours.Note), nil).View(drafts.IsAgreed)
			if bareWords(was, true) != bareWords(is, true) && bareWords(was, false) != bareWords(is, false) {
				isReworded[a], formerWords[bareWords(was, false)] = true, true
			}
		}
	}
	return func(h collate.Hunk) bool {
		if len(isReworded) == 0 {
			return false
		}
		for a := range r.sent.Within(h.Old) {
			if isReworded[a] {
				return true
			}
		}
		for a := range r.wording.Within(h.New) {
			if p := r.wording.PieceOf(a); p != nil && vocab.IsNote(p.Kind) && formerWords[bareWords(drafts.DraftOfPart(r.theirFile.NoteOf(p)).View(drafts.IsProposed), false)] {
				return true
			}
		}
		return false
	}
}

// bareWords are a note's without its spaces. Its references may have gone out with other numbers than it holds.
func bareWords(v *drafts.View, withReferences bool) string {
	var words strings.Builder
	for a := range v.Within(collate.Span{To: len(v.Words)}) {
		if withReferences || !vocab.GivesNumber(a.Field) {
			words.WriteString(strings.Join(strings.Fields(a.Key), ""))
		}
	}
	return words.String()
}
