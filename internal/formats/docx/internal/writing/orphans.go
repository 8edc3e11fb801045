package writing

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// adopt keeps what hung on the paragraphs that are gone, and that nobody who edits the text can see: the end of a section,
// and what could not be shown between two paragraphs.
func (e *Exporter) adopt() {
	lineOf := map[int]int{len(e.Origin.Sources) + 1: len(e.Lines)} // by source
	for i, l := range e.Lines {
		lineOf[l.Source] = i
	}
	previous := 0 // the last source that is still there
	for next := 1; next <= len(e.Origin.Sources)+1; next++ {
		to, isThere := lineOf[next]
		if !isThere {
			continue
		}
		if gone, from := e.Origin.Sources[previous:next-1], to; len(gone) > 0 {
			for from > 0 && e.Lines[from-1].Source == 0 {
				from--
			}
			e.adoptSections(gone, from, to)
			e.adoptStrays(gone, from, to)
		}
		previous = next
	}
	slices.SortStableFunc(e.orphans, func(a, b orphan) int { return a.line - b.line })
}

// adoptSections gives them to the new lines in [from, to), and else to the line before those.
func (e *Exporter) adoptSections(gone []wordfile.Source, from, to int) {
	i := to - 1
	for k := len(gone) - 1; k >= 0; k-- {
		if !gone[k].EndsAgreedSection {
			continue
		}
		for ; i >= max(0, from-1); i-- {
			if l := &e.Lines[i]; l.Mark == (wordfile.Tracking{}) && len(l.Path) == 0 && l.Section == "" {
				l.Section = gone[k].Section
				break
			}
		}
	}
}

// adoptStrays leaves out those that lay in the midst of a deletion, with nothing written in its place.
func (e *Exporter) adoptStrays(gone []wordfile.Source, from, to int) {
	for i, s := range gone {
		for _, stray := range s.Before {
			if from < to || i == 0 {
				e.adoptStray(stray, from, to)
			}
		}
		for _, stray := range s.After {
			if from < to || i == len(gone)-1 {
				e.adoptStray(stray, from, to)
			}
		}
	}
}

// adoptStray keeps one that lay in a table or a control there, if a new line has taken its paragraph's place.
func (e *Exporter) adoptStray(s wordfile.Stray, from, to int) {
	for n := range ooxml.Parse(s.XML).Children() {
		switch {
		case !strings.Contains(n.Raw, "altChunk") && !story.HasWords(n) || s.Depth > 0 && holdsCells(n):
		case s.Depth > 0 && from < to:
			e.Lines[from].Adopted = append(e.Lines[from].Adopted, n.Raw)
		default:
			e.orphans = append(e.orphans, orphan{from, n.Raw})
		}
	}
}

// holdsCells is true of what may stand only in a table or a row.
func holdsCells(holder *ooxml.Node) (found bool) {
	holder.Walk(func(n *ooxml.Node) bool {
		found = found || n.Name == "tc"
		return !found && n.Name != "tbl"
	})
	return found
}

// An orphan is a stray whose paragraph is gone. It goes into the body, before some line, or after the table that holds that.
type orphan struct {
	line int
	xml  string
}

func (e *Exporter) writeOrphans(upTo int) {
	for ; len(e.orphans) > 0 && e.orphans[0].line <= upTo; e.orphans = e.orphans[1:] {
		e.writeKept(e.orphans[0].xml)
	}
}
