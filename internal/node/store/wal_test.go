package store

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sector = 512

var lives = flag.Uint64("lives", 4, "how many times a store is run on a disk that tears its writes")

// tearingFS keeps what is written to a WAL in a volatile cache. A sync makes its sectors durable in any order, and the power may fail between any two.
type tearingFS struct {
	*vfs.MemFS
	mu           sync.Mutex
	rand         *rand.Rand
	powerMayFail func()
}

type tearingFile struct {
	vfs.File
	fs     *tearingFS
	cached map[int64][]byte
}

func (fs *tearingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.MemFS.Create(path, category)
	if filepath.Ext(path) != ".log" {
		return f, err
	}
	return &tearingFile{f, fs, map[int64][]byte{}}, err
}

func (fs *tearingFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.MemFS.ReuseForWrite(old, path, category)
	return &tearingFile{f, fs, map[int64][]byte{}}, err
}

func (f *tearingFile) Write([]byte) (int, error) { return 0, syscall.EINVAL }

func (f *tearingFile) WriteAt(b []byte, offset int64) (int, error) {
	if len(b)%walBlock != 0 || offset%walBlock != 0 {
		return 0, syscall.EINVAL
	}
	for content := range slices.Chunk(bytes.Clone(b), sector) {
		f.cached[offset], offset = content, offset+sector
	}
	return len(b), nil
}

func (f *tearingFile) SyncData() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	offsets := slices.Sorted(maps.Keys(f.cached))
	f.fs.rand.Shuffle(len(offsets), func(i, j int) { offsets[i], offsets[j] = offsets[j], offsets[i] })
	early := f.fs.rand.IntN(len(offsets) + 1)
	f.persist(offsets[:early])
	f.fs.powerMayFail()
	f.persist(offsets[early:])
	return nil
}

func (f *tearingFile) persist(offsets []int64) {
	for _, offset := range offsets {
		must(f.File.WriteAt(f.cached[offset], offset))
		delete(f.cached, offset)
	}
	must(0, f.File.Sync())
}

// nthValue is mostly shorter than a sector. Some cross Pebble's blocks, and a few fill the file's buffer.
func nthValue(n uint64) []byte {
	r := rand.New(rand.NewPCG(n, 0))
	return noise(n, 1+r.IntN([]int{300, 300, 300, 300, 300, 5000, 5000, 70_000, largeValue}[r.IntN(9)]))
}

// Each life begins on what a power loss left of the last, and goes on until Pebble writes over its old files.
func TestTornAndReorderedSectorsLoseNoAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	const keys = 8
	type crash struct {
		disk         *vfs.MemFS
		acknowledged uint64
	}
	// survivors checks that a store has exactly the first so many commits, and returns how many.
	survivors := func(s *Store, c crash) uint64 {
		count := uint64(len(must(s.Get([]byte("count")))))
		if count != c.acknowledged && count != c.acknowledged+1 {
			t.Fatalf("%d commits were acknowledged, and %d survive", c.acknowledged, count)
		}
		for n := count - min(count, keys); n < count; n++ {
			if !bytes.Equal(must(s.Get(fmt.Append(nil, n%keys))), nthValue(n)) {
				t.Fatalf("of %d commits, number %d has changed", count, n)
			}
		}
		return count
	}
	last := crash{disk: vfs.NewCrashableMem()}
	for life := range *lives {
		var crashes []crash
		disk, acknowledged := &tearingFS{MemFS: last.disk, rand: rand.New(rand.NewPCG(life, 0))}, last.acknowledged
		disk.powerMayFail = func() {
			if len(crashes) == 0 || disk.rand.IntN(25) == 0 {
				crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * disk.rand.IntN(3), RNG: disk.rand}), acknowledged})
			}
		}
		s := openOn(disk)
		acknowledged = survivors(s, last)
		for range 300 {
			batch := set(fmt.Sprint(acknowledged%keys), nthValue(acknowledged))
			batch.Append([]byte("count"), []byte{1})
			must(0, s.Commit(batch))
			acknowledged++
		}
		s.Close()
		crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{}), acknowledged})
		last = crashes[disk.rand.IntN(len(crashes))]
		for _, c := range crashes {
			after := openOn(c.disk.CrashClone(vfs.CrashCloneCfg{}))
			survivors(after, c)
			after.Close()
		}
	}
}

// coarseFile refuses its first write, as a disk with larger blocks refuses a direct one.
type coarseFile struct {
	vfs.File
	hasRefused bool
}

func (f *coarseFile) WriteAt(b []byte, offset int64) (int, error) {
	if !f.hasRefused {
		f.hasRefused = true
		return 0, syscall.EINVAL
	}
	return f.File.WriteAt(b, offset)
}

func TestADiskThatRefusesDirectWritesStillGetsTheWAL(t *testing.T) {
	disk, want := vfs.NewMem(), noise(1, 2*walGrowth+100)
	f := must(newWALFile(&coarseFile{File: must(disk.Create("1.log", vfs.WriteCategoryUnspecified))}, func(time.Duration) {}))
	must(f.Write(want))
	must(0, f.Close())
	if got := must(io.ReadAll(must(disk.Open("1.log")))); !bytes.Equal(got, append(want, make([]byte, walGrowth-100)...)) {
		t.Errorf("its %d bytes are not those written, and then zeros", len(got))
	}
}
