//go:build long

package conformance

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// atEvery calls f at that interval for some time, without waiting for the last call to return.
func atEvery(interval, lasting time.Duration, f func(i int)) {
	var calls sync.WaitGroup
	began := time.Now()
	for i := range int(lasting / interval) {
		time.Sleep(time.Until(began.Add(time.Duration(i) * interval)))
		calls.Go(func() { f(i) })
	}
	calls.Wait()
}

// overloader sends batches of edits in many documents to some nodes.
type overloader struct {
	cluster *lab.Cluster
	nodes   int
	docs    []*busyDoc
	acked   atomic.Int64
	typed   atomic.Int64
}

const overloadBatch = 200

func (o *overloader) send(i int) {
	edited := make([]*busyDoc, overloadBatch)
	for k := range edited {
		edited[k] = o.docs[rand.IntN(len(o.docs))]
	}
	for _, result := range sendBatch(o.cluster, i%o.nodes, edited) {
		if result.Status == http.StatusOK {
			o.acked.Add(1)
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

// ceiling is what the nodes carry for clients who wait for their answers, and are enough to keep them busy.
func (o *overloader) ceiling() float64 {
	var clients sync.WaitGroup
	var done atomic.Bool
	defer clients.Wait()
	defer done.Store(true)
	for i := range 30 {
		clients.Go(func() {
			for !done.Load() {
				o.send(i)
			}
		})
	}
	return o.rate(2*time.Second, 6*time.Second)
}

// offer sends at a rate whatever the answers. Meanwhile a typist sends five keys a second to one of the same documents.
func (o *overloader) offer(rate float64) (kept float64, keysTaken int64) {
	const settling, measured, keys = 8 * time.Second, 12 * time.Second, 100
	var load sync.WaitGroup
	var taken atomic.Int64
	load.Go(func() { atEvery(time.Duration(overloadBatch/rate*float64(time.Second)), settling+measured, o.send) })
	load.Go(func() {
		atEvery((settling+measured)/keys, settling+measured, func(i int) {
			d, node := o.docs[0], i%o.nodes
			key := fmt.Appendf(nil, `{"id":"typist:%d","base":%q,"patches":[{"at":0,"insert":"a"}]}`, o.typed.Add(1), *d.versions[node].Load())
			if status, _ := bulkCall("POST", o.cluster.Nodes[node].URL+"/v1/docs/"+d.name+"/edits", key); status == http.StatusOK {
				taken.Add(1)
			}
		})
	})
	kept = o.rate(settling, measured)
	load.Wait()
	return kept, taken.Load()
}

// Promise 15, on nodes of one core each. A machine's speed varies, so this tells only whether they collapse.
// How near they stay to their ceiling is judged on virtual time, in node/loop and node/admission.
func TestOverloadedNodesGoOnAcknowledgingAndSpareATypist(t *testing.T) {
	for name, nodes := range map[string]int{"three sites": 3, "one away": 2} {
		t.Run(name, func(t *testing.T) {
			c := labtest.Start(t, lab.Config{Memory: 4 << 30, PoolLimit: 1e15, Env: []string{"GOMAXPROCS=1"}, Carrier: []string{labtest.Checker(t), "verify", "links"}})
			o := &overloader{cluster: c, nodes: nodes, docs: createOthers(t, c, 300)}
			for _, away := range c.Nodes[nodes:] {
				away.Kill()
			}
			before := o.ceiling()
			kept, keysTaken := o.offer(2 * before)
			after := o.ceiling()
			t.Logf("they carried %.0f edits a second before and %.0f after, and %.0f when offered twice the first; %d of 100 keys were taken", before, after, kept, keysTaken)
			if kept < min(before, after)/3 || keysTaken < 50 {
				t.Error("the overload cost more than the excess")
			}
		})
	}
}
