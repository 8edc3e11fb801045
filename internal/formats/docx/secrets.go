package docx

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// This file decides what is ours among the things that do not say so themselves, for every way out.
// What was hidden or suggested here is. What came in a file is not, unless a turn has called that file ours, or it was the firm's own copy.

// secrets says what is ours in a file.
type secrets uint8

const (
	ourComments    secrets = 1 << iota // some of them, and each of those says so
	ourHidden                          // any of its hidden words may be
	ourSuggestions                     // any of its tracked changes may be
	ourDraft                           // all that it does not show
)

// The firm's copy names its secrets in a mark, and an import keeps its whole file. So they outlast any number of copies and imports.
const ownCopy = "Internal"

var secretNames = []string{"comments", "hidden", "suggestions", "draft"}

func (s secrets) has(any secrets) bool { return s&any != 0 }

func (s secrets) when(isSo bool) secrets { return s * secrets(oneIf(isSo)) }

func (s secrets) mark() Mark {
	var names []string
	for i, name := range secretNames {
		if s.has(1 << i) {
			names = append(names, name)
		}
	}
	return Mark{ownCopy, strings.Join(names, " ")}
}

func (f file) markedSecrets() (s secrets) {
	for _, m := range f.Marks() {
		for i, name := range secretNames {
			s |= secrets(1 << i).when(m.Document == ownCopy && strings.Contains(m.Turn, name))
		}
	}
	return s
}

// secrets knows a copy that has no mark by its internal comments. Nothing then says whose its hidden words are.
// Nor does anything in an export of 0.3, which marked no copy. A later export is stamped if it has hidden words, so that it cannot be taken for one.
func (f file) secrets(of *sheet.Sheet) (s secrets, err error) {
	if s = f.markedSecrets(); s == 0 {
		s = ourHidden.when(f.IsUnstampedCopy(f.main) && hasHiddenWords(read.Open(of)))
		err = f.Each(f.part("comments"), func(n *ooxml.Node) {
			_, isExternal := cutInternalMark(wordsOfComment(n), n.Attr("initials"))
			s |= (ourComments | ourHidden).when(!isExternal)
		})
	}
	return s, err
}

func hasHiddenWords(doc *read.Document) bool {
	isHidden := func(o sheet.Object) bool { return vocab.KindOf(doc.Sheet, o.ID) == vocab.Hidden }
	return slices.ContainsFunc(doc.Sheet.AllObjects(), isHidden) || len(doc.HiddenWords()) > 0
}

// secretsOfCopy gives those that the firm's copy has, once its weave has been made.
func (e *exporter) secretsOfCopy(doc Document) secrets {
	return e.secrets | ourComments.when(slices.ContainsFunc(e.remarks, (*remark).isInternal)) |
		ourSuggestions.when(slices.ContainsFunc(doc.Suggestions, isOwn)) | ourHidden.when(len(e.doc.HiddenWords()) > 0)
}

func isOwn(s *review.Suggestion) bool { return !isTheirs(s, false) }

func hasInternalRemark(c *review.Comment) bool {
	return !c.External || slices.ContainsFunc(c.Replies, func(m review.Remark) bool { return !m.External })
}

// markEdition gives the firm's copy its mark, if it has any secrets, and takes an imported one from every other edition.
func (e *exporter) markEdition() error {
	switch was := e.file.markedSecrets(); {
	case e.edition == Internal && e.secrets != was:
		return e.file.setMark(e.secrets.mark(), true)
	case e.edition == Internal || e.clean:
		return nil
	case e.turn != nil:
		return e.file.setMark(e.turn.turnMark(), !e.secrets.has(ourDraft))
	case was != 0 || e.secrets.has(ourDraft) && e.file.propertiesPart() != "":
		return e.file.setMark(Mark{}, !e.secrets.has(ourDraft))
	}
	return nil
}

// keepsHidden reports whether the file may have the words of a hidden object. Some editions narrow that down: see dropHidden.
func (e *exporter) keepsHidden(content sheet.Props) bool {
	isHiddenHere := content.Get(vocab.HiddenHereKey) != ""
	if e.edition == Internal {
		e.secrets |= ourHidden.when(isHiddenHere)
		return true
	}
	return !e.clean && !isHiddenHere && (!e.secrets.has(ourHidden) || e.turn != nil && e.turn.isAnswer())
}

// importedHidden gives the stretches of hidden words that a document's file came with.
// Release 0.2 left hidden words in the text, and only this tells those apart from the ones that were hidden here.
func (e *exporter) importedHidden() map[string]bool {
	bytes, err := ImportedFile(e.doc.Sheet)
	if e.err = cmp.Or(e.err, err); bytes == nil || e.secrets.has(ourHidden) {
		return nil
	}
	imported, err := Read(e.ctx, bytes, func(int) error { return nil }) // It takes less than its import did.
	if e.err = cmp.Or(e.err, err); err != nil {
		return nil
	}
	return imported.hiddenStretches()
}

func (r *Reading) hiddenStretches() map[string]bool {
	all := map[string]bool{}
	eachHiddenStretch(r.lines, func(pieces []piece) { all[likenessOfHidden(pieces)] = true })
	return all
}

// dropHidden leaves only some stretches of hidden words.
func dropHidden(lines []line, kept map[string]bool) {
	eachHiddenStretch(lines, func(pieces []piece) {
		if kept[likenessOfHidden(pieces)] {
			return
		}
		for i := range pieces {
			if pieces[i].isShown() {
				pieces[i] = piece{}
			}
		}
	})
}

// likenessOfHidden has the objects too, or any hidden picture of theirs would let out every hidden note of ours.
func likenessOfHidden(pieces []piece) string {
	var b strings.Builder
	for _, p := range pieces {
		if p.isShown() {
			b.WriteString(p.text + p.kind)
		}
		if p.isShown() && !vocab.IsNote(p.kind) {
			b.WriteString(p.item[vocab.TextKey])
		}
	}
	return b.String()
}

func eachHiddenStretch(lines []line, visit func([]piece)) {
	for _, l := range lines {
		for i := 0; i < len(l.pieces); i++ {
			if l.pieces[i].isUnseen && l.pieces[i].isShown() {
				_, n := hiddenStretch(l.pieces[i:])
				visit(l.pieces[i : i+n])
				i += n - 1
			}
		}
	}
}
