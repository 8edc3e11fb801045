package receiving

import (
	"slices"
	"strings"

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
				sent := collate.Follow(collate.Invert(r.ours), startOf(r.agreed, end.From, table))
				hasOtherColumns[table] = areOtherColumns(headingsAt(r.sent, sent, len(path)), headingsAt(r.wording, collate.Follow(r.theirs, sent), len(path)))
			}
			if hasOtherColumns[table] {
				r.plan.SetProperty(r.offsetOf(end.From), vocab.DoubtKey, vocab.InRow+r.plan.Edit())
			}
		}
	}
	return nil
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
