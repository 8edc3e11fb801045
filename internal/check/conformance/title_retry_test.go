package conformance

import (
	"fmt"
	"testing"
)

func TestATitlesRetryGetsTheFirstAnswerAfterManyMoreTitles(t *testing.T) {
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
