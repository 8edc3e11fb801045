//go:build long

package spending

import (
	"encoding/base64"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Releasing a hold that never existed succeeds, and its ID is remembered as closed. One agent, within its default rate, does that in one shard after another.
func TestReleasesOfMadeUpHoldsKeepToTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const budget memory.Size = 512_000_000
	f := startFirm(t, lab.Config{Secure: true, Memory: budget, Delays: &lab.Delays{}})
	agent := f.agent("a")
	var docs []string
	for shard := range mesh.Shard(mesh.Shards) {
		docs = append(docs, namesInShard(shard, strings.Repeat("d", 120), 1)...)
	}

	began := time.Now()
	var sent, released atomic.Int64
	var stop atomic.Bool
	var flood sync.WaitGroup
	for _, n := range f.Nodes {
		pace := time.Tick(1050 * time.Microsecond)
		for range 64 {
			flood.Go(func() {
				for !stop.Load() {
					<-pace
					doc := docs[int(time.Since(began)/(10*time.Second))%len(docs)]
					handle := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "a\n%0510d", sent.Add(1)))
					if f.once(n, agent, "DELETE /v1/docs/"+doc+"/reservations/"+handle, "").status == 204 {
						released.Add(1)
					}
				}
			})
		}
	}
	var peak int64
	for peak < int64(budget)*12/10 && time.Since(began) < 7*time.Minute {
		time.Sleep(time.Second)
		peak = residentBytes(f.Nodes[0], "VmHWM")
	}
	stop.Store(true)
	flood.Wait()
	if peak <= int64(budget) {
		return
	}
	t.Errorf("after %d releases in %v, a node with a budget of %d MB has had %d MB resident", released.Load(), time.Since(began).Round(time.Second), budget/1e6, peak/1e6)

	f.want(200, f.do(f.Nodes[0], f.admin, "POST /v1/admin/revocations", `{"name":"a"}`))
	if err := f.Nodes[0].Restart(); err != nil {
		t.Fatal(err)
	}
	restarted := time.Now()
	labtest.WaitReady(t, f.Nodes[:1])
	ready := time.Since(restarted)
	time.Sleep(5 * time.Second)
	t.Logf("revoked and restarted, it was ready after %v, has had %d MB, and has %d MB", ready, residentBytes(f.Nodes[0], "VmHWM")/1e6, residentBytes(f.Nodes[0], "VmRSS")/1e6)
}

// The gateway tries for 84 seconds to cancel the hold of a call that got 503, in the share of memory from which texts are read.
func TestACutOffSiteServesReadsBesideRefusedModelCalls(t *testing.T) {
	config, _ := withStandIn(t, lab.Config{Secure: true, Memory: 1_000_000_000}, nil)
	f := startFirm(t, config)
	v, n := f.Nodes[0], f.Nodes[2]
	contract := strings.Repeat("The Supplier shall deliver the Goods to the Buyer. ", 60_000)
	reader := f.issue(auth.Grant{Name: "partner", Role: auth.Reader, Docs: []string{"*"}})
	for _, doc := range []string{"contract", "control"} {
		version := f.want(200, f.do(v, f.admin, edits(doc), editing("root:1", f.create(doc), 0, "", contract))).Version
		f.want(200, f.do(n, reader, "GET /v1/docs/"+doc+"?to=10&after="+version, ""))
	}

	f.Isolate(lab.Group{n}, lab.Reset)
	time.Sleep(2 * time.Second)
	f.want(200, f.once(n, reader, "GET /v1/docs/control", ""))
	var agents sync.WaitGroup
	var stop atomic.Bool
	var sent atomic.Int64
	for i := range 40 {
		agent := f.agent(fmt.Sprint("agent-", i))
		agents.Go(func() {
			for ; !stop.Load(); time.Sleep(500 * ms) {
				f.once(n, agent, callTo("contract"), asking(contract[:20_000], 1000))
				sent.Add(1)
			}
		})
	}
	defer agents.Wait()
	defer stop.Store(true)
	time.Sleep(30 * time.Second)
	refused, last := 0, reply{}
	for range 5 {
		if r := f.once(n, reader, "GET /v1/docs/contract", ""); r.status != 200 {
			refused, last = refused+1, r
		}
	}
	if refused > 0 {
		t.Errorf("after %d refused calls, %d of 5 reads at the cut-off site got %v", sent.Load(), refused, last)
	}
}
