package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// firm is a secure cluster of real processes.
type firm struct {
	*secureRig
	*lab.Cluster
	client *http.Client
}

func startFirm(t *testing.T, config lab.Config) *firm {
	config.Secure = true
	c := labtest.Start(t, config)
	f := &firm{secureRig: &secureRig{rig: &rig{T: t}, authority: c.Authority}, Cluster: c}
	f.client = &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS.Clone(), ForceAttemptHTTP2: true}}
	f.admin = f.as("root", auth.Administrator, "*")
	return f
}

// send gives status 0 if there was no answer.
func (f *firm) send(ctx context.Context, n *lab.Node, who, request string, body io.Reader) answer {
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(ctx, method, n.URL+path, body)
	if err != nil {
		panic(err)
	}
	req.Header.Set("Authorization", strings.TrimPrefix(who, "Authorization: "))
	response, err := f.client.Do(req)
	if err != nil {
		return answer{Response: &http.Response{}, body: err.Error()}
	}
	defer response.Body.Close()
	bytes, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{Response: &http.Response{}, body: err.Error()}
	}
	return answer{Response: response, body: string(bytes)}
}

func (f *firm) once(n *lab.Node, who, request, body string) answer {
	return f.send(f.Context(), n, who, request, strings.NewReader(body))
}

// definitely sends a request again for as long as its outcome is unknown, and wants a status.
func (f *firm) definitely(n *lab.Node, who, request, body string, status int) (a answer) {
	f.Helper()
	f.eventually("an answer to "+request, func() bool {
		a = f.once(n, who, request, body)
		return a.StatusCode != 0 && a.StatusCode < 500
	})
	if a.StatusCode != status {
		f.Fatalf("%s at %s: status %d, want %d: %.300s", request, n, a.StatusCode, status, a.body)
	}
	return a
}

// nameInShard finds a document's name, as anyone may whose scope is a prefix.
func nameInShard(shard mesh.Shard) string {
	for i := 0; ; i++ {
		if doc := fmt.Sprint("matter-", i); mesh.ShardOf(doc) == shard {
			return doc
		}
	}
}

// stall has mallory cut a document into 1,200,000 pieces, and then delete them all over and over, on 240
// requests at each node, until ctx ends. Each edit is 100 bytes, and has every site walk all the pieces.
func (f *firm) stall(ctx context.Context, mallory, doc string) (wait func()) {
	const pieces = 600_000
	path := "/v1/docs/" + doc
	edit := func(n int, base, patches string) string {
		return fmt.Sprintf(`{"id":"mallory:%d","base":%q,"patches":[%s]}`, n, base, patches)
	}
	base := f.definitely(f.Nodes[0], mallory, "PUT "+path, "", 201).version()
	base = f.definitely(f.Nodes[0], mallory, "POST "+path+"/edits", edit(1, base, `{"at":0,"insert":"`+strings.Repeat("a", pieces)+`"}`), 200).version()
	inserts := make([]string, pieces)
	for i := range inserts {
		inserts[i] = fmt.Sprintf(`{"at":%d,"insert":"b"}`, i)
	}
	base = f.definitely(f.Nodes[0], mallory, "POST "+path+"/edits", edit(2, base, strings.Join(inserts, ",")), 200).version()
	for _, n := range f.Nodes {
		f.definitely(n, mallory, "GET "+path+"?to=1&after="+base, "", 200)
	}
	var attackers sync.WaitGroup
	for i := range 240 * len(f.Nodes) {
		attackers.Go(func() {
			for n := (i + 1) * 1_000_000; ctx.Err() == nil; n++ {
				body := edit(n, base, fmt.Sprintf(`{"at":0,"delete":%d}`, 2*pieces))
				if f.send(ctx, f.Nodes[i%len(f.Nodes)], mallory, "POST "+path+"/edits", strings.NewReader(body)).StatusCode != 200 {
					time.Sleep(200 * time.Millisecond)
				}
			}
		})
	}
	return attackers.Wait
}

// In 0.1 the revocations were a document in the shard of the empty name.
func TestClientThatStallsAShardCanBeRevoked(t *testing.T) {
	f := startFirm(t, lab.Config{})
	mallory, ann := f.as("mallory", auth.Editor, "matter-*"), f.as("ann", auth.Editor, "*")
	elsewhere := "/v1/docs/" + nameInShard(mesh.ShardOf("")^1)
	base := f.definitely(f.Nodes[0], ann, "PUT "+elsewhere, "", 201).version()
	attack, endAttack := context.WithCancel(t.Context())
	defer endAttack()
	waitForAttackers := f.stall(attack, mallory, nameInShard(mesh.ShardOf("")))
	time.Sleep(4 * time.Second)

	start := time.Now()
	if a := f.once(f.Nodes[2], f.admin, "POST /v1/admin/revocations", `{"name":"mallory"}`); a.StatusCode != 200 {
		t.Errorf("the revocation: status %d: %s", a.StatusCode, a.body)
	}
	for _, n := range f.Nodes {
		if a := f.once(n, mallory, "GET /v1/me", ""); a.StatusCode != 401 {
			t.Errorf("%s answers %d to a credential whose revocation was acknowledged", n, a.StatusCode)
		}
	}
	t.Logf("revoked, and tried at every node, in %v", time.Since(start))
	endAttack()
	waitForAttackers()

	f.Nodes.Kill()
	start = time.Now()
	if err := f.Nodes.Start(); err != nil {
		t.Fatal(err)
	}
	for i, n := range f.Nodes {
		f.definitely(n, mallory, "GET /v1/me", "", 401)
		f.definitely(n, ann, "POST "+elsewhere+"/edits", fmt.Sprintf(`{"id":"ann:%d","base":%q,"patches":[{"at":0,"insert":"x"}]}`, i, base), 200)
	}
	t.Logf("after a restart, every node had acknowledged an edit in another shard in %v", time.Since(start))
}

func TestRevocationOutlivesDisksAndSites(t *testing.T) {
	t.Parallel()
	f := startFirm(t, lab.Config{Delays: &lab.Delays{}})
	a, b, away := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	mallory := f.as("mallory", auth.Reader, "*")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	away.Kill()
	f.definitely(a, f.admin, "POST /v1/admin/revocations", `{"name":"mallory"}`, 200)

	// The only running nodes are one that missed the revocation and one that has lost it.
	lab.Group{a, b}.Kill()
	check(b.Wipe())
	check(lab.Group{b, away}.Start())
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; time.Sleep(10 * time.Millisecond) {
		for _, n := range []*lab.Node{b, away} {
			if f.once(n, mallory, "GET /v1/me", "").StatusCode == 200 {
				t.Fatalf("%s serves a revoked credential", n)
			}
		}
	}
	check(a.Start())
	for _, n := range f.Nodes {
		f.definitely(n, mallory, "GET /v1/me", "", 401)
	}
	labtest.WaitReady(t, f.Nodes)

	// Once a site is retired, a node starts without it.
	away.Kill()
	f.eventually("retired", func() bool {
		return f.once(a, f.admin, "POST /v1/admin/retire", fmt.Sprintf(`{"site":%q}`, away.Site)).StatusCode == 204
	})
	check(a.Restart())
	f.definitely(a, f.admin, "GET /v1/me", "", 200)
	f.definitely(a, mallory, "GET /v1/me", "", 401)
}

func TestMistypedRevocationDoesNotPassForASuccess(t *testing.T) {
	r := newSecureRig(t)
	reax := r.as("reax", auth.Reader, "*")
	r.wantAs(reax, "GET /v1/me", "", 200)
	const revoke = "POST /v1/admin/revocations"
	r.wantAs(r.admin, revoke, `{"id":"nonsense"}`, 400)
	r.wantAs(r.admin, revoke, `{"name":"reax "}`, 400)
	if a := r.wantAs(r.admin, revoke, `{"name":"raex"}`, 200); !strings.Contains(a.body, `"seen":false`) {
		t.Errorf("a name that nobody has: %s", a.body)
	}
	r.wantAs(reax, "GET /v1/me", "", 200)
	if a := r.wantAs(r.admin, revoke, `{"name":"REAX"}`, 200); !strings.Contains(a.body, `"seen":true`) {
		t.Errorf("a name in the wrong case: %s", a.body)
	}
	r.wantAs(reax, "GET /v1/me", "", 401)
}

func TestRevocationsWorkAfterAnOverride(t *testing.T) {
	t.Parallel()
	f := startFirm(t, lab.Config{Delays: &lab.Delays{}})
	survivor, lost := f.Nodes[0], f.Nodes[1:]
	before, after := f.as("mallory", auth.Reader, "*"), f.as("trudy", auth.Reader, "*")
	f.definitely(survivor, f.admin, "POST /v1/admin/revocations", `{"name":"mallory"}`, 200)
	if err := errors.Join(lost.Wipe(), lost.Start()); err != nil {
		t.Fatal(err)
	}
	f.eventually("overridden", func() bool {
		f.once(survivor, f.admin, "POST /v1/admin/override", fmt.Sprintf(`{"site":%q}`, lost[0].Site))
		return lost[0].Ready(t.Context()) && lost[1].Ready(t.Context())
	})
	f.definitely(lost[0], f.admin, "POST /v1/admin/revocations", `{"name":"trudy"}`, 200)
	for _, n := range f.Nodes {
		f.definitely(n, before, "GET /v1/me", "", 401)
		f.eventually("trudy is refused", func() bool { return f.once(n, after, "GET /v1/me", "").StatusCode == 401 })
	}
}
