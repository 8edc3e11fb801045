package reading

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// noteNumberingOf reads a footnotePr or an endnotePr. We have no pages, so notes that restart on each are counted as if they did not.
func noteNumberingOf(properties *ooxml.Node) (n numbering.NoteRule) {
	n.Restarts, n.Format = properties.Val("numRestart") == "eachSect", strings.Clone(wordfile.Shorten(properties.Val("numFmt")))
	if start, ok := properties.Child("numStart").Int("val"); ok {
		n.Offset = start - 1
	}
	return n
}

// sectionsOf gives none unless the file has rules of its own for numbering its notes. Those of its settings are not applied: a file may count straight through in spite of them.
func (im *importer) sectionsOf(body *bodyReader) (sections []vocab.Section) {
	hasRules := func(s wordfile.Source) bool { return strings.Contains(s.Section, "notePr") }
	last := wordfile.Source{Section: body.lastSection, EndsAgreedSection: true}
	if !im.restartsNotes && !hasRules(last) && !slices.ContainsFunc(body.origin.Sources, hasRules) {
		return nil
	}
	add := func(s wordfile.Source, end int) {
		section := vocab.Section{End: end, IsTracked: !s.EndsAgreedSection}
		sectPr := ooxml.Parse(s.Section).Child("sectPr")
		section.Footnotes, section.Endnotes = noteNumberingOf(sectPr.Child("footnotePr")), noteNumberingOf(sectPr.Child("endnotePr"))
		if im.affordAgain(wordfile.CatalogEntryBytes) {
			sections = append(sections, section)
		}
	}
	for i, s := range body.origin.Sources {
		if s.Section != "" {
			add(s, i+1)
		}
	}
	add(last, 0)
	return sections
}
