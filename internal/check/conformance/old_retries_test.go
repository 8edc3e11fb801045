package conformance

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
)

// Format 8 logged a restore as a plain edit, with the patches of a comparison.
func TestTheRetryOfARestoreOfFormat8IsAcknowledged(t *testing.T) {
	t.Parallel()
	_, v, k, _ := startFallible(t, lab.Config{})
	first := appendWords(t, v, "d", "Pay in 30 days.")
	second := appendWords(t, v, "d", " Or else.")
	third := appendWords(t, v, "d", " Soon.")
	want(t, v, edits, edit("ann:1", third, 0, `{"at":15,"delete":15}`), "200")
	for version, outcome := range map[string]string{first: "200", second: "409 id_reused"} {
		a := retryFor(k, "POST /v1/docs/d/restore", fmt.Sprintf(`{"id":"ann:1","base":%q,"version":%q}`, third, version), time.Minute)
		if a.outcome() != outcome {
			t.Errorf("want %s, got %d %s", outcome, a.status, a.body)
		}
	}
}
