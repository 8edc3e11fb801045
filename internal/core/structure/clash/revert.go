package clash

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
)

// A revert follows characters, and a move makes new ones. So it cannot take back words that have moved since, nor a move whose words have changed since.

// Leave lists those places in a plan of their own, and returns the groups of a revert's parts that touch none of them.
// It is given the paragraphs that others have deleted, if only to move them, with some of the author's work in them.
func Leave(listing, revert *sheet.Plan, groups [][]sheet.Part, overruled []sheet.ID) [][]sheet.Part {
	base, left := revert.Base(), map[sheet.ID]bool{}
	for _, id := range overruled {
		if HasMoved(base, id) {
			for _, heir := range heirsOf(base, id) {
				left[heir] = true
			}
		}
	}
	lines, isWhole := changedLines(revert, revert.Patches()), map[sheet.ID]bool{}
	for _, line := range lines.deleted {
		isWhole[line.ID()] = line.isWhole
	}
	for _, line := range lines.written {
		whole, isDeleted := isWhole[line.ID()]
		if line.isWhole && HasMoved(base, line.ID()) && (isDeleted && !whole || revert.Uses(line.ID()) > 1) {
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
