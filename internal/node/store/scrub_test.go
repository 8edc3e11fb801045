package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
)

// filesWith names the files that hold the bytes, by their extensions.
func filesWith(dir string, secret []byte) map[string]bool {
	found := map[string]bool{}
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, secret) {
			found[filepath.Ext(path)] = true
		}
		return nil
	})
	return found
}

func TestScrubReachesTablesLogsAndLargeValues(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			t.Parallel()
			dir, secret := t.TempDir(), noise(1000, 24) // Noise is not compressed, so it can be found.
			s, err := Open(dir)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { s.Close() }()
			commit := func(batch kv.Batch) {
				if err := s.Commit(batch); err != nil {
					t.Fatal(err)
				}
			}
			for i := range 120 { // enough for logs to be recycled
				var batch kv.Batch
				batch.Set(fmt.Appendf(nil, "b/%d", i), append(noise(uint64(i), 50<<10), secret...))
				batch.Set(fmt.Appendf(nil, "a/%d", i), noise(uint64(200+i), 50<<10))
				commit(batch)
			}
			var large, erasing kv.Batch
			large.Set([]byte("b/large"), append(noise(500, largeValue), secret...))
			commit(large)
			erasing.DeleteRange([]byte("b/"), []byte("c"))
			commit(erasing)
			if found := filesWith(dir, secret); !found[".sst"] || !found[".log"] {
				t.Fatalf("deleting alone should leave it in tables and logs, and it is in %v", found)
			}

			var scrubbing kv.Batch
			scrubbing.Scrub([]byte("b/"), []byte("c"))
			commit(scrubbing)
			if restart {
				s.Close()
				if s, err = Open(dir); err != nil {
					t.Fatal(err)
				}
			}
			for deadline := time.Now().Add(5 * time.Minute); len(filesWith(dir, secret)) > 0; time.Sleep(200 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("it is still in %v", filesWith(dir, secret))
				}
			}

			for range 60 { // The emptied logs are used again.
				var batch kv.Batch
				batch.Set([]byte("c"), noise(500, 100<<10))
				commit(batch)
			}
			s.Close()
			if s, err = Open(dir); err != nil {
				t.Fatal(err)
			}
			if kept, err := s.Get([]byte("a/119")); len(kept) != 50<<10 {
				t.Errorf("a value beside the range has %d bytes: %v", len(kept), err)
			}
		})
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestSlowBackupGivesWayToAScrub(t *testing.T) {
	t.Parallel()
	s := must(Open(t.TempDir()))
	defer s.Close()
	var batch, erasure kv.Batch
	batch.Set([]byte("a"), noise(1, 1<<20))
	must(0, s.Commit(batch))
	erasure.Delete([]byte("a"))
	erasure.Scrub([]byte("a"), []byte("b"))

	erased := false
	err := s.Backup(writerFunc(func(b []byte) (int, error) {
		if !erased {
			erased = true
			must(0, s.Commit(erasure))
			eventually(t, "the scrub waits", func() bool { return s.Scrubbing() > 0 })
			s.scrubbingSince.Store(new(time.Now().Add(-backupGrace)))
		}
		return len(b), nil
	}))
	if !errors.Is(err, errHoldsUpScrub) {
		t.Fatalf("the backup ended with %v", err)
	}
	eventually(t, "the scrub ends", func() bool { return s.Scrubbing() == 0 })
	must(0, s.Backup(io.Discard))
}
