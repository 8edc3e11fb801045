package wordfile

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// This file decides what is ours among the things that do not say so themselves, for every way out.
// What was hidden or suggested here is. What came in a file is not, unless a turn has called that file ours, or it was the firm's own copy.

// Secrets says what is ours in a file.
type Secrets uint8

const (
	OurComments    Secrets = 1 << iota // some of them, and each of those says so
	OurHidden                          // any of its hidden words may be
	OurSuggestions                     // any of its tracked changes may be
	OurDraft                           // all that it does not show
)

// The firm's copy names its secrets in a mark, and an import keeps its whole file. So they outlast any number of copies and imports.
const ownCopy = "Internal"

var secretNames = []string{"comments", "hidden", "suggestions", "draft"}

func (s Secrets) Has(any Secrets) bool { return s&any != 0 }

func (s Secrets) When(isSo bool) Secrets { return s * Secrets(markup.OneIf(isSo)) }

func (s Secrets) Mark() Mark {
	var names []string
	for i, name := range secretNames {
		if s.Has(1 << i) {
			names = append(names, name)
		}
	}
	return Mark{ownCopy, strings.Join(names, " ")}
}

func (f File) MarkedSecrets() (s Secrets) {
	for _, m := range f.Marks() {
		for i, name := range secretNames {
			s |= Secrets(1 << i).When(m.Document == ownCopy && strings.Contains(m.Turn, name))
		}
	}
	return s
}

// Secrets knows a copy that has no mark by its internal comments. Nothing then says whose its hidden words are.
// Nor does anything in an export of 0.3, which marked no copy. A later export is stamped if it has hidden words, so that it cannot be taken for one.
func (f File) Secrets(of *sheet.Sheet) (s Secrets, err error) {
	if s = f.MarkedSecrets(); s == 0 {
		s = OurHidden.When(f.IsUnstampedCopy(f.MainPart) && HasHiddenWords(read.Open(of)))
		err = f.Each(f.Part("comments"), func(n *ooxml.Node) {
			_, isExternal := CutInternalMark(WordsOfComment(n), n.Attr("initials"))
			s |= (OurComments | OurHidden).When(!isExternal)
		})
	}
	return s, err
}

func HasHiddenWords(doc *read.Document) bool {
	isHidden := func(o sheet.Object) bool { return vocab.KindOf(doc.Sheet, o.ID) == vocab.Hidden }
	return slices.ContainsFunc(doc.Sheet.AllObjects(), isHidden) || len(doc.HiddenWords()) > 0
}

func WordsOfComment(n *ooxml.Node) string { return story.Read(n, story.WithoutStyles).Proposed() }

// An internal remark in the firm's own copy has two marks, and either is enough. A person sees the one that begins its words.
// LibreOffice can lose a comment's first paragraph, but keeps its initials.
const InternalMark, InternalInitials = "[Internal: do not send]", "INTERNAL"

// CutInternalMark finds the mark even if someone has typed ahead of it.
func CutInternalMark(words, initials string) (rest string, isExternal bool) {
	before, after, isMarked := strings.Cut(words, InternalMark)
	return before + strings.TrimPrefix(after, " "), !isMarked && initials != InternalInitials
}
