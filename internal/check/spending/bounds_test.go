package spending

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/standin"
)

// A credential may hold 25% of the pool by default, and this one only 1%.
// The provider refuses an absurd max_tokens, so without that bound the agent could hold the whole pool, again and again, for nothing.
func TestRefusedModelCallsHoldNoMoreThanTheirCredentialsBound(t *testing.T) {
	config, _ := withStandIn(t, lab.Config{Secure: true}, func(string) standin.Conduct {
		time.Sleep(300 * ms) // A provider is far away.
		return standin.Conduct{Refuse: 400}
	})
	f := startFirm(t, config)
	v := f.Nodes[0]
	f.create("own")
	base := f.create("contract")
	hostile := f.Issue(auth.Grant{Name: "hostile", Role: auth.Agent, Docs: []string{"own"}, GatewayOnly: true, HoldPercent: 1, Holds: 1})
	honest := f.agent("honest")

	until := time.Now().Add(20 * time.Second)
	var running sync.WaitGroup
	running.Go(func() {
		for time.Now().Before(until) {
			pool := f.Do(v, hostile, "GET /v1/pool", "")
			f.Once(v, hostile, callTo("own"), asking("hello", pool.Limit-pool.Spent-100))
		}
	})
	var mostHeld int64
	sent, refused := 0, 0
	for ; time.Now().Before(until); time.Sleep(100 * ms) {
		for _, hold := range f.Do(v, f.Admin, "GET /v1/pool/holds?holder=hostile", "").Holds {
			mostHeld = max(mostHeld, hold.Tokens)
		}
		sent++
		if f.Do(v, honest, edits("contract"), editing(fmt.Sprint("honest:", sent), base, 180, "", "x")).Status == 429 {
			refused++
		}
	}
	running.Wait()
	time.Sleep(time.Second)
	if mostHeld > poolLimit/100 {
		t.Errorf("a credential whose bound is %d tokens held %d. It was charged %d. Another agent got 429 for %d of %d edits, with %d of %d tokens spent",
			poolLimit/100, mostHeld, f.ledger(v, time.Time{}, "own"), refused, sent, f.ledger(v, time.Time{}, ""), poolLimit)
	}
}

// An agent tries to fill its shard's table of spenders with the names of missing documents, so that a hold no longer names it.
// It then settles that hold with an edit that costs far more than its cap.
func TestHoldsOnMissingDocumentsDoNotSwitchOffTheAgentLimit(t *testing.T) {
	f := startFirm(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	v := f.Nodes[0]
	const doc, agentLimit = "merger-contract", 1000
	base := f.create(doc)
	agent := f.Issue(auth.Grant{Name: "a", Role: auth.Agent, Docs: []string{"merger-*"}})

	if r := f.Do(v, agent, reservations("merger-missing"), reserving("a:0", 1, ms)); r.Status != 404 {
		t.Errorf("reserving on a document that does not exist gives %v", r)
	}
	var filling sync.WaitGroup
	names := namesInShard(mesh.ShardOf(doc), "merger-", 2100)
	for worker := range 8 {
		filling.Go(func() {
			for i := worker; i < len(names); i += 8 {
				for f.Do(v, agent, reservations(names[i]), reserving("a:1", 1, ms)).Code == "hold_limit" {
					time.Sleep(50 * ms)
				}
			}
		})
	}
	filling.Wait()
	time.Sleep(time.Second)
	hold := f.Want(200, f.Do(v, agent, reservations(doc), reserving("a:2", 1, 10*time.Minute)))

	f.Want(200, f.Do(v, f.Admin, "PUT /v1/docs/"+doc+"/budget", fmt.Sprintf(`{"agent_limit":%d}`, agentLimit)))
	f.Want(429, f.Do(v, agent, edits(doc), editing("a:3", base, agentLimit+1, "", "x")))
	if r := f.Do(v, agent, edits(doc), editing("a:4", base, 900*agentLimit, hold.Reservation, "x")); r.Status != 429 {
		t.Errorf("after agent_limit was set to %d, an edit that names a hold of one token gets %v. The spend is %v",
			agentLimit, r, f.Do(v, f.Admin, "GET /v1/docs/"+doc+"/spend", ""))
	}
}

// A long call of few words would hold the whole pool, and another agent's edit would get 429 meanwhile.
func TestAStreamedCallHoldsNoMoreThanItsCredentialsBound(t *testing.T) {
	config, _ := withStandIn(t, lab.Config{Secure: true, Delays: &lab.Delays{}}, nil)
	f := startFirm(t, config)
	mallory := f.Issue(auth.Grant{Name: "mallory", Role: auth.Agent, Docs: []string{"scratch"}, Holds: 1, HoldPercent: 1, GatewayOnly: true})
	f.create("scratch")
	base := f.create("contract")
	call := func(maxTokens int) labtest.Reply {
		return f.Do(f.Nodes[0], mallory, "POST /v1/docs/scratch/anthropic/v1/messages",
			fmt.Sprintf(`{"model":"m","stream":true,"max_tokens":%d,"messages":[{"role":"user","content":%q}]}`, maxTokens, standin.Paced(10, time.Second)))
	}

	called := make(chan labtest.Reply, 1)
	go func() { called <- call(poolLimit - 1024 - 200) }() // With its preamble, that is nearly all of the pool.
	time.Sleep(4 * time.Second)
	if edit := f.Do(f.Nodes[1], f.agent("drafter"), edits("contract"), editing("drafter:1", base, 180, "", "x")); edit.Status != 200 {
		t.Errorf("another agent's edit of another document got %v", edit)
	}
	if r := <-called; r.Code != "hold_limit" {
		t.Errorf("a credential that may hold 1%% of the pool asked for all of it, and got %v", r)
	}
	if r := call(2 * poolLimit); r.Status != 429 {
		t.Errorf("a call for more than the pool got %v", r)
	}
}

// No site has heard of the others' holds when it is asked.
func TestThreeSitesAtOnceKeepToTheBoundOnHolds(t *testing.T) {
	f := startFirm(t, lab.Config{Secure: true})
	f.create("d")
	agent := f.Issue(auth.Grant{Name: "a", Role: auth.Agent, Docs: []string{"d"}, HoldPercent: 33})
	const bound = poolLimit * 33 / 100
	var asking sync.WaitGroup
	for _, n := range f.Nodes {
		f.Do(n, agent, "GET /v1/pool", "")
	}
	for _, n := range f.Nodes {
		asking.Go(func() { f.Once(n, agent, reservations("d"), reserving("a/"+n.Name+":1", bound, 10*time.Minute)) })
	}
	asking.Wait()
	time.Sleep(time.Second)
	if pool := f.Do(f.Nodes[0], f.Admin, "GET /v1/pool", ""); pool.Held > bound {
		t.Errorf("a credential whose bound is %d tokens holds %d", bound, pool.Held)
	}
}

func namesInShard(shard mesh.Shard, prefix string, count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint(prefix, i); mesh.ShardOf(name) == shard {
			names = append(names, name)
		}
	}
	return names
}
