//go:build long

package conformance

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// atRate calls f so many times a second for some time, without waiting for the last call to return.
func atRate(perSecond func() float64, lasting time.Duration, f func(i int)) {
	var calls sync.WaitGroup
	began := time.Now()
	for i, at := 0, time.Duration(0); at < lasting; i++ {
		time.Sleep(time.Until(began.Add(at)))
		calls.Go(func() { f(i) })
		at += time.Duration(float64(time.Second) / perSecond())
	}
	calls.Wait()
}

// overloader sends batches of edits in many documents to some nodes.
type overloader struct {
	cluster *lab.Cluster
	nodes   int
	docs    []*busyDoc
	acked   atomic.Int64
	sent    atomic.Int64

	mu       sync.Mutex
	refusals []time.Duration // how long each took
}

// newOverloader gives each node one core, and kills those beyond the number given.
func newOverloader(t testing.TB, nodes int) *overloader {
	c := labtest.Start(t, lab.Config{Memory: 4 << 30, PoolLimit: 1e15, Env: []string{"GOMAXPROCS=1"}, Carrier: []string{labtest.Checker(t), "verify", "links"}})
	o := &overloader{cluster: c, nodes: nodes, docs: createOthers(t, c, 300)}
	for _, away := range c.Nodes[nodes:] {
		away.Kill()
	}
	return o
}

const overloadBatch = 200

func (o *overloader) send(i int) {
	edited := make([]*busyDoc, overloadBatch)
	for k := range edited {
		edited[k] = o.docs[rand.IntN(len(o.docs))]
	}
	o.sent.Add(overloadBatch)
	began := time.Now()
	results := sendBatch(o.cluster, i%o.nodes, edited)
	took := time.Since(began)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, result := range results {
		if result.Status == http.StatusOK {
			o.acked.Add(1)
		} else {
			o.refusals = append(o.refusals, took)
		}
	}
}

// rate is the edits acknowledged a second in some time, after some more.
func (o *overloader) rate(settling, measured time.Duration) float64 {
	time.Sleep(settling)
	before, began := o.acked.Load(), time.Now()
	time.Sleep(measured)
	return float64(o.acked.Load()-before) / time.Since(began).Seconds()
}

// keepBusy starts clients who wait for their answers, and are enough to keep the nodes busy.
func (o *overloader) keepBusy() (stop func()) {
	var clients sync.WaitGroup
	var done atomic.Bool
	for i := range 30 {
		clients.Go(func() {
			for !done.Load() {
				o.send(i)
			}
		})
	}
	return func() { done.Store(true); clients.Wait() }
}

func (o *overloader) ceiling() float64 {
	defer o.keepBusy()()
	return o.rate(2*time.Second, 6*time.Second)
}

// offer sends so many edits a second whatever the answers. Meanwhile a typist sends ten keys a second to one of the same documents.
func (o *overloader) offer(rate func() float64, settling, measured time.Duration) (kept float64, percentOfKeys int64) {
	var load sync.WaitGroup
	var typed, taken atomic.Int64
	load.Go(func() { atRate(func() float64 { return rate() / overloadBatch }, settling+measured, o.send) })
	load.Go(func() {
		atRate(func() float64 { return 10 }, settling+measured, func(i int) {
			d, node := o.docs[0], i%o.nodes
			key := fmt.Appendf(nil, `{"id":"typist:%d","base":%q,"patches":[{"at":0,"insert":"a"}]}`, typed.Add(1), *d.versions[node].Load())
			if status, _ := bulkCall("POST", o.cluster.Nodes[node].URL+"/v1/docs/"+d.name+"/edits", key); status == http.StatusOK {
				taken.Add(1)
			}
		})
	})
	kept = o.rate(settling, measured)
	load.Wait()
	return kept, 100 * taken.Load() / typed.Load()
}

// Promise 15. A machine's speed varies, so this tells only whether the nodes collapse. How near they stay to their ceiling
// is judged on virtual time, in node/loop and node/admission, and measured by BenchmarkOverload.
func TestOverloadedNodesGoOnAcknowledgingAndSpareATypist(t *testing.T) {
	for name, nodes := range map[string]int{"three sites": 3, "one away": 2} {
		t.Run(name, func(t *testing.T) {
			o := newOverloader(t, nodes)
			ceiling := o.ceiling()
			kept, keys := o.offer(func() float64 { return 3 * ceiling }, 10*time.Second, 10*time.Second)
			t.Logf("they carried %.0f edits a second, and %.0f when offered three times that; %d%% of the keys were taken", ceiling, kept, keys)
			if kept < ceiling/3 || keys < 90 {
				t.Error("the overload cost more than the excess")
			}
		})
	}
}

// BenchmarkOverload needs eight cores. The ceiling is that of a second cluster in the same seconds, since it changes as documents age.
func BenchmarkOverload(b *testing.B) {
	for _, nodes := range []int{3, 2} {
		for _, times := range []float64{2, 5} {
			b.Run(fmt.Sprintf("sites=%d/times=%v", nodes, times), func(b *testing.B) { measureOverload(b, nodes, times) })
		}
	}
}

func measureOverload(b *testing.B, nodes int, times float64) {
	const settling, measured = 2 * time.Second, 28 * time.Second
	o, twin := newOverloader(b, nodes), newOverloader(b, nodes)
	defer twin.keepBusy()()
	first := o.ceiling()
	before, began := twin.acked.Load(), time.Now()
	o.sent.Store(0)
	ceilings := make(chan float64)
	go func() { ceilings <- twin.rate(settling, measured) }()
	kept, keys := o.offer(func() float64 {
		return times * (first + float64(twin.acked.Load()-before)) / (1 + time.Since(began).Seconds())
	}, settling, measured)
	ceiling := <-ceilings
	slices.Sort(o.refusals)
	b.ReportMetric(ceiling, "ceiling")
	b.ReportMetric(float64(o.sent.Load())/(settling+measured).Seconds()/ceiling, "times")
	b.ReportMetric(100*kept/ceiling, "%kept")
	b.ReportMetric(float64(keys), "%keys")
	if n := len(o.refusals); n > 0 {
		b.ReportMetric(o.refusals[n/2].Seconds(), "refusal-p50-s")
		b.ReportMetric(o.refusals[n*99/100].Seconds(), "refusal-p99-s")
	}
}
