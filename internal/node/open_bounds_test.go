package node_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestBugEachNameForOneTextTakesItsWholeSizeOnDisk(t *testing.T) {
	known.Bug(t, "K39", "names for one text of")
	const size, names = 1_000_000, 20
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	n := c.Nodes[0]
	var noise strings.Builder
	for noise.Len() < size {
		noise.WriteString(rand.Text())
	}
	paste := fmt.Sprintf(`{"id":"ann:1","base":%q,"patches":[{"at":0,"insert":%q}]}`, c.Do(n, "", "PUT /v1/docs/deed", "").Version, &noise)
	version := c.Want(http.StatusOK, c.Do(n, "", "POST /v1/docs/deed/edits", paste)).Version
	for i := range names {
		if got := c.Do(n, "", fmt.Sprint("PUT /v1/docs/deed/versions/draft-", i), fmt.Sprintf(`{"version":%q}`, version)); got.Status/100 != 2 {
			t.Fatal(got)
		}
	}
	n.Kill()
	taken, err := n.DiskBytes()
	if must(t, err); taken > names*size/2 {
		t.Errorf("%d names for one text of %d bytes take %d", names, size, taken)
	}
}
