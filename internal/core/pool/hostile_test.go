//go:build !race

package pool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// These tests use the model with hostile clients, who use two IDs for all their holds, calls and edits, release what
// is closed, and name what does not exist. The faults are wrong clocks, or else restores of single shards.

const (
	hostileSteps  = 1000
	budgetedShard = 2
	hostileBudget = 5
)

var hostileSpender = SpenderOf("doc", "agent")

func TestHostileClientsMakeAndDestroyNoTokens(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds * 8) {
		if err := newHostile(t, seed, nil).run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestHostileClientsFindWeakenedRules(t *testing.T) {
	t.Parallel()
	for name, weaken := range map[string]weakening{
		"a pass does not say whether it moves a hold or a debt": func(_ *Account, op Op) Op {
			if op.kind == opPassHold || op.kind == opPassDebt {
				op.kind = opPass
			}
			return op
		},
		"a new timeline is not doubted": func(a *Account, op Op) Op {
			a.applied.doubted = false
			return op
		},
		"a date that is opened again has its budgets afresh": func(a *Account, op Op) Op {
			a.applied.draws = slices.DeleteFunc(a.applied.draws, func(d dayDraws) bool { return d.day < op.Day })
			return op
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(1000) {
				if err := newHostile(t, seed, weaken).run(); err != nil {
					t.Logf("seed %d: %.200v", seed, err)
					return
				}
			}
			t.Error("not caught")
		})
	}
}

type hostile struct {
	*model
	restores bool
	backups  [modelShards]*backup
	ahead    [modelShards]Day // By how much the gates of a shard's nodes are ahead of their sites'.
}

// A backup is a shard whose sites have applied all its entries.
type backup struct {
	book, earlyDays []byte
	logs            logs
}

func newHostile(t *testing.T, seed uint64, weaken weakening) *hostile {
	h := &hostile{model: newModel(t, seed, weaken), restores: seed%2 == 0}
	for _, board := range h.boards {
		board.ExpectOnly([]mesh.Shard{0, 1, 2})
	}
	for site := range mesh.Everyone.All() {
		h.log(h.shards[budgetedShard].accounts[site], budget{Limits: Limits{hostileBudget, NoLimit}, version: 3}.op(hostileSpender.doc, 1))
	}
	return h
}

func (h *hostile) run() error {
	for step := range hostileSteps {
		h.step()
		if err := h.check(); err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
	}
	if !h.restores {
		return nil
	}
	h.saveOrRestore(h.anyAccount().self.Shard)
	h.spendQuotas()
	h.settle()
	h.spendQuotas()
	if err := h.check(); err != nil {
		return err
	}
	if spent := h.charged()[1]; spent < modelLimit-idleShare {
		return fmt.Errorf("only %d tokens could be spent", spent)
	}
	return nil
}

// spendQuotas has every account try to spend all that it has.
func (h *hostile) spendQuotas() {
	for _, shard := range &h.shards {
		for site, a := range shard.accounts {
			h.ask(a, charge(a.ahead.quota(mesh.Site(site), today, a.day(h.inputs(a)))))
		}
	}
}

func (h *hostile) step() {
	h.now = h.now.Add(100 * ms)
	a := h.anyAccount()
	if !h.restores && h.rand.IntN(4) > 0 {
		a = h.shards[budgetedShard].accounts[a.self.Site]
	}
	site, peer := a.self.Site, mesh.Site(h.rand.IntN(mesh.Sites))
	switch n := h.rand.IntN(100); {
	case n < 30:
		h.ask(a, h.anyRequest(a))
	case n < 40:
		a.Asked(h.now, Ask{From: Address{a.self.Shard, peer}, To: a.self, day: a.day(h.inputs(a)), hold: h.anyID(), debt: h.rand.IntN(3) == 0})
		h.work(a)
	case n < 50:
		h.work(a)
	case n < 80:
		h.shards[a.self.Shard].applyNext(site, peer)
	case n < 97:
		report, _ := a.Report()
		h.boards[site].Merge(report)
		h.boards[peer].Merge(recode(h.t, report, DecodeReport))
	case n < 98:
		h.beginView(a.self.Shard, mesh.Everyone)
	case h.restores:
		h.saveOrRestore(a.self.Shard)
	case n < 99:
		h.today[site] = dayOf(h.today[site].Rewinds()+int64(h.rand.IntN(2)), Date(1+h.rand.IntN(modelDates)))
	}
}

// inputs has every site heard, so that accounts ask each other for tokens.
func (h *hostile) inputs(a *Account) Inputs {
	v := h.model.inputs(a)
	v.Present, v.Today = mesh.Everyone, v.Today+h.ahead[a.self.Shard]
	return v
}

func (h *hostile) anyID() string {
	return fmt.Sprint(h.rand.IntN(2), "/", h.now.Sub(0)/(10*time.Second))
}

func (h *hostile) anyRequest(a *Account) Request {
	kinds := []RequestKind{Charge, Reserve, Reserve, Release, Owe, Owe, Renew, ReportUsage, ReportUsage, Settle}
	req := Request{Kind: kinds[h.rand.IntN(len(kinds))], Tokens: 1 + h.rand.Int64N(2), Hold: h.anyID(), TTL: 5 * time.Second}
	switch {
	case req.Kind == ReportUsage:
		req.Tokens = h.rand.Int64N(2)
	case req.Kind == Owe && a.self.Site != 0: // Only a gateway names a debt, and asks for it at one site.
		req.Kind = Reserve
	}
	if h.restores && req.Kind == Charge {
		req.Tokens *= 3 // More than an account has, so that tokens move.
	}
	if !h.restores && h.rand.IntN(2) == 0 {
		req.Spender = hostileSpender
	}
	return req
}

// ask logs a request if it can be paid, and otherwise has the account work for it.
func (h *hostile) ask(a *Account, req Request) {
	if op, verdict := a.Admit(h.inputs(a), req); verdict == Paid {
		h.log(a, op)
	} else {
		h.work(a, req)
	}
}

func (h *hostile) work(a *Account, waiting ...Request) {
	ops, asks := a.Steer(h.inputs(a), waiting)
	for _, op := range ops {
		h.log(a, op)
	}
	for _, ask := range asks {
		if ask.To.Shard < modelShards {
			h.shards[ask.To.Shard].accounts[ask.To.Site].Asked(h.now, recode(h.t, ask, DecodeAsk))
		}
	}
}

// saveOrRestore takes a shard back to its backup, on a new timeline, while the others go on from where they are.
func (h *hostile) saveOrRestore(shard mesh.Shard) {
	s, saved := &h.shards[shard], h.backups[shard]
	h.beginView(shard, mesh.Everyone)
	if saved == nil {
		h.backups[shard] = &backup{bytesOf(s.accounts[0]), s.accounts[0].EarlyDays(), s.logs}
		return
	}
	h.backups[shard], h.views = nil, h.views+1
	for site := range mesh.Everyone.All() {
		a := NewAccount(shard, site, modelLimit)
		if err := errors.Join(a.Decode(wire.NewReader(saved.book)), a.RecallEarlyDays(saved.earlyDays)); err != nil {
			h.t.Fatal(err)
		}
		a.Begin(h.views, mesh.Everyone)
		a.SetTimeline(uint32(h.views))
		a.Doubt()
		s.accounts[site], s.logs[site], s.applied[site] = a, slices.Clone(saved.logs[site]), saved.logs.vector()
		h.log(a, Op{})
	}
}

// settle delivers everything, until every hold has ended.
func (h *hostile) settle() {
	for range 60 {
		h.deliver()
	}
}

// deliver has each account apply all entries, work and report.
func (h *hostile) deliver() {
	h.now = h.now.Add(300 * ms)
	for i := range modelShards * mesh.Sites {
		at := addressAt(i)
		s := &h.shards[at.Shard]
		for s.applied[at.Site] != s.logs.vector() {
			s.applyNext(at.Site, mesh.Site(h.rand.IntN(mesh.Sites)))
		}
		h.work(s.accounts[at.Site])
		report, _ := s.accounts[at.Site].Report()
		for _, board := range h.boards {
			board.Merge(report)
		}
	}
}

// charged adds up each date's charges from the logs alone.
func (h *hostile) charged() map[Date]int64 {
	tokens := map[Date]int64{}
	for i := range h.shards {
		h.shards[i].addUp(tokens, Op.IsCharge)
	}
	return tokens
}

func (s *modelShard) addUp(tokens map[Date]int64, counts func(Op) bool) {
	for _, log := range s.logs {
		for i := range log {
			if op := &log[i].op; op.Tokens != 0 && counts(*op) {
				tokens[op.Day.Date()] += op.Tokens
			}
		}
	}
}

func (h *hostile) check() error {
	for date, tokens := range h.charged() {
		if tokens > modelLimit-idleShare {
			return fmt.Errorf("date %d: %d tokens are charged, of %d", date, tokens, modelLimit-idleShare)
		}
	}
	budgeted := map[Date]int64{}
	h.shards[budgetedShard].addUp(budgeted, func(op Op) bool { return op.IsCharge() && op.spender == hostileSpender })
	for date, tokens := range budgeted {
		if tokens > hostileBudget {
			return fmt.Errorf("date %d: %d tokens are charged to a budget of %d", date, tokens, hostileBudget)
		}
	}
	return h.books.err
}
