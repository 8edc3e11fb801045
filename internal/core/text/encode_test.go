package text

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestManyDocumentsEncodedAtOnceLeaveCoresFree(t *testing.T) {
	var busy, tooMany atomic.Int64
	part := func(*columnWriter) []byte {
		defer busy.Add(-1)
		if busy.Add(1) > int64(runtime.GOMAXPROCS(0)+1)/2 {
			tooMany.Add(1)
		}
		time.Sleep(time.Millisecond)
		return nil
	}
	var documents sync.WaitGroup
	for range 2 * runtime.GOMAXPROCS(0) {
		documents.Go(func() { encodeInParallel([]partEncoder{part, part, part}) })
	}
	if documents.Wait(); tooMany.Load() > 0 {
		t.Errorf("%d parts were begun while half the cores were taken", tooMany.Load())
	}
}
