package drafts

import "quillmesh.dev/quillmesh/internal/formats/collate"

// AddsRehoused reports whether accepting a hunk would put a paragraph into another cell than the view shows.
func (v *View) AddsRehoused(h collate.Hunk) bool {
	for a := range v.Within(h.New) {
		if a.Key == "\n" && v.LineOf(a).IsRehoused {
			return true
		}
	}
	return false
}
