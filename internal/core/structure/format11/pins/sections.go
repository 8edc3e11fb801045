package pins

import "quillmesh.dev/quillmesh/internal/core/structure/vocab"

const sectionsKey = "sections"

func (d *Document) countsNotesOtherwise() bool { return d.defs.get(contents)[sectionsKey] != "" }

func (d *Document) recordedSections() (recorded []Section) {
	d.defs.named(sectionsKey, &recorded)
	return recorded
}

func (d *Document) sections() []vocab.PlacedSection {
	recorded, all := d.recordedSections(), d.Paragraphs()
	if len(recorded) == 0 {
		return nil
	}
	if end := d.text.Len(); d.IsHidden(&all[len(all)-1]) && len(d.items(end, end, itemKinds)) == 0 {
		all = all[:len(all)-1]
	}
	lines := make([]vocab.Line, len(all))
	for i := range all {
		lines[i] = vocab.Line{To: all[i].To, Source: all[i].Source(), IsHeld: len(all[i].Path()) > 0}
	}
	return vocab.PlaceSections(recorded, lines, func(int) bool { return false }) // That format logged no moves.
}
