package mutation

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const program = `package main

import (
	"fmt"
	"strings"
)

const limit = 10

type counter[T any] struct{ n int }

func (c *counter[T]) add(by ...int) {
	for _, n := range by {
		c.n += n
	}
}

func second[T any, Unused any](a, b T) (chosen T) {
	defer func() { chosen = b }()
	return a
}

func shadows(strings strings.Builder) int { return strings.Len() + limit }

func ignores(_ int) int { return 7 }

func main() {
	var c counter[int]
	c.add(1, 2)
	fmt.Print(c.n, second[int, bool](4, 5), shadows(strings.Builder{}), ignores(0))
}
`

func TestAWovenProgramIsEachMutantInTurnAndOtherwiseSound(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"main.go": program, "go.mod": "module woven\ngo 1.24\n"} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var weave Weave
	want := map[string]string{"": "3 5 10 7"}
	for _, m := range []struct {
		name    string
		changes []string // from, to, ...
		prints  string   // or nothing, if it must be built alone
	}{
		{"subtracts", []string{"+= n", "-= n"}, "-3 5 10 7"},
		{"same-function", []string{"+= n", "= n"}, "2 5 10 7"},
		{"two-functions", []string{"chosen = b", "_ = b", " + limit", ""}, "3 4 0 7"},
		{"constant", []string{"= 10", "= 11"}, ""},
		{"new-function", []string{"func main", "func other() {}\nfunc main"}, ""},
		{"partly-unnamed", []string{"+= n", "*= n", "return 7", "return 8"}, ""},
	} {
		sources := Sources{}
		for i := 0; i < len(m.changes); i += 2 {
			sources.Replace(t, "main.go", m.changes[i], m.changes[i+1])
		}
		if woven := weave.Add(t, m.name, sources); woven != (m.prints != "") {
			t.Errorf("%s is woven: %v", m.name, woven)
		}
		if want[m.name] = m.prints; m.prints == "" {
			want[m.name] = want[""]
		}
	}
	binary := filepath.Join(t.TempDir(), "woven")
	if out, err := exec.Command("go", "build", "-overlay", weave.Sources().Overlay(t), "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for name, prints := range want {
		t.Setenv(Switch, name)
		if out, err := exec.Command(binary).CombinedOutput(); err != nil || string(out) != prints {
			t.Errorf("as %q it prints %q, and not %q: %v", name, out, prints, err)
		}
	}
}
