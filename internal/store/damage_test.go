package store

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/kv"
)

// fill leaves a closed store with a table, a WAL of many blocks, and a large value.
func fill(t *testing.T) (dir string, want model) {
	dir, want = t.TempDir(), model{}
	s := must(Open(dir))
	for n := range uint64(80) {
		batch := set(fmt.Sprint("key", n), noise(n, 8000))
		if n == 0 {
			batch.Set([]byte("large"), noise(n, 1<<20))
		} else if n == 40 {
			must(0, s.db.Flush())
		}
		must(0, s.Commit(batch))
		want.apply(batch)
	}
	must(0, s.Close())
	return dir, want
}

func flipMiddle(path string) error {
	content := must(os.ReadFile(path))
	content[len(content)/3] ^= 1
	return os.WriteFile(path, content, 0o600)
}

func halve(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()/2) }

func TestDamageIsReportedAndCanBeSetAside(t *testing.T) {
	for _, c := range []struct {
		name, files string
		harm        func(path string) error
	}{
		{"a bit of a table", "db/*.sst", flipMiddle},
		{"half a table", "db/*.sst", halve},
		{"no table", "db/*.sst", os.Remove},
		{"a bit of the WAL", "db/*.log", flipMiddle},
		{"no manifest", "db/MANIFEST-*", os.Remove},
		{"no marker of the manifest", "db/marker.manifest.*", os.Remove},
		{"nothing but large values", "db", func(path string) error { return errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)) }},
		{"garbage options", "db/OPTIONS-*", func(path string) error { return os.WriteFile(path, []byte("garbage\n"), 0o600) }},
		{"a bit of a large value", "files/*", flipMiddle},
		{"half a large value", "files/*", halve},
		{"no large value", "files/*", os.Remove},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			dir, _ := fill(t)
			must(0, c.harm(slices.Max(must(filepath.Glob(filepath.Join(rootIn(dir), c.files))))))
			s, err := Open(dir)
			if err == nil {
				if _, err = contents(s, "", "z"); !errors.Is(err, ErrDamaged) || !errors.Is(s.Commit(nil), ErrDamaged) {
					t.Fatalf("the store opened, and a scan gives: %v", err)
				}
				<-s.Damaged()
				s.Close()
				_, err = Open(dir)
			}
			if !errors.Is(err, ErrDamaged) {
				t.Fatalf("Open gives: %v", err)
			}
			must(os.Stat(filepath.Join(must(SetAside(dir)), "db")))
			s = must(Open(dir))
			defer s.Close()
			if left := must(contents(s, "", "z")); len(left) > 0 {
				t.Errorf("%d keys are left", len(left))
			}
		})
	}
}

func TestStoreInUseIsNotCalledDamaged(t *testing.T) {
	dir := t.TempDir()
	defer must(Open(dir)).Close()
	if _, err := Open(dir); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestBackupUnderLoadIsOneInstant(t *testing.T) {
	t.Parallel()
	s := must(Open(t.TempDir()))
	defer s.Close()
	w := startWriters(t, s)
	defer w.stop()
	for round := range uint64(3) {
		eventually(t, "the writers get on", func() bool { return w.progress()[0] > 40*(round+1) })
		before, dir := w.progress(), t.TempDir()
		var backup bytes.Buffer
		must(0, s.Backup(&backup))
		must(0, Restore(dir, &backup))
		restored := must(Open(dir))
		for writer, acknowledged := range before {
			checkLog(t, restored, writer, acknowledged)
		}
		restored.Close()
	}
}

func backupOf(t testing.TB, batch kv.Batch) []byte {
	s := must(Open(t.TempDir()))
	defer s.Close()
	var backup bytes.Buffer
	must(0, errors.Join(s.Commit(batch), s.Backup(&backup)))
	return backup.Bytes()
}

func TestRestoreLeavesAllOrNothing(t *testing.T) {
	t.Parallel()
	whole, dir := backupOf(t, set("large", noise(1, 1<<20))), t.TempDir()
	flipped := bytes.Clone(whole)
	flipped[len(whole)/2] ^= 1
	for _, bad := range [][]byte{nil, whole[:len(whole)/2], whole[:len(whole)-1], flipped} {
		if err := Restore(dir, bytes.NewReader(bad)); err == nil || len(must(os.ReadDir(dir))) > 0 {
			t.Fatalf("from %d of %d bytes: %v, leaving %v", len(bad), len(whole), err, must(os.ReadDir(dir)))
		}
	}
	must(0, Restore(dir, bytes.NewReader(whole)))
	if Restore(dir, bytes.NewReader(whole)) == nil {
		t.Error("a restore replaced a store")
	}
}

func TestRestoreRefusesWhatNoNodeWrote(t *testing.T) {
	t.Parallel()
	archives := map[string]*bytes.Buffer{}
	for _, name := range []string{"db/readme", "files/x", "../x", "/x", "db/../DAMAGED"} {
		archives[name] = new(bytes.Buffer)
		packed := must(zstd.NewWriter(archives[name]))
		archive := tar.NewWriter(packed)
		must(0, errors.Join(archive.WriteHeader(&tar.Header{Name: name}), archive.Close(), packed.Close()))
	}
	s := must(Open(t.TempDir()))
	archives["a short claim"] = new(bytes.Buffer)
	must(0, errors.Join(s.db.Set([]byte{fileSpace, 1}, nil, nil), s.Backup(archives["a short claim"]), s.Close()))
	for name, archive := range archives {
		if dir := t.TempDir(); Restore(dir, archive) == nil || len(must(os.ReadDir(dir))) > 0 {
			t.Errorf("an archive with %s was restored, or left files", name)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(backupOf(f, set("k", []byte("v"))))
	f.Fuzz(func(t *testing.T, backup []byte) {
		dir := t.TempDir()
		unpack(rootIn(dir), bytes.NewReader(backup))
		if made := must(os.ReadDir(dir)); len(made) > 1 {
			t.Fatalf("wrote outside the store: %v", made)
		}
	})
}
