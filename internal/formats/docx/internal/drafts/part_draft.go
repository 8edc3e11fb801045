package drafts

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// partDraft is that of a note's or a header's words. Editors differ in the space that they put around those, so it has none but a last \n.
func partDraft(atoms []Atom) *Draft {
	d := &Draft{Lines: make([]wordfile.Line, 1)}
	for ; len(atoms) > 0 && atoms[0].Tracking == (wordfile.Tracking{}); atoms = atoms[1:] {
		words := strings.TrimLeftFunc(atoms[0].Key, unicode.IsSpace)
		d.lead += utf8.RuneCountInString(atoms[0].Key) - utf8.RuneCountInString(words)
		if atoms[0].Key = words; words != "" {
			break
		}
	}
	for last := len(atoms) - 1; last >= 0 && atoms[last].Tracking == (wordfile.Tracking{}); last-- {
		if atoms[last].Key = strings.TrimRightFunc(atoms[last].Key, unicode.IsSpace); atoms[last].Key != "" {
			break
		}
	}
	for _, a := range append(atoms, Atom{Key: "\n"}) {
		for line := range strings.Lines(a.Key) {
			words, ends := strings.CutSuffix(line, "\n")
			d.Atoms = append(d.Atoms, Atom{Tracking: a.Tracking, Key: words, Field: a.Field, Code: a.Code, Run: a.Run}, Atom{Tracking: a.Tracking, Key: strings.Repeat("\n", markup.OneIf(ends))})
		}
	}
	d.Atoms = slices.DeleteFunc(d.Atoms, func(a Atom) bool { return a.Key == "" })
	return d
}

// DraftOfStory is given some of a file's.
func DraftOfStory(pieces []story.Piece, fields []story.Field) *Draft {
	by := func(c *story.Change) *wordfile.Revision {
		if c == nil {
			return nil
		}
		return &wordfile.Revision{Author: c.Author, UnixMS: c.UnixMS}
	}
	atoms := make([]Atom, len(pieces))
	for i, p := range pieces {
		atoms[i] = Atom{Tracking: wordfile.Tracking{Inserted: by(p.Inserted), Deleted: by(p.Deleted)}, Key: p.Words, Run: p.Properties}
	}
	for _, f := range fields {
		for i := f.From; i < f.To && IsRecomputed(f); i++ {
			atoms[i].Field = recomputedAs(numbering.VerbOf(f.Code))
		}
		for i := f.From; i < f.To && !f.IsFixed && (vocab.GivesNumber(f.Code) || numbering.VerbOf(f.Code) == "HYPERLINK"); i++ {
			atoms[i].Field = fieldOf(f.Code, "")
		}
	}
	for _, f := range fields {
		for i := f.From; i < f.To && !f.IsFixed && StaysAField(f.Code); i++ {
			atoms[i].Code = strings.Join(strings.Fields(f.Code), " ")
		}
	}
	return partDraft(atoms)
}

// StaysAField is true of the code of a reference, and of a page's number. Their words would be wrong by themselves.
func StaysAField(code string) bool {
	verb := numbering.VerbOf(code)
	return vocab.GivesNumber(code) || verb == "PAGE" || verb == "NUMPAGES" || verb == "SECTIONPAGES"
}

func IsRecomputed(f story.Field) bool {
	return !f.IsFixed && RecomputedFields[numbering.VerbOf(f.Code)]
}

func DraftOfPart(p *wordfile.Part) *Draft {
	return DraftOfStory(p.Pieces, slices.Concat(p.Links, p.Recomputed, p.References))
}

// DraftOfHolder is that of one of the document's. Its tracked changes are those of the suggestions that are pending, by their IDs.
func DraftOfHolder(s *sheet.Sheet, content sheet.Props, pending map[string]*wordfile.Revision) *Draft {
	var atoms []Atom
	EachRun(vocab.SliceOf(content), func(words string, look text.Look) {
		t := wordfile.Tracking{Inserted: pending[look.Get(vocab.InsertedKey)], Deleted: pending[look.Get(vocab.DeletedKey)]}
		if t.Inserted != nil {
			look = look.With(vocab.InsertedKey, "")
		}
		if vocab.IsThere(s, look) {
			code := heldCode(s, words, look)
			atoms = append(atoms, Atom{Tracking: t, Key: words, Field: code, Code: code})
		}
	})
	return partDraft(atoms)
}

// EachRun also visits the words that have no look.
func EachRun(s sheet.Slice, visit func(words string, look text.Look)) {
	for _, run := range s.Runs {
		var words string
		words, s.Text = sheet.CutRunes(s.Text, run.Length)
		visit(words, run.Look)
	}
	visit(s.Text, "")
}

func (d *Draft) ProposedWords() string { return strings.TrimSpace(d.View(IsProposed).Words) }

// RunesBefore counts those of a part's words before a byte of a view.
func (v *View) RunesBefore(at int) int { return v.lead + utf8.RuneCountInString(v.Words[:at]) }

// Trimmed is all of a view but for the space around its words.
func (v *View) Trimmed() collate.Span {
	from := len(v.Words) - len(strings.TrimLeftFunc(v.Words, unicode.IsSpace))
	return collate.Span{From: from, To: from + len(strings.TrimSpace(v.Words))}
}

// heldCode is that of the field that some of a holder's words are, unless a person has typed them.
func heldCode(s *sheet.Sheet, words string, look text.Look) string {
	for id, tag := range vocab.RangesIn(look) {
		if code := vocab.CodeOf(s.Content(id)); StaysAField(code) && s.Content(id).Get(vocab.LockedKey) == "" && vocab.DecodeTag(tag).Words == vocab.Fingerprint(words) {
			return strings.TrimSpace(code)
		}
	}
	return ""
}
