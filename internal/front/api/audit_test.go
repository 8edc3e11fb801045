package api

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/node/audit"
)

// fakeAudit keeps every record, with no bounds.
type fakeAudit struct {
	mu    sync.Mutex
	lines []audit.Line
}

func (n *fakeNode) Audit() AuditLog { return &n.audit }

func (l *fakeAudit) Add(r audit.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines = append(l.lines, audit.Line{Record: r, Next: strconv.Itoa(len(l.lines) + 1)})
}

func (l *fakeAudit) Lines(after string, _ int) ([]audit.Line, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	from, _ := strconv.Atoi(after)
	return slices.Clone(l.lines[from:]), nil
}

func (*fakeAudit) Flush(context.Context)                                       {}
func (*fakeAudit) AwaitCaughtUp(context.Context) error                         { return nil }
func (*fakeAudit) Credentials(string, int) ([]audit.Credential, string, error) { return nil, "", nil }

func TestWhatTheAuditLogIsTold(t *testing.T) {
	r := newSecureRig(t)
	ann := r.as("ann", auth.Editor, "contract", "missing")
	r.wantAs(ann, "GET /v1/docs/contract/search?q=terminate", "", 200)
	r.wantAs(ann, "GET /v1/docs/missing", "", 404)
	r.wantAs(ann, "GET /v1/docs/missing/watch", "", 404)
	r.wantAs(ann, edits, withField(`"id":"ann:1"`), 200)
	r.wantAs(ann, "GET /v1/docs/payroll", "", 403)
	r.wantAs(ann, "POST /v1/edits", `{"edits":[{"doc":"bonus","id":"ann:2","base":"v1","patches":[{"at":0}]}]}`, 200)
	r.wantAs(bearer+"forged", "GET /v1/pool", "", 401)
	r.wantAs("Origin: https://evil.example", "GET /v1/pool", "", 403)
	r.wantAs(r.admin, "PUT /v1/pool/limit", `{"limit":5000}`, 200)
	r.wantAs(r.admin, "PUT /v1/pool/limit", `{}`, 400)
	r.wantAs(r.admin, "GET /v1/admin/backup", "", 200)
	r.wantAs(r.admin, "POST /v1/admin/revocations", `{"name":"ann"}`, 200)
	r.wantAs(ann, "GET /v1/me", "", 401)

	var got []string
	lines, _ := r.node.audit.Lines("", 0)
	for _, l := range lines {
		got = append(got, strings.Join(strings.Fields(l.Who+" "+l.Action+" "+l.Doc+" "+l.Detail), " "))
	}
	want := []string{
		"ann first_use",
		"ann open contract",
		"ann refused payroll forbidden: GET /v1/docs/{doc}",
		"ann refused bonus forbidden: POST /v1/edits",
		"(anonymous) refused unauthenticated: GET /v1/pool",
		"(anonymous) refused forbidden: a page of another origin",
		"root first_use",
		"root set_limit 5000",
		"root backup",
		"root revoke ann",
		"ann refused unauthenticated: GET /v1/me",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	if a := r.wantAs(r.admin, "GET /v1/admin/audit?who=ann&action=refused&limit=2", "", 200); strings.Count(a.body, `"refused"`) != 2 || strings.Count(a.body, "\n") != 1 {
		t.Errorf("two of ann's refusals: %s", a.body)
	}
}

func TestEveryActOfAnAdministratorIsAudited(t *testing.T) {
	s := newServer(t.Context(), newFakeNode(), Options{})
	for _, route := range s.routes() {
		acts := slices.Equal(route.needs.roles, administrators) && !strings.HasPrefix(route.pattern, "GET ")
		if acts && route.audit == unaudited {
			t.Errorf("%s is not audited", route.pattern)
		}
	}
}
