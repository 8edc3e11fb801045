package labtest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Plant fails unless a file under internal/ has some source text just once. It returns a function that builds the program with another text in its place.
func Plant(t testing.TB, file, from, to string) (build func(testing.TB) (binary string)) {
	t.Helper()
	return PlantAll(t, Change{file, from, to})
}

// Change puts one source text in the place of another.
type Change struct{ File, From, To string }

// PlantAll is Plant for one change in each of several files.
func PlantAll(t testing.TB, changes ...Change) (build func(testing.TB) (binary string)) {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	root, sources := filepath.Dir(string(module)), map[string]string{}
	for _, c := range changes {
		path := filepath.Join(root, "internal", c.File)
		source, err := os.ReadFile(path)
		if err != nil || strings.Count(string(source), c.From) != 1 {
			t.Fatalf("%s does not have %q just once: %v", c.File, c.From, err)
		}
		sources[path] = strings.Replace(cmp.Or(sources[path], string(source)), c.From, c.To, 1)
	}
	return func(t testing.TB) string {
		dir, changed := t.TempDir(), map[string]string{}
		write := func(name string, content []byte) string {
			if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
				t.Fatal(err)
			}
			return filepath.Join(dir, name)
		}
		for path, source := range sources {
			changed[path] = write(fmt.Sprint("changed", len(changed), ".go"), []byte(source))
		}
		replacements, _ := json.Marshal(map[string]any{"Replace": changed})
		overlay, binary := write("overlay.json", replacements), filepath.Join(dir, "quillmesh")
		out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, filepath.Join(root, "cmd", "quillmesh")).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return binary
	}
}
