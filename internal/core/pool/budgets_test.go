package pool

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// trio is one shard's three accounts, whose entries reach each other in any causal order. The pool is no bound.
type trio struct {
	accounts [mesh.Sites]*Account
	logs     [mesh.Sites][]trioEntry
	applied  [mesh.Sites]mesh.Vector
	inputs   Inputs
}

type trioEntry struct {
	op   Op
	seen mesh.Vector
}

func newTrio() *trio {
	const ample = 1e12
	t := &trio{inputs: Inputs{Today: 5, Board: NewBoard(0, ample)}}
	for site := range mesh.Everyone.All() {
		t.accounts[site] = NewAccount(1, site, ample)
	}
	return t
}

func (t *trio) log(site mesh.Site, ops ...Op) {
	for _, op := range ops {
		t.logs[site] = append(t.logs[site], trioEntry{op, t.applied[site]})
		t.accounts[site].Logged(op)
	}
}

func (t *trio) deliver(from, to mesh.Site) bool {
	next := t.applied[to][from]
	if next == uint64(len(t.logs[from])) || !t.applied[to].Includes(t.logs[from][next].seen) {
		return false
	}
	t.accounts[to].Apply(from, t.logs[from][next].op)
	t.applied[to][from]++
	return true
}

// try admits a request, or has its account work for it.
func (t *trio) try(site mesh.Site, req Request) Verdict {
	t.inputs.Now, t.inputs.Wall = t.inputs.Now.Add(50*time.Millisecond), t.inputs.Wall.Add(time.Millisecond)
	op, verdict := t.accounts[site].Admit(t.inputs, req)
	var waiting []Request
	if verdict == Paid {
		t.log(site, op)
	} else {
		waiting = append(waiting, req)
	}
	ops, asks := t.accounts[site].Steer(t.inputs, waiting)
	t.log(site, ops...)
	for _, ask := range asks {
		if ask.To.Shard == 1 {
			t.accounts[ask.To.Site].Asked(t.inputs.Now, ask)
		}
	}
	return verdict
}

// insist tries a request until it is decided, with every entry delivered in between.
func (t *trio) insist(site mesh.Site, req Request) (verdict Verdict) {
	for range 50 {
		for other := range mesh.Everyone.Without(site).All() {
			t.try(other, Request{})
		}
		t.deliverAll()
		if verdict = t.try(site, req); verdict == Paid || verdict == OverBudget {
			break
		}
	}
	return verdict
}

func (t *trio) deliverAll() {
	for more := true; more; {
		more = false
		for i := range mesh.Site(mesh.Sites * mesh.Sites) {
			more = t.deliver(i/mesh.Sites, i%mesh.Sites) || more
		}
	}
}

// A budget is set while all three sites are spending. No site that knows of it may take the total beyond it, and all of it can be spent.
func TestABudgetThatIsSetAmidSpendingIsHard(t *testing.T) {
	spender := SpenderOf("doc", "agent")
	for seed := range uint64(500) {
		w, random := newTrio(), rand.New(rand.NewPCG(seed, 0))
		anySite := func() mesh.Site { return mesh.Site(random.IntN(mesh.Sites)) }
		limit, setAt, spent := 50+random.Int64N(250), random.IntN(60), int64(0)
		limits := []Limits{{limit, NoLimit}, {NoLimit, limit}, {2 * limit, limit}}[seed%3]
		for step := range 400 {
			site, tokens := anySite(), 1+random.Int64N(40)
			switch knew := w.accounts[site].Budgeted(spender); {
			case step == setAt:
				w.try(site, Request{Kind: SetBudget, Spender: spender, Limits: limits})
			case random.IntN(5) > 0:
				w.deliver(anySite(), site)
			case w.try(site, Request{Tokens: tokens, Spender: spender}) == Paid:
				if spent += tokens; knew && spent > limit {
					t.Fatalf("seed %d: site %d takes the total to %d of %d", seed, site, spent, limit)
				}
			}
		}
		site, left := anySite(), max(limit-spent, 0)
		if w.insist(site, Request{Tokens: left + 1, Spender: spender}) != OverBudget || w.insist(site, Request{Tokens: left, Spender: spender}) != Paid {
			t.Fatalf("seed %d: site %d cannot spend just the %d tokens that are left", seed, site, left)
		}
		if w.deliverAll(); !bytes.Equal(bytesOf(w.accounts[0]), bytesOf(w.accounts[2])) {
			t.Fatalf("seed %d: the books differ", seed)
		}
	}
}

func TestADebtIsPaidOnItsOwnDayAndOnlyOnce(t *testing.T) {
	w := newTrio()
	w.insist(0, Request{Kind: Owe, Hold: "call", Tokens: 100, TTL: time.Minute})
	if w.deliverAll(); w.try(1, Request{Kind: Settle, Hold: "call"}) != Running {
		t.Error("an edit does not wait for the call's usage")
	}
	w.inputs.Today++
	w.insist(0, Request{Kind: ReportUsage, Hold: "call", Tokens: 30, TTL: time.Minute})
	w.insist(1, Request{Kind: Settle, Hold: "call"})
	w.insist(2, Request{Kind: Release, Hold: "call"})
	w.deliverAll()
	if then, now := w.accounts[2].Totals(5), w.accounts[2].Totals(6); then.Spent != 30 || then.Held != 0 || now != (Totals{}) {
		t.Errorf("its day has %+v, and the next %+v", then, now)
	}
}

func TestAnEditWaitsForTheUsageOfACallWhoseSiteWasDropped(t *testing.T) {
	for _, returns := range []bool{true, false} {
		w := newTrio()
		w.inputs.Wall = time.Unix(1000, 0)
		begin := func(view uint64, members mesh.SiteSet) {
			w.deliverAll()
			for _, account := range w.accounts {
				account.Begin(view, members)
			}
		}
		w.insist(0, Request{Kind: Owe, Hold: "call", Tokens: 100, TTL: 30 * time.Second})
		begin(2, mesh.SiteSetOf(1, 2))
		if verdict := w.try(1, Request{Kind: Settle, Hold: "call"}); verdict != Running {
			t.Fatalf("the edit does not wait: %v", verdict)
		}
		cost := int64(100)
		if returns {
			cost = 30
			begin(3, mesh.Everyone)
			w.insist(0, Request{Kind: ReportUsage, Hold: "call", Tokens: cost, TTL: time.Minute})
		} else {
			w.inputs.Wall = w.inputs.Wall.Add(40 * time.Second)
			w.try(1, Request{})
		}
		verdict := w.insist(1, Request{Kind: Settle, Hold: "call"})
		w.deliverAll()
		if totals := w.accounts[2].Totals(5); verdict != Paid || totals.Spent != cost || totals.Held != 0 {
			t.Errorf("the edit gets %v, and the day has %+v, not a cost of %d", verdict, totals, cost)
		}
	}
}

func TestACallThatRunsPastMidnightIsChargedItsUsage(t *testing.T) {
	w := newTrio()
	w.inputs.Wall = time.Unix(1000, 0)
	w.insist(0, Request{Kind: Owe, Hold: "call", Tokens: 100, TTL: 30 * time.Second})
	w.moveTo(6)
	for range 10 {
		w.inputs.Wall = w.inputs.Wall.Add(10 * time.Second)
		w.insist(0, Request{Kind: Renew, Hold: "call", TTL: 30 * time.Second})
	}
	w.insist(0, Request{Kind: ReportUsage, Hold: "call", Tokens: 30, TTL: time.Minute})
	w.insist(0, Request{Kind: Settle, Hold: "call"})
	w.deliverAll()
	if totals := w.accounts[2].Totals(5); totals.Spent != 30 || totals.Held != 0 {
		t.Errorf("the call's day has %+v", totals)
	}
}

func (t *trio) budgetLeaves(test *testing.T, spender Spender, tokens int64) {
	test.Helper()
	if t.insist(1, Request{Tokens: tokens + 1, Spender: spender}) != OverBudget || t.insist(1, Request{Tokens: tokens, Spender: spender}) != Paid {
		test.Errorf("on day %d, the budget does not leave just %d tokens", t.inputs.Today, tokens)
	}
}

// moveTo opens a day in shard 1, and has shard 0 say so.
func (t *trio) moveTo(day Day) {
	t.inputs.Today = day
	limits := NewAccount(LimitShard, 0, 1)
	ops, _ := limits.Steer(t.inputs, nil)
	for _, op := range ops {
		limits.Apply(0, op)
	}
	report, _ := limits.Report()
	t.inputs.Board.Merge(report)
}

func TestADateThatIsOpenedAgainHasWhatWasLeftOfABudget(t *testing.T) {
	w, spender := newTrio(), SpenderOf("doc", "agent")
	w.insist(0, Request{Kind: SetBudget, Spender: spender, Limits: Limits{1000, 900}})
	w.insist(0, Request{Tokens: 600, Spender: spender})
	w.insist(2, Request{Kind: Reserve, Hold: "h", Tokens: 200, TTL: time.Hour, Spender: spender})
	w.moveTo(370)
	w.insist(2, Request{Tokens: 850, Spender: spender})
	w.moveTo(dayOf(1, 5))
	w.budgetLeaves(t, spender, 300)
	for date := Date(6); date < 6+3*keptDraws; date++ {
		w.moveTo(dayOf(1, date))
		w.budgetLeaves(t, spender, 900)
	}
	w.moveTo(dayOf(1, 370))
	w.budgetLeaves(t, spender, 50)
	w.moveTo(dayOf(2, 6)) // This one is forgotten.
	w.budgetLeaves(t, spender, 0)
}

func TestAnAgentsCapCountsWhatItSpentInAFullShard(t *testing.T) {
	w, spender := newTrio(), SpenderOf("doc", "agent")
	for i := range maxCounted {
		w.log(0, Op{kind: opCharge, Day: 5, Tokens: 1, spender: Spender{doc: 1, agent: uint64(2*i + 1)}})
	}
	w.insist(0, Request{Tokens: 600, Spender: spender})
	w.insist(0, Request{Kind: SetBudget, Spender: spender, Limits: Limits{NoLimit, 900}})
	w.budgetLeaves(t, spender, 300)
}

func TestWhatAnEditCostsBeyondAnothersHoldCountsAgainstItsOwnCap(t *testing.T) {
	w, spender := newTrio(), SpenderOf("doc", "agent")
	w.insist(0, Request{Kind: Reserve, Hold: "h", Tokens: 1, TTL: time.Hour, Spender: spender.whole()})
	w.insist(0, Request{Kind: SetBudget, Spender: spender, Limits: Limits{NoLimit, 900}})
	if w.insist(0, Request{Tokens: 902, Hold: "h", Spender: spender}) != OverBudget || w.insist(0, Request{Tokens: 600, Hold: "h", Spender: spender}) != Paid {
		t.Fatal("the cap does not decide")
	}
	w.budgetLeaves(t, spender, 300)
}

// Without security a hold's ID names its holder, who need not be the author of the edit.
func TestAnothersHoldDoesNotTakeAnAgentPastItsCap(t *testing.T) {
	w, spender := newTrio(), SpenderOf("doc", "agent")
	w.insist(0, Request{Kind: SetBudget, Spender: spender, Limits: Limits{NoLimit, 900}})
	for i, want := range []Verdict{Paid, OverBudget} {
		hold := string(rune('a' + i))
		w.insist(0, Request{Kind: Reserve, Hold: hold, Tokens: 600, TTL: time.Hour, Spender: SpenderOf("doc", hold)})
		if got := w.insist(0, Request{Tokens: 600, Hold: hold, Spender: spender}); got != want {
			t.Errorf("edit %d has the verdict %d", i, got)
		}
	}
}

// The hold has all of the document's room, and all of its holder's.
func TestAnothersHoldCoversAnEditAndGivesItsHolderTheRoomBack(t *testing.T) {
	w, author, holder := newTrio(), SpenderOf("doc", "author"), SpenderOf("doc", "holder")
	w.insist(0, Request{Kind: SetBudget, Spender: author, Limits: Limits{900, 900}})
	w.insist(0, Request{Kind: Reserve, Hold: "h", Tokens: 900, TTL: time.Hour, Spender: holder})
	if got := w.insist(1, Request{Tokens: 800, Hold: "h", Spender: author}); got != Paid {
		t.Fatalf("the edit has the verdict %d", got)
	}
	w.insist(0, Request{Kind: SetBudget, Spender: author, Limits: Limits{NoLimit, 900}})
	w.budgetLeaves(t, author, 100)
	w.budgetLeaves(t, holder, 900)
}

// Agents use each other's holds at all sites at once, and some of their edits are struck out.
// In the end each has exactly the room that its own charges leave, and the sites have the same book.
func TestCapsAreExactWhoeversHoldAnEditUses(t *testing.T) {
	const limit, holds = 300, 20
	agents := []Spender{SpenderOf("doc", "a"), SpenderOf("doc", "b"), SpenderOf("doc", "c")}
	for seed := range uint64(200) {
		w, random := newTrio(), rand.New(rand.NewPCG(seed, 0))
		anySite := func() mesh.Site { return mesh.Site(random.IntN(mesh.Sites)) }
		w.inputs.Wall = time.Unix(1e9, 0)
		w.insist(0, Request{Kind: SetBudget, Spender: agents[0], Limits: Limits{NoLimit, limit}})
		charged := map[Spender]int64{}
		for step := range 40 * (holds - 2) {
			site, hold := anySite(), string(rune('a'+step/40+random.IntN(3)))
			req := Request{Tokens: 1 + random.Int64N(40), Hold: hold, TTL: time.Hour, Spender: agents[random.IntN(len(agents))]}
			op, verdict := w.accounts[site].Admit(w.inputs, req)
			switch n := random.IntN(40); {
			case n < 8:
				req.Kind = Reserve
				w.try(site, req)
			case n > 12:
				w.deliver(anySite(), site)
			case verdict != Paid:
				w.try(site, req)
			case n == 12:
				w.log(site, recode(t, op.ForNoOp(), DecodeOp))
			default:
				w.log(site, recode(t, op, DecodeOp))
				charged[req.Spender] += req.Tokens
			}
		}
		for hold := range holds {
			w.insist(anySite(), Request{Kind: Release, Hold: string(rune('a' + hold))})
		}
		w.deliverAll()
		w.insist(0, Request{}) // Each site discards its spare copies.
		w.deliverAll()
		if book := bytesOf(w.accounts[0]); !bytes.Equal(book, bytesOf(w.accounts[1])) || !bytes.Equal(book, bytesOf(w.accounts[2])) {
			t.Fatalf("seed %d: the books differ", seed)
		}
		for _, agent := range agents {
			if room := w.accounts[0].applied.roomUnder(agent, limit, 5).left(); room < 0 || room != limit-charged[agent] {
				t.Fatalf("seed %d: an agent that was charged %d of %d has room for %d", seed, charged[agent], limit, room)
			}
		}
	}
}

func TestARefundGivesTheRoomBackToTheEditsAuthor(t *testing.T) {
	w, author, holder := newTrio(), SpenderOf("doc", "author"), SpenderOf("doc", "holder")
	w.insist(0, Request{Kind: Reserve, Hold: "h", Tokens: 600, TTL: time.Hour, Spender: holder})
	op, _ := w.accounts[0].Admit(w.inputs, Request{Tokens: 500, Hold: "h", Spender: author})
	w.log(0, op)
	w.deliverAll()
	for _, a := range w.accounts {
		a.Refund(0, op)
	}
	w.insist(0, Request{Kind: SetBudget, Spender: author, Limits: Limits{NoLimit, 900}})
	w.budgetLeaves(t, author, 900)
	w.budgetLeaves(t, holder, 900)
}

func TestACoveredEditThatWaitsForItsAuthorsRoomIsNotToldThatTokensAreLacking(t *testing.T) {
	w, author := newTrio(), SpenderOf("doc", "author")
	w.insist(0, Request{Kind: SetBudget, Spender: author, Limits: Limits{NoLimit, 900}})
	w.insist(0, Request{Kind: Reserve, Hold: "h", Tokens: 600, TTL: time.Hour, Spender: SpenderOf("doc", "holder")})
	if got := w.try(0, Request{Tokens: 600, Hold: "h", Spender: author}); got != Pending {
		t.Errorf("it has the verdict %d", got)
	}
}
