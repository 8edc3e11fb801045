package docx

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// undoesRewording finds their hunks that remove a note which we have reworded since it was sent, and those that bring it back elsewhere
// with the words that it had. In the body every note is the same character, so no comparison of that shows our change.
func (r *receiver) undoesRewording() func(collate.Hunk) bool {
	isReworded, formerWords := map[*atom]bool{}, map[string]bool{}
	for _, h := range r.theirs {
		for a, s := range r.sent.within(h.Old) {
			mark := r.sent.pieceOf(a)
			if mark == nil || !vocab.IsNote(mark.kind) || collate.Meets(r.ourReaches, s) {
				continue
			}
			sent, ours := r.sentFile.noteOf(mark).draft(), r.agreed.pieceOf(r.agreed.atomAt(collate.Follow(r.ours, s.From)))
			was, is := sent.view(accepting(r.isOurs)), draftOfHolder(r.doc.Sheet, r.doc.Sheet.Content(ours.note), nil).view(isAgreed)
			if was.bareWords(true) != is.bareWords(true) && was.bareWords(false) != is.bareWords(false) {
				isReworded[a], formerWords[was.bareWords(false)] = true, true
			}
		}
	}
	return func(h collate.Hunk) bool {
		if len(isReworded) == 0 {
			return false
		}
		for a := range r.sent.within(h.Old) {
			if isReworded[a] {
				return true
			}
		}
		for a := range r.wording.within(h.New) {
			if p := r.wording.pieceOf(a); p != nil && vocab.IsNote(p.kind) && formerWords[r.theirFile.noteOf(p).draft().view(isProposed).bareWords(false)] {
				return true
			}
		}
		return false
	}
}

// bareWords are a note's without its spaces. Its references may have gone out with other numbers than it holds.
func (v *view) bareWords(withReferences bool) string {
	var words strings.Builder
	for a := range v.within(collate.Span{To: len(v.Words)}) {
		if withReferences || !vocab.GivesNumber(a.field) {
			words.WriteString(strings.Join(strings.Fields(a.key), ""))
		}
	}
	return words.String()
}
