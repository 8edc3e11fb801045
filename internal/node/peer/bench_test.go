package peer

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// plainAndTLS runs a benchmark both ways. It is given a function that starts a node.
func plainAndTLS(b *testing.B, run func(b *testing.B, start func(Config) *node)) {
	authority := must(auth.NewAuthority())
	for _, mode := range []string{"plain", "TLS"} {
		b.Run(mode, func(b *testing.B) {
			run(b, func(config Config) *node {
				if config.Log = slog.New(slog.DiscardHandler); mode == "TLS" {
					config.TLS = enrol(b, authority, config.Self)
				}
				return startNode(b, config)
			})
		})
	}
}

// introduce links nodes without proxies.
func introduce(b *testing.B, nodes ...*node) {
	w := &network{nodes: nodes}
	w.eachPair(func(x, y *node) { x.Add(y.name, y.addr()) })
	w.settle(b)
}

func BenchmarkRoundTrip(b *testing.B) {
	plainAndTLS(b, func(b *testing.B, start func(Config) *node) {
		x, y, payload := start(Config{Self: "a/1"}), start(Config{Self: "b/1"}), noise(200)
		introduce(b, x, y)
		for b.Loop() {
			x.Send(y.name, 1, payload)
			y.Send(x.name, 1, (<-y.inbox).payload)
			<-x.inbox
		}
	})
}

func BenchmarkMessages(b *testing.B) {
	plainAndTLS(b, func(b *testing.B, start func(Config) *node) {
		window := make(chan struct{}, 1000)
		x, y := start(Config{Self: "a/1"}), start(Config{Self: "b/1", Receive: func(string, Topic, []byte) { <-window }})
		introduce(b, x, y)
		payload := noise(200)
		b.ReportAllocs()
		for b.Loop() {
			window <- struct{}{}
			x.Send(y.name, 1, payload)
		}
	})
}

func BenchmarkBulk(b *testing.B) {
	plainAndTLS(b, func(b *testing.B, start func(Config) *node) {
		x, y, payload := start(Config{Self: "a/1"}), start(Config{Self: "b/1"}), noise(64<<20)
		introduce(b, x, y)
		b.SetBytes(int64(len(payload)))
		for b.Loop() {
			x.SendBulk(y.name, 1, payload)
			<-y.inbox
		}
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkIdle48(b *testing.B) {
	plainAndTLS(b, func(b *testing.B, start func(Config) *node) {
		var nodes []*node
		for i := range 48 {
			nodes = append(nodes, start(Config{Self: fmt.Sprint(i%3, "/", i)}))
		}
		began := time.Now()
		introduce(b, nodes...)
		settling := time.Since(began)
		before := cpuTime()
		for b.Loop() {
			time.Sleep(time.Second)
		}
		b.ReportMetric(100*float64(cpuTime()-before)/float64(b.Elapsed())/48, "%core/node")
		b.ReportMetric(settling.Seconds(), "s-to-settle")
	})
}

// BenchmarkCut times a silent cut and its healing, on a link of 120 ms each way.
func BenchmarkCut(b *testing.B) {
	plainAndTLS(b, func(b *testing.B, start func(Config) *node) {
		x, y := start(Config{Self: "a/1"}), start(Config{Self: "b/1"})
		w := &network{[]*node{x, y}, map[[2]*node]*proxy{}}
		w.join(b, 120*time.Millisecond)
		var notice, heal time.Duration
		for i := 0; b.Loop(); i++ {
			w.settle(b)
			at := time.Now()
			cuts["swallowed"](w, x, y, true)
			eventually(b, "the cut is noticed", func() bool { return !x.Reachable(y.name) })
			notice += time.Since(at)
			time.Sleep(closeAfter + time.Duration(i)*47*time.Millisecond)
			at = time.Now()
			cuts["swallowed"](w, x, y, false)
			eventually(b, "a message arrives", func() bool { x.Send(y.name, 1, nil); return len(y.inbox) > 0 })
			heal += time.Since(at)
			w.settle(b)
			for len(y.inbox) > 0 {
				<-y.inbox
			}
		}
		b.ReportMetric(float64(notice.Milliseconds())/float64(b.N), "ms-to-notice")
		b.ReportMetric(float64(heal.Milliseconds())/float64(b.N), "ms-to-first-message")
	})
}
