package attack

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

const wordBudget = 512_000_000

func startForWord(t *testing.T, config lab.Config) (cluster *lab.Cluster, mallory *client) {
	config.Secure, config.Delays = true, &lab.Delays{}
	cluster = labtest.Start(t, config)
	return cluster, newClient(cluster, "mallory", auth.Editor)
}

// wantWithinWordBudget kills a node as soon as it has passed its budget, to spare the machine.
func wantWithinWordBudget(t *testing.T, cluster *lab.Cluster, work func()) {
	look := func() {
		for _, n := range cluster.Nodes {
			if usage, err := n.Usage(); err == nil && usage.Peak > wordBudget {
				t.Errorf("%s has had %d MB", n, usage.Peak/1e6)
				n.Kill()
			}
		}
	}
	var looking sync.WaitGroup
	done := make(chan struct{})
	looking.Go(func() {
		for {
			select {
			case <-done:
				look()
				return
			case <-time.After(10 * time.Millisecond):
				look()
			}
		}
	})
	defer looking.Wait()
	defer close(done)
	work()
}

func (c *client) restructure(t *testing.T, doc, base string, operations []string) (version string) {
	body := fmt.Appendf(nil, `{"id":%q,"base":%q,"operations":[%s]}`, c.newID(), base, strings.Join(operations, ","))
	a := c.insist(t.Context(), 0, "POST /v1/docs/"+doc+"/structure", body)
	want(t, "the operations", a, 200, "")
	return a.Version
}

func revokeMallory(t *testing.T, cluster *lab.Cluster) {
	a := newClient(cluster, "admin", auth.Administrator).insist(t.Context(), 0, "POST /v1/admin/revocations", []byte(`{"name":"mallory"}`))
	if !a.ok() {
		t.Fatalf("the revocation got %d %q", a.status, a.Detail)
	}
}

func TestASmallWordFileStaysWithinTheBudget(t *testing.T) {
	t.Parallel()
	cluster, mallory := startForWord(t, lab.Config{Memory: wordBudget})
	wantWithinWordBudget(t, cluster, func() {
		want(t, "the import", mallory.insist(t.Context(), 0, "PUT /v1/docs/small/docx", repeatedProperties()), 413, "properties")
	})
}

func TestASuggestionOfMillionsOfLinesLeavesAnExportWithinTheBudget(t *testing.T) {
	t.Parallel()
	cluster, _ := startForWord(t, lab.Config{Memory: wordBudget})
	ctx, ann, mallory := t.Context(), newClient(cluster, "ann", auth.Editor), newClient(cluster, "bot", auth.Agent)
	base := ann.grow(ctx, "lease", insertion("The parties agree."), 1)[1]
	suggestion := fmt.Appendf(nil, `{"id":%q,"base":%q,"tokens":1,"mode":"suggest","patches":[{"at":3,"insert":"%s"}]}`, mallory.newID(), base, strings.Repeat(`\n`, 4_000_000))
	want(t, "the suggestion", mallory.insist(ctx, 0, editRoute("lease"), suggestion), 202, "")
	wantWithinWordBudget(t, cluster, func() {
		want(t, "the export", ann.insist(ctx, 0, "GET /v1/docs/lease/docx", nil), 413, "suggestions")
		want(t, "the clean export", ann.insist(ctx, 0, "GET /v1/docs/lease/docx?clean=true", nil), 200, "")
	})
}

// A font's name of 30 KB is in every run, and a node that serves its neighbour encodes the answer whole.
func TestAForwardedStructureAnswerStaysWithinTheBudget(t *testing.T) {
	t.Parallel()
	cluster, mallory := startForWord(t, lab.Config{Memory: wordBudget, Sizes: [3]int{2, 1, 1}})
	const pieces = 5000
	run := `<w:rPr><w:rFonts w:ascii="` + strings.Repeat(">", 30_000) + `"/></w:rPr><w:t>` + strings.Repeat("ab", pieces) + `</w:t>`
	file := prose.Zip(map[string]string{"word/document.xml": wordDocument("<w:p><w:r>" + run + "</w:r></w:p>")})
	ctx := t.Context()
	mallory.insist(ctx, 0, "PUT /v1/docs/fonts/docx", file)
	var operations []string
	for i := range pieces {
		operations = append(operations, fmt.Sprintf(`{"op":"format","from":%d,"to":%d,"set":{"bold":true}}`, 2*i, 2*i+1))
	}
	mallory.restructure(t, "fonts", mallory.insist(ctx, 0, "GET /v1/docs/fonts?fresh=true", nil).Version, operations)
	wantWithinWordBudget(t, cluster, func() {
		for _, node := range []int{0, 3} { // Varnholm's two
			want(t, "the structure", mallory.insist(ctx, node, "GET /v1/docs/fonts/structure", nil), 200, "")
		}
	})
}

// What lies around a part's root was once joined in quadratic time.
func TestASlowImportIsAnsweredAndDoesNotOutliveARevocation(t *testing.T) {
	cluster, mallory := startForWord(t, lab.Config{Memory: wordBudget})
	parts, related := map[string]string{"word/document.xml": wordDocument("<w:p/>")}, ""
	padding := strings.Repeat("<??>", 64_000)
	for i := range 60 {
		parts[fmt.Sprintf("word/header%d.xml", i)] = padding + `<w:hdr xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"/>` + padding
		related += fmt.Sprintf(`<Relationship Id="h%d" Type="header" Target="header%[1]d.xml"/>`, i)
	}
	parts["word/_rels/document.xml.rels"] = "<Relationships>" + related + "</Relationships>"
	file := prose.Zip(parts)
	mallory.http.Timeout = 10 * time.Second
	want(t, "a first request", mallory.insist(t.Context(), 0, "GET /v1/me", nil), 200, "")
	began := time.Now()
	if mallory.send(t.Context(), 0, "PUT /v1/docs/slow/docx", file); time.Since(began) > 5*time.Second {
		t.Errorf("a Word file of %d bytes had no answer after %v", len(file), time.Since(began))
	}
	revokeMallory(t, cluster)
	time.Sleep(5 * time.Second)
	before, _ := cluster.Nodes[0].Usage()
	time.Sleep(5 * time.Second)
	after, _ := cluster.Nodes[0].Usage()
	if used := after.CPU - before.CPU; used > 2*time.Second {
		t.Errorf("from 5 to 10 s after its sender had hung up and been revoked, the node still used %v of CPU", used)
	}
}

func TestASlowExportIsAnsweredAndBlocksNoOtherDocumentsReads(t *testing.T) {
	cluster, mallory := startForWord(t, lab.Config{Memory: 2e9, Env: []string{"GOMAXPROCS=4"}})
	ctx, ann := t.Context(), newClient(cluster, "ann", auth.Editor)
	ann.grow(ctx, "contract", insertion(strings.Repeat(`The seller shall not be liable.\n`, 10_000)), 1)
	const lists, atOnce = 60_000, 10_000
	base := mallory.grow(ctx, "scratch", insertion(strings.Repeat(`\n`, lists)), 1)[1]
	for first := 0; first < lists; first += atOnce {
		var operations []string
		for i := first; i < first+atOnce; i++ {
			operations = append(operations, fmt.Sprintf(`{"op":"paragraph","from":%d,"to":%[1]d,"set":{"list":"legal:%058[1]d"}}`, i))
		}
		base = mallory.restructure(t, "scratch", base, operations)
	}
	began, took := time.Now(), make(chan time.Duration, 1)
	go func() {
		mallory.send(ctx, 0, "GET /v1/docs/scratch/docx", nil)
		took <- time.Since(began)
	}()
	time.Sleep(time.Second)
	revokeMallory(t, cluster)
	want(t, "a read of another document", ann.send(ctx, 0, "GET /v1/docs/contract", nil), 200, "")
	if took := <-took; took > 5*time.Second {
		t.Errorf("the export took %v", took)
	}
}
