package feed

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
)

// BenchmarkFanOut is the feed's own cost of one batch, from its publication until every watcher has it. No socket is written.
func BenchmarkFanOut(b *testing.B) {
	for _, audience := range []int{150, 5000} {
		b.Run(fmt.Sprint(audience), func(b *testing.B) {
			f := &Feed{changed: make(chan struct{}), head: Position{Version: "v"}}
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			var delivered sync.WaitGroup
			for range audience {
				w := &Watcher{feed: f, life: ctx, at: f.head}
				own, end := context.WithCancel(ctx)
				w.life, w.end = own, end
				go func() {
					for _, err := w.Next(own); err == nil; _, err = w.Next(own) {
						delivered.Done()
					}
				}()
			}
			update := Update{Events: make([]byte, 2048), Head: f.head, AsOf: time.Now()}
			for b.Loop() {
				update.Head.Vector[0]++
				delivered.Add(audience)
				f.publish(update)
				delivered.Wait()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*audience), "ns/watcher")
		})
	}
}
