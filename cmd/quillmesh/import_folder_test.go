package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

func TestAFolderIsImportedOnceHoweverOftenThatIsBrokenOff(test *testing.T) {
	test.Parallel()
	node := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	t := terminal{T: test, dir: test.TempDir()}.at(node)
	contract := func(seed uint64) string { return string(prose.New(seed).WordContract(prose.WordOptions{Size: 500})) }
	t.check(os.MkdirAll(filepath.Join(t.dir, "old", "Acme Ltd"), 0o700))
	for _, name := range []string{"A lease.docx", "a-lease.DOCX", "Acme Ltd/契約.docx", "Acme Ltd/覚書.docx", "~$lease.docx", ".hidden.docx", "older.doc"} {
		t.write("old/"+name, contract(1))
	}
	t.write("old/torn.docx", "PK")

	// The first file's answer is lost, and the run is turned away before that has a title.
	target, _ := url.Parse(node.URL)
	var lost atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/title") {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		if r.Method == http.MethodPut && !lost.Swap(true) {
			defer w.WriteHeader(http.StatusBadGateway)
			w = httptest.NewRecorder()
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	t.refuses("Run the same command again to go on", "import", "firm", "old", "--parallel", "1", "--url", proxy.URL)

	out, err := t.try("import", "firm", "old")
	for _, want := range []string{"Of 6 files: 3 imported, 1 there already, 2 refused.", `"torn.docx": `, `"older.doc": it is not a .docx`} {
		if err == nil || !strings.Contains(out, want) {
			t.Fatalf("got %v: %s\nwant a failure with %s", err, out, want)
		}
	}
	t.check(os.Remove(filepath.Join(t.dir, "old", "older.doc")))
	t.write("old/torn.docx", contract(2))
	t.write("old/A lease.docx", contract(3))
	t.says("Of 5 files: 2 imported, 3 there already, 0 refused.", "import", "firm", "./old/")

	c, err := client.New(client.Config{URLs: []string{node.URL}})
	t.check(err)
	page, err := c.Find(t.Context(), "", "", 100)
	t.check(err)
	var titles []string
	for _, doc := range page.Docs {
		titles = append(titles, doc.Title)
	}
	if slices.Sort(titles); !slices.Equal(titles, []string{"A lease", "A lease", "a-lease", "torn", "契約", "覚書"}) {
		t.Errorf("the documents are %v", page.Docs)
	}
	t.refuses("cannot begin", "import", "The Firm", "old")
	t.refuses("--parallel", "import", "firm", "old", "--parallel", "0")
	t.refuses("--replace", "import", "firm", "old", "--replace")
}

func TestAnyPathGivesAValidNameOfItsOwn(t *testing.T) {
	valid, long := regexp.MustCompile(`^firm\.[a-z0-9._-]{1,123}$`), strings.Repeat("long/", 60)
	var names []string
	for _, path := range []string{"a/b.docx", "a.b.docx", "A/b.docx", "é.docx", "è.docx", "\xff\n.docx", long + "1.docx", long + "2.docx"} {
		name := nameOfImport("firm", path, nil)
		if !valid.MatchString(name) || slices.Contains(names, name) {
			t.Errorf("%q is named %q", path, name)
		}
		names = append(names, name)
	}
	if title := titleOfImport("a/x\n" + strings.Repeat("契", 80) + ".docx"); title != "x "+strings.Repeat("契", 79) {
		t.Errorf("the title is %q", title)
	}
}

func TestAnImportRestsOnlyWhileTheClusterIsSlowerThanItHasBeen(t *testing.T) {
	var p pace
	var rests []time.Duration
	for _, took := range []time.Duration{90, 80, 130, 80} {
		p.note(took)
		rests = append(rests, p.rest())
	}
	if !slices.Equal(rests, []time.Duration{0, 0, 500, 0}) {
		t.Errorf("it rested for %v", rests)
	}
}
