package restoring

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/backup"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/node/backup/objects/objectstest"
)

// firm is a secure cluster that ships to a store.
type firm struct {
	labtest.Client
	store, identity string
}

func startFirm(t *testing.T, store string, config lab.Config) firm {
	key, err := age.GenerateHybridIdentity()
	must(t, err)
	f := firm{store: store, identity: filepath.Join(t.TempDir(), "backup.key")}
	must(t, os.WriteFile(f.identity, []byte(key.String()), 0o600))
	config.Secure, config.Delays, config.DirectInSite, config.Env = true, &lab.Delays{}, true, objectstest.Environment
	config.Flags = []string{"--backup-to", store, "--backup-key", key.Recipient().String()}
	f.Client = labtest.StartWithClient(t, config)
	return f
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f firm) ok(n *lab.Node, request, body string) labtest.Reply {
	f.Helper()
	r := f.Do(n, f.Admin, request, body)
	if r.Status/100 != 2 {
		f.Fatalf("%s: %v", request, r)
	}
	return r
}

// write puts words at the start of a document.
func (f firm) write(doc, words string) {
	f.Helper()
	n := f.Nodes[0]
	f.ok(n, "PUT /v1/docs/"+doc, "")
	base := f.ok(n, "GET /v1/docs/"+doc+"?fresh=true", "").Version
	f.ok(n, "POST /v1/docs/"+doc+"/edits", fmt.Sprintf(`{"id":"root/%d","base":%q,"patches":[{"at":0,"insert":%q}]}`, time.Now().UnixNano(), base, words))
}

// backups runs one of the commands that read the store.
func (f firm) backups(verb string, args ...string) (string, error) {
	command := exec.Command(f.Nodes[0].Binary, append([]string{"backups", verb, f.store, "--identity", f.identity}, args...)...)
	command.Env = append(os.Environ(), objectstest.Environment...)
	out, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("backups %s: %w: %s", verb, err, out)
	}
	return string(out), err
}

// tryCommand runs a client's command at the first node, as an administrator.
func (f firm) tryCommand(args ...string) (string, error) {
	ca := filepath.Join(f.TempDir(), "ca.pem")
	must(f, os.WriteFile(ca, f.CA, 0o600))
	command := exec.Command(f.Nodes[0].Binary, append(args, "--url", f.Nodes[0].URL, "--ca", ca)...)
	command.Env = append(os.Environ(), "QUILLMESH_CREDENTIAL="+f.Admin)
	out, err := command.CombinedOutput()
	return string(out), err
}

func (f firm) command(args ...string) {
	f.Helper()
	if out, err := f.tryCommand(args...); err != nil {
		f.Fatalf("%v: %v: %s", args, err, out)
	}
}

var ageLine = regexp.MustCompile(`\nquillmesh_backup_age_seconds\S* (\S+)`)

func (f firm) age(n *lab.Node) time.Duration {
	found := ageLine.FindStringSubmatch(f.Once(n, "", "GET /metrics", "").Body)
	if found == nil {
		return time.Hour
	}
	seconds, _ := strconv.ParseFloat(found[1], 64)
	return time.Duration(seconds * float64(time.Second))
}

// awaitShipped waits until the store has all that the sites of some running nodes have now, or of all.
// It asks the store, since a node repeats its metrics for a while.
func (f firm) awaitShipped(nodes ...*lab.Node) {
	f.Helper()
	since := time.Now()
	store, err := objects.Open(f.store, objectstest.Keys)
	must(f, err)
	if nodes == nil {
		nodes = f.Nodes
	}
	for _, n := range nodes {
		f.Eventually(n.Name+" to ship", func() bool {
			var summary backup.Summary
			if catalog, err := backup.Load(f.Context(), store, 0); err == nil {
				summary, _ = catalog.Summarize() // It has each site's time, even if the cluster cannot be restored yet.
			}
			isShipped := func(s backup.SiteSummary) bool { return s.Name == n.Site && s.Lacks == 0 && s.Latest.After(since) }
			time.Sleep(100 * time.Millisecond)
			return n.PID() == 0 || slices.ContainsFunc(summary.Sites, isShipped)
		})
	}
}

// startWithoutShipping starts the nodes that are down, and some of them with no store for backups.
func (f firm) startWithoutShipping(nodes lab.Group) {
	f.Helper()
	for _, n := range nodes {
		defer func(flags []string) { n.Flags = flags }(n.Flags)
		n.Flags = n.Flags[4:]
	}
	f.start()
}

// destroyAndRestore returns when the sites were lost.
func (f firm) destroyAndRestore(args ...string) (lostAt time.Time) {
	f.Helper()
	lostAt = time.Now()
	f.Nodes.Kill()
	must(f, f.Nodes.PowerOff())
	must(f, f.Nodes.Wipe())
	var restoring sync.WaitGroup
	for _, n := range f.Nodes {
		restoring.Go(func() {
			if _, err := f.backups("restore", append([]string{n.Data, "--site", n.Site}, args...)...); err != nil {
				f.Error(err)
			}
		})
	}
	if restoring.Wait(); f.Failed() {
		f.FailNow()
	}
	return lostAt
}

func (f firm) start() {
	f.Helper()
	must(f, f.Nodes.Start())
	labtest.WaitReady(f, f.Nodes)
}

// edit is one that a client sent. It inserts its own ID.
type edit struct {
	doc, id     string
	sent, acked time.Time
}

const price = 3

// load keeps one charged edit in flight for each of some documents, at all nodes in turn, until the returned function is called.
func (f firm) load(docs int) (acked *atomic.Int64, stop func() []edit) {
	var mu sync.Mutex
	var all []edit
	var stopped atomic.Bool
	var writers sync.WaitGroup
	acked = new(atomic.Int64)
	for d := range docs {
		doc := fmt.Sprint("doc-", d)
		f.ok(f.Nodes[0], "PUT /v1/docs/"+doc, "")
		base := f.ok(f.Nodes[0], "GET /v1/docs/"+doc, "").Version
		writers.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				e := edit{doc: doc, id: fmt.Sprintf("root/w%d:%d", d, i+1), sent: time.Now()}
				r := f.Once(f.Nodes[(d+i)%len(f.Nodes)], f.Admin, "POST /v1/docs/"+doc+"/edits",
					fmt.Sprintf(`{"id":%q,"base":%q,"tokens":%d,"patches":[{"at":0,"insert":"%s "}]}`, e.id, base, price, e.id))
				if r.Status == 200 {
					e.acked, base = time.Now(), r.Version
					acked.Add(1)
				}
				mu.Lock()
				all = append(all, e)
				mu.Unlock()
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	stop = func() []edit {
		stopped.Store(true)
		writers.Wait()
		return all
	}
	f.Cleanup(func() { stop() })
	return acked, stop
}

func (f firm) awaitMore(acked *atomic.Int64, more int64) {
	f.Helper()
	enough := acked.Load() + more
	f.Eventually("more edits", func() bool { return acked.Load() >= enough })
}

// judge wants every edit that was acknowledged before one time, none that was sent after another, and a ledger and a pool that agree with the texts.
func (f firm) judge(edits []edit, allBefore, noneAfter time.Time) (firstMissing time.Time) {
	f.Helper()
	inText, texts := map[string]int{}, map[string]string{}
	for _, e := range edits {
		if _, read := texts[e.doc]; read {
			continue
		}
		texts[e.doc] = f.ok(f.Nodes[0], "GET /v1/docs/"+e.doc+"?fresh=true", "").Text
		for _, n := range f.Nodes[1:3] {
			if text := f.ok(n, "GET /v1/docs/"+e.doc+"?fresh=true", "").Text; text != texts[e.doc] {
				f.Errorf("%s differs at %s", e.doc, n.Site)
			}
		}
		for id := range strings.FieldsSeq(texts[e.doc]) {
			inText[id]++
		}
	}
	firstMissing, days := noneAfter, map[string]bool{}
	for _, e := range edits {
		days[e.sent.UTC().Format(time.DateOnly)], days[e.sent.Add(time.Minute).UTC().Format(time.DateOnly)] = true, true
		missing := inText[e.id] == 0 && !e.acked.IsZero()
		if missing && e.acked.Before(allBefore) || inText[e.id] > 1 || inText[e.id] > 0 && e.sent.After(noneAfter) {
			f.Fatalf("%+v is there %d times; all before %v should be, and none after %v", e, inText[e.id], allBefore, noneAfter)
		}
		if missing && e.acked.Before(firstMissing) {
			firstMissing = e.acked
		}
	}
	for _, n := range f.Nodes[:3] {
		charged, spent := map[string]bool{}, int64(0)
		for day := range days {
			if day > time.Now().UTC().Format(time.DateOnly) {
				continue
			}
			for line := range strings.Lines(f.ok(n, "GET /v1/pool/charges?fresh=true&day="+day+"T00:00:00Z", "").Body) {
				var row labtest.Reply
				if must(f, json.Unmarshal([]byte(line), &row)); inText[row.ID] != 1 || row.Tokens != price || charged[row.ID] {
					f.Fatalf("the ledger at %s has %s, which is in the text %d times", n.Site, line, inText[row.ID])
				}
				charged[row.ID] = true
			}
		}
		f.Eventually("the pool to agree with the ledger", func() bool {
			spent = 0
			for day := range days {
				spent += f.Do(n, f.Admin, "GET /v1/pool?day="+day+"T00:00:00Z", "").Spent
			}
			return spent == int64(price*len(charged))
		})
		if len(charged) != len(inText) {
			f.Errorf("the texts have %d edits, and the ledger at %s has %d", len(inText), n.Site, len(charged))
		}
	}
	f.Logf("%d of %d edits are back", len(inText), len(edits))
	return firstMissing
}
