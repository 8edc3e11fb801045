package docx

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// adopt keeps what hung on the paragraphs that are gone, and that nobody who edits the text can see: the end of a section,
// and what could not be shown between two paragraphs.
func (e *exporter) adopt() {
	lineOf := map[int]int{len(e.origin.sources) + 1: len(e.lines)} // by source
	for i, l := range e.lines {
		lineOf[l.source] = i
	}
	previous := 0 // the last source that is still there
	for next := 1; next <= len(e.origin.sources)+1; next++ {
		to, isThere := lineOf[next]
		if !isThere {
			continue
		}
		if gone, from := e.origin.sources[previous:next-1], to; len(gone) > 0 {
			for from > 0 && e.lines[from-1].source == 0 {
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
func (e *exporter) adoptSections(gone []source, from, to int) {
	i := to - 1
	for k := len(gone) - 1; k >= 0; k-- {
		if !gone[k].endsAgreedSection {
			continue
		}
		for ; i >= max(0, from-1); i-- {
			if l := &e.lines[i]; l.mark == (tracking{}) && len(l.path) == 0 && l.section == "" {
				l.section = gone[k].section
				break
			}
		}
	}
}

// adoptStrays leaves out those that lay in the midst of a deletion, with nothing written in its place.
func (e *exporter) adoptStrays(gone []source, from, to int) {
	for i, s := range gone {
		for _, stray := range s.before {
			if from < to || i == 0 {
				e.adoptStray(stray, from, to)
			}
		}
		for _, stray := range s.after {
			if from < to || i == len(gone)-1 {
				e.adoptStray(stray, from, to)
			}
		}
	}
}

// adoptStray keeps one that lay in a table or a control there, if a new line has taken its paragraph's place.
func (e *exporter) adoptStray(s stray, from, to int) {
	for n := range ooxml.Parse(s.xml).Children() {
		switch {
		case !strings.Contains(n.Raw, "altChunk") && !story.HasWords(n) || s.depth > 0 && holdsCells(n):
		case s.depth > 0 && from < to:
			e.lines[from].adopted = append(e.lines[from].adopted, n.Raw)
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

func (e *exporter) writeOrphans(upTo int) {
	for ; len(e.orphans) > 0 && e.orphans[0].line <= upTo; e.orphans = e.orphans[1:] {
		e.writeKept(e.orphans[0].xml)
	}
}
