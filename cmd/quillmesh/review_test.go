package main

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestReviewingFromTheCommandLine(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	t.write("sale.txt", agreement)
	t.says("", "import", "sale", "sale.txt")

	t.says(`"state":"pending"`, "edit", "sale", "--id", "bot:1", "--old", "may sell", "--new", "shall sell", "--mode", "suggest", "--reason", "Firmer.")
	t.says(`"state":"pending"`, "edit", "sale", "--id", "bot:2", "--old", "Buyer", "--new", "Purchaser", "--mode", "suggest")
	t.says(`"state":"pending"`, "edit", "sale", "--id", "ann:1", "--old", "complain", "--new", "object", "--mode", "suggest")
	t.says("at 16: \"may\" becomes \"shall\"\n  because: \"Firmer.\"", "suggestions", "sale")
	t.says("2 of 2 accepted", "accept", "sale", "--all-by", "bot", "--base", t.base("suggestions", "sale"))
	t.says("1 of 1 rejected", "reject", "sale", "ann:1")
	t.refuses("already_decided", "accept", "sale", "ann:1")
	t.says("shall sell.\n2. The Purchaser shall pay, and may complain.", "read", "sale")

	id, err := t.try("comment", "sale", "--on", "shall pay", "When?")
	t.check(err)
	id = strings.TrimSpace(id)
	t.says("", "comment", "sale", "--reply-to", id, "On delivery.")
	t.says("", "resolve", "sale", id)
	t.says("on \"shall pay\" at 45, internal, resolved\n  \"When?\"", "comments", "sale")
	t.says(`"text":"On delivery."`, "comments", "sale", "--json")
	t.says("", "comment", "sale", "--reply-to", id, "--external", "Agreed.")
	t.says(`internal until its comment is shared: "Agreed."`, "comments", "sale")
	t.says("at 45, internal\n", "comments", "sale") // The reply has reopened it.
	t.says("", "resolve", "sale", id)
	t.says("", "amend-comment", "sale", id, "--text", "By when?", "--external")
	t.says("at 45, external, resolved\n  \"By when?\"", "comments", "sale")
	t.says("", "amend-comment", "sale", id, "--internal")
	t.says("", "export", "sale", "theirs.docx")
	t.says("", "export", "sale", "ours.docx", "--internal")
	t.says("Comments: 0.", "import", "theirs", "theirs.docx")
	t.says("Comments: 1.", "import", "ours", "ours.docx")
	t.says("", "delete-comment", "sale", id)
	t.refuses("no such comment", "amend-comment", "sale", id, "--external")
	t.refuses("for Word files", "export", "sale", "final.txt", "--clean")

	versionNow := func() string { return t.base("conflicts", "sale") }
	base := versionNow()
	t.says("", "edit", "sale", "--id", "bob:1", "--base", base, "--old", "complain", "--new", "sue")
	t.says("", "edit", "sale", "--id", "cy:1", "--base", base, "--old", "complain", "--new", "leave")
	t.says(`"bob" wrote "sue"`, "conflicts", "sale")
	t.refuses("No file was written", "export", "sale", "sale.docx", "--clean")
	t.says("nobody has settled", "export", "sale", "sale.docx", "--clean", "--force")
	listed, _ := t.try("conflicts", "sale")
	t.says("", "settle", "sale", strings.TrimSuffix(strings.Fields(listed)[6], ","), "sue", "--base", versionNow())
	t.says("and may sue.", "read", "sale")
	if said, _ := t.try("export", "sale", "sale.docx"); strings.TrimSpace(said) != "Wrote sale.docx." {
		t.Errorf("with no conflict left, export says %q", said)
	}

	t.says(`"may" becomes "shall"`, "history", "sale", "--author", "bot", "--from", "16", "--to", "21")
	undoing, err := t.try("revert", "sale", "bot", "--since", "1h")
	t.check(err)
	t.says("2 of 2 accepted", append([]string{"accept", "sale"}, strings.Fields(undoing)...)...)
	t.says("may sell.\n2. The Buyer shall pay, and may sue.", "earlier", "sale", "0s")
	changes, err := t.try("history", "sale", "--author", "bot")
	t.check(err)
	_, version, _ := strings.Cut(changes, "version ")
	t.says("", "earlier", "sale", strings.Fields(version)[0], "--restore", "--base", versionNow())
	t.says("shall sell.\n2. The Purchaser shall pay, and may complain.", "read", "sale")
}

// base runs a command, and returns the version that it tells its user to give as --base.
func (t terminal) base(args ...string) string {
	t.Helper()
	out, _ := t.try(args...)
	_, rest, found := strings.Cut(out, "--base ")
	if !found {
		t.Fatalf("%q names no base: %.300s", args, out)
	}
	return strings.Fields(rest)[0]
}
