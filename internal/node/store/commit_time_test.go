package store

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The time is virtual. One writer commits again as soon as it is answered, as a node's loop does, and another does so in the middle of each sync.
func TestCommitsThatMeetOnASlowDiskTakeOneSyncEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oneSync, rounds = 300 * time.Millisecond, 10
		var isSlow atomic.Bool
		s := openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isSlow.Load() && op.Kind == errorfs.OpFileSyncData && filepath.Ext(op.Path) == ".log" {
				time.Sleep(oneSync)
			}
			return nil
		})))
		defer s.Close()
		commit := func() {
			if err := s.Commit(nil); err != nil {
				t.Error(err)
			}
			if took := s.CommitTime(); took > oneSync+slowSyncPause {
				t.Errorf("the disk seems to take %v", took)
			}
		}
		isSlow.Store(true)
		var others sync.WaitGroup
		began := time.Now()
		for range rounds {
			others.Go(func() {
				time.Sleep(oneSync / 2)
				commit()
			})
			commit()
			time.Sleep(time.Millisecond)
		}
		if took := time.Since(began); took > rounds*(oneSync+slowSyncPause) {
			t.Errorf("%d commits took %v", rounds, took)
		}
		if others.Wait(); s.CommitTime() != oneSync {
			t.Errorf("after a commit that waited for another's sync, the disk seems to take %v", s.CommitTime())
		}
	})
}
