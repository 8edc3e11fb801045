package vocab

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
)

// Section is one of a file's, with its rules for numbering notes.
type Section struct {
	End       int                `json:",omitempty"` // the number in the first File of the paragraph that ends it, or 0 for the last section
	IsTracked bool               `json:",omitempty"` // its end is a tracked change, and so goes with that paragraph
	Footnotes numbering.NoteRule `json:",omitzero"`
	Endnotes  numbering.NoteRule `json:",omitzero"`
}

// PlacedSection ends at an offset.
type PlacedSection struct {
	Section
	To int
}

// Line is what PlaceSections needs to know of a paragraph.
type Line struct {
	To        int
	Source    int  // in the first File, or 0
	IsHeld    bool // by a table or a wrapper
	Continues bool // see ContinuesSection
}

// ContinuesSection reports whether a paragraph that is none of the file's is a later part of one which ended a section, given the properties of the one before it.
func ContinuesSection(s *sheet.Sheet, before, props sheet.Props) bool {
	return DefOf(before) == DefOf(props) && before.Get(PathKey) == props.Get(PathKey) && Definition(s, DefOf(props)).Get(EndsSectionKey) != ""
}

// EndOfSection gives the line that ends the section of the file's paragraphs after one number and up to another. It is given the line that the last of those has become.
// The end does not go with that paragraph if others of the section stay behind, or come to follow it.
func EndOfSection(lines []Line, own, after, upTo int, hasMoved func(source int) bool) int {
	isMember := func(i int) bool { return after < lines[i].Source && lines[i].Source <= upTo }
	end := own
	followsMoved := own > 0 && lines[own].To == lines[own-1].To+1 && isMember(own-1) && hasMoved(lines[own-1].Source) // No move of an empty line is logged.
	if followsMoved || hasMoved(upTo) {
		for i := range lines {
			if isMember(i) && lines[i].Source != upTo && !hasMoved(lines[i].Source) {
				end = i
			}
		}
	}
	last := end // of the lines that are the section's or new
	for ; last+1 < len(lines) && (isMember(last+1) || lines[last+1].Source == 0); last++ {
		if isMember(last + 1) {
			end = last + 1
		}
	}
	if lines[end].Source == upTo || end == own {
		return own
	}
	for ; last >= end; last-- {
		if !lines[last].IsHeld {
			return last
		}
	}
	return own
}

// PlaceSections says where each of a file's now ends. The end of a section outlives its paragraph. It is then on the last
// free paragraph of those that lie before the file's next, or else on the one before those.
func PlaceSections(recorded []Section, lines []Line, hasMoved func(source int) bool) (placed []PlacedSection) {
	last, recorded := recorded[len(recorded)-1], recorded[:len(recorded)-1]
	var imported []int // indexes of lines, by their Source
	for i, line := range lines {
		if line.Source > 0 {
			imported = append(imported, i)
		}
	}
	slices.SortStableFunc(imported, func(a, b int) int { return lines[a].Source - lines[b].Source })
	find := func(s Section) (line int, isOwn bool) {
		k, isOwn := slices.BinarySearchFunc(imported, s.End, func(i, source int) int { return lines[i].Source - source })
		if k == len(imported) {
			return len(lines), false
		}
		return imported[k], isOwn
	}
	ends := map[int]Section{} // by the index of their line
	after := 0
	for _, s := range recorded {
		if i, isOwn := find(s); isOwn {
			for i+1 < len(lines) && lines[i+1].Continues {
				i++
			}
			if !s.IsTracked {
				i = EndOfSection(lines, i, after, s.End, hasMoved)
			}
			ends[i] = s
		}
		after = s.End
	}
	searched := map[int]int{} // by the line before which some sections must end, the last line that has been tried
	for _, s := range slices.Backward(recorded) {
		next, isOwn := find(s)
		i, goesOn := searched[next]
		if !goesOn {
			i = next
		}
		for isPlaced := isOwn || s.IsTracked; !isPlaced && i > 0 && (i == next || lines[i].Source == 0); {
			i--
			if _, isTaken := ends[i]; !isTaken && !lines[i].IsHeld {
				ends[i], isPlaced = s, true
			}
		}
		searched[next] = i
	}
	for _, i := range slices.Sorted(maps.Keys(ends)) {
		placed = append(placed, PlacedSection{ends[i], lines[i].To})
	}
	return append(placed, PlacedSection{last, math.MaxInt})
}

// NoteCounter numbers a document's notes, which it must be given in order.
type NoteCounter struct {
	Sections []PlacedSection // none if the file has no rules of its own

	counts, countsInSection [2]int // of footnotes and of endnotes
}

// Next gives the label of a note at an offset, from its KindKey, LabelKey and FormatKey.
func (c *NoteCounter) Next(at int, kind, ownLabel, format string) string {
	for ; len(c.Sections) > 1 && at > c.Sections[0].To; c.Sections = c.Sections[1:] {
		c.countsInSection = [2]int{}
	}
	if ownLabel != "" {
		return ownLabel
	}
	var section Section
	if len(c.Sections) > 0 {
		section = c.Sections[0].Section
	}
	i, rule := 0, section.Footnotes
	if kind == Endnote {
		i, rule = 1, section.Endnotes
	}
	c.counts[i]++
	c.countsInSection[i]++
	count := c.counts[i]
	if rule.Restarts {
		count = c.countsInSection[i]
	}
	return numbering.Numeral(count+rule.Offset, cmp.Or(rule.Format, format))
}
