package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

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

func TestADamagedFooterCostsNoSpareRow(t *testing.T) {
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

// smallRows makes a store with rows like the audit log's, in commits of all sizes.
func smallRows(random *rand.Rand, dir string) (s *Store, commits []model) {
	s = must(Open(dir))
	for n := range 150 {
		var batch kv.Batch
		for range 1 + random.IntN(1<<random.IntN(9)) {
			key := fmt.Sprint(random.Uint64())
			batch.Set([]byte(key), append(noise(random.Uint64(), 1+random.IntN(40)), bytes.Repeat([]byte(key), 8*(n%2))...))
		}
		if n == 70 {
			batch.Set([]byte("5"), noise(0, largeValue-100))
		}
		must(0, s.Commit(batch))
		commits = append(commits, model{})
		commits[n].apply(batch)
	}
	return s, commits
}

func rowsFound(t *testing.T, scavenge func([]byte, rowVisitor), file []byte, written []model) model {
	found := model{}
	scavenge(file, func(kind pebble.InternalKeyKind, key, stored []byte) {
		if key[0] == dataKey(nil)[0] {
			eachPart(stored, func(p part) error { found[string(key[1:])] = string(p.inline); return nil })
		}
	})
	all := model{}
	for _, commit := range written {
		maps.Copy(all, commit)
	}
	for key, value := range found {
		if all[key] != value {
			t.Fatalf("row %q was never written so", key)
		}
	}
	return found
}

func TestDamageAnywhereInATableCostsOnlyTheBlocksThatItTouches(t *testing.T) {
	t.Parallel()
	random, dir := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	s, commits := smallRows(random, dir)
	defer s.Close()
	snapshot := s.db.NewSnapshot() // It keeps the older values in the table.
	defer snapshot.Close()
	for key, value := range commits[1] {
		must(0, s.Commit(set(key, []byte(value))))
	}
	must(0, s.db.Flush())
	path := slices.Max(must(filepath.Glob(rootIn(dir) + "/db/*.sst")))
	table, sound := s.openTable(path), must(os.ReadFile(path))
	defer table.Close()
	all, inBlock := model{}, map[block.Handle]int{}
	for _, commit := range commits {
		maps.Copy(all, commit)
	}
	for _, b := range must(table.Layout()).Data {
		inBlock[b.Handle] = len(rowsFound(t, scavengeTable, sound[b.Offset:b.Offset+b.Length+block.TrailerLen], commits))
	}
	for round := range 12 {
		damaged, want := bytes.Clone(sound), len(all)
		for range round {
			at := random.IntN(len(damaged))
			copy(damaged[at:], [][]byte{{^damaged[at]}, make([]byte, 4096), noise(random.Uint64(), 512)}[random.IntN(3)])
		}
		clear(damaged[len(damaged)-round*700:])
		for b, rows := range inBlock {
			if end := b.Offset + b.Length + block.TrailerLen; !bytes.Equal(damaged[b.Offset:end], sound[b.Offset:end]) {
				want -= rows
			}
		}
		if got := len(rowsFound(t, scavengeTable, damaged, commits)); got != want {
			t.Errorf("round %d: %d rows are found, and %d are sound", round, got, want)
		}
	}
}

func TestDamageToAWriteAheadLogCostsOnlyTheCommitThatItTouches(t *testing.T) {
	t.Parallel()
	random, dir := rand.New(rand.NewPCG(2, 0)), t.TempDir()
	s, commits := smallRows(random, dir)
	must(0, s.Close())
	path := slices.Max(must(filepath.Glob(rootIn(dir) + "/db/*.log")))
	sound := must(os.ReadFile(path))
	inLog := rowsFound(t, scavengeLogRows, sound, commits)
	first := slices.IndexFunc(commits, func(c model) bool { return inLog[slices.Min(slices.Collect(maps.Keys(c)))] != "" })
	if first < 0 || first > 120 {
		t.Fatalf("the last log begins with commit %d", first)
	}
	wantAllBut := func(lost int, found model) {
		t.Helper()
		for _, commit := range commits[first:] {
			for key := range commit {
				if _, ok := found[key]; !ok {
					lost--
					break
				}
			}
		}
		if lost < 0 {
			t.Errorf("%d commits too many are lost", -lost)
		}
	}
	var damaged []byte
	for flips := range 20 {
		damaged = bytes.Clone(sound)
		for range flips {
			damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		}
		wantAllBut(flips, rowsFound(t, scavengeLogRows, damaged, commits))
	}
	must(0, os.WriteFile(path, damaged, 0o600))
	_, _, err := Salvage(dir, []Part{{Span: Everything, Spare: Everything}})
	must(0, err)
	s = must(Open(dir))
	defer s.Close()
	wantAllBut(19, must(contents(s, "", "z")))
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
