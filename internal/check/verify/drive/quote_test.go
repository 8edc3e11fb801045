package drive

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// Words 62 and 63 differ only in the form of a line end.
func TestAQuotationIsNarrowedOnlyIfItWouldBeAmbiguous(t *testing.T) {
	read := []record.Word{61, 62, 63, 64}
	for i, want := range [][2]int{{0, 32}, {8, 16}, {16, 24}, {0, 32}} {
		e := &record.Edit{Deleted: read[i : i+1]}
		e.Patches = []record.Patch{{At: i * record.Width, Delete: record.Width}}
		if q := quote(e, 0, read); [2]int{q.From, q.To} != want {
			t.Errorf("%q is sought from %d to %d, want %v", q.Old, q.From, q.To, want)
		}
	}
}
