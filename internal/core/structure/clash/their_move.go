package clash

import (
	"fmt"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A move in a Word file writes that file's copy of a paragraph, under a new ID. The copy lacks whatever the paragraph has been given since.

// expectedPrefix and a paragraph's ID are the key of what it had besides its words when a file came that moves it.
const expectedPrefix = "moving-"

// Expect records that for the lines among some characters.
func Expect(p *sheet.Plan, from, to int) {
	for line := range p.Base().Paragraphs(from, max(from, to-1)) {
		if line.ID() != "" {
			p.SetValue(expectedPrefix+string(line.ID()), structureOf(p.Base(), line))
		}
	}
}

// structureOf is a fingerprint of a line's properties, formatting, links and notes.
func structureOf(s *sheet.Sheet, line sheet.Paragraph) string {
	var all strings.Builder
	last := ""
	for span := range s.Spans(line.From, line.To) {
		look := string(vocab.Formatting(span.Look))
		for id := range vocab.RangesIn(span.Look) {
			if vocab.IsListedRange(vocab.KindOf(s, id)) {
				look += " " + string(id)
			}
		}
		if look != last {
			fmt.Fprintln(&all, span.From-line.From, look)
		}
		last = look
	}
	for _, o := range s.Objects(line.From, line.To) {
		if vocab.IsShown(vocab.KindOf(s, o.ID)) {
			fmt.Fprintln(&all, o.ID, s.Content(o.ID))
		}
	}
	return vocab.Fingerprint(all.String() + string(line.Props()))
}

// NoteCopied is for a plan that accepts such a move, of the words at an offset of its base to one of its own.
func NoteCopied(p *sheet.Plan, was, is int) {
	old := p.Base().ParagraphAt(was)
	if old.ID() == "" {
		return
	}
	vocab.NameParagraph(p, is)
	copied := p.ParagraphAt(is)
	record(p, old.ID(), newEntry(moved, p.Edit()))
	record(p, copied.ID(), newEntry(moved, p.Edit()))
	record(p, old.ID(), newEntry(became, p.Edit())+entry(copied.ID()))
	if expected := p.Value(expectedPrefix + string(old.ID())); expected != "" && expected != structureOf(p.Base(), old) {
		List(p, p.Sheet, copied, RacedMove)
	}
}

// heirsOf names a paragraph, and all that such moves have made of it.
func heirsOf(s *sheet.Sheet, id sheet.ID) []sheet.ID {
	heirs, isKnown := []sheet.ID{id}, map[sheet.ID]bool{id: true}
	for i := 0; i < len(heirs); i++ {
		for _, e := range logOf(s, heirs[i]) {
			if heir := sheet.ID(e.subject()); e.kind() == became && !isKnown[heir] {
				heirs, isKnown[heir] = append(heirs, heir), true
			}
		}
	}
	return heirs
}
