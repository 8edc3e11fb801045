package api

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAMisspeltFieldLiftsNothing(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	c.Want(201, c.Do(c.Nodes[0], c.Admin, "PUT /v1/docs/lease", ""))
	const matter, budget = "/v1/matters/acme", "/v1/docs/lease/budget"
	const restricted, capped = `{"restricted": true, "providers": []}`, `{"limit": 9, "agent_limit": 5}`
	turn := 0
	send := func(method, path, body string, headers ...string) (status int, said, etag string) {
		turn++
		c.Eventually("an answer", func() bool {
			request, _ := http.NewRequest(method, c.Nodes[turn%len(c.Nodes)].URL+path, strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+c.Admin)
			for i := 0; i < len(headers); i += 2 {
				request.Header.Set(headers[i], headers[i+1])
			}
			response, err := c.HTTP.Do(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			read, err := io.ReadAll(response.Body)
			status, said, etag = response.StatusCode, string(read), response.Header.Get("ETag")
			return err == nil && status < 500
		})
		return status, said, etag
	}
	put := func(want int, path, body string, headers ...string) (said, etag string) {
		t.Helper()
		status, said, etag := send("PUT", path, body, headers...)
		if status != want {
			t.Errorf("%s with %q gets %d %s", body, headers, status, said)
		}
		return said, etag
	}
	for _, s := range []struct{ path, before, body, slip string }{
		{matter, restricted, `{"restriced": true, "providers": []}`, "restriced"},
		{matter, restricted, `{"restricted": true, "provider": []}`, "provider"},
		{matter, restricted, `{"is_restricted": true, "providers": []}`, "is_restricted"},
		{matter, restricted, `{"title": "Plain"}`, ""},
		{matter, restricted, `{"title": "Plain", "colour": "red"}`, ""},
		{matter, restricted, `{"restricted": false, "providers": null, "colour": "red"}`, ""},
		{matter, restricted, `{"id": "acme", "stale": false, "restricted": true}`, ""}, // as a GET gave it, less a field
		{matter, `{}`, `{"title": "Open", "colour": "red"}`, ""},
		{budget, capped, `{"limit": 9, "agent_limt": 4}`, "agent_limt"},
		{budget, capped, `{"limt": 8, "agent_limit": 5}`, "limt"},
		{budget, capped, `{"limit": 9, "agentLimit": 4}`, "agentLimit"},
		{budget, capped, `{"limti": 8, "agent_limit": 5}`, "limti"},
		{budget, capped, `{"limit": 9}`, ""},
		{budget, capped, `{"limit": 9, "note": "as programs for 0.3 may send"}`, ""},
		{budget, `{"limit": 9}`, `{"limit": 8, "agent_limt": 4}`, ""},
		{budget, `{"limit": 9}`, `{"limit": 8, "colour": "red"}`, ""},
	} {
		for _, isFenced := range []bool{false, true} {
			_, before := put(200, s.path, s.before)
			var fence []string
			if isFenced {
				fence = []string{"If-Match", before, "Idempotency-Key", before}
			}
			if s.slip == "" {
				put(200, s.path, s.body, fence...)
			} else if said, _ := put(400, s.path, s.body, fence...); !strings.Contains(said, s.slip) {
				t.Errorf("%s gets %s", s.body, said)
			}
			if _, now, after := send("GET", s.path+"?fresh=true", ""); (after == before) != (s.slip != "") {
				t.Errorf("after %s it is %s", s.body, now)
			}
		}
	}

	// A retry gets its first answer, and a request for an older version 412, though either would now lift something.
	for _, s := range []struct{ path, open, body, closed string }{
		{matter, `{}`, `{"restriced": true}`, restricted}, {budget, `{"limit": 1}`, `{"limit": 2, "agent_limt": 1}`, capped},
	} {
		_, first := put(200, s.path, s.open)
		put(200, s.path, s.body, "If-Match", first, "Idempotency-Key", "fenced")
		put(200, s.path, s.body, "Idempotency-Key", "bare")
		_, closed := put(200, s.path, s.closed)
		put(200, s.path, s.body, "If-Match", first, "Idempotency-Key", "fenced")
		put(200, s.path, s.body, "Idempotency-Key", "bare")
		put(412, s.path, s.body, "If-Match", first)
		put(400, s.path, s.body, "Idempotency-Key", "new")
		if _, now, after := send("GET", s.path+"?fresh=true", ""); after != closed {
			t.Errorf("after late copies it is %s", now)
		}
	}
}
