package api

import (
	"context"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/audit"
	"quillmesh.dev/quillmesh/internal/problem"
)

// fakeAudit keeps every record, with no bounds.
type fakeAudit struct {
	mu    sync.Mutex
	lines []audit.Line
	fault error         // of its disk
	delay time.Duration // of a read's record

	offered []string // the actions of the records that other nodes were asked to save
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

func (l *fakeAudit) Save(r audit.Record, _ time.Duration) error {
	l.Add(r)
	return l.fault
}

func (l *fakeAudit) SaveAnywhere(r audit.Record, patience time.Duration) error {
	time.Sleep(l.delay)
	l.mu.Lock()
	l.offered = append(l.offered, r.Action)
	l.mu.Unlock()
	return l.Save(r, patience)
}

func (*fakeAudit) MayLack() bool                                               { return false }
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
		acts := slices.Equal(route.needs.Roles, administrators) && !strings.HasPrefix(route.pattern, "GET ")
		if acts && route.audit == unaudited {
			t.Errorf("%s is not audited", route.pattern)
		}
	}
}

func TestReleasingAnothersHoldIsAudited(t *testing.T) {
	r := newSecureRig(t)
	const release = "DELETE /v1/docs/contract/reservations/bot:1"
	r.wantAs(r.as("bot", auth.Agent, "contract"), release, "", 204)
	r.wantAs(r.admin, release, "", 204)
	lines, _ := r.node.audit.Lines("", 0)
	lines = slices.DeleteFunc(lines, func(l audit.Line) bool { return l.Action != "release_hold" })
	if len(lines) != 1 || lines[0].Who != "root" || lines[0].Doc != "contract" || lines[0].Detail != `of "bot"` {
		t.Errorf("the log has %+v", lines)
	}
}

// erasingNode lets a test look at the moment at which an erasure begins.
type erasingNode struct {
	*fakeNode
	erase func() error
}

func (n erasingNode) Erase(context.Context, string) error { return n.erase() }

func TestActIsRecordedBeforeItIsDoneAndItsRefusalAfter(t *testing.T) {
	fake := newFakeNode()
	want := func(when string, want ...string) {
		var got []string
		lines, _ := fake.audit.Lines("", 0)
		for _, l := range lines {
			got = append(got, strings.Join(strings.Fields(l.Action+" "+l.Doc+" "+l.Detail), " "))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s, the log has %q", when, got)
		}
	}
	n := erasingNode{fake, func() error {
		want("before", "erase evidence")
		return problem.New(problem.LegalHold, "lift it")
	}}
	serveDirectly(newServer(t.Context(), n, Options{}), "", "DELETE /v1/docs/evidence", nil)
	want("after", "erase evidence", "outcome evidence erase: refused with legal_hold")
}

func TestARefusalForTooManyHoldsIsRecordedLikeAnyOther403(t *testing.T) {
	fake := newFakeNode()
	n := erasingNode{fake, func() error { return problem.New(problem.HoldLimit, "too many") }}
	serveDirectly(newServer(t.Context(), n, Options{}), "", "DELETE /v1/docs/evidence", nil)
	lines, _ := fake.audit.Lines("", 0)
	if !slices.ContainsFunc(lines, func(l audit.Line) bool { return l.Action == audit.Refused }) {
		t.Errorf("the log has %+v", lines)
	}
}

func TestActThatCannotBeRecordedIsNotDoneUnlessItShutsSomeoneOut(t *testing.T) {
	fake := newFakeNode()
	fake.audit.fault = problem.New(problem.Overloaded, "the disk hangs")
	s := newServer(t.Context(), erasingNode{fake, func() error {
		t.Error("the document was erased with no record")
		return nil
	}}, Options{})
	serveDirectly(s, "", "DELETE /v1/docs/evidence", nil)
	serveDirectly(s, "", "POST /v1/admin/revocations", strings.NewReader(`{"name":"mallory"}`))
	if len(fake.Policy().Revocations()) != 1 {
		t.Error("a node whose disk hangs takes no revocation")
	}
}

// An act that was recorded only with its answer would be missing if the node died, or the client left, in between.
func TestAnActThatGoesOnWithoutItsDiskIsRecordedAtOtherNodes(t *testing.T) {
	r := newSecureRig(t)
	r.node.audit.fault = problem.New(problem.Overloaded, "the disk is full")
	r.wantAs(r.admin, "POST /v1/admin/revocations", `{"name":"mallory"}`, 200)
	r.wantAs(r.admin, "PUT /v1/admin/walls/w", `{"docs":["contract"],"names":["ann"]}`, 200)
	if offered := r.node.audit.offered; !slices.Contains(offered, "revoke") || !slices.Contains(offered, "raise_wall") {
		t.Errorf("other nodes were asked to save only %q", offered)
	}
}

func TestNoActIsDoneBeforeItsRecordIsOnDisk(t *testing.T) {
	r := newSecureRig(t)
	r.wantAs(r.admin, "PUT /v1/admin/walls/contract", `{"docs":["contract"],"names":["nobody"]}`, 200)
	r.node.audit.fault = problem.New(problem.Overloaded, "the disk hangs")
	essential := []action{"retire", "override", "drain"}
	for _, route := range r.server.routes() {
		method, _, _ := strings.Cut(route.pattern, " ")
		if route.audit == unaudited || !route.needs.changes(method) || slices.Contains(essential, route.audit) {
			continue
		}
		e := endpoints[slices.IndexFunc(endpoints, func(e endpoint) bool { return e.pattern == route.pattern })]
		request, body := fill(e.pattern, e.body, "root", "0")
		if got := serveDirectly(r.server, r.admin, request+e.queryOf("root"), strings.NewReader(body)); !strings.Contains(got.Body.String(), "the disk hangs") {
			t.Errorf("%s went on without its record: %d %s", route.pattern, got.Code, got.Body)
		}
	}
}

func TestNodeWhoseDiskFailsCanBeDrainedAndRepaired(t *testing.T) {
	fake := newFakeNode()
	fake.audit.fault = problem.New(problem.Overloaded, "the disk hangs")
	s := newServer(t.Context(), fake, Options{})
	for command, body := range map[string]string{"drain": `{"drain":true}`, "retire": `{"site":"northmoor"}`, "override": `{"site":"northmoor"}`} {
		if got := serveDirectly(s, "", "POST /v1/admin/"+command, strings.NewReader(body)); got.Code != 204 {
			t.Errorf("%s: %d %s", command, got.Code, got.Body)
		}
	}
}

func TestReadOutlivesAKillInTheAuditLog(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n := f.Nodes[0]
	f.write(n, "acme", secret)
	reader := "mallory"
	labtest.Stage(t, "the disk is quick enough for a read to wait for its record", func() bool {
		time.Sleep(200 * time.Millisecond) // No write of earlier records is to come, which would take this one along.
		reader += "x"                      // Each name's first opening has a record of its own.
		began := time.Now()
		f.definitely(n, f.as(reader, auth.Reader, "*"), "GET /v1/docs/acme", "", 200)
		return time.Since(began) < essentialWait
	})
	f.must(n.Restart())
	if f.definitely(n, f.admin, "GET /v1/admin/audit?action=open&who="+reader, "", 200).body == "" {
		t.Error("mallory read the document just before the kill, and the audit log has no opening")
	}
}

func TestActsOutliveAKillInTheAuditLog(t *testing.T) {
	t.Parallel()
	killAndAsk := func(f *firm, query string) (log string) {
		f.must(f.Nodes[0].Restart())
		labtest.WaitReady(f.T, f.Nodes)
		time.Sleep(2 * time.Second)
		for _, n := range f.Nodes[:2] {
			log += f.definitely(n, f.admin, "GET /v1/admin/audit?"+query, "", 200).body
		}
		return log
	}
	t.Run("erase", func(t *testing.T) {
		f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
		f.definitely(f.Nodes[1], f.admin, "GET /v1/docs/evidence?after="+f.write(f.Nodes[0], "evidence", "The parties agree."), "", 200)
		go f.once(f.Nodes[0], f.admin, "DELETE /v1/docs/evidence", "")
		f.eventually("erased", func() bool { return f.once(f.Nodes[1], f.admin, "GET /v1/docs/evidence", "").StatusCode == 404 })
		time.Sleep(600 * time.Millisecond)
		if log := killAndAsk(f, "doc=evidence"); !strings.Contains(log, `"erase"`) {
			t.Errorf("the document was erased 600 ms before the kill, but the audit log has only:\n%s", log)
		}
	})
	t.Run("open", func(t *testing.T) {
		f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
		f.write(f.Nodes[0], "contract", strings.Repeat("The seller shall not be liable.\n", 100_000))
		transport := f.stingyTransport()
		transport.HTTP2.MaxReceiveBufferPerStream = 64 << 10
		response, err := transport.RoundTrip(f.get(f.Nodes[0], f.as("mallory", auth.Reader, "*"), "/v1/docs/contract"))
		f.must(err)
		read, _ := io.CopyN(io.Discard, response.Body, 3_000_000)
		time.Sleep(10 * time.Second)
		if killAndAsk(f, "who=mallory&action=open") == "" {
			t.Errorf("mallory read %d bytes of the contract 10 s before the kill, and the audit log has no opening", read)
		}
	})
}

func TestReplaceThatFindsNothingIsRecordedAsAnOpening(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n := f.Nodes[0]
	guess := `{"id":"mallory:1","base":"` + f.write(n, "acme", secret) + `","old":"5 million","new":""}`
	f.definitely(n, f.as("mallory", auth.Editor, "*"), "POST /v1/docs/acme/replace", guess, 422)
	f.eventually("recorded", func() bool {
		return f.definitely(n, f.admin, "GET /v1/admin/audit?who=mallory&action=open", "", 200).body != ""
	})
}

// Promise 6 has the site serve the read, and it can reach no second disk.
func TestUnfixableAuditLogLosesAReadAtACutOffSiteWithItsDisk(t *testing.T) {
	t.Parallel()
	known.Limit(t, "known-38", "has no opening")
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	f.definitely(far, f.admin, "GET /v1/docs/acme?after="+f.write(near, "acme", secret), "", 200)
	f.Isolate(f.Site(lab.Northmoor), lab.Reset)
	f.definitely(far, f.as("mallory", auth.Reader, "*"), "GET /v1/docs/acme", "", 200)
	far.Kill()
	f.must(far.Wipe())
	f.must(far.Start())
	f.Heal()
	labtest.WaitReady(t, f.Nodes)
	if f.definitely(near, f.admin, "GET /v1/admin/audit?who=mallory&action=open", "", 200).body == "" {
		t.Error("mallory read the document, and the audit log has no opening")
	}
}
