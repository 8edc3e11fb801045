package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// partDraft is that of a note's or a header's words. Editors differ in the space that they put around those, so it has none but a last \n.
func partDraft(atoms []atom) *draft {
	d := &draft{lines: make([]line, 1)}
	for ; len(atoms) > 0 && atoms[0].tracking == (tracking{}); atoms = atoms[1:] {
		words := strings.TrimLeftFunc(atoms[0].key, unicode.IsSpace)
		d.lead += utf8.RuneCountInString(atoms[0].key) - utf8.RuneCountInString(words)
		if atoms[0].key = words; words != "" {
			break
		}
	}
	for last := len(atoms) - 1; last >= 0 && atoms[last].tracking == (tracking{}); last-- {
		if atoms[last].key = strings.TrimRightFunc(atoms[last].key, unicode.IsSpace); atoms[last].key != "" {
			break
		}
	}
	for _, a := range append(atoms, atom{key: "\n"}) {
		for line := range strings.Lines(a.key) {
			words, ends := strings.CutSuffix(line, "\n")
			d.atoms = append(d.atoms, atom{tracking: a.tracking, key: words, field: a.field, code: a.code, run: a.run}, atom{tracking: a.tracking, key: strings.Repeat("\n", oneIf(ends))})
		}
	}
	d.atoms = slices.DeleteFunc(d.atoms, func(a atom) bool { return a.key == "" })
	return d
}

// draftOfStory is given some of a file's.
func draftOfStory(pieces []story.Piece, fields []story.Field) *draft {
	by := func(c *story.Change) *revision {
		if c == nil {
			return nil
		}
		return &revision{author: c.Author, unixMS: c.UnixMS}
	}
	atoms := make([]atom, len(pieces))
	for i, p := range pieces {
		atoms[i] = atom{tracking: tracking{by(p.Inserted), by(p.Deleted)}, key: p.Words, run: p.Properties}
	}
	for _, f := range fields {
		for i := f.From; i < f.To && isRecomputed(f); i++ {
			atoms[i].field = recomputedAs(numbering.VerbOf(f.Code))
		}
		for i := f.From; i < f.To && !f.IsFixed && (vocab.GivesNumber(f.Code) || numbering.VerbOf(f.Code) == "HYPERLINK"); i++ {
			atoms[i].field = fieldOf(f.Code, "")
		}
	}
	for _, f := range fields {
		for i := f.From; i < f.To && !f.IsFixed && staysAField(f.Code); i++ {
			atoms[i].code = strings.Join(strings.Fields(f.Code), " ")
		}
	}
	return partDraft(atoms)
}

// staysAField is true of the code of a reference, and of a page's number. Their words would be wrong by themselves.
func staysAField(code string) bool {
	verb := numbering.VerbOf(code)
	return vocab.GivesNumber(code) || verb == "PAGE" || verb == "NUMPAGES" || verb == "SECTIONPAGES"
}

func isRecomputed(f story.Field) bool {
	return !f.IsFixed && recomputedFields[numbering.VerbOf(f.Code)]
}

func (p *part) draft() *draft {
	return draftOfStory(p.pieces, slices.Concat(p.links, p.recomputed, p.references))
}

// draftOfHolder is that of one of the document's. Its tracked changes are those of the suggestions that are pending, by their IDs.
func draftOfHolder(s *sheet.Sheet, content sheet.Props, pending map[string]*revision) *draft {
	var atoms []atom
	eachRun(vocab.SliceOf(content), func(words string, look text.Look) {
		t := tracking{pending[look.Get(vocab.InsertedKey)], pending[look.Get(vocab.DeletedKey)]}
		if t.inserted != nil {
			look = look.With(vocab.InsertedKey, "")
		}
		if vocab.IsThere(s, look) {
			code := heldCode(s, words, look)
			atoms = append(atoms, atom{tracking: t, key: words, field: code, code: code})
		}
	})
	return partDraft(atoms)
}

// eachRun also visits the words that have no look.
func eachRun(s sheet.Slice, visit func(words string, look text.Look)) {
	for _, run := range s.Runs {
		var words string
		words, s.Text = sheet.CutRunes(s.Text, run.Length)
		visit(words, run.Look)
	}
	visit(s.Text, "")
}

func (d *draft) proposedWords() string { return strings.TrimSpace(d.view(isProposed).Words) }

// runesBefore counts those of a part's words before a byte of a view.
func (v *view) runesBefore(at int) int { return v.lead + utf8.RuneCountInString(v.Words[:at]) }

// trimmed is all of a view but for the space around its words.
func (v *view) trimmed() collate.Span {
	from := len(v.Words) - len(strings.TrimLeftFunc(v.Words, unicode.IsSpace))
	return collate.Span{From: from, To: from + len(strings.TrimSpace(v.Words))}
}
