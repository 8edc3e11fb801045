package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/kv"
)

// Each row fills a block, and the tables and the write-ahead log have rows between each other's.
func TestASalvageKeepsEverySpareRowThatIsSound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random, dir, want := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), model{}
		for file := range 4 {
			s := must(Open(dir)) // This makes a table of the write-ahead log, and removes that.
			var batch kv.Batch
			for range 40 {
				batch.Set(fmt.Append(nil, random.Uint64(), file), noise(random.Uint64(), 5000))
			}
			must(0, s.Commit(batch))
			must(0, s.Close())
			want.apply(batch)
		}
		for _, table := range must(filepath.Glob(filepath.Join(rootIn(dir), "db", "*.sst"))) {
			content := must(os.ReadFile(table))
			for key, value := range want {
				if at := bytes.Index(content, []byte(value[2000:2032])); at >= 0 && value[0]%4 == 0 {
					content[at] ^= 0xff
					delete(want, key)
				}
			}
			must(0, os.WriteFile(table, content, 0o600))
		}
		if seed%2 == 1 {
			for _, manifest := range must(filepath.Glob(filepath.Join(rootIn(dir), "db", "MANIFEST-*"))) {
				must(0, os.Remove(manifest))
			}
		}
		if _, _, err := Salvage(dir, []Part{{Span: Everything, Spare: Span{[]byte("11"), []byte("8")}}}); err != nil {
			t.Fatal(err)
		}
		s := must(Open(dir))
		got := must(contents(s, "", "z"))
		s.Close()
		for key, value := range want {
			if spare := key >= "11" && key < "8"; spare != (got[key] == value) {
				t.Fatalf("seed %d: %d rows are kept, and row %s has %d bytes", seed, len(got), key, len(got[key]))
			}
		}
	}
}

func TestBugADamagedFooterCostsATablesSoundSpareRows(t *testing.T) {
	known.Bug(t, "audit-new-5", "rows are kept")
	dir, want := fill(t)
	must(0, must(Open(dir)).Close()) // Now only tables have the rows.
	for _, log := range must(filepath.Glob(rootIn(dir) + "/db/*.log")) {
		must(0, os.Truncate(log, 0))
	}
	table := slices.Max(must(filepath.Glob(rootIn(dir) + "/db/*.sst")))
	content := must(os.ReadFile(table))
	content[len(content)-1] ^= 0xff
	must(0, os.WriteFile(table, content, 0o600))
	_, _, err := Salvage(dir, []Part{{Span: Everything, Spare: Everything}})
	must(0, err)
	s := must(Open(dir))
	defer s.Close()
	if got := must(contents(s, "", "z")); len(got) != len(want) {
		t.Errorf("%d of %d rows are kept", len(got), len(want))
	}
}

// Pebble takes a bad record at the manifest's end for one that was never finished, and its tables for leftovers.
func TestAStartDeletesNoTableThatADamagedManifestHasLost(t *testing.T) {
	dir, _ := fill(t)
	s := must(Open(dir))
	must(0, s.Commit(set("later", noise(0, 100))))
	must(0, s.Close())
	tables := must(filepath.Glob(rootIn(dir) + "/db/*.sst"))
	manifest := slices.Max(must(filepath.Glob(rootIn(dir) + "/db/MANIFEST-*")))
	content := must(os.ReadFile(manifest))
	content[len(content)-20] ^= 1
	must(0, os.WriteFile(manifest, content, 0o600))
	logs := must(filepath.Glob(rootIn(dir) + "/db/*.log"))
	for _, log := range logs[:len(logs)-1] {
		must(0, os.Truncate(log, 0))
	}
	if s, err := Open(dir); err == nil {
		s.Close()
		t.Fatal("the damage went unnoticed")
	}
	for _, table := range tables {
		if _, err := os.Stat(table); err != nil {
			t.Error(err)
		}
	}
}
