package format2_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// The firm's clocks are set, so that a sample never ages.
var (
	monday    = time.Date(2026, 1, 5, 12, 0, 0, 0, time.UTC)
	tuesday   = monday.AddDate(0, 0, 1)
	wednesday = monday.AddDate(0, 0, 2)
)

const (
	foundingLimit = 1_000_000
	lastLimit     = 900_000
)

// facts is what a cluster told its clients before its disks were copied.
type facts struct {
	Signer      []byte            // the public key that checks the credentials
	Credentials map[string]string // by name
	Answers     map[string]string // by path: see firm.answer
	Retries     []retry
}

// retry is an edit that was acknowledged.
type retry struct {
	By, Doc string
	Edit    client.Edit
}

// firm is a secure cluster and its clients.
type firm struct {
	*testing.T
	*lab.Cluster
	facts
	ctx context.Context
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFirm(t *testing.T, binary string, nodes int, known facts) *firm {
	return newFirmOn(t, lab.Config{Binary: binary, Nodes: nodes, Delays: &lab.Delays{}}, known)
}

func newFirmOn(t *testing.T, config lab.Config, known facts) *firm {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	config.Secure, config.PoolLimit = true, foundingLimit
	f := &firm{t, labtest.New(t, config), known, ctx}
	for _, n := range f.Nodes {
		signer := filepath.Join(filepath.Dir(n.Data), "keys", n.Name, "signing.pub")
		if f.Signer == nil {
			f.Signer = must(os.ReadFile(signer))
		}
		must(0, os.WriteFile(signer, f.Signer, 0o644))
	}
	return f
}

// startOn starts every node, after stopping those that run.
func (f *firm) startOn(day time.Time) {
	f.Nodes.Kill()
	for _, n := range f.Nodes {
		n.ClockOffset = time.Until(day)
	}
	must(0, f.Nodes.Start())
	labtest.WaitReady(f, f.Nodes)
}

func (f *firm) issue(name string, role auth.Role) (id string) {
	grant := auth.Grant{Name: name, Role: role, Docs: []string{"*"}, Rate: 1 << 30, Connections: 1 << 30}
	token, id, err := f.Authority.Issue(grant, time.Now().AddDate(100, 0, 0))
	must(0, err)
	if f.Credentials == nil {
		f.Credentials = map[string]string{}
	}
	f.Credentials[name] = token
	return id
}

func (f *firm) as(name string, node int) *client.Client {
	c := must(client.New(client.Config{URLs: []string{f.Nodes[node%len(f.Nodes)].URL}, Credential: f.Credentials[name], CA: f.CA}))
	f.Cleanup(c.Close)
	return c
}

// run runs a command as the administrator, at one node.
func (f *firm) run(binary string, n *lab.Node, args ...string) {
	f.Helper()
	command := exec.CommandContext(f.ctx, binary, args...)
	command.Env = append(os.Environ(), "QUILLMESH_URL="+n.URL, "QUILLMESH_CREDENTIAL="+f.Credentials["admin"],
		"QUILLMESH_CA="+filepath.Join(filepath.Dir(n.Data), "keys", auth.CAFile))
	if out, err := command.CombinedOutput(); err != nil {
		f.Fatalf("%q: %v\n%s", args, err, out)
	}
}

func (f *firm) save(n *lab.Node, dir string) {
	f.run(n.Binary, n, "disk", "save", filepath.Join(dir, n.Name+".tar.zst"), "--timeout", "1h")
}

func (f *firm) restore(dir string) {
	for _, n := range f.Nodes {
		f.run(n.Binary, n, "disk", "restore", filepath.Join(dir, n.Name+".tar.zst"), n.Data)
	}
}

// reopenOn starts a cluster that has just been restored, and lets everyone in.
func (f *firm) reopenOn(day time.Time) {
	f.startOn(day)
	admin := f.as("admin", 0)
	if restores := must(admin.UnconfirmedRestores(f.ctx)); len(restores) > 0 { // An upgrade in place has none.
		must(0, admin.Reopen(f.ctx, restores))
	}
}

// get asks again while the answer is 503.
func (f *firm) get(n *lab.Node, name, path string) (status int, body []byte) {
	web := http.Client{Transport: &http.Transport{TLSClientConfig: f.TLS, DisableKeepAlives: true}}
	request := must(http.NewRequestWithContext(f.ctx, "GET", n.URL+path, nil))
	request.Header.Set("Authorization", "Bearer "+f.Credentials[name])
	for ; ; time.Sleep(20 * time.Millisecond) {
		response := must(web.Do(request))
		body = must(io.ReadAll(response.Body))
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			return response.StatusCode, body
		}
	}
}

// answer is what a GET gives, without what differs from site to site and from moment to moment. A long one is hashed.
func (f *firm) answer(n *lab.Node, path string) string {
	status, body := f.get(n, "admin", path)
	lines := strings.Split(string(body), "\n")
	slices.Sort(lines) // The ledger has no order.
	answer := strings.Join(lines, "")
	var fields map[string]any
	if json.Unmarshal(body, &fields) == nil {
		for _, passing := range []string{"site", "stale", "staleness_ms", "held"} {
			delete(fields, passing)
		}
		answer = string(must(json.Marshal(fields)))
	}
	if len(answer) > 600 {
		answer = fmt.Sprintf("%d bytes, %x", len(answer), sha256.Sum256([]byte(answer)))
	}
	return fmt.Sprint(status, " ", answer)
}

func (f *firm) eventually(what string, want any, get func() any) {
	f.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		got := get()
		if got == want {
			return
		} else if time.Now().After(deadline) {
			f.Fatalf("%s:\n got %v\nwant %v", what, got, want)
		}
	}
}

// edit is based on the newest text, and is kept for a retry unless it is long.
func (f *firm) edit(by string, node int, doc string, tokens int64, patch client.Patch) client.Ack {
	c := f.as(by, node)
	must(f.as("admin", node).Create(f.ctx, doc))
	base := must(c.Read(f.ctx, doc, client.ReadOptions{Fresh: true})).Version
	edit := client.Edit{ID: must(c.NextID(f.ctx)), Base: base, Tokens: tokens, Patches: []client.Patch{patch}}
	if len(patch.Insert) < 100 {
		f.Retries = append(f.Retries, retry{by, doc, edit})
	}
	return must(c.Edit(f.ctx, doc, edit))
}

// typeAway makes enough edits for the earliest IDs of the document to be archived.
func (f *firm) typeAway(doc string) {
	base := must(f.as("admin", 0).Read(f.ctx, doc, client.ReadOptions{Fresh: true})).Version
	var typists sync.WaitGroup
	for node := range 48 {
		c := f.as("clerk", node)
		typists.Go(func() {
			for i := range 120 {
				must(c.Edit(f.ctx, doc, client.Edit{Base: base, Tokens: int64(1 + i%3), Patches: []client.Patch{{Insert: "x"}}}))
			}
		})
	}
	typists.Wait()
}

var paste = strings.Repeat("Zoë 😀 shall pay. ", 20_000)

// untilCheckpoints is a pause after which version 0.1 has all its documents in checkpoints.
const untilCheckpoints = 100 * time.Second

// pauses come before the early and the late copies.
type pauses struct{ early, late time.Duration }

// work plays two days at the firm, and saves its disks in dir. The first site's are saved half way, so they lack what came later.
func (f *firm) work(dir string, pause pauses) {
	f.issue("admin", auth.Administrator)
	f.issue("alice", auth.Editor)
	f.issue("clerk", auth.Agent)
	f.issue("bot", auth.Agent)
	rogue := f.issue("rogue", auth.Agent)

	f.startOn(monday)
	f.edit("alice", 0, "contract", 0, client.Patch{Insert: "The Buyer shall pay the price."})
	draft := f.edit("bot", 1, "contract", 40_000, client.Patch{At: 10, Delete: 5, Insert: "must promptly"}).Version
	must(0, f.as("alice", 2).NameVersion(f.ctx, "contract", "draft", draft))
	must(0, f.as("admin", 0).SetLimit(f.ctx, 1_200_000))
	must(0, f.as("admin", 1).Revoke(f.ctx, client.Revocation{ID: rogue}))

	f.startOn(tuesday)
	f.edit("clerk", 2, "minutes", 150_000, client.Patch{Insert: "Minutes. "}) // more than a shard's share, so tokens move
	f.typeAway("minutes")
	f.edit("alice", 1, "annex", 0, client.Patch{Insert: paste})
	must(f.as("clerk", 0).Reserve(f.ctx, "contract", 5000, 10*time.Minute))
	time.Sleep(pause.early)
	for _, n := range f.Site(lab.Varnholm) {
		f.save(n, dir)
	}

	f.edit("clerk", 1, "minutes", 200_000, client.Patch{Insert: "More. "})
	f.edit("bot", 2, "late", 70_000, client.Patch{Insert: "A late document."})
	f.edit("alice", 2, "annex", 0, client.Patch{At: 3, Delete: 2, Insert: paste}) // recorded as a stub
	final := f.edit("alice", 0, "contract", 0, client.Patch{At: 4, Delete: 5, Insert: "Purchaser"}).Version
	must(0, f.as("alice", 1).NameVersion(f.ctx, "contract", "final", final))
	must(0, f.as("admin", 2).SetLimit(f.ctx, lastLimit))
	must(0, f.as("admin", 0).Revoke(f.ctx, client.Revocation{Name: "bot"}))

	paths := []string{
		"/v1/docs/contract/versions", "/v1/docs/contract/versions/draft", "/v1/docs/contract/versions/final",
		"/v1/docs/contract?at=" + draft, "/v1/admin/revocations",
	}
	for _, doc := range []string{"contract", "minutes", "annex", "late"} {
		paths = append(paths, "/v1/docs/"+doc+"?fresh=true", "/v1/docs/"+doc+"/passages?fresh=true")
	}
	for _, day := range []string{"2026-01-05T00:00:00Z", "2026-01-06T00:00:00Z"} {
		paths = append(paths, "/v1/pool?day="+day, "/v1/pool/charges?day="+day)
	}
	f.eventually("today's spending", int64(spentOnTuesday), func() any { return must(f.as("admin", 0).Pool(f.ctx, "")).Spent })
	f.eventually("the limit", int64(lastLimit), func() any { return must(f.as("admin", 0).Pool(f.ctx, "")).Limit })
	f.Answers = map[string]string{}
	for _, path := range paths {
		f.Answers[path] = f.answer(f.Nodes[0], path)
		if !strings.HasPrefix(f.Answers[path], "200 ") {
			f.Fatalf("%s gives %s", path, f.Answers[path])
		}
	}
	time.Sleep(pause.late)
	for _, n := range f.Except(f.Site(lab.Varnholm)) {
		f.save(n, dir)
	}
}

const spentOnTuesday = 150_000 + 48*240 + 200_000 + 70_000

// audit checks a cluster that has just been restored against the facts.
func (f *firm) audit() {
	f.reopenOn(tuesday.Add(time.Hour))
	for i, n := range f.Nodes {
		for _, revoked := range []string{"bot", "rogue"} {
			if status, body := f.get(n, revoked, "/v1/docs/contract"); status != http.StatusUnauthorized {
				f.Errorf("%s answers the revoked %s with %d %s", n, revoked, status, body)
			}
		}
		for _, r := range f.Retries {
			if r.By != "bot" {
				f.checkRetry(f.as(r.By, i), r)
			}
		}
	}
	f.checkAnswers(f.Nodes)
	f.checkPool()

	// The converted documents can be edited, and can refill a site.
	f.edit("alice", 0, "annex", 0, client.Patch{At: 1, Delete: 1, Insert: "afterwards"})
	must(0, f.Site(lab.Northmoor).Wipe())
	must(0, f.Site(lab.Northmoor).Start())
	labtest.WaitReady(f, f.Nodes)
	f.eventually("the refill", true, func() any { return f.status(f.Nodes[2]).Backfilled })
	for path := range f.Answers {
		f.Answers[path] = f.answer(f.Nodes[0], path)
	}
	f.checkAnswers(f.Site(lab.Northmoor))

	f.startOn(wednesday)
	f.spendExactly(lastLimit)
	for _, n := range f.Nodes {
		if said := n.LogTail(1000); strings.Contains(said, "damaged") { // and was refilled by a site that could read its own
			f.Errorf("%s could not read its disk:\n%s", n, said)
		}
	}
}

func (f *firm) checkAnswers(nodes lab.Group) {
	for _, n := range nodes {
		for path, want := range f.Answers {
			f.eventually(n.Name+" "+path, want, func() any { return f.answer(n, path) })
		}
	}
}

func (f *firm) checkRetry(c *client.Client, r retry) {
	if ack, err := c.Edit(f.ctx, r.Doc, r.Edit); err != nil || !ack.Duplicate {
		f.Errorf("a retry of %s gets %+v, %v", r.Edit.ID, ack, err)
	}
	r.Edit.Patches = []client.Patch{{Insert: "other"}}
	if _, err := c.Edit(f.ctx, r.Doc, r.Edit); client.Code(err) != client.IDReused {
		f.Errorf("another edit under the ID %s gets %v", r.Edit.ID, err)
	}
}

type status struct {
	Backfilled bool
	Shards     []struct{ Quota int64 }
}

func (f *firm) status(n *lab.Node) (s status) {
	_, body := f.get(n, "admin", "/v1/status")
	must(0, json.Unmarshal(body, &s))
	return s
}

// quota adds up what every account may spend without asking another.
func (f *firm) quota() (tokens int64) {
	for _, n := range f.Nodes[:len(lab.Sites)] {
		for _, shard := range f.status(n).Shards {
			tokens += max(shard.Quota, 0)
		}
	}
	return tokens
}

// checkPool finds every token of the day once: spent, or in an account. The hold has expired by now.
func (f *firm) checkPool() {
	const left = lastLimit - spentOnTuesday
	f.eventually("the tokens held", int64(0), func() any { return must(f.as("admin", 0).Pool(f.ctx, "")).Held })
	f.eventually("the accounts' quota", int64(left), func() any { return f.quota() })
	f.spendExactly(left)
}

func (f *firm) spendExactly(tokens int64) {
	version := f.edit("clerk", 1, "late", tokens, client.Patch{Insert: "All. "}).Version
	for node := range f.Nodes {
		_, err := f.as("clerk", node).Edit(f.ctx, "late", client.Edit{Base: version, Tokens: 1, Patches: []client.Patch{{Insert: "One more. "}}})
		if client.Code(err) != client.NoHeadroom {
			f.Errorf("a token beyond the limit gets %v at %s", err, f.Nodes[node])
		}
	}
	f.eventually("the accounts' quota", int64(0), func() any { return f.quota() })
}
