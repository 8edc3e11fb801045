package conformance

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// These tests give a history up, in each way that an operator can, while clients keep its versions. The new history
// has as many edits at each site, and then more, so a version that only counts edits would come to name another text.

func TestVersionsThatAnOverrideGaveUp(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1)
	lost, survivor := s.Nodes[:2], s.Nodes[2]
	s.Isolate(lab.Group{survivor}, lab.Reset)
	s.writeWhatIsGivenUp(lost)
	must(t, lost.Wipe())
	s.Heal()
	must(t, lost[0].Start())
	eventually(t, "the override end the wait", func() bool {
		ask(t, survivor, "POST /v1/admin/override", fmt.Sprintf(`{"site":%q}`, lost[1].Site))
		return lost[0].Ready(t.Context())
	})
	s.outgrow(lab.Group{lost[0], survivor})
	must(t, lost[1].Start())
	s.outgrow(s.Nodes)
	s.refill()
}

// The site that an override gave up was only cut off. It runs on, with a reader of a large text and a watcher, and comes back.
func TestARunningNodeDropsTheTextThatAnOverrideGaveUp(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	kept := randomLetters(1, 100_000)
	want(t, k, "GET /v1/docs/d?after="+appendWords(t, v, "d", kept), "", "200")
	awaitWholeCluster(t, c)
	c.Isolate(lab.Group{k}, lab.Reset)
	for range 5 {
		appendWords(t, v, "d", "doomed ")
		appendWords(t, n, "d", "doomed ")
	}
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	clients.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			tryAsk(n, "GET /v1/docs/d", "")
		}
	})
	var watched atomic.Value
	watched.Store("")
	clients.Go(func() {
		for ; watched.Load() == "" && t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) { // It may be refused at first.
			watchVersions(t.Context(), n, &watched)
		}
	})
	eventually(t, "the watch begin", func() bool { return watched.Load() != "" })

	c.Isolate(lab.Group{n}, lab.Reset)
	must(t, v.Wipe())
	c.HealBetween(lab.Group{v}, lab.Group{k})
	must(t, v.Start())
	eventually(t, "the override end the wait", func() bool {
		ask(t, k, "POST /v1/admin/override", fmt.Sprintf(`{"site":%q}`, n.Site))
		return v.Ready(t.Context())
	})
	version := appendWords(t, v, "d", "new")
	c.Heal()
	awaitWholeCluster(t, c)

	if got := want(t, n, "GET /v1/docs/d?fresh=true", "", "200"); got.Text != kept+"new" {
		t.Errorf("a fresh read at %s ends with %q", n, strings.TrimPrefix(got.Text, kept))
	}
	if !comesTrueWithin(20*time.Second, func() bool { return watched.Load() == version }) {
		t.Errorf("the watcher at %s is left at %v, and not %s", n, watched.Load(), version)
	}
}

// watchVersions stores the version of each event of one stream.
func watchVersions(ctx context.Context, n *lab.Node, version *atomic.Value) {
	request, _ := http.NewRequestWithContext(ctx, "GET", n.URL+"/v1/docs/d/watch", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	next := events(response)
	for _, a, err := next(); err == nil; _, a, err = next() {
		version.Store(a.Version)
	}
}

func TestVersionsThatARestoreGaveUp(t *testing.T) {
	t.Parallel()
	s, archives := newScenario(t, 1), t.TempDir()
	for _, n := range s.Nodes {
		run(t, n, "disk", "save", filepath.Join(archives, n.Name+".tar.zst"), "--url", n.URL)
	}
	s.writeWhatIsGivenUp(s.Nodes)
	must(t, s.Nodes.Stop())
	for _, n := range s.Nodes {
		must(t, os.RemoveAll(filepath.Join(n.Data, "store")))
		run(t, n, "disk", "restore", filepath.Join(archives, n.Name+".tar.zst"), n.Data)
	}
	must(t, s.Nodes.Start())
	s.outgrow(s.Nodes)
	s.refill()
}

// Nothing tells these nodes that their disks went back, and they go back to the same copies twice.
func TestVersionsThatOldDisksGaveUp(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 2)
	for _, n := range s.Nodes {
		must(t, n.SaveDisk("old"))
	}
	for range 2 {
		s.writeWhatIsGivenUp(s.Nodes)
		rebootOn(t, s.Nodes, "old")
		must(t, s.Nodes.Start())
		s.outgrow(s.Nodes)
	}
}

// A scenario is a cluster, and what its clients remember. Document "d" is older than the history that is given up, and "e" begins in it.
type scenario struct {
	*lab.Cluster
	t       *testing.T
	kept    issued   // from before that history
	givenUp []issued // from within it
	sent    int

	takings atomic.Int32
}

type issued struct{ doc, version, text string }

func newScenario(t *testing.T, nodes int) *scenario {
	s := &scenario{t: t}
	s.Cluster, _, _ = start(t, lab.Config{Nodes: nodes, Delays: &lab.Delays{}})
	for _, n := range s.Nodes {
		s.kept = s.write(n, "d", "kept ")
	}
	for _, n := range s.Nodes {
		want(t, n, "GET /v1/docs/d?after="+s.kept.version, "", "200")
	}
	s.awaitBackfill()
	return s
}

// write adds to the end of a document, which it creates if need be.
func (s *scenario) write(n *lab.Node, doc, words string) issued {
	create(s.t, n, doc)
	path := "/v1/docs/" + doc
	base := want(s.t, n, "GET "+path+"?fresh=true", "", "200")
	s.sent++
	patch := fmt.Sprintf(`{"at":%d,"insert":%q}`, base.Length, words)
	version := want(s.t, n, "POST "+path+"/edits", edit(fmt.Sprint("w:", s.sent), base.Version, 1, patch), "200").Version
	if slices.ContainsFunc(s.givenUp, func(old issued) bool { return old.version == version }) {
		s.t.Errorf("%s gave version %s of %s to a second text", n, version, doc)
	}
	return issued{doc, version, base.Text + words}
}

// writeWhatIsGivenUp writes more than the new history will, so that its offsets reach past the end of that one's texts.
func (s *scenario) writeWhatIsGivenUp(nodes lab.Group) {
	for i := range 3 {
		for _, doc := range []string{"d", "e"} {
			s.givenUp = append(s.givenUp, s.write(nodes[i%len(nodes)], doc, strings.Repeat("doomed ", 50)))
		}
	}
}

// outgrow writes the new history while clients use the old one's versions, and has them try again afterwards.
func (s *scenario) outgrow(nodes lab.Group) {
	labtest.WaitReady(s.t, nodes)
	create(s.t, nodes[0], "e")
	var clients sync.WaitGroup
	defer clients.Wait()
	for i := range 4 * len(nodes) {
		if i%(2*len(nodes)) == 0 {
			s.useOld(&clients, nodes)
		}
		s.write(nodes[i%len(nodes)], "d", "new ")
		s.write(nodes[i%len(nodes)], "e", "new ")
	}
	s.useOld(&clients, nodes)
	clients.Wait()
	s.checkTexts(nodes)
}

// refill has a node that never saw either history learn the difference from the others.
func (s *scenario) refill() {
	s.awaitBackfill()
	n := s.Nodes[:1]
	must(s.t, n.Wipe())
	must(s.t, n.Start())
	s.outgrow(n)
}

func (s *scenario) awaitBackfill() {
	for _, n := range s.Nodes {
		eventually(s.t, "a full copy", func() bool { return strings.Contains(ask(s.t, n, "GET /v1/cluster", "").body, `"backfilled":true`) })
	}
}

// useOld sends every request that takes a version, with every version that was given up, to every node.
func (s *scenario) useOld(clients *sync.WaitGroup, nodes lab.Group) {
	for _, n := range nodes {
		for _, old := range s.givenUp {
			s.sent++
			path, v, id := "/v1/docs/"+old.doc, old.version, fmt.Sprint(s.sent)
			for request, body := range map[string]string{
				"GET " + path + "?at=" + v:              "",
				"GET " + path + "?after=" + v:           "",
				"GET " + path + "/passages?at=" + v:     "",
				"GET " + path + "/search?q=new&at=" + v: "",
				"GET " + path + "/redline?from=" + v:    "",
				"PUT " + path + "/versions/v" + id:      fmt.Sprintf(`{"version":%q}`, v),
				"POST " + path + "/replace":             fmt.Sprintf(`{"id":"quoter:%s","base":%q,"old":"d","new":"astray","to":7}`, id, v),
			} {
				clients.Go(func() { s.mustRefuse(n, request, ask(s.t, n, request, body)) })
			}
			for _, at := range []int{0, len(old.text) - 1} {
				request, body := "POST "+path+"/edits", edit(fmt.Sprint("at", at, ":", id), v, 1, fmt.Sprintf(`{"at":%d,"delete":1,"insert":"astray"}`, at))
				clients.Go(func() { s.mustRefuse(n, request+" "+body, ask(s.t, n, request, body)) })
			}
			clients.Go(func() { s.watchOld(n, path+"/watch?since="+v) })
		}
	}
}

func (s *scenario) mustRefuse(n *lab.Node, request string, a answer) {
	if a.status != 0 && a.status != 503 && a.outcome() != "410 version_too_old" && a.outcome() != "400 bad_request" {
		s.taken(n, request, fmt.Sprintf("%d %.200s", a.status, a.body))
	}
}

// watchOld lets a stream be refused, or start over.
func (s *scenario) watchOld(n *lab.Node, path string) {
	response, err := patient.Get(n.URL + path)
	if err != nil {
		s.t.Errorf("%s at %s: %v", path, n, err)
		return
	}
	defer response.Body.Close()
	if slices.Contains([]int{400, 410, 503}, response.StatusCode) {
		return
	}
	if event, _, err := events(response)(); event != "reset" {
		s.taken(n, path, fmt.Sprintf("%s, then %q, %v", response.Status, event, err))
	}
}

// taken reports the first few of what may be thousands.
func (s *scenario) taken(n *lab.Node, request, got string) {
	if s.takings.Add(1) <= 10 {
		s.t.Errorf("%s at %s took a version that was given up: %s", request, n, got)
	}
}

// checkTexts wants no trace of the old history, nor of an edit on it, and that its clients are told to read again.
// A version from before both has its own text, if any.
func (s *scenario) checkTexts(nodes lab.Group) {
	for _, n := range nodes {
		for _, doc := range []string{"d", "e"} {
			text := want(s.t, n, "GET /v1/docs/"+doc+"?fresh=true", "", "200").Text
			if doc == "d" {
				text = strings.TrimPrefix(text, s.kept.text)
			}
			if text == "" || strings.ReplaceAll(text, "new ", "") != "" {
				s.t.Errorf("the new history of %s at %s is %q", doc, n, text)
			}
		}
		for _, old := range s.givenUp {
			want(s.t, n, "GET /v1/docs/"+old.doc+"?at="+old.version, "", "410 version_too_old")
		}
		request := "GET /v1/docs/d?at=" + s.kept.version
		if a := ask(s.t, n, request, ""); a.Text != s.kept.text {
			s.mustRefuse(n, request, a)
		}
	}
}

func run(t *testing.T, n *lab.Node, args ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), n.Binary, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", args, err, output)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
