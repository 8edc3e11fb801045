package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The lost file holds only the commit that began it.
func TestALostWALOfOneCommitIsNoticed(t *testing.T) {
	t.Parallel()
	disk, proceed := vfs.NewCrashableMem(), make(chan struct{})
	s := openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-proceed
		}
		return nil
	})))
	defer s.Close()
	defer close(proceed)
	newestWAL := func() string {
		return slices.Max(slices.DeleteFunc(must(disk.List(s.root+"/db")), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	}
	var key string
	for n, first := 0, newestWAL(); newestWAL() == first; n++ {
		key = fmt.Sprint("key", n)
		must(0, s.Commit(set(key, noise(0, 50_000))))
	}
	lost := newestWAL()
	must(s.db.AsyncFlush())
	must(0, s.Commit(set("later", []byte("value"))))

	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	must(0, crashed.Remove(s.root+"/db/"+lost))
	after, err := open(crashed, filepath.Dir(s.root), func(err error) { panic(err) })
	if err != nil {
		return
	}
	defer after.Close()
	if must(after.Get([]byte(key))) == nil && must(after.Get([]byte("later"))) != nil {
		t.Errorf("the store opens with a later commit, and without %s", key)
	}
}

// A store of format 8 has no links until its first commit here.
func TestAGapInTheMilestonesOfFormat8IsStillNoticed(t *testing.T) {
	t.Parallel()
	for milestones, want := range map[string]error{"\x01\x02\x03": nil, "\x01\x03": errHole} {
		disk := vfs.NewMem()
		s := openOn(disk)
		for _, n := range []byte(milestones) {
			must(0, s.db.Set([]byte{milestoneSpace, n}, []byte{n}, nil))
		}
		if err := s.chain.load(s.db); err != want {
			t.Errorf("with milestones %q: %v", milestones, err)
		}
		s.Close()
	}
}
