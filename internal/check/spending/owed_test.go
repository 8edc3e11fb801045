//go:build long

package spending

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The hold of a call that no edit names stays for a minute. Tens of thousands of them would pass the memory budget.
func TestOneAgentsTinyCallsKeepToItsBoundAndTheMemoryBudget(t *testing.T) {
	config, _ := withStandIn(t, lab.Config{Secure: true, Delays: &lab.Delays{}, PoolLimit: 15_000_000, Memory: 256_000_000}, nil)
	f := startFirm(t, config)
	name, doc := strings.Repeat("m", 64), strings.Repeat("s", 128)
	mallory := f.agent(name)
	f.create(doc)
	call := fmt.Sprintf(`{"model":%q,"max_tokens":1,"messages":[{"role":"user","content":"a"}]}`, strings.Repeat("m", 120))

	defer f.keepTyping(namesInShard(mesh.ShardOf(doc), "contract", 1)[0])()

	var calling sync.WaitGroup
	end := time.Now().Add(time.Minute)
	for i := range 150 {
		calling.Go(func() {
			for time.Now().Before(end) {
				if f.Once(f.Nodes[i%3], mallory, "POST /v1/docs/"+doc+"/anthropic/v1/messages", call).Status != 200 {
					time.Sleep(10 * ms)
				}
			}
		})
	}
	calling.Wait()
	if holds := f.countHolds(); holds > auth.DefaultHolds {
		t.Errorf("a credential that may have %d holds open has %d", auth.DefaultHolds, holds)
	}
	f.Want(200, f.Do(f.Nodes[0], f.Admin, "POST /v1/admin/revocations", fmt.Sprintf(`{"name":%q}`, name)))
	time.Sleep(8 * time.Second)
	for _, n := range f.Nodes {
		if peak := f.usage(n).Peak; peak > int64(n.Memory) {
			t.Errorf("%s has a budget of %d bytes, and has had %d", n, n.Memory, peak)
		}
	}
}

// keepTyping has a bystander edit a document at every node until it is stopped. Each edit must be acknowledged.
func (f firm) keepTyping(doc string) (stop func()) {
	base, typist := f.create(doc), f.Issue(auth.Grant{Name: "bystander", Role: auth.Editor, Docs: []string{"*"}})
	var stopped atomic.Bool
	var typing sync.WaitGroup
	for _, n := range f.Nodes {
		typing.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				if r := f.Do(n, typist, edits(doc), editing(fmt.Sprint("bystander/", n.Name, ":", i), base, 0, "", "x")); r.Status != 200 {
					f.Errorf("a bystander's edit at %s got %v", n, r)
					return
				}
				time.Sleep(20 * ms)
			}
		})
	}
	return func() {
		stopped.Store(true)
		typing.Wait()
	}
}

func (f firm) countHolds() (count int) {
	for after := ""; ; {
		var page struct {
			Holds []struct{}
			Next  string
		}
		listed := f.Want(200, f.Do(f.Nodes[0], f.Admin, "GET /v1/pool/holds?limit=1000&after="+url.QueryEscape(after), ""))
		if err := json.Unmarshal([]byte(listed.Body), &page); err != nil {
			f.Fatal(err)
		}
		if count, after = count+len(page.Holds), page.Next; after == "" {
			return count
		}
	}
}
