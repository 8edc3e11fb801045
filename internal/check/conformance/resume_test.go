package conformance

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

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

// eventSource reads a watch as a browser does, until a status follows the wanted data. It returns the last ID that it was given.
func eventSource(t *testing.T, url, lastID, want string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Cache-Control": {"no-cache"}, "Last-Event-Id": {lastID}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	stream := ""
	for lines := bufio.NewScanner(response.Body); lines.Scan(); stream += lines.Text() {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "id":
			lastID = value
		case field != "data":
		case !strings.Contains(value, `"stale"`) && !strings.Contains(value, `"version":"`+lastID+`"`):
			t.Errorf("the event %s has the ID %s", value, lastID)
		case strings.Contains(value, `"stale"`) && strings.Contains(stream, want):
			return lastID
		}
	}
	t.Fatalf("%s, and no %s in %.500s", response.Status, want, stream)
	return ""
}

func TestAnEventSourceGetsItsOwnWordsBackAfterTheyHaveMoved(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	here := c.Nodes[0]
	version := c.Do(here, "", "PUT /v1/docs/fee", "").Version
	insert := func(at int, words string) {
		edit := fmt.Sprintf(`{"id":"ann:%d","base":%q,"patches":[{"at":%d,"insert":%q}]}`, len(words), version, at, words)
		version = c.Want(200, c.Do(here, "", "POST /v1/docs/fee/edits", edit)).Version
	}
	insert(0, "Pay 100 now.")
	ids := map[string]string{"/v1/docs/fee/watch?from=4&to=7": "", "/v1/docs/fee/watch?from=4&to=7&at=" + version: ""}
	reconnect := func(want string) {
		for path, id := range ids {
			ids[path] = eventSource(t, here.URL+path, id, want)
		}
	}
	reconnect(`"from":4,"text":"100"`)
	insert(0, "1. ")
	insert(8, "5")
	reconnect(`"from":7,"text":"1500"`)
	insert(0, "Fees\n")
	reconnect(`"from":12,"text":"1500"`)
}
