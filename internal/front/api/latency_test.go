package api

import "testing"

// BenchmarkStopwatch is all that the metric of latency adds to an edit, with every core on one series.
func BenchmarkStopwatch(b *testing.B) {
	times := timesOf(route{id: "edit"})
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			watch := times.start()
			watch.stop(nil)
		}
	})
}
