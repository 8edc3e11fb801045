package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"quillmesh.dev/quillmesh/internal/kv"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openOn(fs vfs.FS) *Store {
	return must(open(fs, "/data/node", func(err error) { panic(fmt.Sprint("the store died: ", err)) }))
}

func noise(seed uint64, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b)
	return b
}

func set(key string, value []byte) kv.Batch {
	return kv.Batch{{Verb: kv.Set, Key: []byte(key), Value: value}}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// model is what a store should hold.
type model map[string]string

func (m model) apply(batch kv.Batch) {
	for _, op := range batch {
		switch key := string(op.Key); op.Verb {
		case kv.Set:
			m[key] = string(op.Value)
		case kv.Append:
			m[key] += string(op.Value)
		case kv.DeleteRange:
			maps.DeleteFunc(m, func(k, _ string) bool { return k >= key && k < string(op.Value) })
		}
	}
}

func contents(r kv.Reader, from, to string) (model, error) {
	m := model{}
	return m, r.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		m[string(key)] = string(value)
		return true
	})
}

// Keys that begin with "a" are only appended to.
var keys = []string{"", "a", "a1", "f", "k", "s", "s1", "s\xff"}

func (m model) check(t *rapid.T, r kv.Reader) {
	if got := must(contents(r, "", "\xff")); !maps.Equal(got, m) {
		t.Fatalf("a scan gives the keys %q, or wrong values; want %q", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(m)))
	}
	for _, key := range keys {
		want, present := m[key]
		if got := must(r.Get([]byte(key))); (got != nil) != present || string(got) != want {
			t.Fatalf("%q holds %d bytes (nil: %v), want %d (present: %v)", key, len(got), got == nil, len(want), present)
		}
	}
}

func drawBatch(t *rapid.T) (batch kv.Batch) {
	for range rapid.IntRange(0, 3).Draw(t, "ops") {
		key := rapid.SampledFrom(keys).Draw(t, "key")
		size := rapid.SampledFrom([]int{0, 1, 200, 3, largeValue + 1}).Draw(t, "size")
		switch value := noise(rapid.Uint64().Draw(t, "seed"), size); {
		case rapid.IntRange(0, 4).Draw(t, "verb") == 4:
			batch.DeleteRange([]byte(key), []byte(rapid.SampledFrom(keys).Draw(t, "end")))
		case key >= "a" && key < "b":
			batch.Append([]byte(key), value)
		default:
			batch.Set([]byte(key), value)
		}
	}
	return batch
}

func TestStoreBehavesLikeAMap(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		s, want := openOn(fs), model{}
		view, viewed := s.View(), model{}
		defer func() { view.Close(); s.Close() }()
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			batch := drawBatch(t)
			must(0, s.Commit(batch))
			want.apply(batch)
			switch rapid.IntRange(0, 7).Draw(t, "then") {
			case 1:
				must(0, s.db.Flush())
			case 2:
				view.Close()
				view, viewed = s.View(), maps.Clone(want)
			case 3:
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				view.Close()
				s.Close()
				s = openOn(fs)
				view, viewed = s.View(), maps.Clone(want)
			case 4, 5:
				s.sweep()
			}
		}
		want.check(t, s)
		viewed.check(t, view)
		view.Close()
		s.sweep()
		needed := 0
		for _, value := range want {
			needed += len(value) / largeValue
		}
		if names := must(fs.List(s.files.dir)); len(names) != needed {
			t.Fatalf("%d files for %d large values", len(names), needed)
		}
	})
}

func TestUnusedFilesGoByThemselves(t *testing.T) {
	t.Parallel()
	s := openOn(vfs.NewMem())
	defer s.Close()
	must(0, s.Commit(set("image", noise(1, 1<<20))))
	must(0, s.Commit(set("image", noise(2, 1<<20))))
	eventually(t, "one file is left", func() bool { return len(must(s.fs.List(s.files.dir))) == 1 })
	if !bytes.Equal(must(s.Get([]byte("image"))), noise(2, 1<<20)) {
		t.Error("the wrong file is left")
	}
}

func TestClosedStoreAnswersWithAnError(t *testing.T) {
	s := openOn(vfs.NewMem())
	must(0, s.Close())
	_, getErr := s.Get(nil)
	_, viewErr := s.View().Get(nil)
	for _, err := range []error{getErr, viewErr, s.Commit(nil), s.Scan(nil, []byte("z"), nil)} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzValue(f *testing.F) {
	f.Add([]byte("\x02hi\x00abcdefgh\x05sum!"))
	s := newStore(vfs.NewMem(), "/", "", nil)
	f.Fuzz(func(t *testing.T, stored []byte) {
		if value, err := s.expand(nil, nil, stored); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, kv.ErrDamaged) || len(value) > len(stored) {
			t.Fatalf("%d bytes, %v", len(value), err)
		}
	})
}
