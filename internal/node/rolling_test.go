package node_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// residents add to a firm a writer for each node and document, who never goes to another node.
// They note whatever a node refuses while it is not itself restarting.
type residents struct {
	*firm
	api labtest.Client
	// restarts counts up as a node is told to stop, and again once it is ready. So it is even while the node must serve.
	restarts map[*lab.Node]*atomic.Int64

	noting   sync.Mutex
	waits    []time.Duration
	refusals map[string]int
}

func reside(t *testing.T, cluster *lab.Cluster) *residents {
	r := &residents{firm: work(t, cluster), restarts: map[*lab.Node]*atomic.Int64{}, refusals: map[string]int{}}
	r.api = labtest.Client{T: t, Cluster: cluster, HTTP: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: len(r.docs)}}}
	t.Cleanup(r.api.HTTP.CloseIdleConnections)
	for _, n := range cluster.Nodes {
		r.restarts[n] = new(atomic.Int64)
	}
	for _, n := range cluster.Nodes {
		for _, doc := range r.docs {
			r.writers.Go(func() { r.writeAt(n, doc) })
		}
	}
	return r
}

func (r *residents) writeAt(n *lab.Node, doc string) {
	base := r.api.Do(n, "", "PUT /v1/docs/"+doc, "").Version
	for i := 1; r.writing.Err() == nil; i++ {
		id := fmt.Sprint(n.Name, ":", i)
		edit := fmt.Sprintf(`{"doc":%q,"id":%q,"base":%q,"tokens":%d,"patches":[{"at":0,"delete":0,"insert":"%[2]s "}]}`, doc, id, base, cost)
		request := "POST /v1/docs/" + doc + "/edits"
		if i%2 == 0 {
			request, edit = postBatch, `{"edits":[`+edit+`]}`
		}
		ack, first := r.insist(n, request, edit)
		if ack.Status != http.StatusOK {
			return
		}
		if first && ack.Duplicate {
			r.t.Errorf("%s of %s was sent once, and is called a duplicate", id, doc)
		}
		base = ack.Version
		r.mu.Lock()
		r.acked[doc], r.count = append(r.acked[doc], id), r.count+1
		r.mu.Unlock()
		r.insist(n, "GET /v1/docs/"+doc+"?from=0&to=1", "")
		time.Sleep(100 * time.Millisecond)
	}
}

// insist sends a request until it succeeds or the test ends, and reports whether it was sent only once.
func (r *residents) insist(n *lab.Node, request, body string) (reply labtest.Reply, first bool) {
	for first = true; ; first = false {
		before, sent := r.restarts[n].Load(), time.Now()
		reply = r.api.Once(n, "", request, body)
		if request == postBatch {
			reply = onlyResult(reply)
		}
		if before%2 == 0 && r.restarts[n].Load() == before {
			r.note(reply, body != "", time.Since(sent))
		}
		if reply.Status == http.StatusOK || r.t.Context().Err() != nil {
			return reply, first
		}
		time.Sleep(50 * time.Millisecond)
	}
}

const postBatch = "POST /v1/edits"

// onlyResult unpacks the answer to a batch of one edit.
func onlyResult(reply labtest.Reply) labtest.Reply {
	var batch struct {
		Results []struct {
			labtest.Reply
			Status int
		}
	}
	if json.Unmarshal([]byte(reply.Body), &batch) != nil || len(batch.Results) != 1 {
		return reply
	}
	result := batch.Results[0].Reply
	result.Status, result.Body = batch.Results[0].Status, reply.Body
	return result
}

func (r *residents) note(reply labtest.Reply, isEdit bool, wait time.Duration) {
	r.noting.Lock()
	defer r.noting.Unlock()
	kind := "reads"
	if isEdit {
		kind, r.waits = "edits", append(r.waits, wait)
	}
	if reply.Status != http.StatusOK {
		r.refusals[fmt.Sprint(kind, " with ", reply)]++
	}
}

// roll restarts nodes in turn with a program, as the operator's guide says.
func (r *residents) roll(nodes lab.Group, binary string) {
	r.t.Helper()
	for _, n := range nodes {
		r.stopNode(n)
		r.startNode(n, binary)
	}
}

func (r *residents) stopNode(n *lab.Node) {
	r.t.Helper()
	r.restarts[n].Add(1)
	began := time.Now()
	must(r.t, n.Stop())
	r.t.Logf("%s stopped in %v", n, time.Since(began).Round(time.Millisecond))
	r.progress()
}

func (r *residents) startNode(n *lab.Node, binary string) {
	r.t.Helper()
	n.Binary = binary
	began := time.Now()
	must(r.t, n.Start())
	labtest.WaitReady(r.t, lab.Group{n})
	r.restarts[n].Add(1)
	settle(r.t, r.cluster.Site(n.Site)...)
	r.t.Logf("%s had its shards after %v", n, time.Since(began).Round(time.Millisecond))
	r.progress()
}

// auditAll is a firm's audit, after which nothing must have been refused.
func (r *residents) auditAll() {
	r.t.Helper()
	r.audit(r.cluster.Nodes)
	slices.Sort(r.waits)
	count := len(r.waits)
	quick, _ := slices.BinarySearch(r.waits, time.Second)
	r.t.Logf("running nodes were sent %d edits: median %v, p99 %v, longest %v, %d over a second",
		count, r.waits[count/2], r.waits[count*99/100], r.waits[count-1], count-quick)
	for refusal, times := range r.refusals {
		r.t.Errorf("running nodes refused %d %s", times, refusal)
	}
}

// -roll takes the figures of journal/decisions/rolling-restarts.md. Off because that needs minutes and quiet cores; turn it on after a change to stops or moves.
var rolledProgram = flag.String("roll", "", "measure a rolling restart of this program, on the standard links")

func TestMeasureARollingRestart(t *testing.T) {
	if *rolledProgram == "" {
		t.Skip("give -roll")
	}
	for _, size := range []int{1, 2} {
		t.Run(fmt.Sprint("3x", size), func(t *testing.T) {
			cluster := labtest.Start(t, lab.Config{Nodes: size, Binary: *rolledProgram})
			r := reside(t, cluster)
			r.roll(cluster.Nodes, *rolledProgram)
			r.auditAll()
		})
	}
}
