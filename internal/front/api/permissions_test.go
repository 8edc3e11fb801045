package api

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/web"
)

var tableFile = flag.String("permissions", "", "write the table of permissions to this file")

// A standing is one way in which a caller relates to the document "contract". Every caller is in a group of its own name.
type standing struct {
	title       string
	docs, reads []string
	share       auth.Role
	wall        []string
	byGroup     bool
	// What the role may then do: routes about this document that read, change or share it, those for its administrator, those about every document, and the one that shows the matter "contract".
	allows string
}

var (
	everything, elsewhere = []string{"*"}, []string{"contrac", "contract-*"}

	standings = []standing{
		{title: "scope `*`", docs: everything, allows: "read change share administer every matter"},
		{title: "in scope", docs: []string{"contr*"}, allows: "read change share administer matter"},
		{title: "out of scope", docs: elsewhere},
		{title: "in scope to read", docs: elsewhere, reads: []string{"contract"}, allows: "read"},
		{title: "shared to read", docs: elsewhere, share: auth.Reader, allows: "read"},
		{title: "group shared to edit", docs: elsewhere, share: auth.Editor, byGroup: true, allows: "read change"},
		{title: "`*`, shared, name walled", docs: everything, share: auth.Editor, wall: []string{"contract"}, allows: "matter"},
		{title: "`*`, shared, group walled", docs: everything, share: auth.Editor, wall: []string{"x", "con*"}, byGroup: true},
		{title: "`*`, walled from another", docs: everything, wall: elsewhere, allows: "read change share administer matter"},
	}
	roleLetters = map[auth.Role]string{auth.Reader: "r", auth.Editor: "e", auth.Agent: "a", auth.Administrator: "m", auth.Backup: "b"}
)

func (r *secureRig) standIn(name string, role auth.Role, s standing) (header string) {
	names, groups := []string{name}, []string(nil)
	if s.byGroup {
		names, groups = nil, names
	}
	if s.share != "" {
		r.node.access.Apply(access.Change{Rule: access.Rule{ID: name, Doc: "contract", Role: s.share, Names: names, Groups: groups}})
	}
	if s.wall != nil {
		r.node.access.Apply(access.Change{Rule: access.Rule{ID: name, Docs: s.wall, Names: names, Groups: groups}})
	}
	header, _ = r.issue(r.authority, auth.Grant{Name: name, Role: role, Docs: s.docs, Reads: s.reads, Groups: []string{name}}, time.Hour)
	return header
}

// kindOf goes by the path and by the roles in endpoints, not by the router's rights, which it is there to check.
func kindOf(pattern, may string) string {
	switch aboutDoc := strings.Contains(pattern, "{doc}"); {
	case namesEveryDoc(pattern):
		return "every"
	case pattern == "GET /v1/matters/{id}":
		return "matter"
	case aboutDoc && strings.Contains(pattern, "/shares/"):
		return "share"
	case aboutDoc && may == "m":
		return "administer"
	case aboutDoc && strings.Contains(may, "r"):
		return "read"
	case aboutDoc:
		return "change"
	case may == "m", may == "mb":
		return "every"
	}
	return ""
}

// The list of holds keeps to the caller's scope, as that of documents does.
func namesEveryDoc(pattern string) bool {
	return pattern == "PUT /v1/docs/{doc}/matter" || strings.HasPrefix(pattern, "GET /v1/pool/") && pattern != "GET /v1/pool/holds" && pattern != "GET /v1/pool/limit"
}

// TestEveryRouteAgainstEveryRoleScopeAndWall takes its rows from the router, so a new route cannot be left out.
func TestEveryRouteAgainstEveryRoleScopeAndWall(t *testing.T) {
	r := newSecureRig(t)
	table := permissionsPreface
	headers := map[string]string{}
	for i, s := range standings {
		table += " " + s.title + " |"
		for role, letter := range roleLetters {
			headers[fmt.Sprint(letter, i)] = r.standIn(fmt.Sprint(letter, i), role, s)
		}
	}
	table += "\n" + strings.Repeat("| --- ", 2+len(standings)) + "|\n"

	for _, route := range append(r.server.routes(), r.server.mounts()...) {
		e := endpoint{pattern: route.pattern, may: "*"}
		if i := slices.IndexFunc(endpoints, func(e endpoint) bool { return e.pattern == route.pattern }); i >= 0 {
			e = endpoints[i]
		} else if !slices.Contains(web.Patterns, route.pattern) {
			t.Errorf("%s is missing from endpoints", route.pattern)
		}
		if route.audit == "" {
			t.Errorf("%s does not say what the audit log calls it", route.pattern)
		}
		table += fmt.Sprintf("| `%s` | %s |", route.pattern, route.audit)
		for i, s := range standings {
			table += " "
			for _, role := range auth.AllRoles {
				name := fmt.Sprint(roleLetters[role], i)
				if r.isLetIn(e, role, s, name, headers[name]) {
					table += strings.ToUpper(roleLetters[role])
				}
			}
			table += " |"
		}
		table += "\n"
	}
	if *tableFile != "" && !t.Failed() {
		if err := os.WriteFile(*tableFile, []byte(table), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// isLetIn makes one request, and checks the answer against what the role and the standing should allow.
func (r *secureRig) isLetIn(e endpoint, role auth.Role, s standing, name, header string) bool {
	cost := "0"
	if role == auth.Agent {
		cost = "1"
	}
	request, body := fill(strings.TrimSuffix(e.pattern, "{$}"), e.body, name, cost)
	if slices.Contains(web.Patterns, e.pattern) {
		request = "HEAD" + strings.TrimPrefix(request, "GET")
		response := r.open(request, nil, header)
		return response.StatusCode != 401 && response.StatusCode != 403
	}
	a := r.do(request+e.queryOf(name), body, append(mcpHeaders, header)...)
	kind := kindOf(e.pattern, e.may)
	want := e.may == "*" || strings.Contains(e.may, roleLetters[role]) && strings.Contains(s.allows, kind)
	got := a.StatusCode != 401 && a.StatusCode != 403
	if got != want {
		r.Errorf("%s, %s, %s: status %d: %.200s", e.pattern, role, s.title, a.StatusCode, a.body)
	}
	isList := strings.HasPrefix(e.pattern, "GET /v1/")
	if got && isList && !strings.Contains(s.allows, "read") && kind != "matter" && strings.Contains(a.body, `"contract"`) {
		r.Errorf("%s, %s, %s: the answer names the document: %.200s", e.pattern, role, s.title, a.body)
	}
	if got && e.pattern == "POST /v1/edits" && strings.Contains(a.body, `"status":403`) == strings.Contains(s.allows, "change") {
		r.Errorf("%s, %s, %s: %.200s", e.pattern, role, s.title, a.body)
	}
	return got
}

const permissionsPreface = `# Who may do what

` + "`make permissions`" + ` writes this table. A test sends every route of the router a request from every role in every standing, and compares the answers with what they should be.
A cell lists the roles that were let in: **R**eader, **E**ditor, **A**gent, ad**M**inistrator and **B**ackup. The columns say how the caller stands towards the document in the path.
A route with no document in its path, such as a list, a batch or MCP, keeps to the documents that the caller may see.

| route | in the audit log |`

func TestSharesAreMadeRetriedAndEnded(t *testing.T) {
	r := newSecureRig(t)
	ann, bob := r.as("ann", auth.Editor, "con*"), r.as("bob", auth.Editor, "other")
	const share, terms = "PUT /v1/docs/contract/shares/s1", `{"name":"bob","role":"editor"}`
	r.wantAs(ann, "PUT /v1/docs/con-unmade/shares/s1", terms, 404)
	for _, bad := range []string{`{"name":"bob"}`, `{"role":"reader"}`, `{"name":"bob","role":"administrator"}`, `{"name":"a b","role":"reader"}`} {
		r.wantAs(ann, share, bad, 400)
	}
	r.wantAs(ann, share, terms, 204)
	r.wantAs(ann, share, terms, 204)
	r.wantAs(ann, share, `{"name":"eve","role":"editor"}`, 409)
	if a := r.wantAs(bob, "GET /v1/docs", "", 200); a.body != `{"docs":[{"name":"contract"}],"stale":false}` {
		t.Errorf("bob's list: %s", a.body)
	}
	if a := r.wantAs(bob, "GET /v1/docs/contract/shares", "", 200); strings.Count(a.body, `"by":"ann"`) != 1 {
		t.Errorf("the shares: %s", a.body)
	}
	r.wantAs(ann, "DELETE /v1/docs/contract/shares/s2", "", 404)
	r.wantAs(ann, "DELETE /v1/docs/contract/shares/s1", "", 204)
	r.wantAs(ann, "DELETE /v1/docs/contract/shares/s1", "", 204)
	r.wantAs(ann, share, terms, 409) // a copy that was delayed
	r.wantAs(bob, "GET /v1/docs/contract", "", 403)

	for i := range sharesPerName {
		r.node.access.Apply(access.Change{Rule: access.Rule{ID: fmt.Sprint(i), Doc: "other"}, By: "ann"})
	}
	r.wantAs(ann, "PUT /v1/docs/contract/shares/s3", terms, 403)
	r.wantAs(r.admin, "PUT /v1/docs/contract/shares/s3", terms, 204)
}

func TestWallEndsAWatchBeforeItsNextEvent(t *testing.T) {
	r := newSecureRig(t)
	stream := r.open("GET /v1/docs/contract/watch", nil, r.as("Ann", auth.Reader, "*"))
	r.wantAs(r.admin, "PUT /v1/admin/walls/w", `{"docs":["contract"],"names":["ANN"]}`, 200)
	r.wantAs(r.admin, edits, `{"id":"root:1","base":"v1","patches":[{"at":0,"insert":"PRIVILEGED"}]}`, 200)
	defer time.AfterFunc(20*time.Second, func() { stream.Body.Close() }).Stop()
	events, err := io.ReadAll(stream.Body)
	if err != nil || strings.Contains(string(events), "PRIVILEGED") {
		t.Errorf("the stream ended with %v, after %s", err, events)
	}
}
