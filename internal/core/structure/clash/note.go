package clash

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/figure"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// mostLines bounds the lines that one edit logs on each side.
const mostLines = 1000

// shortestMoved is the fewest bytes that count as moved if they are less than a line. Fewer may be in two patches by chance.
const shortestMoved = 12

// A patchedLine is one with words and an ID, whose end a patch deletes or writes. Or the patch has all its words, and the end before them.
type patchedLine struct {
	sheet.Paragraph
	patch   int
	isWhole bool // the patch has all its words too
}

type patchedLines struct{ deleted, written []patchedLine }

func changedLines(p *sheet.Plan, patches []text.Patch) (all patchedLines) {
	add := func(lines *[]patchedLine, s *sheet.Sheet, patch, from int, words string) {
		if !strings.Contains(words, "\n") || strings.Trim(words, "\n") == "" {
			return
		}
		to := from + utf8.RuneCountInString(words)
		for line := range s.Paragraphs(from, to-1) {
			if len(*lines) >= mostLines {
				return
			}
			if line.From < line.To && (line.To < to || line.To == to && line.From > from) && line.ID() != "" {
				*lines = append(*lines, patchedLine{line, patch, line.From >= from})
			}
		}
	}
	shift := 0
	for i, patch := range patches {
		if patch.Delete > 1 {
			add(&all.deleted, p.Base(), i, patch.At, p.Base().Text(patch.At, patch.At+patch.Delete))
		}
		add(&all.written, p.Sheet, i, patch.At+shift, patch.Insert)
		shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
	}
	return all
}

// reordered names the lines that one patch both deletes and writes, if it has put any other of those on their other side.
// Nothing says which of two such lines has moved.
func (all patchedLines) reordered() (ids []sheet.ID) {
	if len(all.deleted) < 2 || len(all.written) < 2 {
		return nil
	}
	placeOf := map[sheet.ID]int{}
	for i, line := range all.deleted {
		placeOf[line.ID()] = i
	}
	var places []int // among the deleted lines, in the order in which they are written
	for _, line := range all.written {
		if i, found := placeOf[line.ID()]; found && all.deleted[i].patch == line.patch {
			places = append(places, i)
		}
	}
	sorted, latest := slices.Sorted(slices.Values(places)), -1
	for k, i := range places {
		if latest = max(latest, i); i != latest || i != sorted[k] {
			ids = append(ids, all.deleted[i].ID())
		}
	}
	return ids
}

// Note logs what an edit with some plan moves or cuts, and the figures that they change in part. It reports whether there was anything,
// and gives the paragraphs that it cuts.
// Of a patch within a line it reads only the deleted words and their neighbours.
func Note(p *sheet.Plan, e *text.Edit, strength text.Strength) (hasNoted bool, cuts []sheet.Paragraph) {
	patches, author := e.Patches, nameOf(e.Author)
	note := func(id sheet.ID, e entry) {
		if id != "" {
			record(p, id, e)
			if hasNoted = true; e.kind() == moved || e.kind() == cut {
				p.SetValue(takerPrefix+string(author), shortName(p.Edit()))
			}
		}
	}
	shift := 0
	for _, patch := range patches {
		for _, at := range cutFigures(p.Base(), patch) {
			for _, id := range forebearsOf(p.Base(), p.Base().ParagraphAt(at).ID()) {
				note(id, newEntry(retyped, p.Edit())+entry(shortName(figureAt(p.Base(), at))))
			}
		}
		shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
		if was, is := handedOn(p, patch, shift); was != is {
			note(is, newEntry(continues, p.Edit())+entry(was))
		}
	}
	lines, deletedBy := changedLines(p, patches), map[sheet.ID]int{}
	for _, line := range lines.deleted {
		deletedBy[line.ID()] = line.patch
	}
	isWritten := map[sheet.ID]bool{}
	for _, line := range lines.written {
		patch, wasDeleted := deletedBy[line.ID()]
		isBack := !wasDeleted && line.isWhole && (strength == text.Undoing || logOf(p.Base(), line.ID()).isCut())
		if isWritten[line.ID()] = true; isBack || wasDeleted && patch != line.patch {
			note(line.ID(), newEntry(moved, p.Edit())+author)
		}
	}
	for _, line := range lines.deleted {
		if line.isWhole && !isWritten[line.ID()] {
			note(line.ID(), newEntry(cut, p.Edit())+author)
			cuts = append(cuts, line.Paragraph)
		}
	}
	for _, id := range lines.reordered() {
		note(id, newEntry(reordered, p.Edit()))
	}
	for _, at := range movedWords(p.Base(), patches) {
		note(keyOf(p.Base(), p.Base().ParagraphAt(at)), newEntry(moved, p.Edit())+author)
	}
	return hasNoted, cuts
}

func nameOf(author text.Author) entry { return entry(shortName(text.LoginOf(author.Name))) }

// takerPrefix and a short name of an author are the key of their latest edit that has cut or moved anything.
const takerPrefix = "took-"

// HasTakenAny reports whether an author has cut or moved any paragraph since a base. It reads one register.
func HasTakenAny(author text.Author, base, newest *sheet.Sheet) bool {
	key := takerPrefix + string(nameOf(author))
	latest := newest.RivalValues(key)
	return len(latest) > 0 && !slices.Equal(latest, base.RivalValues(key))
}

// HasTakenAway reports whether an author has cut or moved a paragraph since a base.
func HasTakenAway(author text.Author, base, newest *sheet.Sheet, id sheet.ID) bool {
	return slices.ContainsFunc(logOf(newest, id).without(logOf(base, id)), func(e entry) bool {
		return (e.kind() == cut || e.kind() == moved) && entry(e.subject()) == nameOf(author)
	})
}

// HasLeft reports whether anybody has cut or moved the paragraph at an offset of a base. What now lies in its place is another's.
func HasLeft(base, newest *sheet.Sheet, at int) bool {
	id := base.ParagraphAt(at).ID()
	since := logOf(newest, id).without(logOf(base, id))
	return since.count(cut)+since.count(moved) > 0
}

// ListStranded lists a line of the plan's base, some of whose words will stay behind when the rest goes. They then lie in the line after an offset of the plan.
func ListStranded(p *sheet.Plan, line sheet.Paragraph, at int) {
	List(p, p.Base(), line, RacedMove)
	below := p.ParagraphAt(at)
	if below.ID() == line.ID() {
		below = p.ParagraphAt(below.To + 1)
	}
	List(p, p.Sheet, below, RacedMove)
}

// handedOn is for a patch that splits a line or joins two. It gives the IDs that the words behind it had and have, if those have a digit.
func handedOn(p *sheet.Plan, patch text.Patch, shift int) (was, is sheet.ID) {
	base, end := p.Base(), patch.At+patch.Delete
	if !strings.Contains(patch.Insert, "\n") && (patch.Delete == 0 || !strings.Contains(base.Text(patch.At, end), "\n")) {
		return "", ""
	}
	line := base.ParagraphAt(end)
	if line.ID() == "" || !strings.ContainsFunc(base.Text(end, line.To), unicode.IsDigit) {
		return "", ""
	}
	return line.ID(), p.ParagraphAt(end + shift).ID()
}

// forebearsOf names a paragraph, and the last few in which its figures lay. An edit that has not seen a split or a join logs them there.
func forebearsOf(s *sheet.Sheet, id sheet.ID) []sheet.ID {
	const most = 6
	ids := []sheet.ID{id}
	for i := 0; i < len(ids); i++ {
		for _, e := range logOf(s, ids[i]) {
			if earlier := sheet.ID(e.subject()); e.kind() == continues && len(ids) < most && !slices.Contains(ids, earlier) {
				ids = append(ids, earlier)
			}
		}
	}
	return ids
}

// cutFigures gives an offset in each figure of the base that a patch leaves some of.
func cutFigures(base *sheet.Sheet, patch text.Patch) (offsets []int) {
	head, tail := figure.CutIn(base.Text, patch.At, patch.At+patch.Delete, patch.Insert)
	if head != "" {
		offsets = append(offsets, patch.At-utf8.RuneCountInString(head))
	}
	if tail != "" {
		offsets = append(offsets, patch.At+patch.Delete+utf8.RuneCountInString(tail)-1)
	}
	return offsets
}

// figureAt gives the figure that has a digit.
func figureAt(s *sheet.Sheet, digit int) string {
	before, rest := s.Text(max(0, digit-figure.Longest), digit), s.Text(digit, digit+figure.Longest)
	_, size := utf8.DecodeRuneInString(rest)
	from, _ := figure.Around(before+rest, len(before))
	_, to := figure.Around(before+rest, len(before)+size)
	return (before + rest)[from:to]
}

// movedWords gives the offsets in the base of the lines, and the parts of lines, that one patch deletes and another writes.
func movedWords(base *sheet.Sheet, patches []text.Patch) (offsets []int) {
	if len(patches) < 2 {
		return nil
	}
	writers := map[string][]int{}
	for i, patch := range patches {
		for words := range strings.SplitSeq(patch.Insert, "\n") {
			if words = strings.TrimSpace(words); len(words) >= shortestMoved && !slices.Contains(writers[words], i) && len(writers[words]) < 2 {
				writers[words] = append(writers[words], i)
			}
		}
	}
	for i, patch := range patches {
		if patch.Delete == 0 || len(writers) == 0 {
			continue
		}
		at := patch.At
		for words := range strings.SplitSeq(base.Text(at, at+patch.Delete), "\n") {
			if by := writers[strings.TrimSpace(words)]; len(by) > 0 && !slices.Contains(by, i) && len(offsets) < mostLines {
				offsets = append(offsets, at)
			}
			at += utf8.RuneCountInString(words) + 1
		}
	}
	return offsets
}

// NoteComment logs a comment on the characters [from, to), which a move that has not seen it would leave behind.
func NoteComment(p *sheet.Plan, from, to int) {
	for _, at := range [...]int{from, max(from, to-1)} {
		if id := p.ParagraphAt(at).ID(); id != "" {
			record(p, id, newEntry(commented, p.Edit()))
		}
	}
}
