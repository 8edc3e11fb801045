package sheet

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// LineMemo is a place for something that is worked out from the paragraphs' marks, in their order, and from the registers.
// It must not depend on any words, offsets or places, nor on the document's own registers of one family, such as "cited:".
// Versions that differ only in those share it, and so does a plan with its base. It keeps nothing for any other sheet.
func (s *Sheet) LineMemo(ignored string) text.LineMemo {
	return lineMemoOf(s.source, valuePrefix+ignored)
}

func lineMemoOf(source Source, ignored string) text.LineMemo {
	switch s := source.(type) {
	case live:
		return s.store.LineMemo(s.version, ignored)
	case frozen:
		return s.store.LineMemo(s.version, ignored)
	case *metered:
		return lineMemoOf(s.Source, ignored)
	case *draft:
		if memo := lineMemoOf(s.base.source, ignored); memo.CanKeep() && s.keepsLines(ignored) {
			return memo
		}
	}
	return text.LineMemo{}
}

// keepsLines reads only what the plan has inserted and deleted.
func (d *draft) keepsLines(ignored string) (keeps bool) {
	keeps = true
	d.writes.Ascend(func(w text.Write) bool {
		keeps = strings.HasPrefix(w.Key, ignored)
		return keeps
	})
	deletesLine := func(from, to int) bool {
		return from < to && (to-from > longestRead || strings.Contains(d.base.Text(from, to), "\n"))
	}
	end := 0 // of the last piece of the base
	for _, x := range d.pieces.within(0, d.Len()) {
		if mark, _ := splitMark(x.paints); !keeps || mark != "" || strings.Contains(x.words, "\n") {
			return false
		}
		if x.base != isNew {
			keeps, end = !deletesLine(end, x.base), x.base+x.length
		}
	}
	return keeps && !deletesLine(end, d.base.Len())
}
