package conformance

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugATitlesRetryGetsAnotherVersionAfterManyMoreTitles(t *testing.T) {
	known.Bug(t, "title-retry-1", "the retry gets")
	const path = "/v1/docs/d/title"
	n := nearCluster(t).Nodes[0]
	create(t, n, "d")
	before := etagAt(t, n, path)
	first := sendFenced(n, "PUT "+path, `{"title":"Lease"}`, before, "first")
	for i := range 40 {
		want(t, n, "PUT "+path, fmt.Sprintf(`{"title":"Draft %d"}`, i), "200")
	}
	if again := sendFenced(n, "PUT "+path, `{"title":"Lease"}`, before, "first"); again.body != first.body {
		t.Errorf("the retry gets %s, and the first attempt got %s", again.body, first.body)
	}
}
