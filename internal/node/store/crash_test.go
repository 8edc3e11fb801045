package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillmesh.dev/quillmesh/internal/kv"
)

// logBatch is a replica's nth commit: an entry, a ledger row, and now and then a checkpoint.
func logBatch(writer int, n uint64) (batch kv.Batch) {
	key := func(name string, n uint64) []byte { return fmt.Appendf(nil, "%d/%s%08d", writer, name, n) }
	batch.Set(key("log", n), noise(n, 100))
	batch.Append(key("rows", 0), []byte{byte(n)})
	if n%16 == 0 {
		batch.Set(key("image", 0), noise(n, largeValue+1))
		batch.DeleteRange(key("log", 0), key("log", n))
	}
	return batch
}

// checkLog wants a whole number of the writer's batches, and at least those that were acknowledged.
func checkLog(t *testing.T, r kv.Reader, writer int, acknowledged uint64) {
	t.Helper()
	got := must(contents(r, fmt.Sprintf("%d/", writer), fmt.Sprintf("%d0", writer)))
	count, want := uint64(len(got[fmt.Sprintf("%d/rows%08d", writer, 0)])), model{}
	if count < acknowledged {
		t.Fatalf("writer %d: %d batches were acknowledged, but %d survive", writer, acknowledged, count)
	}
	for n := range count {
		if n+16 < count { // only the last image matters, and making them is slow
			want.apply(kv.Batch{{Verb: kv.Append, Key: fmt.Appendf(nil, "%d/rows%08d", writer, 0), Value: []byte{byte(n)}}})
		} else {
			want.apply(logBatch(writer, n))
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("writer %d: what survives is not its first %d batches", writer, count)
	}
}

// writers commit until they are stopped, or fail.
type writers struct {
	acknowledged [4]atomic.Uint64
	stopping     atomic.Bool
	running      sync.WaitGroup
}

func startWriters(t *testing.T, s *Store) *writers {
	w := &writers{}
	for i := range w.acknowledged {
		w.running.Go(func() {
			for n := uint64(0); !w.stopping.Load(); n++ {
				if err := s.Commit(logBatch(i, n)); err != nil {
					t.Error(err)
					return
				}
				w.acknowledged[i].Store(n + 1)
				if n%32 == 0 {
					s.sweep()
				}
			}
		})
	}
	return w
}

func (w *writers) stop() {
	w.stopping.Store(true)
	w.running.Wait()
}

func (w *writers) progress() (counts [4]uint64) {
	for i := range counts {
		counts[i] = w.acknowledged[i].Load()
	}
	return counts
}

// The power is cut just before a random write, sync, rename or removal, while four writers are busy.
func TestPowerLossKeepsEveryAcknowledgedBatchWhole(t *testing.T) {
	t.Parallel()
	type crash struct {
		acknowledged [4]uint64
		disk         *vfs.MemFS
	}
	var w atomic.Pointer[writers]
	disk, crashes := vfs.NewCrashableMem(), make(chan crash)
	s := openOn(errorfs.Wrap(withSyncs(disk), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if w := w.Load(); w != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && rand.IntN(20) == 0 {
			survives := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rand.IntN(3), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}
			c := crash{acknowledged: w.progress()}
			c.disk = disk.CrashClone(survives)
			crashes <- c
		}
		return nil
	})))
	busy := startWriters(t, s)
	w.Store(busy)
	for i := range 60 {
		if i%15 == 14 {
			go s.db.AsyncFlush()
		}
		c := <-crashes
		after := openOn(c.disk)
		for writer, acknowledged := range c.acknowledged {
			checkLog(t, after, writer, acknowledged)
		}
		after.Close()
	}
	w.Store(nil)
	go func() {
		for range crashes {
		}
	}()
	busy.stop()
	s.Close()
	close(crashes)
}

// Each write to the disk in turn is the first of many to fail.
func TestFailingDiskNeverGivesAFalseSuccess(t *testing.T) {
	t.Parallel()
	outcomes := map[string]int{}
	for failAt := range int64(40) {
		var left atomic.Int64
		left.Store(1 << 60)
		disk, ended := vfs.NewCrashableMem(), make(chan string, 10)
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && left.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		s := must(open(fs, "/data/node", func(err error) {
			ended <- "exit: " + err.Error()
			select {}
		}))
		left.Store(failAt)
		var acknowledged atomic.Uint64
		go func() {
			for n := uint64(0); ; n++ {
				if err := s.Commit(logBatch(0, n)); err != nil {
					ended <- "error: " + err.Error()
					return
				}
				acknowledged.Add(1)
			}
		}()
		how := <-ended
		if !strings.Contains(how, "no space left") {
			t.Errorf("write %d: the reason given is %q", failAt, how)
		}
		outcomes[how[:strings.Index(how, ":")]]++
		after := openOn(disk.CrashClone(vfs.CrashCloneCfg{}))
		checkLog(t, after, 0, acknowledged.Load())
		after.Close()
	}
	if outcomes["exit"] == 0 || outcomes["error"] == 0 {
		t.Errorf("not both the WAL and a file failed: %v", outcomes)
	}
}

func TestFailingFlushRefusesCommitsUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	s := openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	defer s.Close()
	must(0, s.Commit(set("before", []byte("kept"))))
	full.Store(true)
	must(s.db.AsyncFlush())
	eventually(t, "commits fail", func() bool { return errors.Is(s.Commit(set("k", nil)), syscall.ENOSPC) })
	full.Store(false)
	eventually(t, "commits succeed", func() bool { return s.Commit(set("k", nil)) == nil })
	if got := must(s.Get([]byte("before"))); string(got) != "kept" {
		t.Errorf("read %q", got)
	}
}

func TestLargeValueDoesNotHoldUpSmallCommits(t *testing.T) {
	t.Parallel()
	writing, proceed := make(chan bool, 100), make(chan struct{})
	s := openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "/files/") {
			writing <- true
			<-proceed
		}
		return nil
	})))
	defer s.Close()
	large, done := noise(1, 1<<20), make(chan error)
	go func() { done <- s.Commit(set("large", large)) }()
	<-writing
	must(0, s.Commit(set("small", []byte("now"))))
	if must(s.Get([]byte("large"))) != nil {
		t.Error("the large value shows before it is written")
	}
	close(proceed)
	must(0, <-done)
	if !bytes.Equal(must(s.Get([]byte("large"))), large) || s.db.Metrics().WAL.BytesIn > 1000 {
		t.Errorf("the large value is wrong, or among the WAL's %d bytes", s.db.Metrics().WAL.BytesIn)
	}
}
