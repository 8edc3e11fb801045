package conformance

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// The edits are small enough for the feed to write them itself, and together more than a socket holds.
// A feed that waited for the stalled watcher could go on only once that had been dropped.
func TestAStalledWatcherHoldsUpNoOtherAndMissesNothing(t *testing.T) {
	t.Parallel()
	const edits, size = 330, 15_000
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	here := c.Nodes[0]
	version := c.Do(here, "", "PUT /v1/docs/fee", "").Version
	open := func() *bufio.Reader {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, here.URL+"/v1/docs/fee/watch?since="+version, nil)
		request.Header.Set("Accept-Encoding", "identity")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return bufio.NewReader(response.Body)
	}
	words := func(i int) string { return strings.Repeat(fmt.Sprintf("%04d ", i), size/5) }
	await := func(who string, stream *bufio.Reader, i int) {
		for {
			line, err := stream.ReadString('\n')
			if err != nil {
				t.Fatalf("the %s watcher's stream ends before edit %d: %v", who, i, err)
			} else if strings.Contains(line, words(i)) {
				return
			}
		}
	}
	stalled, prompt := open(), open()
	for i := range edits {
		edit := fmt.Sprintf(`{"id":"ann:%d","base":%q,"patches":[{"at":0,"delete":%d,"insert":%q}]}`, i+1, version, min(i, 1)*size, words(i))
		version = c.Want(200, c.Do(here, "", "POST /v1/docs/fee/edits", edit)).Version
		await("prompt", prompt, i)
	}
	await("stalled", stalled, edits-1)
}
