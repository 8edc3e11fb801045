package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

func TestCommandsDeleteOnlyWhatTheirUserSaw(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	t.write("lease.txt", "Pay in 30 days.\nEnd.\n")
	t.says("", "import", "lease", "lease.txt")
	out, err := t.try("export", "lease", "lease.txt")
	t.check(err)
	t.says("", "edit", "lease", "--old", "Pay", "--new", "Do not pay")

	t.write("lease.txt", "Pay in 14 days.\nEnd.\n")
	t.refuses("--base", "import", "lease", "lease.txt", "--replace")
	t.refuses("--base", "edit", "lease", "--at", "7", "--delete", "2")

	exported := strings.TrimSpace(out[strings.LastIndex(out, " "):])
	for range 2 {
		t.says("", "import", "lease", "lease.txt", "--replace", "--base", exported)
	}
	t.says("", "export", "lease", "now.txt")
	t.holds("now.txt", "Do not pay in 14 days.\nEnd.\n")

	// An insert that needs two edits stays in one piece, though the text has moved since its base.
	long := strings.Repeat("é", editRoom) + "!"
	t.write("lease.txt", "Pay in 30 days.\n"+long+"\nEnd.\n")
	t.says("", "import", "lease", "lease.txt", "--replace", "--base", exported)
	t.says("", "export", "lease", "now.txt")
	t.holds("now.txt", "Do not pay in 14 days.\n"+long+"\nEnd.\n")

	// A name that ends in .docx is a Word file, both ways.
	t.write("deal.docx", string(prose.New(1).WordContract(prose.WordOptions{Size: 20_000, Negotiated: true})))
	t.says("Tracked changes, now suggestions", "import", "deal", "deal.docx")
	t.refuses("exists", "import", "deal", "deal.docx")
	t.says("", "export", "deal", "clean.docx", "--clean")
	t.says("suggestions: 0. Comments: 0.", "import", "clean", "clean.docx")
	t.says("characters in all)", "history", "clean")

	t.says("", "title", "deal", "Müller's supply agreement")
	t.says("Müller's supply agreement\n", "title", "deal")
	t.says("clean\ndeal\tMüller's supply agreement\nlease\n", "list")
	if found, _ := t.try("list", "supply", "müller"); found != "deal\tMüller's supply agreement\n" {
		t.Errorf("a search of the titles finds %q", found)
	}
}

func TestAWordImportWhoseAnswerIsLostSaysThatItMayHaveWorked(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	address, err := url.Parse(nodes[0].URL)
	t.check(err)
	node := httputil.NewSingleHostReverseProxy(address)
	var lost atomic.Bool
	node.ModifyResponse = func(answer *http.Response) error {
		if answer.StatusCode == http.StatusCreated && !lost.Swap(true) {
			return http.ErrAbortHandler
		}
		return nil
	}
	proxy := httptest.NewServer(node)
	defer proxy.Close()

	const doubt = "may have been imported"
	t.write("deal.docx", string(prose.New(1).WordContract(prose.WordOptions{Size: 2000})))
	t.refuses(doubt, "import", "deal", "deal.docx", "--url", proxy.URL)
	if out, err := t.try("import", "deal", "deal.docx"); err == nil || strings.Contains(out+err.Error(), doubt) {
		t.Errorf("a name that was taken before the command gives %q, %v", out, err)
	}
}

func TestOfTwoImportsThatRaceForANameOneFails(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	for doc, start := range map[string]string{"new": "", "begun": "Template.\n"} {
		t.write("start.txt", start)
		t.write("lease.txt", start+"Lease of the shop.\n")
		t.write("sale.txt", start+"Sale of the boat.\n")
		t.says("", "import", doc, "start.txt")
		slow, arrive := t.holdBack(nodes[0], "/edits", 1)
		t.refuses("400", "import", doc, "lease.txt", "--url", slow)
		t.says("characters", "import", doc, "sale.txt")
		arrive()
		if got := t.text(doc); got != start+"Sale of the boat.\n" {
			t.Errorf("the text is %q", got)
		}
	}
}

func TestAnImportDoesNotGoOnFromAnotherThatBeginsAlike(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	template := strings.Repeat("Whereas. ", 200)
	t.write("lease.txt", template+"Lease of the shop.\n")
	t.write("sale.txt", template+"Sale of the boat.\n")
	slow, arrive := t.holdBack(nodes[0], "/edits", 2)
	t.refuses("400", "import", "deal", "lease.txt", "--url", slow)
	t.refuses("other text", "import", "deal", "sale.txt")
	arrive()
	if got := t.text("deal"); got != template+"Lease of the shop.\n" {
		t.Errorf("the text ends %q", got[min(len(template), len(got)):])
	}
}

func TestAnImportThatStopsHalfwaySaysSo(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	t.write("lease.txt", strings.Repeat("Whereas. ", 200))
	slow, arrive := t.holdBack(nodes[0], "/edits", 2)
	t.refuses("only the start", "import", "deal", "lease.txt", "--url", slow)
	arrive()
}

func TestValuesThatChangePlacesStayInTheirTable(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	c, err := client.New(client.Config{URLs: []string{nodes[0].URL}})
	t.check(err)
	const cell = `<w:tc><w:p><w:r><w:t>%s</w:t></w:r></w:p></w:tc>`
	const row = "<w:tr>" + cell + cell + "</w:tr>"
	_, err = c.ImportWord(t.Context(), "fees", prose.Zip(map[string]string{"word/document.xml": fmt.Sprintf(
		`<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p/><w:tbl>`+row+row+`</w:tbl><w:p/></w:body></w:document>`,
		"Roof", "10", "Walls", "30")}))
	t.check(err)
	cells := func() (cells, version string) {
		layout, err := c.Layout(t.Context(), "fees", 10, client.ReadOptions{Fresh: true})
		t.check(err)
		for _, p := range layout.Paragraphs {
			cells += fmt.Sprint(p.Cells)
		}
		return cells, layout.Version
	}
	was, base := cells()
	t.write("fees.txt", "\nRoof\n30\nWalls\n10\n\n")
	t.says("", "import", "fees", "fees.txt", "--replace", "--base", base)
	now, base := cells()
	if now != was {
		t.Fatalf("after an import the cells are %s, not %s", now, was)
	}
	_, err = c.Replace(t.Context(), "fees", client.Replacement{Base: base, Mode: client.IfUnchanged, Old: "30\nWalls\n10", New: "10\nWalls\n30"})
	t.check(err)
	if now, _ = cells(); now != was {
		t.Errorf("after a replacement the cells are %s, not %s", now, was)
	}
}
