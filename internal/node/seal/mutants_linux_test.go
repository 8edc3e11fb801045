package seal

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/mutation"
)

// -mutants is off because it builds the package once for each rule. "make mutants" turns it on: see journal/decisions/seal.md.
var runMutants = flag.Bool("mutants", false, "take out each rule, and want a test to fail")

func TestMutants(t *testing.T) {
	for _, m := range []struct{ name, file, from, to string }{
		{"seal-fits-an-earlier-commit", "seal.go", " || p.commit < q.commit", ""},
		{"seal-fits-another-lineage", "seal.go", " || run.Lineage != s.page.Run.Lineage", ""},
		{"seal-is-found-twice", "seal.go", "!s.taken[shard]", "true"},
		{"seal-without-a-lock", "file_linux.go", "unix.LOCK_EX", "unix.LOCK_SH"},
		{"seal-may-be-a-copy", "file_linux.go", "o.Changed == now.Changed && ", ""},
		{"seal-outlasts-a-reboot", "file_linux.go", "o.BootID == now.BootID && ", ""},
		{"seal-outlasts-a-set-clock", "file_linux.go", "clockMoved < clockSlack", "clockMoved >= 0"},
		{"seal-fits-an-earlier-run", "seal.go", "p.run.Number < q.run.Number || p.commit <", "p.run.Number == q.run.Number && p.commit <"},
		{"seal-forgets-the-disk-that-it-left", "seal.go", "found.before(left)", "false"},
		{"seal-stays-beside-a-copy-that-has-run", "seal.go", "s.sweep(last.Lineage)", "s.sweep(0)"},
	} {
		sources := mutation.Sources{}
		sources.Replace(t, m.file, m.from, m.to)
		if !*runMutants {
			continue
		}
		out, _ := exec.Command("go", "test", "-vet=off", "-overlay", sources.Overlay(t), ".").CombinedOutput()
		if !strings.Contains(string(out), "--- FAIL") {
			t.Errorf("%s survives:\n%s", m.name, out)
		}
	}
}
