package api

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A change that only an administrator may make is exact, unless it is named here, so a new route is not left out by default.
var (
	alsoExact = []string{"/shares/{id}", "PATCH /v1/docs/{doc}/comments/{id}", "POST /v1/docs/{doc}/reservations"}
	putsBack  = "/v1/admin/restore/"
)

func TestARouteThatSetsARightOrALimitRefusesAnUnknownField(t *testing.T) {
	t.Parallel()
	for _, e := range endpoints {
		isNamed := slices.ContainsFunc(alsoExact, func(part string) bool { return strings.Contains(e.pattern, part) })
		if strings.HasPrefix(e.pattern, "GET ") || strings.Contains(e.pattern, putsBack) || e.may != "m" && !isNamed {
			continue
		}
		request, body := fill(e.pattern, e.body, "a", "1")
		if body = strings.Replace(body, "{", `{"private":true,`, 1); e.body == "" || e.body == "{}" {
			body = `{"private":true}`
		}
		if a := newRig(t, Options{}).do(request+e.queryOf("a"), body); a.StatusCode != 400 || !strings.Contains(a.body, "private") {
			t.Errorf("%s %s gets %d %s", request, body, a.StatusCode, a.body)
		}
	}
	r := newRig(t, Options{})
	r.want("PATCH /v1/docs/contract/comments/a:1", `{"text":"See this, @bob","mentions":["bob"]}`, 400, "mentions")
	r.want("PUT /v1/docs/contract/legal-hold", `{"held":false}`, 400)
	r.want("PUT /v1/docs/contract/legal-hold", `{"held":true,"stale":false}`, 200)
}

func TestAFieldIsLeftOutOnlyUnderIfMatch(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	c.Want(201, c.Do(c.Nodes[0], c.Admin, "PUT /v1/docs/lease", ""))
	turn := 0
	send := func(want int, request, body string, headers ...string) (said, etag string) {
		t.Helper()
		turn++
		status, said, etag := sendWithHeaders(c, c.Nodes[turn%len(c.Nodes)], request, body, headers)
		if status != want {
			t.Errorf("%s %s with %q gets %d %s", request, body, headers, status, said)
		}
		return said, etag
	}
	for _, s := range []struct {
		path, open, closed, body string
		underIfMatch             int
	}{
		{"/v1/matters/a", `{}`, `{"restricted":true}`, `{"title":"New"}`, 428},
		{"/v1/matters/b", `{}`, `{"restricted":true}`, `{"restricted":null}`, 428},
		{"/v1/matters/c", `{}`, `{"providers":[]}`, `{"title":"New"}`, 200},
		{"/v1/matters/d", `{}`, `{"providers":[]}`, `{"providers":null}`, 200},
		{"/v1/docs/lease/budget", `{"limit":1,"agent_limit":null}`, `{"limit":9,"agent_limit":5}`, `{"limit":2}`, 200},
	} {
		put := "PUT " + s.path
		_, first := send(200, put, s.open)
		send(200, put, s.body, "Idempotency-Key", "early")
		_, second := send(200, "GET "+s.path+"?fresh=true", "")
		send(200, put, s.body, "If-Match", second, "Idempotency-Key", "fenced")
		_, closed := send(200, put, s.closed)
		send(200, put, s.body, "If-Match", second, "Idempotency-Key", "fenced")
		send(200, put, s.body, "Idempotency-Key", "early") // A retry gets its first answer, though it would now lift something.
		send(412, put, s.body, "If-Match", first)
		send(428, put, s.body)
		misspelt := strings.Replace(s.body, "{", `{"restriced":true,`, 1)
		send(400, put, misspelt)
		send(400, put, misspelt, "If-Match", closed, "Idempotency-Key", "misspelt")
		send(428, put, s.body, "If-Match", "*", "Idempotency-Key", "late")
		read, version := send(200, "GET "+s.path+"?fresh=true", "")
		if version != closed {
			t.Errorf("after %s it is %s", s.body, read)
		}
		_, version = send(200, put, read) // A program may send back what it has read.
		send(s.underIfMatch, put, s.body, "If-Match", version)
	}
}

func sendWithHeaders(c labtest.Client, node *lab.Node, line, body string, headers []string) (status int, said, etag string) {
	method, path, _ := strings.Cut(line, " ")
	c.Eventually("an answer", func() bool {
		request, _ := http.NewRequest(method, node.URL+path, strings.NewReader(body))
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
