// Package mutation takes a rule out of the production code, which has no switches for that, so that a test can show that it is needed.
package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Sources are changed files, by their absolute paths.
type Sources map[string]string

// Replace changes the one occurrence of a text in a file.
func (s Sources) Replace(t testing.TB, file, from, to string) {
	t.Helper()
	path, err := filepath.Abs(file)
	if err != nil {
		t.Fatal(err)
	}
	if s[path] == "" {
		s[path] = read(t, path)
	}
	if n := strings.Count(s[path], from); n != 1 {
		t.Errorf("%s has %d of %q: bring the mutant up to date, and run make mutants", file, n, from)
	}
	s[path] = strings.Replace(s[path], from, to, 1)
}

// Overlay writes the files, and returns the path to give to go's flag -overlay.
func (s Sources) Overlay(t testing.TB) string {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, data []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	for path, source := range s {
		replace[path] = write(fmt.Sprint(len(replace), ".go"), []byte(source))
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // Only strings.
	return write("overlay.json", list)
}

// BuildTests builds the tests of the current folder with an overlay, and returns the program.
func BuildTests(t testing.TB, overlay string) string {
	t.Helper()
	binary := filepath.Join(filepath.Dir(overlay), "mutant.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s", "-overlay", overlay, "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}
