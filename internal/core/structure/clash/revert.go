package clash

import (
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A revert follows characters, and a move makes new ones. So it cannot take back words that have moved since, nor a move whose words have changed since.
// Nor can it take its digits out of a figure that somebody else has since retyped in part.

// Work is what is known of the edits that a revert takes back.
type Work struct {
	Edits []string
	// Overruled names the paragraphs that others have deleted with some of that work in them, if only to put them elsewhere.
	Overruled []sheet.ID
	// HasLostWords means that others have deleted some of its words, anywhere.
	HasLostWords bool
	// IsAlone means that nobody else has edited since its first edit.
	IsAlone bool
}

// sharedFigures names the paragraphs in which a revert would change a part of a figure, though somebody else has since retyped a part of one.
func (w Work) sharedFigures(revert *sheet.Plan, patches []text.Patch) (ids []sheet.ID) {
	isOwn := map[string]bool{}
	for _, edit := range w.Edits {
		isOwn[shortName(edit)] = true
	}
	for _, patch := range patches {
		if len(cutFigures(revert.Base(), patch)) == 0 {
			continue
		}
		id := revert.Base().ParagraphAt(patch.At).ID()
		retypings := slices.DeleteFunc(logOf(revert.Base(), id), func(e entry) bool { return e.kind() != retyped })
		firstOwn := slices.IndexFunc(retypings, func(e entry) bool { return isOwn[e.edit()] })
		if slices.ContainsFunc(retypings[firstOwn+1:], func(e entry) bool { return !isOwn[e.edit()] }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// stranded names the paragraphs that a revert would run into a neighbour, though they have words of somebody else's.
// Either it deletes all but some words in their midst, or it deletes their end after others have deleted what that end was written for.
func (w Work) stranded(revert *sheet.Plan, patches []text.Patch) (ids []sheet.ID) {
	if w.IsAlone {
		return nil
	}
	base, shift := revert.Base(), 0
	for i, patch := range patches {
		at, end := patch.At+shift, patch.At+patch.Delete
		shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
		if patch.Delete == 0 || !strings.Contains(base.Text(patch.At, end), "\n") {
			continue
		}
		if above := base.ParagraphAt(patch.At); above.From < patch.At && !revert.ParagraphAt(at).Has(above.ID()) {
			first := sort.Search(i, func(k int) bool { return patches[k].At+patches[k].Delete > above.From })
			if losesStart := first < i && patches[first].At <= above.From; losesStart || w.HasLostWords {
				ids = append(ids, above.ID())
			}
		}
		if below := base.ParagraphAt(end); below.From < end && end < below.To && !revert.ParagraphAt(end+shift).Has(below.ID()) {
			last := sort.Search(len(patches), func(k int) bool { return patches[k].At+patches[k].Delete >= below.To })
			if last < len(patches) && patches[last].At < below.To {
				ids = append(ids, below.ID())
			}
		}
	}
	return slices.DeleteFunc(ids, func(id sheet.ID) bool { return id == "" })
}

// Leave lists those places in a plan of their own, and returns the groups of a revert's parts that touch none of them.
func Leave(listing, revert *sheet.Plan, groups [][]sheet.Part, work Work) [][]sheet.Part {
	base, left := revert.Base(), map[sheet.ID]bool{}
	for _, id := range work.Overruled {
		if mayHaveMoved(base, id) {
			for _, heir := range heirsOf(base, id) {
				left[heir] = true
			}
		}
	}
	patches := revert.Patches()
	for _, id := range work.sharedFigures(revert, patches) {
		left[id] = true
	}
	for _, id := range work.stranded(revert, patches) {
		left[id] = true
	}
	lines, deleted := changedLines(revert, patches), map[sheet.ID]patchedLine{}
	for _, line := range lines.deleted {
		deleted[line.ID()] = line
	}
	for _, line := range lines.written {
		if !line.isWhole || !mayHaveMoved(base, line.ID()) {
			continue
		}
		was, isDeleted := deleted[line.ID()]
		hasChanged := isDeleted && (!was.isWhole || work.HasLostWords && base.Text(was.From, was.To) != revert.Text(line.From, line.To))
		if hasChanged || revert.Uses(line.ID()) > 1 {
			left[line.ID()] = true
		}
	}
	if len(left) == 0 {
		return groups
	}
	var standing []sheet.Paragraph
	for line := range base.Paragraphs(0, base.Len()) {
		if left[line.ID()] {
			standing = append(standing, line)
			List(listing, base, line, Unreverted)
		}
	}
	touches := func(part sheet.Part) bool {
		first, _ := slices.BinarySearchFunc(standing, part.From, func(line sheet.Paragraph, at int) int { return line.To - 1 - at })
		return first < len(standing) && standing[first].From < part.To-1 || slices.ContainsFunc(part.Paragraphs(), func(id sheet.ID) bool { return left[id] })
	}
	return slices.DeleteFunc(groups, func(group []sheet.Part) bool { return slices.ContainsFunc(group, touches) })
}
