package docx

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/front/docx/ooxml"
)

// adopt keeps what hung on the paragraphs that are gone, and that nobody who edits the text can see: the end of a section,
// and what could not be shown between two paragraphs of the body.
func (e *exporter) adopt() {
	previous, from := 0, 0 // the last source that is still there, and the line after it
	for to := 0; to <= len(e.lines); to++ {
		next := len(e.origin.sources) + 1
		if to < len(e.lines) {
			next = e.lines[to].paragraph.Source()
		}
		if next > previous && next <= len(e.origin.sources)+1 {
			gone := e.origin.sources[previous : next-1]
			e.adoptSections(gone, from, to)
			e.adoptStrays(gone, from, to)
			previous, from = next, to+1
		}
	}
}

// adoptSections gives them to the new lines in [from, to), and else to the line before those.
func (e *exporter) adoptSections(gone []source, from, to int) {
	i := to - 1
	for k := len(gone) - 1; k >= 0; k-- {
		if !gone[k].endsAgreedSection {
			continue
		}
		for ; i >= max(0, from-1); i-- {
			if l := &e.lines[i]; l.mark == (tracking{}) && len(l.paragraph.Path()) == 0 && l.section == "" {
				l.section = gone[k].section
				break
			}
		}
	}
}

// adoptStrays leaves out those that lay in the midst of a deletion, with nothing written in its place.
func (e *exporter) adoptStrays(gone []source, from, to int) {
	if from == to {
		gone = gone[:min(1, len(gone))]
	}
	for _, s := range gone {
		for _, stray := range s.before {
			if stray.depth == 0 && (strings.Contains(stray.xml, "altChunk") || hasWords(ooxml.Parse(stray.xml))) {
				e.orphans = append(e.orphans, orphan{from, stray.xml})
			}
		}
	}
}

// An orphan is a stray of the body whose paragraph is gone. It goes before some line, or after the table that holds that.
type orphan struct {
	line int
	xml  string
}

func (e *exporter) writeOrphans(upTo int) {
	for ; len(e.orphans) > 0 && e.orphans[0].line <= upTo; e.orphans = e.orphans[1:] {
		e.writeKept(e.orphans[0].xml)
	}
}
