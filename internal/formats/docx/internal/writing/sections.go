package writing

import (
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// endSections gives the lines the ends of the file's sections, as far as the paragraphs that had those are still there.
func (e *Exporter) endSections() {
	lines, ownLines := make([]vocab.Line, len(e.Lines)), map[int]int{} // by source
	for i := range e.Lines {
		l := &e.Lines[i]
		if lines[i] = (vocab.Line{To: l.End, Source: l.Source, IsHeld: len(l.Path) > 0 || l.Mark.Deleted != nil}); e.sourceOf(l).Section != "" {
			ownLines[l.Source] = i
		}
	}
	continues := func(before, l *wordfile.Line) bool {
		return l.Source == 0 && l.Mark.Inserted == nil && vocab.ContinuesSection(e.Doc.Sheet, before.Props, l.Props)
	}
	after := 0
	for k := range e.Origin.Sources {
		source := &e.Origin.Sources[k]
		if source.Section == "" {
			continue
		}
		if i, isThere := ownLines[k+1]; isThere {
			for i+1 < len(e.Lines) && continues(&e.Lines[i], &e.Lines[i+1]) {
				i++
			}
			if source.EndsAgreedSection {
				i = vocab.EndOfSection(lines, i, after, k+1, e.Doc.HasMoved)
			}
			e.Lines[i].Section = source.Section
		}
		after = k + 1
	}
}
