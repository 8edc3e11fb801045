package auth

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestALineAfterATornOneIsKept(t *testing.T) {
	dir, at := t.TempDir(), time.Unix(1000, 0)
	for _, name := range []string{RegisterFile, revokedNamesFile} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(`{"name":"an`), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := NoteRevocation(dir, "rex", at); err != nil {
		t.Fatal(err)
	}
	if noted, err := NotedRevocation(dir, "rex"); err != nil || !noted.Equal(at) {
		t.Errorf("the revocation is noted at %v: %v", noted, err)
	}
}
