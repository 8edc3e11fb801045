package structure

import "slices"

const sectionsKey = "sections"

func (d *Document) countsNotesOtherwise() bool { return d.defs.get(contents)[sectionsKey] != "" }

// A placedSection ends at an offset.
type placedSection struct {
	Section
	to int
}

// sections gives at least one. The end of a section outlives its paragraph, and must be where an export puts it:
// on the last free paragraph of those that took that one's place, or else on the one before those.
func (d *Document) sections() []placedSection {
	var recorded []Section
	if !d.defs.named(sectionsKey, &recorded) || len(recorded) == 0 {
		return []placedSection{{to: d.text.Len()}}
	}
	last, recorded := recorded[len(recorded)-1], recorded[:len(recorded)-1]
	all := d.Paragraphs()
	if end := d.text.Len(); d.IsHidden(&all[len(all)-1]) && len(d.items(end, end, itemKinds)) == 0 {
		all = all[:len(all)-1]
	}
	firstFrom := func(source int) (int, bool) {
		return slices.BinarySearchFunc(recorded, source, func(s Section, source int) int { return s.End - source })
	}
	ends := map[int]Section{} // by the index of their paragraph
	for i := range all {
		if k, found := firstFrom(all[i].Source()); found {
			ends[i] = recorded[k]
		}
	}
	adopt := func(gone []Section, from, to int) {
		i := to - 1
		for _, s := range slices.Backward(gone) {
			for ; !s.IsTracked && i >= max(0, from-1); i-- {
				if _, isTaken := ends[i]; !isTaken && len(all[i].Path()) == 0 {
					ends[i] = s
					break
				}
			}
		}
	}
	previous, from, passed := 0, 0, 0 // the last source that is still there, the paragraph after it, and the sections up to it
	for to := range all {
		if next := all[to].Source(); next > previous {
			k, found := firstFrom(next)
			adopt(recorded[passed:k], from, to)
			if previous, from, passed = next, to+1, k; found {
				passed++
			}
		}
	}
	adopt(recorded[passed:], from, len(all))

	var placed []placedSection
	for i := range all {
		if s, found := ends[i]; found {
			placed = append(placed, placedSection{s, all[i].To})
		}
	}
	return append(placed, placedSection{last, d.text.Len()})
}
