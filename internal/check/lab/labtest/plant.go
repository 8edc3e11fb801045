package labtest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Plant fails unless a file under internal/ has some source text just once. It returns a function that builds the program with another text in its place.
func Plant(t testing.TB, file, from, to string) (build func(testing.TB) (binary string)) {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	root := filepath.Dir(string(module))
	path := filepath.Join(root, "internal", file)
	source, err := os.ReadFile(path)
	if err != nil || strings.Count(string(source), from) != 1 {
		t.Fatalf("%s does not have %q just once: %v", file, from, err)
	}
	return func(t testing.TB) string {
		dir := t.TempDir()
		changed, overlay, binary := filepath.Join(dir, "changed.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "quillmesh")
		replacements, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
		if os.WriteFile(changed, []byte(strings.Replace(string(source), from, to, 1)), 0o600) != nil || os.WriteFile(overlay, replacements, 0o600) != nil {
			t.Fatal("cannot write to", dir)
		}
		out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, filepath.Join(root, "cmd", "quillmesh")).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return binary
	}
}
