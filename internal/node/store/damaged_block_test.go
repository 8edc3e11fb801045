package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Pebble would spend seconds on each such block, in search of the one bit that explains the damage.
func TestADamagedBlockIsRefusedBeforePebbleSearchesIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := must(Open(dir))
	must(0, s.Commit(set("a", noise(0, 8000))))
	must(0, s.db.Flush())
	must(0, s.Close())
	table := must(filepath.Glob(filepath.Join(rootIn(dir), "db", "*.sst")))[0]
	content := must(os.ReadFile(table))
	content[4000] ^= 0xff
	must(0, os.WriteFile(table, content, 0o600))

	s, err := Open(dir)
	if err == nil {
		defer s.Close()
		_, err = s.Get([]byte("a"))
	}
	if err == nil || !strings.Contains(err.Error(), "fails its checksum") {
		t.Errorf("the damage was not found by the store's own check: %v", err)
	}
}
