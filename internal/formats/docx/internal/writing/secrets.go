package writing

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// secretsOfCopy gives those that the firm's copy has, once its weave has been made.
func (e *Exporter) secretsOfCopy(doc Document) wordfile.Secrets {
	return e.secrets | wordfile.OurComments.When(slices.ContainsFunc(e.remarks, (*remark).isInternal)) |
		wordfile.OurSuggestions.When(slices.ContainsFunc(doc.Suggestions, isOwn)) | wordfile.OurHidden.When(len(e.Doc.HiddenWords()) > 0)
}

func isOwn(s *review.Suggestion) bool { return !IsTheirs(s, false) }

func HasInternalRemark(c *review.Comment) bool {
	return !c.External || slices.ContainsFunc(c.Replies, func(m review.Remark) bool { return !m.External })
}

// markEdition gives the firm's copy its mark, if it has any secrets, and takes an imported one from every other edition.
func (e *Exporter) markEdition() error {
	switch was := e.File.MarkedSecrets(); {
	case e.edition == Internal && e.secrets != was:
		return e.File.SetMark(e.secrets.Mark(), true)
	case e.edition == Internal || e.clean:
		return nil
	case e.turn != nil:
		return e.File.SetMark(e.turn.TurnMark(), !e.secrets.Has(wordfile.OurDraft))
	case was != 0 || e.secrets.Has(wordfile.OurDraft) && e.File.PropertiesPart() != "":
		return e.File.SetMark(wordfile.Mark{}, !e.secrets.Has(wordfile.OurDraft))
	}
	return nil
}

// keepsHidden reports whether the file may have the words of a hidden object. Some editions narrow that down: see DropHidden.
func (e *Exporter) keepsHidden(content sheet.Props) bool {
	isHiddenHere := content.Get(vocab.HiddenHereKey) != ""
	if e.edition == Internal {
		e.secrets |= wordfile.OurHidden.When(isHiddenHere)
		return true
	}
	return !e.clean && !isHiddenHere && (!e.secrets.Has(wordfile.OurHidden) || e.turn != nil && e.turn.IsAnswer())
}

// importedHidden gives the stretches of hidden words that a document's file came with.
// Release 0.2 left hidden words in the text, and only this tells those apart from the ones that were hidden here.
func (e *Exporter) importedHidden() map[string]bool {
	bytes, err := ImportedFile(e.Doc.Sheet)
	if e.Err = cmp.Or(e.Err, err); bytes == nil || e.secrets.Has(wordfile.OurHidden) {
		return nil
	}
	imported, err := reading.Read(e.ctx, bytes, func(int) error { return nil }) // It takes less than its import did.
	if e.Err = cmp.Or(e.Err, err); err != nil {
		return nil
	}
	return HiddenStretches(imported)
}

func HiddenStretches(r *reading.Reading) map[string]bool {
	all := map[string]bool{}
	EachHiddenStretch(r.Lines, func(pieces []wordfile.Piece) { all[likenessOfHidden(pieces)] = true })
	return all
}

// DropHidden leaves only some stretches of hidden words.
func DropHidden(lines []wordfile.Line, kept map[string]bool) {
	EachHiddenStretch(lines, func(pieces []wordfile.Piece) {
		if kept[likenessOfHidden(pieces)] {
			return
		}
		for i := range pieces {
			if pieces[i].IsShown() {
				pieces[i] = wordfile.Piece{}
			}
		}
	})
}

// likenessOfHidden has the objects too, or any hidden picture of theirs would let out every hidden note of ours.
func likenessOfHidden(pieces []wordfile.Piece) string {
	var b strings.Builder
	for _, p := range pieces {
		if p.IsShown() {
			b.WriteString(p.Text + p.Kind)
		}
		if p.IsShown() && !vocab.IsNote(p.Kind) {
			b.WriteString(p.Item[vocab.TextKey])
		}
	}
	return b.String()
}

func EachHiddenStretch(lines []wordfile.Line, visit func([]wordfile.Piece)) {
	for _, l := range lines {
		for i := 0; i < len(l.Pieces); i++ {
			if l.Pieces[i].IsUnseen && l.Pieces[i].IsShown() {
				_, n := drafts.HiddenStretch(l.Pieces[i:])
				visit(l.Pieces[i : i+n])
				i += n - 1
			}
		}
	}
}

// IsTheirs is true of a suggestion that came in one of the other side's files.
func IsTheirs(s *review.Suggestion, importIsOurs bool) bool {
	return s.IsFromReply() || s.Extra != "" && !importIsOurs
}
