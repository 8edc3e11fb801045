package searching

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/prose"
)

var (
	vocabulary = strings.Fields("rent RENT Ｒｅｎｔ rents 30 Straße STRASSE ΟΔΟΣ οδος договор ДОГОВОР café cafe\u0301 ﬁne fine عقد अनुबंध 계약 契約 約束 です カナ ｶﾅ")
	gaps       = []string{" ", " ", " ", ", ", "\n", "-", "😀", ""}
	aWord      = regexp.MustCompile(`[\p{Han}\p{Hiragana}\p{Katakana}]|[^\p{Han}\p{Hiragana}\p{Katakana}\p{Z}\p{P}\p{S}\p{C}]+`)
)

// plain is the words of a text with a space on each side of each. It shares no code with the nodes.
func plain(text string) string {
	return " " + norm.NFKC.String(cases.Fold().String(norm.NFKC.String(strings.Join(aWord.FindAllString(text, -1), " ")))) + " "
}

// corpus is some documents that change at random, and what they should say.
type corpus struct {
	*rig
	random *rand.Rand
	texts  map[string][]rune
	made   int
	found  int
}

func (c *corpus) words(n int) (text string) {
	for range n {
		text += vocabulary[c.random.IntN(len(vocabulary))] + gaps[c.random.IntN(len(gaps))]
	}
	return text
}

func (c *corpus) change(nodes lab.Group, times int) {
	for range times {
		n, names := nodes[c.random.IntN(len(nodes))], slices.Sorted(maps.Keys(c.texts))
		if len(names) < 30 {
			c.made++
			doc, text := fmt.Sprintf("m%d.doc%d", c.made%3, c.made), c.words(25)
			c.create(n, doc, text)
			c.texts[doc] = []rune(text)
			continue
		}
		doc := names[c.random.IntN(len(names))]
		at, inserted := c.random.IntN(len(c.texts[doc])+1), c.words(1+c.random.IntN(3))
		deleted := c.random.IntN(min(len(c.texts[doc])-at, 40) + 1)
		switch c.random.IntN(8) {
		case 0:
			c.ok(n, c.Admin, "DELETE /v1/docs/"+doc, "")
			delete(c.texts, doc)
		case 1:
			c.write(n, doc, "/edits", `"mode":"suggest",`+patch(at, deleted, inserted))
		default:
			c.write(n, doc, "/edits", patch(at, deleted, inserted))
			c.texts[doc] = slices.Replace(c.texts[doc], at, at+deleted, []rune(inserted)...)
		}
	}
}

func (c *corpus) check(when string, n *lab.Node, queries int) {
	c.Helper()
	for range queries {
		single, phrase, matter := c.words(1), c.words(c.random.IntN(3)), []string{"", "", "m1"}[c.random.IntN(3)]
		phrases := []string{strings.TrimSpace(plain(single))} // It has no space in it, so it must stand together.
		if phrase != "" {
			phrases = append(phrases, strings.TrimSpace(plain(phrase)))
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(c.texts)), func(doc string) bool {
			text := plain(string(c.texts[doc]))
			return !strings.HasPrefix(doc, matter) || slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(text, " "+p+" ") })
		})
		q, more := single+` "`+phrase+`"`, fmt.Sprint("&limit=", 1+c.random.IntN(12))
		if matter != "" {
			more += "&matter=" + matter
		}
		got := c.search(n, c.Admin, q, more)
		if c.found += len(got); docsOf(got) != strings.Join(want, " ") {
			c.Fatalf("%s, %q%s at %s finds %s, not %s", when, q, more, n, docsOf(got), want)
		}
		for _, h := range got[:min(len(got), 2)] {
			covered := string([]rune(c.ok(n, c.Admin, "GET /v1/docs/"+h.Doc+"?at="+h.Version, "").Text)[h.From:h.To])
			if !slices.Contains(phrases, strings.TrimSpace(plain(covered))) || !strings.Contains(h.Excerpt, covered) || h.Matter != h.Doc[:2] {
				c.Errorf("%s, %q gives %+v, which covers %q", when, q, h, covered)
			}
		}
	}
}

func TestSearchAgreesWithAPlainScan(t *testing.T) {
	t.Parallel()
	c := &corpus{rig: start(t, lab.Config{Sizes: [3]int{2, 1, 1}}), random: rand.New(rand.NewPCG(1, 0)), texts: map[string][]rune{}}
	first, second, far := c.Nodes[0], c.Nodes[1], c.Nodes[3]
	indexed := func(when string, n *lab.Node) {
		t.Helper()
		c.awaitIndexed(n)
		c.check(when, n, 8)
	}
	c.change(c.Nodes, 50)
	indexed("at first", first)
	for range 4 {
		c.change(c.Nodes, 3)
		c.check("just after edits", second, 2)
	}
	indexed("after edits", far)

	c.must(second.Stop())
	c.change(lab.Group{first, far}, 15)
	indexed("after a handoff", first)
	c.must(second.Start())
	labtest.WaitReady(t, c.Nodes)
	indexed("at a node that has an old index", second)

	c.must(far.Stop(), far.SaveDisk("old"), far.Start())
	c.change(c.Nodes[:3], 15)
	indexed("after a restart", far)
	far.Kill()
	c.change(c.Nodes[:3], 15)
	c.must(far.Start())
	labtest.WaitReady(t, c.Nodes)
	indexed("after a kill", far)

	c.must(far.Stop(), os.WriteFile(firstOf(filepath.Glob(filepath.Join(far.Data, index.Folder, "*.sst"))), []byte("damaged"), 0o600), far.Start())
	labtest.WaitReady(t, c.Nodes)
	indexed("after damage to the index", far)
	c.must(far.RestoreDisk("old"), far.Start())
	labtest.WaitReady(t, c.Nodes)
	indexed("on an old disk", far)
	if c.found < 100 {
		t.Errorf("only %d documents were found in all", c.found)
	}
}

func firstOf(paths []string, _ error) string { return paths[0] }

func TestNothingTellsOfWhatIsBehindAWall(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{Secure: true})
	n, ann := r.Nodes[0], r.Issue(auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"*"}})
	answers := func() (all string) {
		for _, path := range []string{"search?q=rent&limit=1", "search?q=rent&limit=1&after=a.1", "search?q=rent&limit=2", "search?q=secret", "search?q=rent&matter=r", "docs?needs=me"} {
			all += r.ok(n, ann, "GET /v1/"+path+"&fresh=true", "").Body
		}
		return all
	}
	r.create(n, "a.1", "Rent is due.")
	r.create(n, "s.1", "Rent is due.")
	r.ok(n, r.Admin, "PUT /v1/admin/walls/w", `{"docs":["b.*","z.*"],"names":["ann"]}`)
	r.ok(n, r.Admin, "PUT /v1/matters/r", `{"title":"R","restricted":true,"team":[{"name":"root","role":"editor"}]}`)
	r.awaitIndexed(n)
	before := answers()
	for i := range 21 {
		doc := fmt.Sprintf("%c.%d", "brz"[i%3], i)
		r.create(n, doc, "The secret rent.")
		r.write(n, doc, "/comments", `"from":0,"to":3,"text":"Look.","mentions":["ann"]`)
	}
	for _, when := range []string{"while they wait for the index", "once they are indexed"} {
		if after := answers(); after != before || !strings.Contains(after, "s.1") {
			t.Errorf("%s, hidden documents turn\n%s into\n%s", when, before, after)
		}
		r.awaitIndexed(n)
	}
	r.ok(n, r.Admin, "PUT /v1/docs/a.1/matter", `{"matter":"r"}`)
	r.ok(n, r.Admin, "PUT /v1/docs/s.1/shares/s", `{"name":"guest","role":"reader"}`)
	guest := r.Issue(auth.Grant{Name: "guest", Role: auth.Reader, Docs: []string{"none"}})
	if got := []string{docsOf(r.search(n, ann, "rent", "")), docsOf(r.search(n, guest, "rent", "")), docsOf(r.search(n, r.Admin, "due", "&matter=r"))}; !slices.Equal(got, []string{"s.1", "s.1", "a.1"}) {
		t.Errorf("after a refiling and a share, the searches find %q", got)
	}
	if log := r.ok(n, r.Admin, "GET /v1/admin/audit?who=guest", "").Body; strings.Count(log, "\n") != 2 /* the first is for the credential */ || strings.Count(log, `"action":"search"`) != 1 || strings.Contains(log, "rent") {
		t.Errorf("one search leaves %s", log)
	}
}

func TestLabelsOddDocumentsBadQueriesAndErasing(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	n := r.Nodes[0]
	for _, query := range []string{"", "q=", "q=%22%22", "q=%ff", "q=rent&limit=0", "q=rent&matter=a.b", "q=" + strings.Repeat("a", 2001)} {
		if reply := r.Do(n, "", "GET /v1/search?"+query, ""); reply.Code != "bad_request" {
			t.Errorf("%.30s gets %v", query, reply)
		}
	}
	var many strings.Builder
	for i := range 50_100 {
		fmt.Fprintf(&many, "w%d ", i)
	}
	r.create(n, "dictionary", many.String())
	r.create(n, "lease", "The xylophone is due.")
	r.ok(n, "", "PUT /v1/docs/deal/docx", string(prose.New(1).WordContract(prose.WordOptions{Size: 3000})))
	r.awaitIndexed(n)
	if found := docsOf(r.search(n, "", "w7 w50099", "")); found != "dictionary" {
		t.Errorf("a document with very many words is not found: %q", found)
	}
	var layout struct {
		Paragraphs []struct{ Label, Text string }
	}
	r.get(n, "", "/v1/docs/deal/structure", &layout)
	numbered := slices.MaxFunc(layout.Paragraphs, func(a, b struct{ Label, Text string }) int { return len(a.Label) - len(b.Label) })
	if found := r.search(n, "", `"`+strings.NewReplacer(`"`, "", "“", "", "”", "").Replace(numbered.Text)+`"`, ""); len(found) != 1 || found[0].Label != numbered.Label || numbered.Label == "" {
		t.Errorf("clause %q is found as %+v", numbered.Label, found)
	}

	if r.must(n.Stop()); !keeps(n, "xylophone") {
		t.Fatal("the index's files do not have the word to begin with")
	}
	r.ok(r.Nodes[1], "", "DELETE /v1/docs/lease", "")
	r.must(n.Start())
	labtest.WaitReady(t, r.Nodes)
	if found := r.search(n, "", "xylophone", ""); len(found) > 0 {
		t.Errorf("an erased document is found: %+v", found)
	}
	r.Eventually("the erased word has left the index's files", func() bool { return !keeps(n, "xylophone") })
}

// A shard keeps only so many documents waiting in memory.
func TestABacklogOfOneShardIsWorkedOff(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	n, away := r.Nodes[0], r.Nodes[2]
	var docs []string
	for i := 0; len(docs) < 300; i++ {
		if doc := fmt.Sprintf("d%06d", i); mesh.ShardOf(doc) == 0 {
			docs = append(docs, doc)
		}
	}
	r.create(n, docs[0], "Rent.")
	r.awaitIndexed(away)
	r.must(away.Stop())
	var creating sync.WaitGroup
	for some := range slices.Chunk(docs[1:], 20) {
		writer := &rig{Client: r.Client}
		creating.Go(func() {
			for _, doc := range some {
				writer.create(n, doc, "Rent.")
			}
		})
	}
	creating.Wait()
	r.ok(n, "", "DELETE /v1/docs/"+docs[0], "")
	for _, when := range []string{"from its changes", "from its names"} {
		r.must(away.Start())
		labtest.WaitReady(t, r.Nodes)
		if found := docsOf(r.search(away, "", "rent", "")); found != strings.Join(docs[1:], " ") {
			t.Errorf("%s, the index has %s", when, found)
		}
		r.must(away.Stop(), os.RemoveAll(filepath.Join(away.Data, index.Folder)))
	}
}
