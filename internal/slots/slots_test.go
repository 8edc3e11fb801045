package slots

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallerWaitsForOneRoundOfAnothersQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewFairQueue(2)
		var crowd sync.WaitGroup
		for range 100 {
			crowd.Go(func() {
				q.Run(t.Context(), "mallory", func() error { time.Sleep(time.Second); return nil })
			})
		}
		synctest.Wait()
		start := time.Now()
		q.Run(t.Context(), "ann", func() error { return nil })
		if waited := time.Since(start); waited != time.Second {
			t.Errorf("waited %v", waited)
		}
		crowd.Wait()
		if took := time.Since(start); took != 50*time.Second || len(q.own.byCaller) != 0 {
			t.Errorf("one caller's 100 s of work took %v on two slots, and %d queues are left", took, len(q.own.byCaller))
		}
	})
}

func TestCallerWaitsOnlyForItsOwnTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPerCaller(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		endFirst, _ := p.Take(ctx, "mallory")
		endOther, err := p.Take(ctx, "ann")
		if err != nil {
			t.Errorf("another caller got %v", err)
		}
		endSecond, err := p.Take(ctx, "mallory")
		if err == nil {
			t.Error("one caller had two slots at once")
		}
		endFirst()
		endOther()
		endSecond()
		if len(p.byCaller) != 0 {
			t.Errorf("%d callers are remembered", len(p.byCaller))
		}
	})
}
