package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// These routes tell only of the node itself, or of what it hears just now. A watch has its status events, and MCP's tools use the other routes.
// A model call is a write, and here has no provider.
var notAboutSharedFacts = []string{
	"GET /v1/docs/{doc}/owner", "GET /v1/docs/{doc}/watch", "POST /v1/docs/{doc}/cursors", "POST /mcp",
	"GET /v1/sign-in", "POST /v1/sign-in", "POST /v1/sign-in/finish", "POST /v1/sign-out",
	"GET /v1/me", "GET /v1/nodes", "GET /v1/cluster", "GET /v1/status",
	"GET /debug/pprof/", "GET /debug/pprof/profile", "GET /debug/pprof/trace",
	"GET /healthz", "GET /readyz", "GET /metrics", "GET /openapi.json",
	"POST /v1/admin/retire", "POST /v1/admin/override", "POST /v1/admin/drain", "POST /v1/admin/format",
	"POST /v1/docs/{doc}/openai/v1/chat/completions", "POST /v1/docs/{doc}/anthropic/v1/messages", "POST /v1/docs/{doc}/openai/v1/responses",
	"POST /v1/docs/{doc}/openai/v1/responses/input_tokens", "POST /v1/docs/{doc}/anthropic/v1/messages/count_tokens",
}

// The site lacks a change of every kind. Each route must fail with a 5xx, or say that it is stale, unless the request is malformed whatever the facts are.
func TestNoRouteOfACutOffSitePassesOldFactsAsCurrent(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, lab.Config{Delays: &lab.Delays{}})
	near, far := &rig{T: t, url: cluster.Nodes[0].URL}, &rig{T: t, url: cluster.Nodes[2].URL}
	write := func(request, body string) string {
		a := sites{near}.race(request, func(int) string { return body })[0]
		if a.StatusCode >= 300 {
			t.Fatalf("%s: %s", request, a.body)
		}
		return a.version()
	}
	const doc = "/v1/docs/contract"
	first := write("POST "+doc+"/edits", `{"id":"ann:1","base":"`+write("PUT "+doc, "")+`","patches":[{"at":0,"insert":"Sale in 30 days.\n"}]}`)
	write("PUT "+doc+"/versions/contract", `{"version":"`+first+`"}`)
	far.shows("GET "+doc+"/versions?fresh=true", first)

	cluster.Isolate(cluster.Nodes[2:], lab.Silent)
	second := write("POST "+doc+"/edits", `{"id":"bot:1","base":"`+first+`","tokens":50,"patches":[{"at":8,"delete":2,"insert":"90"}]}`)
	write("PUT "+doc+"/title", `{"title":"Signed"}`)
	write("PUT "+doc+"/versions/signed", `{"version":"`+second+`"}`)
	write("PUT "+doc+"/shares/contract", `{"name":"guest","role":"reader"}`)
	write("PUT /v1/docs/merger", "")
	time.Sleep(3 * time.Second)

	check := func(request, body string) {
		a := far.do(request, strings.ReplaceAll(body, `"v1"`, `"`+first+`"`), far.preconditionOf(request, ""))
		marked := strings.Contains(a.body, `"stale":true`) || a.Header.Get(staleHeader) == "true"
		failed := a.StatusCode >= 500 || request == "POST /v1/edits" && strings.Contains(a.body, `"status":503`)
		if !failed && a.StatusCode != http.StatusBadRequest && !marked {
			t.Errorf("%s gives %d %.200q", request, a.StatusCode, a.body)
		}
		if a.StatusCode == http.StatusBadRequest && strings.HasPrefix(request, "GET") {
			t.Errorf("%s was not tried: %s", request, a.body)
		}
	}
	// The reads come first, since a write may change what this node holds.
	for _, reads := range []bool{true, false} {
		for _, e := range endpoints {
			if strings.HasPrefix(e.pattern, "GET") == reads && !slices.Contains(notAboutSharedFacts, e.pattern) {
				request, body := fill(e.pattern, e.body, "eve", "1")
				check(request+strings.ReplaceAll(e.query, "v1", first), body)
			}
		}
		check("DELETE "+doc+"/shares/other", "")
	}
	for _, path := range []string{"/redline?from=@contract", "/spend?format=csv", "/docx?at=" + first} {
		check("GET "+doc+path, "")
	}
	for _, path := range []string{"/v1/admin/backup", "/v1/admin/disk", doc + "/docx", doc + "/history/text?time=2100-01-01T00:00:00Z", "/v1/docs?fresh=true"} {
		far.want("GET "+path, "", http.StatusServiceUnavailable)
	}
}
