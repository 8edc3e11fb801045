package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillmesh.dev/quillmesh/internal/kv"
)

// The tests' own keys go to the ring too, and it turns often.
func init() {
	segmentBytes = 2 << 10
	isRecord = func(key []byte) bool { return bytes.HasPrefix(key, []byte("s")) || bytes.Contains(key, []byte("log")) }
}

// recordBatch is mostly a record alone. Now and then it also cuts the log, or replaces all of it.
func recordBatch(writer int, n uint64) (batch kv.Batch) {
	key := func(n uint64) []byte { return fmt.Appendf(nil, "%d/log%08d", writer, n) }
	if n%50 == 49 {
		batch.DeleteRange(key(0), key(1e7))
	} else if n%7 == 6 && writer > 0 {
		batch.DeleteRange(key(0), key(n-3))
	}
	batch.Set(key(n), noise(n, 100))
	return batch
}

func checkRecords(t *testing.T, r kv.Reader, writer int, acknowledged uint64) {
	t.Helper()
	got, want := must(contents(r, fmt.Sprintf("%d/", writer), fmt.Sprintf("%d0", writer))), model{}
	for n := range acknowledged + 100_000 {
		if n >= acknowledged && maps.Equal(got, want) {
			return
		}
		want.apply(recordBatch(writer, n))
	}
	t.Errorf("writer %d: what survives is not its first %d batches or more", writer, acknowledged)
}

func TestRingSurvivesPowerLossAndGivesWholeViews(t *testing.T) {
	t.Parallel()
	var w writers
	var crashing sync.Mutex
	var started atomic.Bool
	disk, crashes := vfs.NewCrashableMem(), 0
	s := openOn(errorfs.Wrap(withSyncs(disk), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !started.Load() || op.Kind.ReadOrWrite() != errorfs.OpIsWrite || rand.IntN(10) > 0 {
			return nil
		}
		crashing.Lock()
		defer crashing.Unlock()
		acknowledged := w.progress()
		after := openOn(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rand.IntN(3), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}))
		defer after.Close()
		for writer, n := range acknowledged {
			checkRecords(t, after, writer, n)
		}
		crashes++
		return nil
	})))
	started.Store(true)
	for i := range w.acknowledged {
		w.running.Go(func() {
			for n := range uint64(300) {
				must(0, s.Commit(recordBatch(i, n)))
				w.acknowledged[i].Store(n + 1)
				if other := (i + 1) % 4; n%10 == 0 {
					checkRecords(t, s, other, w.acknowledged[other].Load())
				}
			}
		})
	}
	w.running.Wait()
	s.Close()
	if crashes < 20 {
		t.Errorf("only %d power losses", crashes)
	}
}

func TestRingIsBackedUpAndItsDamageIsReported(t *testing.T) {
	t.Parallel()
	for _, harm := range []func(string) error{flipMiddle, halve, os.Remove} {
		dir, restored := t.TempDir(), t.TempDir()
		s := must(Open(dir))
		for n := range uint64(20) {
			must(0, s.Commit(recordBatch(0, n)))
		}
		var backup bytes.Buffer
		must(0, s.Backup(&backup))
		must(0, errors.Join(s.Close(), Restore(restored, &backup), harm(s.ringPath(s.ring.all()[0].number))))
		if _, err := Open(dir); !errors.Is(err, ErrDamaged) {
			t.Errorf("Open gives: %v", err)
		}
		s = must(Open(restored))
		checkRecords(t, s, 0, 20)
		s.Close()
	}
}

func FuzzSegment(f *testing.F) {
	f.Add(segment{number: 1}.with(0, []byte("\x01k\x01v")).with(0, nil).frames)
	f.Fuzz(func(t *testing.T, file []byte) {
		g, _, _ := readSegment(file, 1, 0)
		g.each(func(position, []byte, []byte) {})
	})
}
