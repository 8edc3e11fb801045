package searching

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/prose"
)

// Run it with: go test ./internal/check/searching -run '^$' -bench . -benchtime 1x -timeout 0
var (
	benchDocs   = flag.Int("docs", 100_000, "a hundred in each matter")
	benchLength = flag.Int("length", 600, "characters in each")
	benchNodes  = flag.Int("nodes", 1, "at each site")
)

func nameOf(doc int) string { return fmt.Sprintf("m%d.doc-%d", doc/100, doc) }

// Document i has "everywhere", "ref{i}", and "party{i%1000}" and "city{i%1009}". Every 20th mentions one of 200 lawyers,
// and every 20th has a suggestion. Each lawyer edits 20 matters.
func BenchmarkManyDocuments(b *testing.B) {
	const lawyers = 200
	c := labtest.Start(b, lab.Config{Secure: true, Nodes: *benchNodes, Delays: &lab.Delays{}})
	ctx := b.Context()
	check := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	connect := func(node int, name string, role auth.Role) *client.Client {
		connected, err := client.New(client.Config{URLs: []string{c.Nodes[node%len(c.Nodes)].URL}, Credential: c.Credential(name, role), CA: c.CA})
		check(err)
		return connected
	}
	var writers, readers []*client.Client
	for i := range lawyers {
		writers, readers = append(writers, connect(i, fmt.Sprint("writer", i), auth.Editor)), append(readers, connect(0, fmt.Sprint("lawyer", i), auth.Editor))
	}
	admin, began := connect(0, "root", auth.Administrator), time.Now()
	var work errgroup.Group
	work.SetLimit(1000)
	for i := range *benchDocs {
		work.Go(func() error { return write(b, writers[i%lawyers], i, fmt.Sprint("lawyer", i/20%lawyers)) })
	}
	check(work.Wait())
	work.SetLimit(16)
	matters := min(20*lawyers, *benchDocs/100)
	for m := range matters {
		work.Go(func() error {
			_, err := admin.SetMatter(ctx, fmt.Sprint("m", m), client.MatterSettings{Title: "M", Team: []client.TeamMember{{Name: fmt.Sprint("lawyer", m%lawyers), Role: "editor"}}})
			return err
		})
	}
	check(work.Wait())
	b.ReportMetric(time.Since(began).Seconds(), "s-to-write")
	began = time.Now()
	for page := (client.DocPage{Partial: true}); page.Partial; time.Sleep(time.Second) {
		page, _ = admin.NeedsMe(ctx, client.NeedsQuery{})
		page.Partial = page.Partial || page.Docs == nil
	}
	b.ReportMetric(time.Since(began).Seconds(), "s-more-to-index")

	random := rand.New(rand.NewPCG(1, 0))
	measure := func(name string, ask func(reader *client.Client, lawyer, doc int) (got, want int, partial bool, _ error)) {
		var took []time.Duration
		for i := range 300 {
			began := time.Now()
			got, want, partial, err := ask(readers[i%lawyers], i%lawyers, random.IntN(*benchDocs))
			if took = append(took, time.Since(began)); err != nil || partial || got != want {
				b.Fatalf("%s gives %d for %d, partial %t: %v", name, got, want, partial, err)
			}
		}
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1e3, name+"-p50-ms")
		b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, name+"-p99-ms")
	}
	count := func(most int, has func(i int) bool) (n int) {
		for i := 0; i < *benchDocs && n < most; i++ {
			if has(i) {
				n++
			}
		}
		return n
	}
	search := func(name string, limit int, query func(doc int) (client.SearchQuery, int)) {
		measure(name, func(reader *client.Client, _, doc int) (int, int, bool, error) {
			q, want := query(doc)
			q.Limit = limit
			hits, err := reader.SearchDocuments(ctx, q)
			return len(hits.Matches), min(want, limit), hits.Partial, err
		})
	}
	search("rare", 20, func(doc int) (client.SearchQuery, int) {
		return client.SearchQuery{Words: fmt.Sprint("everywhere ref", doc)}, 1
	})
	for _, limit := range []int{20, 100} {
		search(fmt.Sprint("common", limit), limit, func(doc int) (client.SearchQuery, int) {
			return client.SearchQuery{Words: "everywhere", After: min(nameOf(doc), "m8")}, limit
		})
	}
	search("in-matter", 20, func(doc int) (client.SearchQuery, int) {
		return client.SearchQuery{Words: "everywhere", Matter: fmt.Sprint("m", doc/100)}, 100
	})
	search("seldom-together", 20, func(doc int) (client.SearchQuery, int) {
		return client.SearchQuery{Words: fmt.Sprintf(`"party%d city%d"`, doc%1000, doc%1009)}, 1 + doc/1_009_000 + (*benchDocs-1-doc)/1_009_000
	})
	search("never-together", 20, func(int) (client.SearchQuery, int) { return client.SearchQuery{Words: "even0 even1"}, 0 })
	var needed [lawyers]int
	for lawyer := range needed {
		needed[lawyer] = count(100, func(i int) bool {
			return i%20 == 0 && i/20%lawyers == lawyer || i%20 == 1 && i/100 < matters && i/100%lawyers == lawyer
		})
	}
	measure("needs-me", func(reader *client.Client, lawyer, _ int) (int, int, bool, error) {
		page, err := reader.NeedsMe(ctx, client.NeedsQuery{})
		return len(page.Docs), needed[lawyer], page.Partial, err
	})

	usage, err := c.Nodes[0].Usage()
	check(err)
	var bytes int64
	_ = filepath.WalkDir(filepath.Join(c.Nodes[0].Data, index.Folder), func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
		return nil
	})
	b.ReportMetric(float64(bytes)/1e6, "index-MB")
	b.ReportMetric(float64(usage.Resident)/1e6, "resident-MB")
}

func write(b *testing.B, writer *client.Client, i int, lawyer string) error {
	ctx, doc := b.Context(), nameOf(i)
	var text strings.Builder
	fmt.Fprintf(&text, "Everywhere ref%d, party%d city%d even%d. ", i, i%1000, i%1009, i%2)
	for w := prose.New(uint64(i)); text.Len() < *benchLength; {
		text.WriteString(w.Sentence() + " ")
	}
	base, err := writer.Create(ctx, doc)
	if err != nil {
		return err
	}
	ack, err := writer.Edit(ctx, doc, client.Edit{Base: base, Patches: []client.Patch{{Insert: text.String()}}})
	switch {
	case err != nil:
	case i%20 == 0:
		_, err = writer.Comment(ctx, doc, client.NewComment{Base: ack.Version, To: 5, Text: "Look.", Mentions: []string{lawyer}})
	case i%20 == 1:
		_, err = writer.Edit(ctx, doc, client.Edit{Base: ack.Version, Mode: "suggest", Patches: []client.Patch{{Insert: "Now. "}}})
	}
	return err
}
