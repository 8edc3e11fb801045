// Package generated keeps committed files equal to what their tests derive. "make generated" writes them all anew.
package generated

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// writeVariable makes Want write the file. It is a variable and not a flag, so that one command serves every package.
const writeVariable = "QUILLMESH_GENERATE"

// Want demands that the file at path, from the project's root, has the given content.
func Want(t *testing.T, path string, content []byte) {
	t.Helper()
	file := filepath.Join(root(t), path)
	if os.Getenv(writeVariable) != "" {
		if err := os.WriteFile(file, content, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if committed, err := os.ReadFile(file); err != nil || !bytes.Equal(committed, content) {
		t.Errorf(`%s is out of date: run "make generated" and commit the result`, path)
	}
}

// root is the nearest folder above the test's that has a go.mod.
func root(t *testing.T) string {
	dir, err := os.Getwd()
	if err != nil {
		t.Fatal(err)
	}
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	t.Fatal("no folder above the test's has a go.mod")
	return ""
}
