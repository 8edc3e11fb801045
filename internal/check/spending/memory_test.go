//go:build long

package spending

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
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
					if f.Once(n, agent, "DELETE /v1/docs/"+doc+"/reservations/"+handle, "").Status == 204 {
						released.Add(1)
					}
				}
			})
		}
	}
	var peak int64
	for peak < int64(budget)*12/10 && time.Since(began) < 7*time.Minute {
		time.Sleep(time.Second)
		peak = f.usage(f.Nodes[0]).Peak
	}
	stop.Store(true)
	flood.Wait()
	if peak <= int64(budget) {
		return
	}
	t.Errorf("after %d releases in %v, a node with a budget of %d MB has had %d MB resident", released.Load(), time.Since(began).Round(time.Second), budget/1e6, peak/1e6)

	f.Want(200, f.Do(f.Nodes[0], f.Admin, "POST /v1/admin/revocations", `{"name":"a"}`))
	if err := f.Nodes[0].Restart(); err != nil {
		t.Fatal(err)
	}
	restarted := time.Now()
	labtest.WaitReady(t, f.Nodes[:1])
	ready := time.Since(restarted)
	time.Sleep(5 * time.Second)
	t.Logf("revoked and restarted, it was ready after %v, has had %d MB, and has %d MB", ready, f.usage(f.Nodes[0]).Peak/1e6, f.usage(f.Nodes[0]).Resident/1e6)
}

// The gateway tries for 84 seconds to cancel the hold of a call that got 503, in the share of memory from which texts are read.
func TestACutOffSiteServesReadsBesideRefusedModelCalls(t *testing.T) {
	config, _ := withStandIn(t, lab.Config{Secure: true, Memory: 1_000_000_000}, nil)
	f := startFirm(t, config)
	v, n := f.Nodes[0], f.Nodes[2]
	contract := strings.Repeat("The Supplier shall deliver the Goods to the Buyer. ", 60_000)
	reader := f.Issue(auth.Grant{Name: "partner", Role: auth.Reader, Docs: []string{"*"}})
	for _, doc := range []string{"contract", "control"} {
		version := f.Want(200, f.Do(v, f.Admin, edits(doc), editing("root:1", f.create(doc), 0, "", contract))).Version
		f.Want(200, f.Do(n, reader, "GET /v1/docs/"+doc+"?to=10&after="+version, ""))
	}

	f.Isolate(lab.Group{n}, lab.Reset)
	time.Sleep(2 * time.Second)
	f.Want(200, f.Once(n, reader, "GET /v1/docs/control", ""))
	var agents sync.WaitGroup
	var stop atomic.Bool
	var sent atomic.Int64
	for i := range 40 {
		agent := f.agent(fmt.Sprint("agent-", i))
		agents.Go(func() {
			for ; !stop.Load(); time.Sleep(500 * ms) {
				f.Once(n, agent, callTo("contract"), asking(contract[:20_000], 1000))
				sent.Add(1)
			}
		})
	}
	defer agents.Wait()
	defer stop.Store(true)
	time.Sleep(30 * time.Second)
	refused, last := 0, labtest.Reply{}
	for range 5 {
		if r := f.Once(n, reader, "GET /v1/docs/contract", ""); r.Status != 200 {
			refused, last = refused+1, r
		}
	}
	if refused > 0 {
		t.Errorf("after %d refused calls, %d of 5 reads at the cut-off site got %v", sent.Load(), refused, last)
	}
}

// The gateway checks and copies a request several times. This one has 1.9 million names in one object.
func TestCheckingAModelCallKeepsToTheMemoryBudget(t *testing.T) {
	const budget memory.Size = 512_000_000
	config, _ := withStandIn(t, lab.Config{Secure: true, Memory: budget, PoolLimit: 1 << 40, Delays: &lab.Delays{}}, nil)
	f := startFirm(t, config)
	v, agent := f.Nodes[0], f.agent("a")
	f.create("d")
	var fields strings.Builder
	const letters = "abcdefghijklmnopqrs!uvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789+-"
	for i := 0; fields.Len() < 16<<20-1000; i++ {
		fmt.Fprintf(&fields, `"%c%c%c%c":0,`, letters[i%64], letters[i>>6%64], letters[i>>12%64], letters[i>>18%64])
	}
	body := `{"model":"m","max_tokens":1,"messages":[{"role":"user","content":[{` + fields.String() + `"type":"text","text":"x"}]}]}`
	var flood sync.WaitGroup
	for range 3 {
		flood.Go(func() {
			for began := time.Now(); time.Since(began) < 60*time.Second; {
				f.Once(v, agent, callTo("d"), body)
			}
		})
	}
	flood.Wait()
	peak := f.usage(v).Peak
	t.Logf("the node has had %d MB resident", peak/1e6)
	if peak > int64(budget) {
		t.Errorf("its budget is %d MB", budget/1e6)
	}
}

// An answer that is not streamed is expected to have 8 bytes a token, and is read whole. Real vocabularies have tokens of over 100 bytes, and logit_bias
// lets an agent ask for nothing else. This provider keeps to the cap, and gives 100 bytes a token.
func TestModelAnswersKeepToTheMemoryBudget(t *testing.T) {
	const budget memory.Size = 512_000_000
	const choices, maxTokens = 128, 2000
	answer := `{"choices":[` + strings.TrimSuffix(strings.Repeat(`{"message":{"content":"`+strings.Repeat("-", 100*maxTokens)+`"}},`, choices), ",") +
		fmt.Sprintf(`],"usage":{"prompt_tokens":10,"completion_tokens":%d}}`, choices*maxTokens)
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Second)
		io.WriteString(w, answer)
	}))
	defer provider.Close()
	f := startFirm(t, lab.Config{
		Secure: true, Memory: budget, PoolLimit: 15_000_000, Delays: &lab.Delays{},
		Flags: []string{"--provider", "openai=" + provider.URL}, Env: []string{"QUILLMESH_OPENAI_KEY=sk-test-0123456789"},
	})
	v, agent := f.Nodes[0], f.agent("a")
	f.create("d")
	body := fmt.Sprintf(`{"model":"m","n":%d,"max_tokens":%d,"logit_bias":{"12345":100},"messages":[{"role":"user","content":"go"}]}`, choices, maxTokens)
	var calls sync.WaitGroup
	var answered atomic.Int64
	for range 20 {
		calls.Go(func() {
			request, _ := http.NewRequest(http.MethodPost, v.URL+"/v1/docs/d"+gateway.OpenAI.Route, strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+agent)
			if response, err := f.HTTP.Do(request); err == nil {
				if response.StatusCode == 200 {
					answered.Add(1)
				}
				time.Sleep(8 * time.Second) // The agent is in no hurry to read.
				response.Body.Close()
			}
		})
	}
	calls.Wait()
	peak := f.usage(v).Peak
	t.Logf("%d calls were answered, and the node has had %d MB resident", answered.Load(), peak/1e6)
	if peak > int64(budget) {
		t.Errorf("its budget is %d MB", budget/1e6)
	}
}
