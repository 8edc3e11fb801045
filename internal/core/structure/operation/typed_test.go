package operation_test

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

func (d *document) wantRenumbered(wanted string) []read.Item {
	d.Helper()
	items := read.Open(d.Sheet(0)).ToCheck()
	var got []string
	for _, it := range items {
		got = append(got, it.Text+">"+it.Value)
	}
	if strings.Join(got, " ") != wanted {
		d.Fatalf("the list to check has %q, and not %q", got, wanted)
	}
	return items
}

const citingContract = "Sections 2 (Fees) and 3.1(b) survive, as does clause 1, but not Article 2 of the GDPR or Section 9 (Fees).\n" +
	"# Scope\n# Fees. They are due.\n# Ending\n## Notice\n"

func (d *document) addClauseAfterScope() { d.rewrite("Scope", "Scope\nMore") }

func TestATypedReferenceIsListedOnceItsClauseHasAnotherNumber(t *testing.T) {
	d := open(t, citingContract)
	d.wantRenumbered("")
	d.addClauseAfterScope()
	d.wantRenumbered("2>3 3.1>4.1")
	d.rewrite("2 (Fees)", "3 (Fees)")
	d.rewrite("are due", "are due under §1 (Ending)")
	d.wantRenumbered("3.1>4.1 1>4")
	d.patch(d.deletion("Notice\n"))
	d.wantRenumbered("3.1> 1>4")
}

func TestAConfirmedTypedReferenceMeansTheClauseThatItThenNamed(t *testing.T) {
	d := open(t, "See clause 2.\n# Scope\n# Fees\n")
	d.addClauseAfterScope()
	d.do(op{Op: "confirm", ID: d.wantRenumbered("2>3")[0].ID})
	d.wantRenumbered("")
	d.patch(d.deletion("Scope\n"))
	d.wantRenumbered("2>1")
}

func TestTypedReferencesThatAreMadeLiveOneByOneAllFollow(t *testing.T) {
	d := open(t, citingContract)
	d.addClauseAfterScope()
	for _, left := range []string{"2>3 3.1>4.1", "3.1>4.1"} {
		it := d.wantRenumbered(left)[0]
		d.do(op{Op: "place", ID: it.ID, At: *it.TargetAt})
	}
	d.addClauseAfterScope()
	d.wantRenumbered("")
	d.do(op{Op: "update_references"})
	if got := d.Sheet(0).Text(0, 28); got != "Sections 4 (Fees) and 5.1(b)" {
		t.Fatalf("it reads %q", got)
	}
}
