package spending

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func (f firm) setCap(n *lab.Node, id string, limit any) labtest.Reply {
	f.Helper()
	return f.Want(200, f.Do(n, f.Admin, "PUT /v1/pool/caps/"+id, fmt.Sprintf(`{"limit":%v}`, limit)))
}

func (f firm) wantRefusedBy(id string, r labtest.Reply) {
	f.Helper()
	var refusal struct{ Cap string }
	json.Unmarshal([]byte(r.Body), &refusal)
	if r.Status != 429 || r.Code != "no_headroom" || refusal.Cap != id {
		f.Fatalf("got %v, and want a refusal by %s", r, id)
	}
}

// Each site has two nodes, so that refusals and sums pass between neighbours too.
func TestCapsBindEveryWayOfSpending(t *testing.T) {
	config, provider := withStandIn(t, lab.Config{Secure: true, Nodes: 2, Delays: &lab.Delays{}}, nil)
	f := startFirm(t, config)
	a, b, node := f.Credential("a", auth.Agent), f.Credential("b", auth.Agent), func() *lab.Node { return f.Nodes[rand.IntN(len(f.Nodes))] }
	bases, serial := map[string]string{}, 0
	for _, doc := range []string{"acme.lease", "acme.deed", "letter"} {
		bases[doc] = f.create(doc)
	}
	spend := func(name, credential, doc string, tokens int64, reservation string) labtest.Reply {
		serial++
		return f.Do(node(), credential, edits(doc), editing(fmt.Sprint(name, ":", serial), bases[doc], tokens, reservation, "x"))
	}

	f.Want(200, spend("a", a, "acme.lease", 300, ""))
	first := f.Want(200, f.Do(node(), a, reservations("acme.deed"), reserving("a/hold:1", 200, 10*time.Minute)))
	second := f.Want(200, f.Do(node(), a, reservations("letter"), reserving("a/hold:2", 100, 10*time.Minute)))
	f.setCap(node(), "agent:a", 1000)
	if c := f.Do(node(), a, "GET /v1/pool/caps/agent:a?fresh=true", ""); c.ID != "agent:a" || c.Limit != 1000 || c.Used != 600 || c.Day.IsZero() {
		t.Errorf("the cap is %v", c)
	}
	f.wantRefusedBy("agent:a", spend("a", a, "letter", 401, ""))
	f.Want(200, spend("a", a, "letter", 400, ""))
	for _, n := range f.Nodes {
		f.wantRefusedBy("agent:a", f.Do(n, a, reservations("acme.lease"), reserving("a/hold:3", 1, 10*time.Minute)))
		f.wantRefusedBy("agent:a", f.Do(n, a, callTo("letter"), asking("unheard", 10)))
	}
	batch := f.Do(node(), a, "POST /v1/edits", fmt.Sprintf(`{"edits":[{"doc":"letter",%s]}`, editing("a:900", bases["letter"], 1, "", "x")[1:]))
	if heard := provider.Bill(); len(heard) > 0 || !strings.Contains(batch.Body, `"cap":"agent:a"`) {
		t.Errorf("the provider heard %+v, and a batch got %v", heard, batch)
	}

	// What a hold frees can be spent at once, in another shard and at another site.
	f.Want(204, f.Do(f.Nodes[2], a, "DELETE /v1/docs/letter/reservations/"+second.Reservation, ""))
	f.Want(200, f.Do(f.Nodes[4], a, edits("acme.lease"), editing("a:901", bases["acme.lease"], 100, "", "x")))

	f.setCap(node(), "agent:a", 0)
	f.Want(200, spend("a", a, "acme.deed", 150, first.Reservation))
	f.wantRefusedBy("agent:a", spend("a", a, "acme.deed", 1, ""))

	// a has spent 950, and 550 of that in acme.
	f.setCap(node(), "agent:*", 960)
	f.setCap(node(), "matter:acme", 600)
	f.setCap(node(), "agent:a", "null")
	f.wantRefusedBy("agent:*", spend("a", a, "letter", 11, ""))
	f.wantRefusedBy("matter:acme", spend("b", b, "acme.lease", 51, ""))
	f.Want(200, f.Do(node(), f.Admin, "PUT /v1/matters/acme", `{"title":"A sale"}`))
	f.Want(200, spend("b", b, "letter", 900, ""))
	f.Want(200, f.Do(node(), f.Admin, "PUT /v1/docs/letter/matter", `{"matter":"acme"}`))
	f.wantRefusedBy("matter:acme", spend("b", b, "letter", 51, ""))
	f.Want(200, spend("b", b, "letter", 50, ""))

	var list struct{ Caps []labtest.Reply }
	json.Unmarshal([]byte(f.Do(node(), f.Admin, "GET /v1/pool/caps?fresh=true", "").Body), &list)
	if c := list.Caps; len(c) != 2 || c[0].ID != "agent:*" || c[0].Used != 950 || c[1].ID != "matter:acme" || c[1].Used != 600 {
		t.Errorf("the caps are %+v", c)
	}
	f.Eventually("a metric that names each agent", func() bool {
		return strings.Contains(f.Do(f.Nodes[0], f.Admin, "GET /metrics", "").Body, `quillmesh_pool_agent_spent_tokens{agent="b"} 950`)
	})
	for path, body := range map[string]string{
		"agent:a": `{}`, "agent:b": `{"limit":-1}`, "agent:c": `{"limit":1.5}`, "agent:": `{"limit":1}`, "agent:a*": `{"limit":1}`,
		"a": `{"limit":1}`, "matter:*": `{"limit":1}`, "matter:acme.lease": `{"limit":1}`,
		"agent:Ann%20Lee%20(a*)": `{"limit":1}`, "agent:Ann%20Lee": `{"limit":1}`,
	} {
		f.Want(400, f.Do(node(), f.Admin, "PUT /v1/pool/caps/"+path, body))
	}
}

// Writers at every site ask for far more than their caps, while the granter's node is killed, a site is cut off, and days end.
func TestNoCapIsPassedUnderKillsCutsAndMidnights(t *testing.T) {
	const period, agentCap, matterCap = 4 * time.Second, 700, 1100
	f := startFirm(t, lab.Config{PoolPeriod: period})
	docs, bases := []string{"m.a", "m.b", "m.c", "m.d", "other"}, map[string]string{}
	for _, doc := range docs {
		bases[doc] = f.create(doc)
	}
	f.setCap(f.Nodes[0], "agent:*", agentCap)
	f.setCap(f.Nodes[1], "matter:m", matterCap)
	began := time.Now()
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for w := range 12 {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				doc := docs[rand.IntN(len(docs))]
				edit := editing(fmt.Sprintf("agent%d/%d:%d", w%2, w, i), bases[doc], 1+rand.Int64N(60), "", "x")
				for _, n := range []int{w, w + 1}[:1+rand.IntN(2)] { // A second copy may be charged, and then refunded.
					writers.Go(func() { f.Once(f.Nodes[n%3], "", edits(doc), edit) })
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	time.Sleep(period)
	f.Nodes[0].Kill()
	time.Sleep(period)
	if err := f.Nodes[0].Start(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(period / 2)
	f.Isolate(lab.Group{f.Nodes[2]}, lab.Reset)
	time.Sleep(period)
	f.Heal()
	time.Sleep(period)
	stop()
	writers.Wait()

	var most int64
	for day := began.Truncate(period); day.Before(time.Now()); day = day.Add(period) {
		spent := map[string]int64{}
		for line := range strings.Lines(f.Want(200, f.Do(f.Nodes[1], "", "GET /v1/pool/charges?fresh=true&day="+day.UTC().Format(time.RFC3339), "")).Body) {
			var row labtest.Reply
			json.Unmarshal([]byte(line), &row)
			spent[row.ID[:len("agent0")]] += row.Tokens
			spent[row.Doc[:1]] += row.Tokens
		}
		if most = max(most, spent["agent0"], spent["agent1"]); most > agentCap || spent["m"] > matterCap {
			t.Fatalf("on %v the ledger has %v", day, spent)
		}
		t.Log(day, spent)
	}
	if most < agentCap/2 {
		t.Errorf("no agent spent more than %d on any day", most)
	}
}

func TestAnyTwoSitesCanSpendAllOfACap(t *testing.T) {
	f := startFirm(t, lab.Config{})
	docs, bases := []string{"a", "b", "c"}, map[string]string{}
	for _, doc := range docs {
		bases[doc] = f.create(doc)
	}
	f.setCap(f.Nodes[0], "agent:*", 10_000)
	for lost, n := range f.Nodes {
		agent, spender := fmt.Sprint("w", lost), f.Nodes[(lost+2)%3]
		for i, doc := range docs { // Each site is left with idle room.
			f.Want(200, f.Do(f.Nodes[i], "", edits(doc), editing(agent+":1", bases[doc], 20, "", "x")))
		}
		f.Isolate(lab.Group{n}, lab.Reset)
		f.Want(200, f.Do(spender, "", edits("a"), editing(agent+":2", bases["a"], 10_000-60, "", "x")))
		f.wantRefusedBy("agent:*", f.Do(spender, "", edits("b"), editing(agent+":3", bases["b"], 1, "", "x")))
		if paused := f.setCap(spender, "agent:late", lost); !strings.Contains(paused.Body, n.Site) {
			t.Errorf("%s is cut off, and a change of a cap gets %v", n, paused)
		}
		f.Heal()
		f.wantRefusedBy("agent:*", f.Do(n, "", edits(docs[lost]), editing(agent+":4", bases[docs[lost]], 1, "", "x")))
		f.wantRefusedBy("agent:late", f.Do(n, "", edits("a"), editing("late:1", bases["a"], int64(lost)+1, "", "x")))
	}
}
