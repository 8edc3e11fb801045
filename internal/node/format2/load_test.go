package format2_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// The copies are taken at different moments, on the standard links, while agents spend and pastes bring on checkpoints.
func TestDisksSavedUnderLoadRestore(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("needs -old")
	}
	for name, binary := range map[string]string{"0.1": *oldBinary, "this build": labtest.Binary(t)} {
		for _, nodes := range []int{1, 2} {
			t.Run(fmt.Sprint(name, ", ", nodes, " nodes a site"), func(t *testing.T) {
				t.Parallel()
				checkRestoreUnderLoad(t, binary, nodes)
			})
		}
	}
}

const loadedDocs = 12

func checkRestoreUnderLoad(t *testing.T, binary string, nodes int) {
	before, dir := newFirmOn(t, lab.Config{Binary: binary, Nodes: nodes}, facts{}), t.TempDir()
	before.issue("admin", auth.Administrator)
	before.issue("clerk", auth.Agent)
	before.startOn(tuesday)
	ctx, stop := context.WithCancel(before.ctx)
	var agents, saves sync.WaitGroup
	var mu sync.Mutex
	acked := map[string]retry{}
	for agent := range 96 {
		agents.Go(func() {
			before.spend(ctx, agent, func(r retry) {
				mu.Lock()
				defer mu.Unlock()
				acked[r.Edit.ID] = r
			})
		})
	}
	time.Sleep(12 * time.Second)
	mu.Lock()
	promised := maps.Clone(acked)
	mu.Unlock()
	for _, n := range before.Nodes {
		saves.Go(func() {
			time.Sleep(rand.N(3 * time.Second))
			before.save(n, dir)
		})
	}
	saves.Wait()
	stop()
	agents.Wait()
	before.Nodes.Kill()

	f := newFirmOn(t, lab.Config{Binary: labtest.Binary(t), Nodes: nodes}, before.facts)
	began := time.Now()
	f.restore(dir)
	restored := time.Now()
	f.reopenOn(tuesday.Add(time.Hour))
	ready, first := time.Now(), f.quota()
	left := f.checkKept(promised)
	f.eventually("the accounts' quota", left, func() any { return f.quota() })
	t.Logf("%d edits promised; restored in %v, ready in %v; then %d tokens in accounts, and %d left",
		len(promised), restored.Sub(began), ready.Sub(restored), first, left)
	f.spendExactly(left)
}

// spend edits one document until ctx ends. Every edit inserts its own ID.
func (f *firm) spend(ctx context.Context, agent int, acked func(retry)) {
	c, doc := f.as("clerk", agent/loadedDocs), fmt.Sprint("matter-", agent%loadedDocs)
	base := must(f.as("admin", agent).Create(f.ctx, doc))
	for ctx.Err() == nil {
		edit := client.Edit{ID: must(c.NextID(f.ctx)), Base: base, Tokens: 1 + rand.Int64N(100)}
		edit.Patches = []client.Patch{{Insert: "<" + edit.ID + ">"}}
		if rand.N(40) == 0 {
			edit.Patches[0].Insert += paste
		}
		if rand.N(5) == 0 {
			hold, _ := c.Reserve(ctx, doc, 200, 0)
			edit.Reservation = hold.Reservation
		}
		if ack, err := c.Edit(ctx, doc, edit); err == nil {
			base = ack.Version
			acked(retry{"clerk", doc, edit})
		}
	}
}

// checkKept finds each edit once in the text and once in the ledger, after a retry of some, and returns the tokens that are left.
func (f *firm) checkKept(promised map[string]retry) (left int64) {
	retries := 0
	for _, r := range promised {
		if retries++; retries <= 50 {
			f.checkRetry(f.as(r.By, retries), r)
		}
	}
	inserted := map[string]int{}
	for i := range loadedDocs {
		doc := fmt.Sprint("matter-", i)
		want := f.answer(f.Nodes[0], "/v1/docs/"+doc+"?fresh=true")
		for _, n := range f.Nodes {
			f.eventually(doc, want, func() any { return f.answer(n, "/v1/docs/"+doc+"?fresh=true") })
		}
		for _, rest := range strings.Split(must(f.as("admin", 0).Read(f.ctx, doc, client.ReadOptions{})).Text, "<")[1:] {
			id, _, _ := strings.Cut(rest, ">")
			inserted[id]++
		}
	}
	charges := must(f.as("admin", 0).Charges(f.ctx, ""))
	left = foundingLimit
	for _, charge := range charges {
		r, wasPromised := promised[charge.ID]
		if inserted[charge.ID] != 1 || wasPromised && charge.Tokens != r.Edit.Tokens {
			f.Errorf("%+v is in the text %d times", charge, inserted[charge.ID])
		}
		left -= charge.Tokens
	}
	for id := range promised {
		if inserted[id] != 1 {
			f.Errorf("%s was acknowledged, and is in the text %d times", id, inserted[id])
		}
	}
	if len(charges) != len(inserted) {
		f.Errorf("%d edits have %d charges", len(inserted), len(charges))
	}
	return left
}
