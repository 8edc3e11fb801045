package node_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Promise 16. Each of the writes that name a version can wait for a shard that moves, and they share one deadline.
// Slow links stand in for those waits: each write takes under a second, which no other request minds.
func TestAVersionIsNamedThoughEachOfItsWritesWaitsALittle(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	n := c.Nodes[0]
	base := c.Do(n, "", "PUT /v1/docs/deed", "").Version
	c.Slow(c.Nodes[:1], c.Nodes[1:], 400*time.Millisecond)
	version := c.Want(http.StatusOK, c.Do(n, "", "POST /v1/docs/deed/edits", insertion("deed", "ann:1", base, ""))).Version
	if got := c.Once(n, "", "PUT /v1/docs/deed/versions/signed", fmt.Sprintf(`{"version":%q}`, version)); got.Status/100 != 2 {
		t.Errorf("naming a version got %d %s", got.Status, got.Body)
	}
}
