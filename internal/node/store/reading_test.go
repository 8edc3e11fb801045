package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAReadThatHangsIsAwaited(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, largeValue + 1} {
		var hangs, hanging atomic.Bool
		proceed := make(chan struct{})
		s := openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hangs.Load() && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				hanging.Store(true)
				<-proceed
			}
			return nil
		})))
		must(0, errors.Join(s.Commit(set("key", noise(0, size))), s.db.Flush()))
		hangs.Store(true)
		go s.Get([]byte("key"))
		eventually(t, "a read hangs", hanging.Load)
		awaitFor := func(limit time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			return s.AwaitReads(ctx)
		}
		if awaitFor(50*time.Millisecond) == nil {
			t.Errorf("the read of %d bytes was not awaited", size)
		}
		close(proceed)
		must(0, errors.Join(awaitFor(time.Minute), s.Close()))
	}
}
