package docx

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// noteNumberingOf reads a footnotePr or an endnotePr. We have no pages, so notes that restart on each are counted as if they did not.
func noteNumberingOf(properties *ooxml.Node) (n numbering.NoteRule) {
	n.Restarts, n.Format = properties.Val("numRestart") == "eachSect", strings.Clone(shorten(properties.Val("numFmt")))
	if start, ok := properties.Child("numStart").Int("val"); ok {
		n.Offset = start - 1
	}
	return n
}

// sectionsOf gives none unless the file has rules of its own for numbering its notes. Those of its settings are not applied: a file may count straight through in spite of them.
func (im *importer) sectionsOf(body *bodyReader) (sections []vocab.Section) {
	hasRules := func(s source) bool { return strings.Contains(s.section, "notePr") }
	last := source{section: body.lastSection, endsAgreedSection: true}
	if !im.restartsNotes && !hasRules(last) && !slices.ContainsFunc(body.origin.sources, hasRules) {
		return nil
	}
	add := func(s source, end int) {
		section := vocab.Section{End: end, IsTracked: !s.endsAgreedSection}
		sectPr := ooxml.Parse(s.section).Child("sectPr")
		section.Footnotes, section.Endnotes = noteNumberingOf(sectPr.Child("footnotePr")), noteNumberingOf(sectPr.Child("endnotePr"))
		if im.affordAgain(catalogEntryBytes) {
			sections = append(sections, section)
		}
	}
	for i, s := range body.origin.sources {
		if s.section != "" {
			add(s, i+1)
		}
	}
	add(last, 0)
	return sections
}
