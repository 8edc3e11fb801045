package clash

import (
	"slices"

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

// Leave lists those places in a plan of their own, and returns the groups of a revert's parts that touch none of them.
func Leave(listing, revert *sheet.Plan, groups [][]sheet.Part, work Work) [][]sheet.Part {
	base, left := revert.Base(), map[sheet.ID]bool{}
	for _, id := range work.Overruled {
		if HasMoved(base, id) {
			for _, heir := range heirsOf(base, id) {
				left[heir] = true
			}
		}
	}
	patches := revert.Patches()
	for _, id := range work.sharedFigures(revert, patches) {
		left[id] = true
	}
	lines, deleted := changedLines(revert, patches), map[sheet.ID]patchedLine{}
	for _, line := range lines.deleted {
		deleted[line.ID()] = line
	}
	for _, line := range lines.written {
		if !line.isWhole || !HasMoved(base, line.ID()) {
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
