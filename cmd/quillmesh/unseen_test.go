package main

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func (t terminal) text(doc string) string {
	t.Helper()
	out, err := t.try("read", doc, "--fresh")
	t.check(err)
	return out
}

// momentApart is the present time, clear of the edits before and after it.
func momentApart() string {
	time.Sleep(100 * time.Millisecond)
	defer time.Sleep(100 * time.Millisecond)
	return time.Now().UTC().Format(time.RFC3339Nano)
}

func TestGoingBackSparesWordsThatItsUserNeverSaw(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	t.write("lease.txt", "Pay in 30 days.\nEnd.\n")
	t.says("", "import", "lease", "lease.txt")
	before := momentApart()
	t.says("", "edit", "lease", "--old", "30", "--new", "300")

	// She reads both texts, and decides to take back her slip. A colleague writes meanwhile.
	t.says("Pay in 300 days.\nEnd.\n", "read", "lease")
	t.says("Pay in 30 days.\nEnd.\n", "earlier", "lease", before)
	t.refuses(`"300" becomes "30"`, "earlier", "lease", before, "--restore")
	t.refuses("numbering and tables", "earlier", "lease", before, "--restore")
	base := t.base("earlier", "lease", before, "--restore")
	t.at(nodes[1]).says("", "edit", "lease", "--old", "End.", "--new", "The deposit is refundable.\nEnd.")

	out, err := t.try("earlier", "lease", before, "--restore")
	if text := t.text("lease"); !strings.Contains(text, "The deposit is refundable.") {
		t.Errorf("the colleague's acknowledged clause is gone: the text is %q, and the command said %q, %v", text, out, err)
	}
	t.says("", "earlier", "lease", before, "--restore", "--base", base)
	t.says("Pay in 30 days.\nThe deposit is refundable.\nEnd.\n", "read", "lease", "--fresh")
}

func TestAcceptingAllByAnAuthorSparesSuggestionsThatWereNeverListed(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	t.write("lease.txt", "Pay in 30 days.\nLiability is capped.\n")
	t.says("", "import", "lease", "lease.txt")
	t.says("", "edit", "lease", "--id", "bot:1", "--mode", "suggest", "--old", "30", "--new", "thirty")
	t.says("thirty", "suggestions", "lease", "--author", "bot")
	base := t.base("suggestions", "lease", "--author", "bot")
	t.says("", "edit", "lease", "--id", "bot:2", "--mode", "suggest", "--old", "Liability is capped.\n")

	out, err := t.try("accept", "lease", "--all-by", "bot")
	if text := t.text("lease"); !strings.Contains(text, "Liability is capped.") {
		t.Errorf("a deletion that was never listed to her was applied: the text is %q, and the command said %q, %v", text, out, err)
	}
	t.says("1 of 1 accepted", "accept", "lease", "--all-by", "bot", "--base", base)
	t.says("Pay in thirty days.\nLiability is capped.\n", "read", "lease", "--fresh")
}

func TestGoingBackShowsTheNotesThatItWouldRemove(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	t.write("lease.txt", "The cap is one million.\n")
	t.says("", "import", "lease", "lease.txt")
	c, err := client.New(client.Config{URLs: []string{nodes[0].URL}})
	t.check(err)
	before, err := c.Read(test.Context(), "lease", client.ReadOptions{Fresh: true})
	t.check(err)
	_, err = c.Operate(test.Context(), "lease", client.Operating{Base: before.Version, Author: "bob", Operations: []client.Operation{client.AddFootnote(23, "Except for fraud.")}})
	t.check(err)
	t.refuses(`the footnote "Except for fraud." goes`, "earlier", "lease", before.Version, "--restore")
}
