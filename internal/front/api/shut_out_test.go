package api

import (
	"bufio"
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/standin"
)

const secret = "Our client will settle for 4 million."

// startPlainFirm has clients that speak HTTP/1.1, so that their edits take the express lane.
func startPlainFirm(t *testing.T, config lab.Config) *firm {
	f := startFirm(t, config)
	f.client = &http.Client{Transport: &http.Transport{TLSClientConfig: f.TLS.Clone(), MaxIdleConnsPerHost: 300}, Timeout: time.Minute}
	t.Cleanup(f.client.CloseIdleConnections)
	for _, n := range f.Nodes {
		f.definitely(n, f.admin, "GET /v1/me", "", 200)
	}
	return f
}

func (f *firm) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

var editCount atomic.Int64

func editBy(name, base string, at, deleted int, inserted string) string {
	return fmt.Sprintf(`{"id":"%s:%d","base":%q,"patches":[{"at":%d,"delete":%d,"insert":%q}]}`, name, editCount.Add(1), base, at, deleted, inserted)
}

// insert is by the administrator, and returns the version.
func (f *firm) insert(n *lab.Node, doc, base string, at int, text string) string {
	f.Helper()
	return f.definitely(n, f.admin, "POST /v1/docs/"+doc+"/edits", editBy("root", base, at, 0, text), 200).version()
}

// write makes a document with a text, and returns its version.
func (f *firm) write(n *lab.Node, doc, text string) string {
	f.Helper()
	var created answer
	f.eventually("created", func() bool { // A retry gets 200, not 201.
		created = f.once(n, f.admin, "PUT /v1/docs/"+doc, "")
		return created.StatusCode/100 == 2
	})
	return f.insert(n, doc, created.version(), 0, text)
}

func (f *firm) freshText(n *lab.Node, doc string) string {
	f.Helper()
	var read readAnswer
	f.must(json.Unmarshal([]byte(f.definitely(n, f.admin, "GET /v1/docs/"+doc+"?fresh=true", "", 200).body), &read))
	return read.Text
}

func (f *firm) raiseWall(n *lab.Node, doc, name string) {
	f.Helper()
	f.definitely(n, f.admin, "PUT /v1/admin/walls/"+doc, fmt.Sprintf(`{"docs":[%q],"names":[%q]}`, doc, name), 200)
}

func (f *firm) revoke(n *lab.Node, name string) {
	f.Helper()
	f.definitely(n, f.admin, "POST /v1/admin/revocations", fmt.Sprintf(`{"name":%q}`, name), 200)
}

// get makes a request that the caller sends itself.
func (f *firm) get(n *lab.Node, who, path string) *http.Request {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, n.URL+path, nil)
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", strings.TrimPrefix(who, "Authorization: "))
	return request
}

// watchFor says, at any later time, whether a watch has delivered the secret.
func (f *firm) watchFor(n *lab.Node, who, path string) *atomic.Bool {
	watch, err := f.client.Do(f.get(n, who, path))
	f.must(err)
	var delivered atomic.Bool
	go func() {
		defer watch.Body.Close()
		for lines := bufio.NewScanner(watch.Body); lines.Scan(); {
			if strings.Contains(lines.Text(), secret) {
				delivered.Store(true)
			}
		}
	}()
	return &delivered
}

// staggered runs so many copies of some work, each a while after the last.
func staggered(copies int, gap time.Duration, work func()) {
	var all sync.WaitGroup
	for range copies {
		all.Go(work)
		time.Sleep(gap)
	}
	all.Wait()
}

func TestHealedSiteHasTheWallBeforeTheNewText(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Standard})
	near, far := f.Nodes[0], f.Nodes[2]
	for round := range 5 {
		doc, name := fmt.Sprint("acme-", round), fmt.Sprint("mallory", round)
		mallory := f.as(name, auth.Editor, "*")
		version := f.write(near, doc, "The parties agree. ")
		f.definitely(far, mallory, "GET /v1/docs/"+doc+"?after="+version, "", 200)
		watched := f.watchFor(far, mallory, "/v1/docs/"+doc+"/watch")

		f.Isolate(f.Site(lab.Northmoor), lab.Silent)
		time.Sleep(time.Second)
		f.raiseWall(near, doc, name)
		f.insert(near, doc, version, 0, secret)
		time.Sleep(2*time.Second + time.Duration(round)*100*time.Millisecond)
		f.Heal()

		for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			a := f.once(far, mallory, "GET /v1/docs/"+doc, "")
			if strings.Contains(a.body, secret) {
				t.Fatalf("round %d: someone behind a wall read words that were written after it was confirmed", round)
			} else if a.StatusCode == 403 {
				break
			}
		}
		f.insert(far, doc, version, 0, ".")
		time.Sleep(time.Second)
		if watched.Load() {
			t.Errorf("round %d: the open watch of someone behind a wall delivered words that were written after it was confirmed", round)
		}
	}
}

func TestHealedSiteHasTheWallBeforeTheNewCursors(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Standard})
	near, far := f.Nodes[0], f.Nodes[2]
	for round := range 3 {
		doc, name := fmt.Sprint("acme-", round), fmt.Sprint("mallory", round)
		mallory, version := f.as(name, auth.Reader, "*"), f.write(near, doc, "The parties agree. ")
		f.definitely(far, mallory, "GET /v1/docs/"+doc+"?after="+version, "", 200)
		watched := f.watchFor(far, mallory, "/v1/docs/"+doc+"/watch?cursors=true")

		f.Isolate(f.Site(lab.Northmoor), lab.Reset)
		f.raiseWall(near, doc, name)
		f.Heal()
		f.eventually("refused", func() bool {
			f.definitely(near, f.admin, "POST /v1/docs/"+doc+"/cursors", fmt.Sprintf(`{"id":"root:%s","version":%q,"anchor":0,"head":3}`, secret, version), 204)
			return f.once(far, mallory, "GET /v1/docs/"+doc, "").StatusCode == 403
		})
		if watched.Load() {
			t.Errorf("round %d: someone behind a wall was shown a cursor from after it was confirmed", round)
		}
	}
}

func TestHealedSiteTakesNoEditOfARevokedCredential(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Standard})
	near, far := f.Nodes[0], f.Nodes[2]
	for round := range 5 {
		const text = "The parties agree."
		doc, name := fmt.Sprint("acme-", round), fmt.Sprint("mallory", round)
		mallory := f.as(name, auth.Editor, "*")
		version := f.write(near, doc, text)
		f.definitely(far, mallory, "GET /v1/docs/"+doc+"?after="+version, "", 200)

		f.Isolate(f.Site(lab.Northmoor), lab.Silent)
		time.Sleep(time.Second)
		f.revoke(near, name)
		time.Sleep(2*time.Second + time.Duration(round)*100*time.Millisecond)
		f.Heal()

		staggered(50, 30*time.Millisecond, func() {
			if f.once(far, mallory, "POST /v1/docs/"+doc+"/edits", editBy(name, version, 0, len(text), "")).StatusCode == 200 {
				t.Errorf("round %d: an edit of a revoked credential was acknowledged", round)
			}
		})
		f.insert(far, doc, version, 0, ".")
		if got := f.freshText(near, doc); got != "."+text {
			t.Errorf("round %d: the document reads %q", round, got)
		}
		time.Sleep(time.Second)
	}
}

func TestSiteThatWasJustCutOffLogsNoEditAfterARevocation(t *testing.T) {
	t.Parallel()
	const text = "The parties agree."
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	mallory, version := f.as("mallory", auth.Editor, "*"), f.write(near, "acme", text)
	f.definitely(far, mallory, "GET /v1/docs/acme?after="+version, "", 200)
	f.Isolate(f.Site(lab.Northmoor), lab.Silent)
	f.revoke(near, "mallory")
	time.AfterFunc(100*time.Millisecond, f.Heal)
	f.once(far, mallory, "POST /v1/docs/acme/edits", editBy("mallory", version, 0, len(text), ""))
	f.insert(far, "acme", version, 0, ".")
	if got := f.freshText(near, "acme"); got != "."+text {
		t.Errorf("the document reads %q", got)
	}
}

func TestCutOffSiteTakesRightsAwayAndGivesNone(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	leaver, walled, friend := f.as("leaver", auth.Administrator, "*"), f.as("walled", auth.Reader, "*"), f.as("friend", auth.Reader, "nothing")
	other := f.as("other", auth.Reader, "*")
	f.definitely(far, other, "GET /v1/docs/acme?after="+f.write(near, "acme", secret), "", 200)
	f.raiseWall(far, "acme", "walled")

	f.Isolate(f.Site(lab.Northmoor), lab.Silent)
	f.revoke(near, "leaver")
	time.Sleep(2 * time.Second)
	f.once(far, leaver, "DELETE /v1/admin/walls/acme", "")
	f.once(far, leaver, "PUT /v1/docs/acme/shares/s", `{"name":"friend","role":"reader"}`)
	f.definitely(far, other, "GET /v1/docs/acme", "", 200)
	f.once(far, f.admin, "POST /v1/admin/revocations", `{"name":"other"}`)
	f.definitely(far, other, "GET /v1/docs/acme", "", 401)

	f.Heal()
	f.eventually("the lists have met", func() bool { return f.once(near, other, "GET /v1/me", "").StatusCode == 401 })
	for _, n := range f.Nodes {
		f.definitely(n, walled, "GET /v1/docs/acme", "", 403)
		f.definitely(n, friend, "GET /v1/docs/acme", "", 403)
	}
}

// hold sends a request's headers, and keeps its body open with white space. Each 256 KB of that buys four more seconds.
func (f *firm) hold(n *lab.Node, who, request string) (finish func(body string) answer) {
	rest, answered := make(chan string), make(chan answer, 1)
	body, feed := io.Pipe()
	go func() { answered <- f.send(f.Context(), n, who, request, body) }()
	go func() {
		defer feed.Close()
		for {
			feed.Write(bytes.Repeat([]byte(" "), 300<<10))
			select {
			case last := <-rest:
				io.WriteString(feed, last)
				return
			case <-time.After(2 * time.Second):
			case <-f.Context().Done():
				return
			}
		}
	}()
	return func(last string) answer {
		rest <- last
		return <-answered
	}
}

func TestRequestBegunEarlierEndsWithItsRight(t *testing.T) {
	t.Parallel()
	for name, bar := range map[string]func(*firm){
		"revocation": func(f *firm) { f.revoke(f.Nodes[0], "mallory") },
		"wall":       func(f *firm) { f.raiseWall(f.Nodes[0], "acme", "mallory") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const opening = "The parties agree. "
			f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
			n, mallory := f.Nodes[0], f.as("mallory", auth.Editor, "*")
			seen := f.write(n, "acme", opening)
			finishRead, finishEdit := f.hold(n, mallory, "POST /v1/docs/acme/catch-up"), f.hold(n, mallory, "POST /v1/docs/acme/edits")
			time.Sleep(time.Second)

			bar(f)
			time.Sleep(10 * time.Second)
			f.insert(n, "acme", seen, len(opening), secret)
			if read := finishRead(fmt.Sprintf(`{"since":%q}`, seen)); strings.Contains(read.body, secret) {
				t.Errorf("mallory read words that were written after it: %s", read.body)
			}
			written := finishEdit(editBy("mallory", seen, 0, len(opening), "gone"))
			if text := f.freshText(f.Nodes[1], "acme"); text != opening+secret {
				t.Errorf("mallory's edit got %d, and the document reads %q", written.StatusCode, text)
			}
		})
	}
}

// An edit that names a model call waits in its replica for the call's end. One of the two nodes passes it to the other.
func TestEditThatWaitsInItsReplicaEndsWithItsRight(t *testing.T) {
	t.Parallel()
	const words, gap = 20, 100 * time.Millisecond
	provider, err := standin.Start(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer provider.Close()
	f := startPlainFirm(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}, Flags: provider.Flags(), Env: provider.Env()})
	site, bot := f.Site(f.Nodes[0].Site), f.as("bot", auth.Agent, "*")
	base := f.write(site[0], "acme", secret)
	var (
		began time.Time
		call  *http.Response
	)
	f.eventually("the model is called", func() bool {
		request := f.get(site[0], bot, "/v1/docs/acme/openai/v1/chat/completions")
		request.Method, began = http.MethodPost, time.Now()
		request.Body = io.NopCloser(strings.NewReader(fmt.Sprintf(`{"model":"m","max_tokens":100,"stream":true,"messages":[{"role":"user","content":%q}]}`, standin.Paced(words, gap))))
		call, err = f.client.Do(request)
		return err == nil && (call.StatusCode == 200 || call.Body.Close() != nil)
	})
	defer call.Body.Close()
	var editing sync.WaitGroup
	for i, n := range site {
		edit := fmt.Sprintf(`{"id":"bot:%d","base":%q,"reservation":%q,"patches":[{"at":0,"insert":"x"}]}`, i, base, call.Header.Get("Quillmesh-Reservation"))
		editing.Go(func() { f.once(n, bot, "POST /v1/docs/acme/edits", edit) })
	}
	time.Sleep(3 * gap)
	f.raiseWall(site[0], "acme", "bot")
	inTime := time.Since(began) < (words-2)*gap
	editing.Wait()
	if text := f.freshText(site[0], "acme"); inTime && text != secret {
		t.Errorf("the document reads %q", text)
	}
}

func TestWallConfirmedBesideARetiredSiteOutlivesADisk(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	a, b, retired := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	walled, leaver := f.as("walled", auth.Editor, "*"), f.as("leaver", auth.Editor, "*")
	base := f.write(a, "acme", secret)
	time.Sleep(2 * time.Second)
	retired.Kill()
	f.eventually("retired", func() bool {
		return strings.Count(f.once(a, f.admin, "GET /v1/status", "").body, `"retired":"northmoor"`) >= 64
	})
	time.Sleep(time.Second)

	// The retired site is back for a moment, while the partner is cut off.
	f.Isolate(lab.Group{b}, lab.Silent)
	f.must(retired.Start())
	time.Sleep(2 * time.Second)
	hasWall := f.once(a, f.admin, "PUT /v1/admin/walls/acme", `{"docs":["acme*"],"names":["walled"]}`).StatusCode == 200
	hasRevoked := f.once(a, f.admin, "POST /v1/admin/revocations", `{"name":"leaver"}`).StatusCode == 200
	lab.Group{retired, a}.Kill()
	f.must(a.Wipe())
	f.must(a.Start())
	f.Heal()
	labtest.WaitReady(t, lab.Group{a})
	time.Sleep(3 * time.Second)

	for _, n := range []*lab.Node{a, b} {
		if hasWall && f.once(n, walled, "GET /v1/docs/acme?fresh=true", "").StatusCode == 200 {
			t.Errorf("the wall was confirmed, but %s shows the matter to someone behind it", n)
		}
		if hasRevoked && f.once(n, leaver, "POST /v1/docs/acme/edits", editBy("leaver", base, 0, 3, "")).StatusCode == 200 {
			t.Errorf("the revocation was confirmed, but %s acknowledges that credential's edit", n)
		}
	}
}

// Here v2 and Northmoor can go on writing the shards that they share, and nothing that they know tells them of the revocation.
func TestRevocationIsNotConfirmedBesideAGroupThatWritesWithoutIt(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Nodes: 2, Delays: &lab.Delays{}})
	v1, n1 := f.Find("v1")[0], f.Find("n1")[0]
	leaver, doc := f.as("leaver", auth.Editor, "*"), ""
	for i := 0; doc == ""; i++ {
		if strings.Contains(f.definitely(n1, f.admin, fmt.Sprintf("GET /v1/docs/matter-%d/owner", i), "", 200).body, `"n2"`) {
			doc = fmt.Sprint("matter-", i)
		}
	}
	f.write(n1, doc, secret)
	n1.Kill()
	f.Isolate(append(f.Site(lab.Northmoor), f.Find("v2")...), lab.Reset)
	confirmed := f.once(v1, f.admin, "POST /v1/admin/revocations", `{"name":"leaver"}`).StatusCode == 200
	f.must(n1.Start())
	for end := time.Now().Add(10 * time.Second); confirmed && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if f.once(n1, leaver, "GET /v1/docs/"+doc, "").StatusCode == 200 {
			t.Fatal("a node that started after the revocation was confirmed gives the revoked credential the text")
		}
	}
	f.definitely(v1, leaver, "GET /v1/me", "", 401)
	f.Heal()
	f.revoke(v1, "leaver")
}

// A revoked administrator must not be able to give up acknowledged edits, and its own revocation with them.
func TestRevokedAdministratorCannotOverride(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"killed", "cut off"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
			v, k, n := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			mallory := f.as("mallory", auth.Administrator, "*")
			base := f.write(n, "lease", "Draft.")
			starting := lab.Group{k}
			if how == "killed" {
				n.Kill()
				starting = append(starting, n)
			} else {
				time.Sleep(2 * time.Second) // for the list to be newer than the credential
				f.Isolate(lab.Group{n}, lab.Reset)
			}
			f.revoke(v, "mallory")
			f.insert(v, "lease", base, 0, "Signed. ")
			v.Kill() // It is only restarting, and its disk has everything.
			f.must(k.Wipe())
			f.must(starting.Start())
			f.Heal()
			for _, started := range starting { // The good credential must be newer than these processes.
				f.definitely(started, "", "GET /healthz", "", 200)
			}
			time.Sleep(4 * time.Second)
			f.definitely(n, mallory, "POST /v1/admin/override", `{"site":"varnholm"}`, 403)
			f.definitely(n, f.as("root", auth.Administrator, "*"), "POST /v1/admin/override", `{"site":"varnholm"}`, 204)
		})
	}
}

// fromFastClock signs a credential again, as "quillmesh credential" would on a machine whose clock is an hour fast.
func (f *firm) fromFastClock(who string) string { return f.datedAt(who, time.Now().Add(time.Hour)) }

func (f *firm) datedAt(who string, issued time.Time) string {
	claims := jwt.MapClaims{}
	_, _, err := jwt.NewParser(jwt.WithJSONNumber()).ParseUnverified(strings.TrimPrefix(who, bearer), claims)
	f.must(err)
	claims["issued_ms"] = issued.UnixMilli()
	file, err := os.ReadFile(filepath.Join(filepath.Dir(f.Nodes[0].Data), "keys", "signing.key"))
	f.must(err)
	block, _ := pem.Decode(file)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	f.must(err)
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(key)
	f.must(err)
	return bearer + token
}

func TestRevocationByNameEndsACredentialFromAFastClock(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	leaver := f.fromFastClock(f.as("leaver", auth.Editor, "*"))
	f.write(f.Nodes[0], "lease", secret)
	f.definitely(f.Nodes[0], leaver, "GET /v1/docs/lease", "", 200)
	var revoked auth.Revocation
	f.must(json.Unmarshal([]byte(f.definitely(f.Nodes[0], f.admin, "POST /v1/admin/revocations", `{"name":"leaver"}`, 200).body), &revoked))
	for _, n := range f.Nodes {
		f.eventually("refused at "+n.String(), func() bool { return f.once(n, leaver, "GET /v1/me", "").StatusCode == 401 })
	}
	f.definitely(f.Nodes[0], leaver, "GET /v1/docs/lease", "", 401)
	token, _, err := f.Authority.Issue(auth.Grant{Name: "leaver", Role: auth.Editor, Docs: []string{"*"}, After: revoked.At}, time.Now().Add(time.Hour))
	f.must(err)
	f.definitely(f.Nodes[0], bearer+token, "GET /v1/docs/lease", "", 200)
}

// The site that is cut off logs the edit at once.
func TestEditThatACutOffSiteLoggedIsNotCommittedAfterARevocation(t *testing.T) {
	t.Parallel()
	const text = "The parties agree."
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	mallory, version := f.as("mallory", auth.Editor, "*"), f.write(near, "acme", text)
	f.insert(far, "acme", version, 0, ".")
	f.Isolate(f.Site(lab.Northmoor), lab.Silent)
	go f.once(far, mallory, "POST /v1/docs/acme/edits", editBy("mallory", version, 0, len(text), ""))
	f.revoke(near, "mallory")
	before := f.freshText(near, "acme")
	f.Heal()
	f.insert(far, "acme", version, 0, ".")
	if after := f.freshText(near, "acme"); strings.Contains(before, text) && !strings.Contains(after, text) {
		t.Errorf("the text was deleted after the revocation had been confirmed: %q", after)
	}
}

func TestCredentialMadeAndRevokedDuringACutCannotOverride(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	v, k, n := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.write(n, "lease", "Draft.")
	f.Isolate(lab.Group{n}, lab.Reset)
	time.Sleep(time.Second)
	mallory := f.as("mallory", auth.Administrator, "*")
	f.revoke(v, "mallory")
	v.Kill()
	f.must(k.Wipe())
	f.must(k.Start())
	f.Heal()
	time.Sleep(4 * time.Second)
	f.definitely(n, mallory, "POST /v1/admin/override", `{"site":"varnholm"}`, 403)
}

// A site that is cut off must take a revocation from an administrator, and cannot know that this one is none any more.
func TestRevocationByARevokedAdministratorEndsAtTheHeal(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	mallory, ann := f.as("mallory", auth.Administrator, "*"), f.as("ann", auth.Editor, "*")
	f.Isolate(f.Site(lab.Northmoor), lab.Silent)
	f.revoke(near, "mallory")
	f.once(far, mallory, "POST /v1/admin/revocations", `{"name":"ann"}`)
	f.Heal()
	f.definitely(far, f.admin, "POST /v1/admin/revocations", `{"name":"nobody"}`, 200)
	f.definitely(near, f.admin, "GET /v1/admin/revocations?fresh=true", "", 200)
	time.Sleep(2 * time.Second)
	f.definitely(near, ann, "GET /v1/me", "", 200)
}

func TestWhatARevokedAdministratorDidAtACutOffSiteIsUndoneThereToo(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	mallory, revoked := f.as("mallory", auth.Administrator, "*"), f.as("revoked", auth.Reader, "*")
	walled, guest := f.as("walled", auth.Reader, "*"), f.as("guest", auth.Reader, "nothing")
	f.definitely(far, revoked, "GET /v1/docs/acme?after="+f.write(near, "acme", secret), "", 200)
	f.definitely(far, f.admin, "PUT /v1/docs/acme/shares/s", `{"name":"guest","role":"reader"}`, 204)
	f.Isolate(f.Site(lab.Northmoor), lab.Silent)
	f.revoke(near, "mallory")
	var acts sync.WaitGroup
	acts.Go(func() { f.once(far, mallory, "POST /v1/admin/revocations", `{"name":"revoked"}`) })
	acts.Go(func() { f.once(far, mallory, "PUT /v1/admin/walls/w", `{"docs":["acme"],"names":["walled"]}`) })
	acts.Go(func() { f.once(far, mallory, "DELETE /v1/docs/acme/shares/s", "") })
	acts.Wait()
	for who, status := range map[string]int{revoked: 401, walled: 403, guest: 403} {
		f.definitely(far, who, "GET /v1/docs/acme", "", status)
	}

	f.Heal()
	f.eventually("the lists have met", func() bool { return f.once(far, mallory, "GET /v1/me", "").StatusCode == 401 })
	for _, n := range f.Nodes {
		for _, who := range []string{revoked, walled, guest} {
			f.definitely(n, who, "GET /v1/docs/acme?fresh=true", "", 200)
		}
	}
}

func TestRevocationByNameRefusesAnUnusedCredentialFromAFastClock(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	leaver := f.fromFastClock(f.as("leaver", auth.Editor, "*"))
	f.revoke(f.Nodes[0], "leaver")
	time.Sleep(10 * time.Millisecond)
	f.definitely(f.Nodes[0], leaver, "GET /v1/me", "", 401)
}

func TestUnusedCredentialFromAFastClockStaysRevokedOnceItsDateHasCome(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	date := time.Now().Add(3 * time.Second)
	leaver := f.datedAt(f.as("leaver", auth.Editor, "*"), date)
	f.revoke(f.Nodes[0], "leaver")
	time.Sleep(time.Until(date))
	f.definitely(f.Nodes[0], leaver, "GET /v1/me", "", 401)
}

func TestNameThatWasRevokedWorksAgainByACredentialThatFollowsThat(t *testing.T) {
	r := newSecureRig(t)
	following := func(revoked time.Time) string {
		header, _ := r.issue(r.authority, auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"*"}, After: revoked}, time.Hour)
		return header
	}
	byFastNode := time.Now().Add(time.Hour)
	r.list().Revoke(t.Context(), auth.Revocation{Name: "Ann", At: byFastNode})
	if a := r.wantAs(following(time.Time{}), "GET /v1/me", "", 401); !strings.Contains(a.body, "--after "+auth.FormatAfter(byFastNode)) {
		t.Errorf("the refusal does not say what to do: %s", a.body)
	}
	used, unused := following(byFastNode), following(byFastNode)
	r.wantAs(used, "GET /v1/me", "", 200)

	r.wantAs(r.admin, "POST /v1/admin/revocations", `{"name":"ann"}`, 200)
	r.wantAs(used, "GET /v1/me", "", 401)
	r.wantAs(unused, "GET /v1/me", "", 401)
}

// behindPolicy lacks a revocation until it is asked to be fresh, and cannot be while it is alone.
type behindPolicy struct {
	fakeList
	missed auth.Revocation
	alone  bool
}

func (p *behindPolicy) AwaitFresh(ctx context.Context) error {
	if p.alone {
		return problem.New(problem.CutOff, "alone")
	}
	_, err := p.Revoke(ctx, p.missed)
	return err
}

func TestANodeThatMayHaveMissedTheRevocationThatACredentialFollowsDoesNotCallItRevoked(t *testing.T) {
	r := newSecureRig(t)
	first, second := time.Now().Add(-time.Hour), time.Now()
	list := &behindPolicy{fakeList: r.list(), missed: auth.Revocation{Name: "ann", At: second}}
	list.Revoke(t.Context(), auth.Revocation{Name: "ann", At: first})
	s := &server{Options: r.server.Options, audit: r.server.audit, policy: list}
	enter := func(after time.Time) error {
		header, _ := r.issue(r.authority, auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"*"}, After: after}, time.Hour)
		_, err := s.enter(&http.Request{Header: http.Header{"Authorization": {"Bearer " + strings.TrimPrefix(header, bearer)}}}, toRead)
		return err
	}
	list.alone = true
	if err := enter(second); !problem.Has(err, problem.CutOff) {
		t.Errorf("alone: %v", err)
	}
	list.alone = false
	if err := enter(second); err != nil {
		t.Errorf("behind: %v", err)
	}
	if err := enter(second.Add(time.Hour)); !problem.Has(err, problem.Unauthenticated) || !strings.Contains(err.Error(), "--after "+auth.FormatAfter(second)) {
		t.Errorf("with an --after that is too late: %v", err)
	}
}

// The revocation comes from another site, after this node was shown the credentials.
func TestTheListOfCredentialsCallsRevokedJustThoseThatAreRefused(t *testing.T) {
	r := newSecureRig(t)
	revoked, headers := time.Now().Add(-time.Minute), map[string]string{}
	for _, after := range []time.Time{{}, revoked.Add(-time.Hour), revoked, revoked.Add(time.Hour)} {
		header, id := r.issue(r.authority, auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"*"}, After: after}, time.Hour)
		r.wantAs(header, "GET /v1/me", "", 200)
		headers[id] = header
	}
	r.list().Revoke(t.Context(), auth.Revocation{Name: "ann", At: revoked})
	lines, _ := r.node.audit.Lines("", 0)
	for _, l := range lines {
		if c := l.Credential; c != nil {
			if status := r.do("GET /v1/me", "", headers[c.ID]).StatusCode; r.server.isRevoked(*c) != (status == 401) {
				t.Errorf("the list is wrong about a credential that follows %v, and gets %d", c.After, status)
			}
			delete(headers, c.ID)
		}
	}
	if len(headers) > 0 {
		t.Errorf("the audit log lacks %d credentials", len(headers))
	}
}

// holdingNode has one hold for each of its holders.
type holdingNode struct {
	holders []tokens.Holder
}

func (n *holdingNode) ReleaseHoldsOf(_ context.Context, chosen func(tokens.Holder) bool) {
	n.holders = slices.DeleteFunc(n.holders, chosen)
}

func TestAHoldEndsWithACredentialThatFollowsNoRevocationThereWas(t *testing.T) {
	r := newSecureRig(t)
	first, second := time.Now().Add(-time.Hour), time.Now()
	holder := func(after time.Time) tokens.Holder {
		header, _ := r.issue(r.authority, auth.Grant{Name: "ann", Role: auth.Agent, Docs: []string{"*"}, After: after}, time.Hour)
		credential, err := r.server.Verifier.Verify(strings.TrimPrefix(header, bearer))
		if err != nil {
			t.Fatal(err)
		}
		return holderOf(credential)
	}
	byDate := tokens.Holder{Name: "ann", Credential: "old", IssuedMS: second.Add(time.Minute).UnixMilli()}
	right, late := holder(second), holder(second.Add(time.Hour))
	n := &holdingNode{holders: []tokens.Holder{byDate, right, late}}
	list := &behindPolicy{fakeList: r.list(), missed: auth.Revocation{Name: "ann", At: second}, alone: true}
	list.Revoke(t.Context(), auth.Revocation{Name: "ann", At: first})
	s := admin.RevokedHolds{Verifier: r.server.Verifier, Policy: list, Holds: n}

	if s.Release(t.Context()); len(n.holders) != 3 {
		t.Errorf("a node that may have missed a revocation leaves only %+v", n.holders)
	}
	list.alone = false
	if s.Release(t.Context()); !slices.Equal(n.holders, []tokens.Holder{byDate, right}) {
		t.Errorf("with a fresh list it leaves %+v", n.holders)
	}
}
