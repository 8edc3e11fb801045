//go:build !race

package cost

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/google/pprof/profile"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A real node's timers and batches depend on the clock, so this counts only what the goroutine of a request allocates:
// from TLS and the credential to the hand-over to the loop, and the answer.
func TestAnEditCostsANodesHandlersWhatIsRecorded(t *testing.T) {
	const warmUp, edits = 50, 2000
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	node, agent := c.Nodes[0], c.Credential("agent", auth.Agent)
	// To sample every allocation makes a node many times slower. So only this one does, once the cluster is founded.
	// It has one processor, since a pool has a buffer for each, and how often a goroutine finds none there depends on the scheduler.
	node.Env = append(node.Env, "GODEBUG=memprofilerate=1", "GOMAXPROCS=1")
	must(t, node.Restart())
	labtest.WaitReady(t, c.Nodes)
	version, sent := c.Do(node, c.Admin, "PUT /v1/docs/"+doc, "").Version, 0
	send := func(count int) {
		for range count {
			sent++
			body, err := json.Marshal(client.Edit{ID: fmt.Sprint("agent:", sent), Base: version, Tokens: 10, Mode: client.Merge,
				Patches: []client.Patch{{Insert: "The Supplier shall deliver the goods. "}}})
			must(t, err)
			version = c.Want(http.StatusOK, c.Do(node, agent, "POST /v1/docs/"+doc+"/edits", string(body))).Version
		}
	}
	soFar := func() counts {
		return allocatedByRequests(t, c.Want(http.StatusOK, c.Do(node, c.Admin, "GET /debug/pprof/heap?gc=1", "")).Body)
	}
	send(warmUp)
	total := counts{}
	total.add(soFar(), -1)
	send(edits)
	total.add(soFar(), 1)
	compare(t, "handlers", total.each(edits))
}

func allocatedByRequests(t *testing.T, heapProfile string) counts {
	heap, err := profile.ParseData([]byte(heapProfile))
	must(t, err)
	heap.FilterSamplesByName(regexp.MustCompile(`/internal/front/`), regexp.MustCompile(`pprof`), nil, nil)
	total := counts{}
	for _, stack := range heap.Sample {
		total.add(counts{"allocations": float64(stack.Value[0]), "bytes allocated": float64(stack.Value[1])}, 1)
	}
	return total
}
