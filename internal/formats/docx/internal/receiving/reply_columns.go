package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
)

// listUnsentRows lists each row that we have added since the turn to a table whose columns they have moved, added or removed.
// Their change is a suggestion for each row that they saw, so ours would be left under other headings.
func (r *receiver) listUnsentRows() error {
	hasOtherColumns := map[grid.Container]bool{} // by table
	for _, h := range r.ours {
		for a, end := range r.agreed.Within(h.New) {
			if a.Key != "\n" {
				continue
			}
			path := drafts.WithoutWrappers(r.agreed.LineOf(a).Path)
			if len(path) < 3 || !path[len(path)-2].IsNew() {
				continue
			}
			table := path[len(path)-3]
			if _, isKnown := hasOtherColumns[table]; !isKnown {
				hasOtherColumns[table] = r.changesColumns(startOf(r.agreed, end.From, table), len(path))
			}
			if hasOtherColumns[table] {
				r.plan.SetProperty(r.offsetOf(end.From), vocab.DoubtKey, vocab.InRow+r.plan.Edit())
			}
		}
	}
	return nil
}

// changesColumns is given the first byte of a table in the agreed text, and the depth of its cells.
func (r *receiver) changesColumns(start, depth int) bool {
	sent := collate.Follow(collate.Invert(r.ours), start)
	return areOtherColumns(headingsAt(r.sent, sent, depth), headingsAt(r.wording, collate.Follow(r.theirs, sent), depth))
}

// expectColumns is for the tables whose columns they have moved, added or removed. The rows' changes hold only together, and leave out any row that we add later.
func (r *receiver) expectColumns() {
	isSeen := map[grid.Container]bool{}
	for _, h := range r.theirs {
		for _, sent := range []int{h.Old.From, h.Old.To} {
			at := collate.Follow(r.ours, sent)
			if path := r.agreed.CellAt(at); len(path) >= 3 && !isSeen[path[len(path)-3]] {
				table := path[len(path)-3]
				isSeen[table] = true
				if start := startOf(r.agreed, at, table); r.changesColumns(start, len(path)) {
					r.tieRows(table, r.offsetOf(start))
				}
			}
		}
	}
}

// tieRows is given such a table, and its offset in the text.
func (r *receiver) tieRows(table grid.Container, start int) {
	var rows []grid.Container
	end, headingsEnd := start, start
	for line := range r.plan.Paragraphs(start, r.plan.Len()) {
		row, found := clash.RowIn(table.Name(), line)
		if !found {
			break
		}
		if rows, end = append(rows, row), line.To+1; row == rows[0] {
			headingsEnd = end
		}
	}
	var all, ofHeadings []string
	staying := slices.DeleteFunc(slices.Clone(r.earlier), func(s *review.Suggestion) bool { return !r.stays[s] })
	for _, s := range slices.Concat(r.Made, staying) {
		span := s.Span()
		isNotice := !slices.ContainsFunc(s.Changes(), func(c review.Change) bool { return c.Old+c.New != "" })
		if s.Guards[0].Tracked == nil || s.Part() != nil || s.On != "" || isNotice || span.To <= start || span.From >= end {
			continue
		}
		if all = append(all, s.ID); span.From <= headingsEnd {
			ofHeadings = append(ofHeadings, s.ID)
		}
		for _, g := range s.Guards {
			inserted := g.Tracked.Inserted.Open()
			for line := range inserted.Paragraphs(0, inserted.Len()) {
				if row, found := clash.RowIn(table.Name(), line); found {
					rows = append(rows, row)
				}
			}
		}
	}
	rows = slices.Compact(rows)
	for _, id := range ofHeadings {
		clash.ExpectColumns(r.plan, id, table, rows)
	}
	if len(all) > 1 {
		clash.Tie(r.plan, all, r.plan.Text(start, headingsEnd))
	}
}

// startOf gives the first byte of a container that holds another byte.
func startOf(v *drafts.View, at int, holder grid.Container) int {
	for {
		if at = strings.LastIndexByte(v.Words[:at], '\n') + 1; at == 0 || !slices.Contains(v.CellAt(at-1), holder) {
			return at
		}
		at--
	}
}

// headingsAt gives the words of each cell in the first row of the table that holds a byte, at a depth of containers.
func headingsAt(v *drafts.View, at, depth int) (headings []string) {
	path := v.CellAt(at)
	if len(path) < depth {
		return nil
	}
	at = startOf(v, at, path[depth-3])
	var first, last []grid.Container
	for line := range strings.Lines(v.Words[at:]) {
		if path = v.CellAt(at); first == nil {
			first = path
		}
		if len(path) < depth || path[depth-2] != first[depth-2] {
			break
		}
		if last == nil || path[depth-1] != last[depth-1] {
			headings = append(headings, "")
		}
		headings[len(headings)-1] += line
		last, at = path, at+len(line)
	}
	return headings
}

// areOtherColumns is false if headings have only been reworded.
func areOtherColumns(sent, theirs []string) bool {
	if len(sent) != len(theirs) {
		return sent != nil && theirs != nil
	}
	for i, heading := range theirs {
		if heading != sent[i] && slices.Contains(sent, heading) {
			return true
		}
	}
	return false
}
