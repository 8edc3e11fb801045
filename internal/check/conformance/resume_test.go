package conformance

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// firstWithID returns the ID and the data of a watch's first event that has an ID.
func firstWithID(t *testing.T, url, lastID, encoding string) (id, data string) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	request.Header.Set("Last-Event-ID", lastID)
	if encoding != "gzip" { // Otherwise the transport asks for gzip, and unpacks it.
		request.Header.Set("Accept-Encoding", encoding)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "id":
			id = value
		case field == "data" && id != "":
			return id, value
		case field == "data" && !strings.Contains(value, `"stale"`):
			t.Fatalf("%s: an event has no ID: %s", url, value)
		}
	}
	t.Fatalf("%s: %s, and no event", url, response.Status)
	return "", ""
}

func TestAWatchResumesFromItsLastEventID(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	here := c.Nodes[0]
	versions := []string{c.Do(here, "", "PUT /v1/docs/fee", "").Version}
	for i, insert := range []string{"100.", "Pay ", "1. "} {
		edit := fmt.Sprintf(`{"id":"ann:%d","base":%q,"patches":[{"at":0,"insert":%q}]}`, i, versions[i], insert)
		versions = append(versions, c.Want(200, c.Do(here, "", "POST /v1/docs/fee/edits", edit)).Version)
	}
	for query, want := range map[string]string{
		"":                              `"patches":[{"at":0,"insert":"1. "}]`,
		"since=" + versions[1]:          `"patches":[{"at":0,"insert":"1. "}]`,
		"from=4&to=7&at=" + versions[1]: `"from":7,"text":"100"`,
	} {
		for _, encoding := range []string{"identity", "gzip"} {
			id, data := firstWithID(t, here.URL+"/v1/docs/fee/watch?"+query, versions[2], encoding)
			var event struct{ Version string }
			if json.Unmarshal([]byte(data), &event); id != versions[3] || event.Version != id || !strings.Contains(data, want) {
				t.Errorf("%s as %s: the event %s is %s", query, encoding, id, data)
			}
		}
	}
}
