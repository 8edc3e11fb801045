package store

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestADamagedLargeValueCostsOnlyItself(t *testing.T) {
	for name, harm := range map[string]func(path string) error{"a bit": flipMiddle, "half": halve, "all": os.Remove} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, want := fill(t)
			must(0, harm(must(filepath.Glob(rootIn(dir) + "/files/*"))[0]))
			restored := t.TempDir()
			must(0, RestoreFrom(restored, dir, nil))
			for _, dir := range []string{dir, restored} {
				s, reported := must(Open(dir)), ""
				s.OnDamagedValue(func(key []byte, size int) { reported += fmt.Sprint(string(key), " ", size) })
				if err := s.check(); err != nil || reported != "large 1048576" {
					t.Errorf("a patrol gives %v, and reports %q", err, reported)
				}
				if _, err := s.Get([]byte("large")); !errors.Is(err, kv.ErrDamaged) || errors.Is(err, ErrDamaged) {
					t.Errorf("reading it gives: %v", err)
				}
				if err := s.Backup(io.Discard); err == nil {
					t.Error("a backup succeeded")
				}
				must(0, errors.Join(s.Commit(set("large", noise(0, 1<<20))), s.Close()))
				s = must(Open(dir))
				if !maps.Equal(must(contents(s, "", "z")), want) {
					t.Error("once it has been written again, the store is not as it was")
				}
				s.Close()
			}
		})
	}
}

func TestSalvageKeepsEachPartThatCanBeReadWhole(t *testing.T) {
	t.Parallel()
	var parts []Part
	for _, prefix := range []string{"key0", "key1", "key2", "key3", "key4", "key5", "key6", "key7", "key8", "key9", "large"} {
		parts = append(parts, Part{Span: Span{[]byte(prefix), kv.After([]byte(prefix))}})
	}
	for files, mostLost := range map[string]int{"db/*.sst": 2, "db/*.log": len(parts)} {
		dir, want := fill(t)
		must(0, flipMiddle(slices.Max(must(filepath.Glob(filepath.Join(rootIn(dir), files))))))
		aside, lost, err := Salvage(dir, parts)
		if err != nil || len(lost) == 0 || len(lost) > mostLost {
			t.Fatalf("with damage in %s, parts %v are lost: %v", files, lost, err)
		}
		must(os.Stat(filepath.Join(aside, "db")))
		must(0, RemoveLeftovers(dir))
		for _, i := range lost {
			maps.DeleteFunc(want, func(key, _ string) bool { return strings.HasPrefix(key, string(parts[i].From)) })
		}
		s := must(Open(dir))
		if got := must(contents(s, "", "z")); !maps.Equal(got, want) {
			t.Errorf("with damage in %s, %d rows are left of the %d in the other parts", files, len(got), len(want))
		}
		s.Close()
	}
}

func TestStoreInUseIsNotCalledDamaged(t *testing.T) {
	dir := t.TempDir()
	defer must(Open(dir)).Close()
	if _, err := Open(dir); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// Backup is what a node does with the stores of its site.
func (s *Store) Backup(w io.Writer) error {
	view, archive := s.BackupView(), must(NewArchive(w, must(s.Format())))
	defer view.Close()
	for left := []Span{Everything}; left != nil; {
		page, rest, err := ReadPage(view, left)
		if err = errors.Join(err, archive.Add(page)); err != nil {
			return err
		}
		left = rest
	}
	return archive.Close()
}

// filesOf is a backup as earlier builds made it, of a closed store.
func filesOf(dir string) *bytes.Buffer {
	var backup bytes.Buffer
	packed := must(zstd.NewWriter(&backup))
	archive := tar.NewWriter(packed)
	for _, path := range slices.Concat(must(filepath.Glob(rootIn(dir)+"/format-*")), must(filepath.Glob(rootIn(dir)+"/*/*"))) {
		content := must(os.ReadFile(path))
		must(0, archive.WriteHeader(&tar.Header{Name: must(filepath.Rel(rootIn(dir), path)), Size: int64(len(content))}))
		must(archive.Write(content))
	}
	must(0, errors.Join(archive.Close(), packed.Close()))
	return &backup
}

func TestABackupOfFilesIsStillRestored(t *testing.T) {
	t.Parallel()
	dir, want := fill(t)
	restored := t.TempDir()
	must(0, Restore(restored, filesOf(dir), nil))
	s := must(Open(restored))
	defer s.Close()
	if !maps.Equal(must(contents(s, "", "z")), want) {
		t.Error("the store has changed")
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
		must(0, Restore(dir, &backup, nil))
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
		if err := Restore(dir, bytes.NewReader(bad), nil); err == nil || len(must(os.ReadDir(dir))) > 0 {
			t.Fatalf("from %d of %d bytes: %v, leaving %v", len(bad), len(whole), err, must(os.ReadDir(dir)))
		}
	}
	must(0, Restore(dir, bytes.NewReader(whole), nil))
	if Restore(dir, bytes.NewReader(whole), nil) == nil {
		t.Error("a restore replaced a store")
	}
}

func TestARestoredStoreIsNotInItsPlaceUntilItIsAmended(t *testing.T) {
	t.Parallel()
	dir, failure := t.TempDir(), errors.New("the disk is full")
	err := Restore(dir, bytes.NewReader(backupOf(t, set("k", []byte("v")))), func(kv.Disk) error {
		if _, err := os.Stat(rootIn(dir)); err == nil {
			t.Error("a crash would now leave a store that is not amended")
		}
		return failure
	})
	if left := must(os.ReadDir(dir)); !errors.Is(err, failure) || len(left) > 0 {
		t.Errorf("got %v, leaving %v", err, left)
	}
}

func TestRestoreRefusesWhatNoNodeWrote(t *testing.T) {
	t.Parallel()
	archives := map[string]*bytes.Buffer{}
	for _, name := range []string{"db/readme", "files/x", "../x", "/x", "db/../DAMAGED", "rows/1"} {
		archives[name] = new(bytes.Buffer)
		packed := must(zstd.NewWriter(archives[name]))
		archive := tar.NewWriter(packed)
		must(0, errors.Join(archive.WriteHeader(&tar.Header{Name: name}), archive.Close(), packed.Close()))
	}
	s := must(Open(t.TempDir()))
	must(0, errors.Join(s.db.Set([]byte{fileSpace, 1}, nil, nil), s.Close()))
	archives["a short owner record"] = filesOf(filepath.Dir(s.root))
	for name, archive := range archives {
		if dir := t.TempDir(); Restore(dir, archive, nil) == nil || len(must(os.ReadDir(dir))) > 0 {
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

// Each WAL file that awaits its flush is lost in turn. Only the newest may go unnoticed: that is an old copy of the disk.
func TestMissingWALIsDamage(t *testing.T) {
	t.Parallel()
	for _, earlier := range []int{0, milestonesKept + 3} {
		var stuck atomic.Bool
		disk, proceed := vfs.NewCrashableMem(), make(chan struct{})
		s := openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if stuck.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				<-proceed
			}
			return nil
		})))
		for range earlier {
			must(0, errors.Join(s.Commit(set("earlier", nil)), s.db.Flush()))
		}
		stuck.Store(true)
		wals := []string{}
		for n := range 4 {
			must(0, s.Commit(set(fmt.Sprint("key", n), []byte("value"))))
			names := slices.DeleteFunc(must(disk.List(s.root+"/db")), func(name string) bool { return !strings.HasSuffix(name, ".log") })
			if wals = append(wals, s.root+"/db/"+slices.Max(names)); n < 3 {
				must(s.db.AsyncFlush())
			}
		}
		for n, wal := range wals {
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			must(0, crashed.Remove(wal))
			after, err := open(crashed, filepath.Dir(s.root), func(err error) { panic(err) })
			if err == nil {
				if left := must(contents(after, "key", "kez")); n < 3 || len(left) != 3 {
					t.Errorf("without WAL %d of 4 the store opens, with %v", n+1, left)
				}
				after.Close()
			} else if n == 3 || !errors.Is(err, ErrDamaged) {
				t.Errorf("without WAL %d of 4: %v", n+1, err)
			}
		}
		close(proceed)
		s.Close()
	}
}

func TestStoreOfAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	for other, says := range map[string]string{stampPrefix + "999": "has format 999", "unstamped": "does not say"} {
		dir, want := fill(t)
		ours, theirs := filepath.Join(rootIn(dir), stamp), filepath.Join(rootIn(dir), other)
		must(0, os.Rename(ours, theirs))
		before := must(filepath.Glob(dir + "/*/*/*"))
		if _, err := Open(dir); !errors.Is(err, ErrOtherFormat) || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), says) {
			t.Fatalf("with %s: %v", other, err)
		}
		if after := must(filepath.Glob(dir + "/*/*/*")); !slices.Equal(before, after) {
			t.Errorf("the files were %v, and are %v", before, after)
		}
		must(0, os.Rename(theirs, ours))
		s := must(Open(dir))
		if !maps.Equal(must(contents(s, "", "z")), want) {
			t.Error("the store has changed")
		}
		s.Close()
	}
}

// repack passes each header of a backup through change. It stops at a file that has grown.
func repack(backup []byte, change func(*tar.Header)) *bytes.Buffer {
	var out bytes.Buffer
	unpacked, packed := must(zstd.NewReader(bytes.NewReader(backup))), must(zstd.NewWriter(&out))
	defer unpacked.Close()
	defer packed.Close()
	from, to := tar.NewReader(unpacked), tar.NewWriter(packed)
	defer to.Close()
	for header, err := from.Next(); err == nil; header, err = from.Next() {
		header.Format = tar.FormatUnknown
		if change(header); to.WriteHeader(header) != nil {
			break
		}
		must(io.Copy(to, from))
	}
	return &out
}

func TestRestoreRefusesAnotherFormatAndWhatCannotFit(t *testing.T) {
	t.Parallel()
	whole := backupOf(t, set("k", []byte("v")))
	must(0, Restore(t.TempDir(), repack(whole, func(*tar.Header) {}), nil))
	for says, change := range map[string]func(*tar.Header){
		"has format 999": func(h *tar.Header) { h.Name = strings.Replace(h.Name, stamp, stampPrefix+"999", 1) },
		"make room":      func(h *tar.Header) { h.Size = 1 << 60 },
	} {
		dir := t.TempDir()
		if err := Restore(dir, repack(whole, change), nil); err == nil || !strings.Contains(err.Error(), says) || len(must(os.ReadDir(dir))) > 0 {
			t.Errorf("want %q and no files, got: %v", says, err)
		}
	}
}
