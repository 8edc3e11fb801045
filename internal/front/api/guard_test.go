package api

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

type secureRig struct {
	*rig
	authority *auth.Authority
	admin     string
}

func newSecureRig(t *testing.T) *secureRig {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	r := &secureRig{rig: newRig(t, Options{Verifier: authority.Verifier()}), authority: authority}
	r.admin = r.as("root", auth.Administrator, "*")
	r.eventually("ready", func() bool { return r.do("GET /readyz", "").StatusCode == 200 })
	return r
}

const bearer = "Authorization: Bearer "

func (r *secureRig) issue(by *auth.Authority, g auth.Grant, life time.Duration) (header, id string) {
	token, id, err := by.Issue(g, time.Now().Add(life))
	if err != nil {
		r.Fatal(err)
	}
	return bearer + token, id
}

func (r *secureRig) as(name string, role auth.Role, docs ...string) string {
	header, _ := r.issue(r.authority, auth.Grant{Name: name, Role: role, Docs: docs}, time.Hour)
	return header
}

func (r *secureRig) wantAs(header, request, body string, status int) answer {
	r.Helper()
	a := r.do(request, body, header)
	if a.StatusCode != status {
		r.Errorf("%s %s: status %d, want %d: %.200s", request, body, a.StatusCode, status, a.body)
	}
	return a
}

type endpoint struct{ pattern, query, body, may string }

func (e endpoint) queryOf(name string) string { return strings.ReplaceAll(e.query, "$ID", name) }

// preconditionOf gives the header without which a request is refused, if there is one.
func (r *rig) preconditionOf(request, credential string) string {
	if path, deletes := strings.CutPrefix(request, "DELETE "); deletes && strings.HasSuffix(path, "/legal-hold") {
		return "If-Match: " + r.do("GET "+path, "", credential).Header.Get("ETag")
	}
	return ""
}

// needsProvider is true of the routes that succeed only with an identity provider. They are tested in a browser.
func needsProvider(pattern string) bool { return strings.HasPrefix(pattern, "POST /v1/sign-in") }

// endpoints says, apart from the routes' own table, who may do what: readers, editors, agents and
// administrators (the manager's m), or "*" for anyone. In a body, $ID and $COST suit the caller.
var endpoints = []endpoint{
	{"GET /v1/docs", "", "", "ream"},
	{"GET /v1/events", "", "", "ream"},
	{"GET /v1/search", "?q=zzwords", "", "ream"},
	{"GET /v1/docs/{doc}/seen", "?author=$ID", "", "ream"},
	{"PUT /v1/docs/{doc}/seen", "?author=$ID", `{"version":"v1"}`, "ream"},
	{"PUT /v1/docs/{doc}", "", "", "em"},
	{"GET /v1/docs/{doc}", "", "", "ream"},
	{"POST /v1/docs/{doc}/edits", "", `{"id":"$ID:1","base":"v1","tokens":$COST,"patches":[{"at":0}]}`, "eam"},
	{"POST /v1/edits", "", `{"edits":[{"doc":"contract","id":"$ID:4","base":"v1","tokens":$COST,"patches":[{"at":0}]},{"doc":"contract","id":"","base":"","patches":[]}]}`, "eam"},
	{"GET /v1/docs/{doc}/watch", "", "", "ream"},
	{"POST /v1/docs/{doc}/catch-up", "", `{"since":"v1"}`, "ream"},
	{"POST /v1/docs/{doc}/cursors", "", `{"id":"$ID","anchor":0,"head":0}`, "ream"},
	{"GET /v1/docs/{doc}/passages", "", "", "ream"},
	{"GET /v1/docs/{doc}/owner", "", "", "ream"},
	{"GET /v1/docs/{doc}/outline", "", "", "ream"},
	{"GET /v1/docs/{doc}/clause", "?around=0", "", "ream"},
	{"GET /v1/docs/{doc}/search", "?q=buyer", "", "ream"},
	{"POST /v1/docs/{doc}/replace", "", `{"id":"$ID:2","base":"v1","tokens":$COST,"old":"Sale","new":"Lease"}`, "eam"},
	{"POST /v1/docs/{doc}/reservations", "", `{"id":"$ID:3","tokens":9}`, "am"},
	{"DELETE /v1/docs/{doc}/reservations/{reservation}", "", "", "am"},
	{"GET /v1/docs/{doc}/suggestions", "", "", "ream"},
	{"POST /v1/docs/{doc}/suggestions/{id}/accept", "", "", "em"},
	{"POST /v1/docs/{doc}/suggestions/{id}/reject", "", `{"reason":"No."}`, "em"},
	{"GET /v1/docs/{doc}/conflicts", "", "", "ream"},
	{"POST /v1/docs/{doc}/conflicts/{id}/settle", "", `{"id":"$ID:6","base":"v1","text":"30"}`, "em"},
	{"GET /v1/docs/{doc}/title", "", "", "ream"},
	{"PUT /v1/docs/{doc}/title", "", `{"title":"Lease"}`, "em"},
	{"GET /v1/docs/{doc}/comments", "", "", "ream"},
	{"POST /v1/docs/{doc}/comments", "", `{"id":"$ID:5","base":"v1","from":0,"to":1,"text":"Why?"}`, "eam"},
	{"PATCH /v1/docs/{doc}/comments/{id}", "", `{"text":"Why not?"}`, "eam"},
	{"DELETE /v1/docs/{doc}/comments/{id}", "", "", "eam"},
	{"POST /v1/docs/{doc}/comments/{id}/resolve", "", "", "eam"},
	{"POST /v1/docs/{doc}/comments/{id}/reopen", "", "", "eam"},
	{"GET /v1/docs/{doc}/history", "", "", "ream"},
	{"GET /v1/docs/{doc}/history/text", "?version=v1", "", "ream"},
	{"POST /v1/docs/{doc}/restore", "", `{"id":"$ID:7","base":"v1","version":"v1"}`, "em"},
	{"POST /v1/docs/{doc}/revert", "", `{"id":"$ID:8","author":"bot","since":"2027-01-05T10:00:00Z"}`, "em"},
	{"PUT /v1/docs/{doc}/docx", "", "", "em"},
	{"GET /v1/docs/{doc}/docx", "", "", "ream"},
	{"GET /v1/docs/{doc}/turns", "", "", "ream"},
	{"POST /v1/docs/{doc}/turns", "", `{"id":"$ID:9"}`, "em"},
	{"GET /v1/docs/{doc}/printout", "", "", "ream"},
	{"GET /v1/docs/{doc}/turns/{id}/docx", "", "", "ream"},
	{"POST /v1/docs/{doc}/turns/{id}/reply", "?id=$ID:r", "", "em"},
	{"GET /v1/docs/{doc}/next-turn", "", "", "ream"},
	{"GET /v1/docs/{doc}/next-turn/docx", "", "", "ream"},
	{"POST /v1/docs/{doc}/which-turn", "", "", "em"},
	{"POST /v1/docs/{doc}/suggestions/{id}/counter", "", `{"id":"$ID:10","base":"v1","text":""}`, "em"},
	{"GET /v1/docs/{doc}/structure", "", "", "ream"},
	{"POST /v1/docs/{doc}/structure", "", `{"id":"$ID:6","base":"v1","tokens":$COST,"operations":[{"op":"update_references"}]}`, "eam"},
	{"GET /v1/docs/{doc}/slice", "", "", "ream"},
	{"GET /v1/docs/{doc}/to-check", "", "", "ream"},
	{"GET /v1/docs/{doc}/styles", "", "", "ream"},
	{"PUT /v1/docs/{doc}/versions/{name}", "", `{"version":"v1"}`, "em"},
	{"GET /v1/docs/{doc}/versions", "", "", "ream"},
	{"GET /v1/docs/{doc}/versions/{name}", "", "", "ream"},
	{"GET /v1/docs/{doc}/redline", "?from=v1", "", "ream"},
	{"DELETE /v1/docs/{doc}", "", "", "m"},
	{"DELETE /v1/docs/{doc}/versions/{name}", "", "", "m"},
	{"GET /v1/docs/{doc}/legal-hold", "", "", "m"},
	{"PUT /v1/docs/{doc}/legal-hold", "", `{"held":true}`, "m"},
	{"DELETE /v1/docs/{doc}/legal-hold", "", "", "m"},
	{"POST /v1/docs/{doc}/openai/v1/chat/completions", "", `{"model":"m","messages":[]}`, "am"},
	{"POST /v1/docs/{doc}/anthropic/v1/messages", "", `{"model":"m","messages":[]}`, "am"},
	{"POST /v1/docs/{doc}/openai/v1/responses", "", `{"model":"m","input":"a"}`, "am"},
	{"POST /v1/docs/{doc}/openai/v1/responses/input_tokens", "", `{"model":"m","input":"a"}`, "am"},
	{"POST /v1/docs/{doc}/anthropic/v1/messages/count_tokens", "", `{"model":"m","messages":[]}`, "am"},
	{"GET /v1/docs/{doc}/budget", "", "", "ream"},
	{"PUT /v1/docs/{doc}/budget", "", `{"limit":5000}`, "m"},
	{"GET /v1/docs/{doc}/spend", "", "", "ream"},
	{"GET /v1/pool/spend", "", "", "ream"},
	{"GET /v1/pool", "", "", "ream"},
	{"GET /v1/pool/charges", "", "", "ream"},
	{"GET /v1/pool/overruns", "", "", "ream"},
	{"GET /v1/pool/holds", "", "", "ream"},
	{"GET /v1/pool/usage", "", "", "ream"},
	{"GET /v1/pool/limit", "", "", "ream"},
	{"PUT /v1/pool/limit", "", `{"limit":5000}`, "m"},
	{"GET /v1/pool/caps", "", "", "ream"},
	{"GET /v1/pool/caps/{id}", "", "", "ream"},
	{"PUT /v1/pool/caps/{id}", "", `{"limit":5000}`, "m"},
	{"GET /v1/pool/prices", "", "", "ream"},
	{"GET /v1/pool/prices/{model}", "", "", "ream"},
	{"PUT /v1/pool/prices/{model}", "", `{"prices":[]}`, "m"},
	{"GET /v1/matters", "", "", "ream"},
	{"GET /v1/matters/{id}", "", "", "ream"},
	{"PUT /v1/matters/{id}", "", `{"title":"Sale"}`, "m"},
	{"GET /v1/docs/{doc}/matter", "", "", "ream"},
	{"PUT /v1/docs/{doc}/matter", "", `{"matter":"sale"}`, "m"},
	{"GET /v1/docs/{doc}/shares", "", "", "ream"},
	{"PUT /v1/docs/{doc}/shares/{id}", "", `{"name":"nobody","role":"reader"}`, "em"},
	{"DELETE /v1/docs/{doc}/shares/{id}", "", "", "em"},
	{"GET /v1/admin/walls", "", "", "m"},
	{"PUT /v1/admin/walls/{id}", "", `{"docs":["contract"],"names":["nobody"]}`, "m"},
	{"DELETE /v1/admin/walls/{id}", "", "", "m"},
	{"GET /v1/sign-in", "", "", "*"},
	{"POST /v1/sign-in", "", "", "*"},
	{"POST /v1/sign-in/finish", "", "", "*"},
	{"POST /v1/sign-out", "", "", "ream"},
	{"GET /v1/me", "", "", "ream"},
	{"GET /v1/nodes", "", "", "ream"},
	{"GET /v1/cluster", "", "", "ream"},
	{"GET /v1/status", "", "", "ream"},
	{"POST /v1/admin/retire", "", `{"site":"west"}`, "m"},
	{"POST /v1/admin/override", "", `{"site":"west"}`, "m"},
	{"GET /v1/admin/retention", "", "", "m"},
	{"PUT /v1/admin/retention", "", `{"seconds":86400}`, "m"},
	{"POST /v1/admin/reopen", "", `{"restores":["R"]}`, "m"},
	{"POST /v1/admin/format", "", `{"format":12}`, "m"},
	{"POST /v1/admin/drain", "", `{"drain":true}`, "m"},
	{"GET /v1/admin/backup", "", "", "mb"},
	{"POST /v1/admin/restore/{doc}/edits", "", `{"id":"$ID:40","base":"v1","author":"alice","patches":[{"at":0}]}`, "m"},
	{"PUT /v1/admin/restore/{doc}/versions/{name}/text", "?author=alice", "", "m"},
	{"GET /v1/admin/disk", "", "", "mb"},
	{"POST /v1/admin/revocations", "", `{"name":"nobody"}`, "m"},
	{"GET /v1/admin/revocations", "", "", "m"},
	{"GET /v1/admin/credentials", "", "", "m"},
	{"GET /v1/admin/audit", "?limit=1", "", "m"},
	{"POST /mcp", "", `{"jsonrpc":"2.0","id":1,"method":"tools/list"}`, "ream"},
	{"GET /debug/pprof/", "heap", "", "m"},
	{"GET /debug/pprof/profile", "?seconds=1", "", "m"},
	{"GET /debug/pprof/trace", "?seconds=0.01", "", "m"},
	{"GET /healthz", "", "", "*"},
	{"GET /readyz", "", "", "*"},
	{"GET /metrics", "", "", "*"},
	{"GET /openapi.json", "", "", "*"},
}

var mcpHeaders = []string{"Content-Type: application/json", "Accept: application/json, text/event-stream"}

func fill(pattern, body, name, cost string) (request, filled string) {
	pattern = strings.Replace(pattern, "/conflicts/{id}", "/conflicts/0123456789abcdef", 1)
	pattern = strings.Replace(pattern, "/caps/{id}", "/caps/agent:nobody", 1)
	pattern = strings.Replace(pattern, "/{name}/text", "/restored/text", 1) // The other name is taken.
	return pathParameter.ReplaceAllString(pattern, "contract"), strings.NewReplacer("$ID", name, "$COST", cost).Replace(body)
}

func TestEveryEndpointAgainstEveryCredential(t *testing.T) {
	t.Parallel()
	r := newSecureRig(t)
	everything := auth.Grant{Name: "root", Role: auth.Administrator, Docs: []string{"*"}}
	stranger, _ := auth.NewAuthority()
	expired, _ := r.issue(r.authority, everything, -time.Second)
	foreign, _ := r.issue(stranger, everything, time.Hour)
	revoked, id := r.issue(r.authority, everything, time.Hour)
	dismissed := r.as("gone", auth.Administrator, "*")
	r.wantAs(revoked, "GET /v1/me", "", 200)
	r.wantAs(r.admin, "POST /v1/admin/revocations", `{"id":"`+id+`"}`, 200)
	r.wantAs(r.admin, "POST /v1/admin/revocations", `{"name":"gone"}`, 200)
	admin, reader := strings.Split(r.admin, "."), strings.Split(r.as("root", auth.Reader, "*"), ".")
	invalid := map[string]string{
		"missing": "", "expired": expired, "revoked by ID": revoked, "revoked by name": dismissed, "another cluster's": foreign,
		"garbage":        bearer + "garbage",
		"promoted":       strings.Join([]string{reader[0], admin[1], reader[2]}, "."),
		"unsigned":       bearer + base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + admin[1] + ".",
		"another scheme": strings.Replace(r.admin, "Bearer", "Basic", 1),
	}
	roles := map[string]auth.Role{"r": auth.Reader, "e": auth.Editor, "a": auth.Agent, "m": auth.Administrator}

	for _, e := range endpoints {
		if needsProvider(e.pattern) {
			continue
		}
		try := func(who, header, name, cost string, refusal int) {
			request, body := fill(e.pattern, e.body, name, cost)
			a := r.do(request+e.queryOf(name), body, append(mcpHeaders, header, r.preconditionOf(request, r.admin))...)
			if e.may == "*" {
				refusal = 0
			}
			if refusal == 0 && a.StatusCode >= 300 || refusal != 0 && a.StatusCode != refusal {
				t.Errorf("%s, %s: status %d, want %d (0 for success): %.200s", e.pattern, who, a.StatusCode, refusal, a.body)
			}
		}
		for who, header := range invalid {
			try(who, header, "root", "0", 401)
		}
		for letter, role := range roles {
			cost, refusal := map[bool]string{true: "1", false: "0"}[role == auth.Agent], 403
			if strings.Contains(e.may, letter) {
				refusal = 0
			}
			try(string(role), r.as(letter, role, "*"), letter, cost, refusal)
			if strings.Contains(e.pattern, "{doc}") && !namesEveryDoc(e.pattern) {
				try(string(role)+" of this document", r.as(letter, role, "contract"), letter, cost, refusal)
			}
			if strings.Contains(e.pattern, "{doc}") || e.may == "m" || namesEveryDoc(e.pattern) {
				try(string(role)+" of other documents", r.as(letter, role, "contrac", "contract-*"), letter, cost, 403)
			}
		}
	}
}

func TestNobodyActsAsAnother(t *testing.T) {
	r := newSecureRig(t)
	ann, bot, rival := r.as("ann", auth.Editor, "*"), r.as("bot", auth.Agent, "*"), r.as("bo", auth.Agent, "*")
	for header, fields := range map[string][]string{
		ann:     {`"id":"bot:1"`, `"id":"anne:1"`, `"id":"ann"`, `"id":"ann:1","author":"bot"`, `"id":"ann:1","tokens":1`},
		bot:     {`"id":"bot:1"`, `"id":"bot:1","tokens":0`},
		rival:   {`"id":"bot:1","tokens":1`},
		r.admin: {`"id":"ann:1"`},
	} {
		for _, field := range fields {
			r.wantAs(header, edits, withField(field), 403)
			r.wantAs(header, "POST /v1/docs/contract/replace", withField(field+`,"old":"Sale","new":""`), 403)
		}
	}
	r.wantAs(ann, "POST /v1/docs/contract/cursors", `{"id":"bot/tab"}`, 403)
	r.wantAs(rival, "POST /v1/docs/contract/reservations", `{"id":"bot:1","tokens":5}`, 403)
	r.wantAs(bot, "POST /v1/docs/contract/reservations", `{"id":"bot:1","tokens":5}`, 200)
	r.wantAs(rival, fmt.Sprintf("DELETE /v1/docs/contract/reservations/%x", "bot:1"), "", 403)

	r.wantAs(ann, edits, withField(`"id":"ann/tab:1"`), 200)
	if a := r.wantAs(ann, "GET /v1/docs/contract/passages", "", 200); !strings.Contains(a.body, `"author":"ann"}`) {
		t.Errorf("passages: %s", a.body)
	}
	if a := r.wantAs(ann, "PUT /v1/docs/contract/versions/x", `{"version":"v1","author":"bot"}`, 200); !strings.Contains(a.body, `"author":"ann"`) {
		t.Errorf("named version: %s", a.body)
	}
}

func TestMCPToolsHaveOnlyTheirCallersRights(t *testing.T) {
	r := newSecureRig(t)
	const call = `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"replace","arguments":` +
		`{"doc":"contract","base":"v1","old":"Sale","new":"Lease","tokens":%d}}}`
	for _, c := range []struct {
		header string
		tokens int
		want   string
	}{
		{r.as("eve", auth.Reader, "*"), 5, "forbidden: "},
		{r.as("bot", auth.Agent, "other"), 5, "forbidden: "},
		{r.as("bot", auth.Agent, "*"), 0, "forbidden: "},
		{r.as("bot", auth.Agent, "*"), 5, `"duplicate":false`},
		{r.as("bot", auth.Agent, "*"), 5, `"duplicate":true`},
	} {
		if a := r.do("POST /mcp", fmt.Sprintf(call, c.tokens), append(mcpHeaders, c.header)...); !strings.Contains(a.body, c.want) {
			t.Errorf("got %s, want %s", a.body, c.want)
		}
	}
}

func TestListShowsOnlyTheScope(t *testing.T) {
	r := newSecureRig(t)
	for _, doc := range []string{"a", "a1", "b", "b1", "b2", "d", "d1"} {
		r.put(doc, "x")
	}
	scoped := r.as("ann", auth.Reader, "d", "b1", "b*", "a1")
	for query, want := range map[string]string{
		"?limit=3":          `{"docs":[{"name":"a1"},{"name":"b"},{"name":"b1"}],"next":"b1","stale":false}`,
		"?limit=2&after=b1": `{"docs":[{"name":"b2"},{"name":"d"}],"stale":false}`,
	} {
		if a := r.wantAs(scoped, "GET /v1/docs"+query, "", 200); a.body != want {
			t.Errorf("%s: got %s, want %s", query, a.body, want)
		}
	}
}

func TestStreamsAreBoundedAndEndWithTheirCredential(t *testing.T) {
	r := newSecureRig(t)
	header, _ := r.issue(r.authority, auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"*"}, Connections: 1}, time.Hour)
	inURL := "?access_token=" + strings.TrimPrefix(header, bearer)
	r.wantAs("", "GET /v1/docs/contract"+inURL, "", 401)
	stream := r.open("GET /v1/docs/contract/watch"+inURL, nil)
	if a := r.wantAs(header, "GET /v1/pool", "", 503); stream.StatusCode != 200 || a.code != "overloaded" {
		t.Fatalf("the stream got %d, and a second request %s", stream.StatusCode, a.code)
	}

	// As if at another node: this one must find out by itself.
	other := newServer(t.Context(), r.node, Options{})
	other.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", "/v1/admin/revocations", strings.NewReader(`{"name":"ann"}`)))
	defer time.AfterFunc(20*time.Second, func() { stream.Body.Close() }).Stop()
	if _, err := io.Copy(io.Discard, stream.Body); err != nil {
		t.Errorf("the stream did not end: %v", err)
	}
	r.wantAs(header, "GET /v1/pool", "", 401)
}

func TestRateIsBounded(t *testing.T) {
	r := newSecureRig(t)
	header, _ := r.issue(r.authority, auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"*"}, Rate: 1}, time.Hour)
	r.wantAs(header, "GET /v1/pool", "", 200)
	r.eventually("a refusal", func() bool { return r.do("GET /v1/pool", "", header).code == "overloaded" })
	r.wantAs(r.admin, "GET /v1/pool", "", 200)
}

func TestRestartedNodeHonoursNoCredentialBeforeItHasTheRevocations(t *testing.T) {
	r := newSecureRig(t)
	gone := r.as("gone", auth.Reader, "*")
	r.wantAs(r.admin, "POST /v1/admin/revocations", `{"name":"gone"}`, 200)

	r.node.with(func() { r.node.fault = problem.New(problem.Recovering, "wait") })
	restarted := httptest.NewServer(newServer(t.Context(), r.node, Options{Verifier: r.authority.Verifier()}))
	defer restarted.Close()
	r.url = restarted.URL
	r.wantAs("", "GET /readyz", "", 503)
	r.wantAs(gone, "GET /v1/pool", "", 503)
	r.wantAs(r.admin, "POST /v1/admin/override", `{"site":"west"}`, 204)
	var old string
	synctest.Test(t, func(*testing.T) { // where it is the year 2000
		old, _ = r.issue(r.authority, auth.Grant{Name: "old", Role: auth.Administrator, Docs: []string{"*"}}, 200*365*24*time.Hour)
	})
	r.wantAs(old, "POST /v1/admin/override", `{"site":"west"}`, 403)
	r.wantAs(old, "POST /v1/admin/retire", `{"site":"west"}`, 403)
	r.wantAs(old, "GET /v1/status", "", 200)

	r.node.with(func() { r.node.fault = nil })
	r.eventually("ready", func() bool { return r.do("GET /readyz", "").StatusCode == 200 })
	r.wantAs(gone, "GET /v1/pool", "", 401)
	r.wantAs(old, "POST /v1/admin/override", `{"site":"west"}`, 204)
}

func TestUnreadAnswersCountAgainstTheirCredential(t *testing.T) {
	r := newSecureRig(t)
	r.put("large", strings.Repeat("x", 32<<20)) // more than sockets hold
	idler, _ := r.issue(r.authority, auth.Grant{Name: "idler", Role: auth.Reader, Docs: []string{"*"}, Connections: 8}, time.Hour)
	unread := r.open("GET /v1/docs/large", nil, idler)
	r.wantAs(idler, "GET /v1/docs/large", "", 503)
	r.wantAs(idler, "GET /v1/docs/large?to=1000", "", 200)
	r.wantAs(r.admin, "GET /v1/docs/large?to=1000000", "", 200)
	unread.Body.Close()
	r.eventually("served again", func() bool { return r.do("GET /v1/docs/large?to=1000000", "", idler).StatusCode == 200 })
}

func TestARevocationFromBeforeTheUpgradeFreesNoHoldOfVersion01(t *testing.T) {
	r := newSecureRig(t)
	holder := tokens.Holder{Name: "bot", IssuedMS: time.Now().Add(-time.Minute).UnixMilli()}
	list := r.list()
	holds := admin.RevokedHolds{Verifier: r.server.Verifier, Policy: list}
	list.Revoke(t.Context(), auth.Revocation{Name: "bot", At: time.Now()}) // An imported one has no caller.
	if holds.IsRevoked(holder) {
		t.Error("a revocation from before the upgrade frees the hold")
	}
	r.do("POST /v1/admin/revocations", `{"name": "bot"}`, r.admin)
	if !holds.IsRevoked(holder) {
		t.Error("a revocation since the upgrade leaves the hold")
	}
}
