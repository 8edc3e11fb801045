package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillmesh.dev/quillmesh/internal/kv"
)

// A node must be ready within 3 s of its start, and answers nothing until its store is salvaged.
func TestSalvageDoesNotLingerOverDamagedBlocks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := must(Open(dir))
	var parts []Part
	for n, key := range []string{"a", "b", "c", "d", "e", "f"} {
		must(0, s.Commit(set(key, noise(uint64(n), largeValue))))
		parts = append(parts, Part{Span: Span{[]byte(key), kv.After([]byte(key))}})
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

// The process dies, or the power fails, before each of the salvage's writes in turn.
func TestACrashDuringASalvageLeavesTheOldStoreOrTheNew(t *testing.T) {
	t.Parallel()
	disk, batch, want := vfs.NewCrashableMem(), set("small", []byte("value")), model{}
	batch.Set([]byte("large"), noise(0, largeValue+1))
	want.apply(batch)
	s := openOn(disk)
	must(0, errors.Join(s.Commit(batch), s.Close()))

	var mu sync.Mutex
	crashes := map[string]vfs.FS{}
	_, _, err := salvageOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes[fmt.Sprint(len(crashes), ", a power loss at ", op.Path)] = disk.CrashClone(vfs.CrashCloneCfg{})
			crashes[fmt.Sprint(len(crashes), ", a kill at ", op.Path)] = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		}
		return nil
	})), filepath.Dir(s.root), []Part{{Span: Everything}}, nil)
	must(0, err)
	for when, crashed := range crashes {
		after := openOn(crashed)
		if got := must(contents(after, "", "z")); !maps.Equal(got, want) {
			t.Errorf("after crash %s: %d rows of %d", when, len(got), len(want))
		}
		after.Close()
	}
}

func TestDamageToReplaceableRowsCostsOnlyThem(t *testing.T) {
	t.Parallel()
	dir, want := fill(t) // Its table has key0 to key39, and the damage falls among key10 to key29.
	must(0, flipMiddle(slices.Max(must(filepath.Glob(rootIn(dir)+"/db/*.sst")))))
	_, lost, err := Salvage(dir, []Part{{Span: Everything}}, Replaceable{Span{[]byte("key1"), []byte("key3")}, func(_ kv.Disk, visit func([]byte, int)) error {
		for n := 10; n < 30; n++ {
			visit(fmt.Append(nil, "key", n), 8000)
		}
		visit([]byte("key2-never-written"), 8000)
		return nil
	}})
	if err != nil || lost != nil {
		t.Fatalf("parts %v are lost: %v", lost, err)
	}
	s := must(Open(dir))
	defer s.Close()
	var damaged []string
	s.OnDamagedValue(func(key []byte, size int) { damaged = append(damaged, fmt.Sprint(string(key), " ", size)) })
	if err := s.check(); err != nil || len(damaged) != 1 || !strings.HasSuffix(damaged[0], " 8000") {
		t.Fatalf("a patrol gives %v, and reports %q", err, damaged)
	}
	key, _, _ := strings.Cut(damaged[0], " ")
	must(0, s.Commit(set(key, []byte(want[key]))))
	delete(want, "key1") // Nothing needs these two.
	delete(want, "key2")
	if !maps.Equal(must(contents(s, "", "z")), want) {
		t.Error("once that row has been written again, the store is not as it was")
	}
}
