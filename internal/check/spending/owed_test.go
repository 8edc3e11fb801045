//go:build long

package spending

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/front/auth"
)

// The hold of a call that no edit names stays for a minute. Tens of thousands of them would pass the memory budget.
func TestOneAgentsTinyCallsKeepToItsBoundAndTheMemoryBudget(t *testing.T) {
	config, _ := withStandIn(t, lab.Config{Secure: true, Delays: &lab.Delays{}, PoolLimit: 15_000_000, Memory: 256_000_000}, nil)
	f := startFirm(t, config)
	name, doc := strings.Repeat("m", 64), strings.Repeat("s", 128)
	mallory := f.agent(name)
	f.create(doc)
	call := fmt.Sprintf(`{"model":%q,"max_tokens":1,"messages":[{"role":"user","content":"a"}]}`, strings.Repeat("m", 120))

	var calling sync.WaitGroup
	end := time.Now().Add(time.Minute)
	for i := range 150 {
		calling.Go(func() {
			for time.Now().Before(end) {
				if f.once(f.Nodes[i%3], mallory, "POST /v1/docs/"+doc+"/anthropic/v1/messages", call).status != 200 {
					time.Sleep(10 * ms)
				}
			}
		})
	}
	calling.Wait()
	if holds := f.countHolds(); holds > 3*auth.DefaultHolds {
		t.Errorf("a credential that may have %d holds open has %d", auth.DefaultHolds, holds)
	}
	f.want(200, f.do(f.Nodes[0], f.admin, "POST /v1/admin/revocations", fmt.Sprintf(`{"name":%q}`, name)))
	time.Sleep(8 * time.Second)
	for _, n := range f.Nodes {
		if peak := residentBytes(n, "VmHWM"); peak > int64(n.Memory) {
			t.Errorf("%s has a budget of %d bytes, and has had %d", n, n.Memory, peak)
		}
	}
}

func (f firm) countHolds() (count int) {
	for after := ""; ; {
		var page struct {
			Holds []struct{}
			Next  string
		}
		listed := f.want(200, f.do(f.Nodes[0], f.admin, "GET /v1/pool/holds?limit=1000&after="+url.QueryEscape(after), ""))
		if err := json.Unmarshal([]byte(listed.body), &page); err != nil {
			f.Fatal(err)
		}
		if count, after = count+len(page.Holds), page.Next; after == "" {
			return count
		}
	}
}
