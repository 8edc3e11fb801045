package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/kv"
)

// A node must be ready within 3 s of its start, and answers nothing until its store is salvaged.
func TestBugSalvageTakesSecondsForEachDamagedBlock(t *testing.T) {
	t.Parallel()
	known.RacyBug(t, "check-3", "salvaging 6 damaged values took")
	dir := t.TempDir()
	s := must(Open(dir))
	var parts []Span
	for n, key := range []string{"a", "b", "c", "d", "e", "f"} {
		must(0, s.Commit(set(key, noise(uint64(n), largeValue))))
		parts = append(parts, Span{[]byte(key), kv.After([]byte(key))})
	}
	must(0, s.db.Flush())
	must(0, s.Close())
	for _, table := range must(filepath.Glob(filepath.Join(rootIn(dir), "db", "*.sst"))) {
		content := must(os.ReadFile(table))
		for at := largeValue / 2; at < len(content); at += largeValue {
			content[at] ^= 0xff
		}
		must(0, os.WriteFile(table, content, 0o600))
	}
	began := time.Now()
	_, lost, err := Salvage(dir, parts)
	if took := time.Since(began); err != nil || took > 3*time.Second {
		t.Errorf("salvaging %d damaged values took %v: %v", len(lost), took, err)
	}
}
