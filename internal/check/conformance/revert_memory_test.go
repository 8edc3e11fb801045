//go:build long

package conformance

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

func TestARevertIsBoundedByTheNodesMemory(t *testing.T) {
	const places, each = 10_000, 6
	for size, wanted := range map[memory.Size]string{512_000_000: "raise --memory", 3 << 30: `"ann:1~1"`} {
		_, n, _ := start(t, lab.Config{Delays: &lab.Delays{}, Memory: size})
		d := plainDoc(t, n, strings.Repeat("a", places*(each+1)))
		for offset := range each {
			var patches []object
			for i := range places {
				patches = append(patches, object{"at": i*(each+1) + offset, "delete": 1, "insert": "x"})
			}
			edit := object{"id": "bot:" + toJSON(offset), "base": d.version(), "patches": patches}
			if a := retryFor(n, "POST "+d.path+"/edits", toJSON(edit), time.Minute); a.status != 200 {
				t.Fatalf("an edit got %d %s", a.status, a.body)
			}
		}
		a := retryFor(n, "POST "+d.path+"/revert", `{"id":"ann:1","author":"bot","since":"2020-01-01T00:00:00Z"}`, time.Minute)
		if !strings.Contains(a.body, wanted) {
			t.Errorf("with %d bytes, the revert got %d %.300s", size, a.status, a.body)
		}
	}
}
