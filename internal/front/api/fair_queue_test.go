package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/front/auth"
)

func TestCallerWaitsForOneRoundOfAnothersQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		named := func(name string) caller { return caller{credential: &auth.Credential{Grant: auth.Grant{Name: name}}} }
		q := newFairQueue(2)
		var crowd sync.WaitGroup
		for range 100 {
			crowd.Go(func() {
				q.run(t.Context(), named("mallory"), func() error { time.Sleep(time.Second); return nil })
			})
		}
		synctest.Wait()
		start := time.Now()
		q.run(t.Context(), named("ann"), func() error { return nil })
		if waited := time.Since(start); waited != time.Second {
			t.Errorf("waited %v", waited)
		}
		crowd.Wait()
		if took := time.Since(start); took != 50*time.Second || len(q.byCaller) != 0 {
			t.Errorf("one caller's 100 s of work took %v on two slots, and %d queues are left", took, len(q.byCaller))
		}
	})
}
