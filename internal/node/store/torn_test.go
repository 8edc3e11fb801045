package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A new store's first log has another form than the later ones.
func TestOneBadByteInTheWALLosesNoCommitUnnoticedButTheLast(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	for run := range 2 {
		s := openOn(disk)
		const commits = 30
		for n := range commits {
			size := 100
			if n%10 == 5 {
				size = 50_000
			}
			must(0, s.Commit(set(fmt.Sprint(run, " ", n), noise(uint64(n), size))))
		}
		must(0, s.Commit(set("the last", nil)))
		path, _ := s.newestWAL()
		log := s.readAroundErrors(path)
		for at := bytes.Index(log, []byte("the last")); at > -997; at -= 997 {
			at := max(at, 0)
			crashed, spoilt := disk.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(log)
			spoilt[at] ^= 0x10
			must(0, writeFile(crashed, path, bytes.NewReader(spoilt)))
			after, err := open(crashed, filepath.Dir(s.root), func(err error) { panic(err) })
			if errors.Is(err, ErrDamaged) {
				continue
			}
			if must(must(after, err).Get(fmt.Append(nil, run, " ", commits-1))) == nil {
				t.Errorf("run %d: a bad byte at %d has lost a synced commit", run, at)
			}
			after.Close()
		}
		s.Close()
	}
}
