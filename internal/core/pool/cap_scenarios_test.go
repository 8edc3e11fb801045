package pool

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// These tests take the model of caps through chosen orders of events.

func (m *capModel) setCap(id string, limit int64) {
	m.changes = append(m.changes, Cap{ID: id, Limit: limit, Version: m.Uint64()})
	for site := range mesh.Everyone.All() {
		m.hear(site, len(m.changes))
	}
}

// ask reports whether a request of the agent "a" gets past its caps.
func (m *capModel) ask(at Address, req Request) bool {
	req.Spender, req.TTL = SpenderOf("d", "a"), time.Minute
	m.shards[at.Shard].replicas[at.Site].waiting = []Request{req.ArrivedAt(m.now.Add(1))}
	return m.settle(mesh.Everyone) == 0
}

// restore keeps so many of a shard's events, and begins a timeline.
func (m *capModel) restore(shard mesh.Shard, events int) {
	s := &m.shards[shard]
	s.committed, s.timeline = s.committed[:events], s.timeline+1
	for site := range mesh.Everyone.All() {
		s.replicas[site] = capReplica{Account: newNamedAccount(shard, site)}
		m.apply(s, site, math.MaxInt)
	}
	m.changeView(shard, mesh.Everyone)
	clear(m.drawn)
}

func (m *capModel) charged() (tokens, overrun int64) {
	for _, s := range &m.shards {
		for _, e := range s.committed {
			if overrun += e.op.overrun; e.op.IsCharge() {
				tokens += e.op.Tokens
			}
		}
	}
	return tokens, overrun
}

// expire lets every hold and debt run out.
func (m *capModel) expire() {
	m.wall += time.Hour
	for range 10 {
		m.settle(mesh.Everyone)
	}
}

// Site 1 has been dropped, and does not know. If it answered a recount unchecked, it would answer for site 0 too, and know nothing of its 90.
func TestFiguresWaitUntilTheirPromiseIsCommitted(t *testing.T) {
	m := newCapModel(0)
	m.upgraded = mesh.Everyone
	cutOff, others := mesh.Everyone.Without(0), mesh.Everyone.Without(1)
	for shard := range mesh.Shard(capShards) {
		m.changeView(shard, cutOff)
	}
	m.settle(cutOff)
	m.changeView(1, others)
	m.shards[1].replicas[0].waiting = []Request{{Tokens: 90, Spender: SpenderOf("d", "a")}}
	m.serve(Address{1, 0})
	m.commit(&m.shards[1], 0)

	m.setCap("agent:a", 100)
	m.shards[2].replicas[1].waiting = []Request{Request{Tokens: 50, Spender: SpenderOf("d", "a")}.ArrivedAt(m.now)}
	for range 20 { // No report of the new view reaches the granter.
		m.now = m.now.Add(100 * time.Millisecond)
		for shard := range mesh.Shard(capShards) {
			for site := range cutOff.All() {
				if s := &m.shards[shard]; s.members.Has(site) {
					m.commit(s, site)
					m.apply(s, site, math.MaxInt)
				}
				m.serve(Address{shard, site})
			}
		}
		for _, ask := range m.net {
			m.deliver(ask)
		}
		m.net = nil
	}
	if charged, _ := m.charged(); charged != 90 || m.shards[1].replicas[1].joined.round == 0 {
		t.Errorf("%d tokens are charged under a cap of 100, and the dropped site is in round %d", charged, m.shards[1].replicas[1].joined.round)
	}
}

// Shard 1 comes back with 60 set aside, though it had freed that, and shard 2 has spent 80.
func TestWhatARestoreRevivesPassesNoCap(t *testing.T) {
	for _, id := range modelCaps {
		revive := func(kind, end RequestKind) *capModel {
			m := newCapModel(0)
			m.setCap(id, 100)
			m.ask(Address{1, 1}, Request{Kind: kind, Hold: "h", Tokens: 60})
			backup := len(m.shards[1].committed)
			m.ask(Address{1, 1}, Request{Kind: end, Hold: "h"})
			m.ask(Address{2, 2}, Request{Tokens: 80})
			m.restore(1, backup)
			return m
		}
		want := func(name string, m *capModel, wantOverrun int64) {
			if charged, overrun := m.charged(); charged != 100 || overrun != wantOverrun || m.failure != nil {
				t.Errorf("%s, %s: %d tokens are charged under a cap of 100, and the overrun is %d: %v", id, name, charged, overrun, m.failure)
			}
		}

		m := revive(Reserve, Release)
		m.ask(Address{1, 0}, Request{Hold: "h", Tokens: 21})
		m.ask(Address{1, 0}, Request{Hold: "h", Tokens: 20})
		want("a hold", m, 0)

		m = revive(Owe, ReportUsage)
		m.ask(Address{1, 0}, Request{Kind: Release, Hold: "h"})
		want("a debt that is released", m, 40)

		for _, day := range []Day{5, 7, dayOf(1, 4), dayOf(1, 5), dayOf(1, 7)} { // The last are after the clocks have gone back.
			m = revive(Owe, ReportUsage)
			m.days = [mesh.Sites]Day{day, day, day}
			m.expire()
			want(fmt.Sprint("a debt that is due on day ", day), m, 40)
		}
	}
}

// A restart of all sites begins a timeline too.
func TestHoldsAndDebtsOutlastAPauseAndANewTimeline(t *testing.T) {
	m := newCapModel(0)
	m.setCap("agent:a", 100)
	m.ask(Address{1, 1}, Request{Kind: Reserve, Hold: "hold", Tokens: 40})
	m.ask(Address{1, 2}, Request{Kind: Owe, Hold: "debt", Tokens: 40})
	m.ask(Address{2, 2}, Request{Tokens: 20})
	m.setCap("agent:a", 0)
	m.restore(1, len(m.shards[1].committed))
	m.ask(Address{1, 0}, Request{Hold: "hold", Tokens: 40})
	m.expire()
	if charged, overrun := m.charged(); charged != 100 || overrun != 0 || m.failure != nil {
		t.Errorf("%d of 100 tokens are charged, and the overrun is %d: %v", charged, overrun, m.failure)
	}
}

func TestAHoldFromBeforeAChangeOfItsCapStands(t *testing.T) {
	m := newCapModel(0)
	m.setCap("agent:a", 100)
	m.ask(Address{1, 1}, Request{Kind: Reserve, Hold: "hold", Tokens: 60})
	m.restore(1, len(m.shards[1].committed))
	m.setCap("agent:a", 1000)
	m.ask(Address{2, 2}, Request{Tokens: 500})
	m.setCap("agent:a", 0)
	if !m.ask(Address{1, 0}, Request{Hold: "hold", Tokens: 60}) || m.failure != nil {
		t.Errorf("its edit is refused: %v", m.failure)
	}
}

func TestAProvidersOverrunShrinksNoOtherDebt(t *testing.T) {
	m := newCapModel(0)
	m.setCap("agent:a", 100)
	m.ask(Address{1, 1}, Request{Kind: Owe, Hold: "running", Tokens: 50})
	m.ask(Address{2, 2}, Request{Kind: Owe, Hold: "dear", Tokens: 50})
	m.ask(Address{2, 2}, Request{Kind: ReportUsage, Hold: "dear", Tokens: 80})
	m.restore(1, len(m.shards[1].committed))
	m.days = [mesh.Sites]Day{dayOf(1, 4), dayOf(1, 4), dayOf(1, 4)} // The clocks go back too.
	m.expire()
	if charged, overrun := m.charged(); charged != 100 || overrun != 30 || m.failure != nil {
		t.Errorf("%d of 100 tokens are charged, and the overrun is %d, not 30: %v", charged, overrun, m.failure)
	}
}

func TestShardsOfAnyMomentsPassNoCap(t *testing.T) {
	t.Parallel()
	for seed := range *capWalks / 5 {
		m := newCapModel(seed)
		m.setCap(modelCaps[m.IntN(len(modelCaps))], 100)
		var backups [capShards]int
		var made []Request // The i-th is in shard i % capShards.
		at := func(i int) Address { return Address{mesh.Shard(i % capShards), mesh.Site(m.IntN(mesh.Sites))} }
		for i := range 9 {
			req := Request{Kind: []RequestKind{Reserve, Owe}[m.IntN(2)], Hold: fmt.Sprint(i), Tokens: 1 + m.Int64N(60)}
			made = append(made, req)
			if m.ask(at(i), req); m.IntN(2) == 0 {
				backups[i%capShards] = len(m.shards[i%capShards].committed)
			}
			if m.IntN(4) > 0 {
				m.ask(at(i), Request{Kind: map[RequestKind]RequestKind{Reserve: Release, Owe: ReportUsage}[req.Kind], Hold: req.Hold, Tokens: m.Int64N(2)})
			}
			m.ask(at(m.IntN(capShards)), Request{Tokens: m.Int64N(25)})
		}
		for shard, events := range backups {
			if m.IntN(3) > 0 {
				m.restore(mesh.Shard(shard), events)
			}
		}
		for i, req := range made {
			if req.Kind == Reserve {
				m.ask(at(i), Request{Hold: req.Hold, Tokens: req.Tokens})
			}
		}
		m.expire()
		if charged, _ := m.charged(); charged > 100 || m.failure != nil {
			t.Fatalf("seed %d: %d tokens are charged under a cap of 100: %v", seed, charged, m.failure)
		}
	}
}

// Each site logs some early ops and shifts, then ops of format 13, and then joins a round and shifts again.
func TestEarlyDrawsCountTheSameInAnyOrder(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var logs [mesh.Sites][]Op
		want := map[CapKey]int64{CapKeyOf("agent:a"): 0, CapKeyOf("agent:b"): 0, matterKey("m"): 0}
		for site := range logs {
			upgradesAt := random.IntN(8)
			for i := range 8 {
				doc, agent := []string{"d", "loose"}[random.IntN(2)], []string{"a", "b"}[random.IntN(2)]
				op := Op{kind: opCharge, Day: 5, Tokens: 1 + random.Int64N(9), spender: SpenderOf(doc, agent)}
				if i == upgradesAt+2 {
					logs[site] = append(logs[site], Op{kind: opJoin, Day: 5, at: 4, standing: 1 << site})
				}
				if random.IntN(3) == 0 {
					op.kind, op.peer.Site = opShift, mesh.Site(site+1)%mesh.Sites
					op.spender = []Spender{op.spender, op.spender.whole()}[random.IntN(2)]
				} else if want[CapKeyOf("agent:"+agent)] += op.Tokens; doc == "d" {
					want[matterKey("m")] += op.Tokens
				}
				if op.kind == opCharge && i >= upgradesAt {
					op.spender = op.spender.In(map[string]string{"d": "m"}[doc])
				}
				logs[site] = append(logs[site], op)
			}
		}
		var books [2]wire.Writer
		for i := range books {
			a, left := newNamedAccount(1, 0), logs
			for len(left[0])+len(left[1])+len(left[2]) > 0 {
				if site := mesh.Site(random.IntN(mesh.Sites)); len(left[site]) > 0 {
					a.Apply(site, left[site][0])
					left[site] = left[site][1:]
					a.CapUse(new(Caps), 5, nil)
				}
			}
			for key, tokens := range want {
				if used := a.CapUse(new(Caps), 5, []CapKey{key}).Of(key); used != tokens {
					t.Fatalf("seed %d: a cap counts %d of %d", seed, used, tokens)
				}
			}
			a.Encode(&books[i])
		}
		if !bytes.Equal(books[0], books[1]) {
			t.Fatalf("seed %d: two orders give different books", seed)
		}
	}
}

func TestEarlyDrawsOfUntoldAgentsCountAgainstEveryAgent(t *testing.T) {
	m := newCapModel(0)
	m.shards[1].committed = []capEvent{{site: 1, op: Op{kind: opCharge, Day: 5, Tokens: 70, spender: Spender{doc: hashName("d"), agent: anyAgent}}}}
	m.setCap(EachAgent, 100)
	if m.ask(Address{2, 2}, Request{Tokens: 31}) || !m.ask(Address{2, 2}, Request{Tokens: 30}) || m.failure != nil {
		t.Errorf("not exactly 30 of the cap are left: %v", m.failure)
	}
}

func TestAShardThatCannotWriteKeepsOnlyItsOwnPartOfACap(t *testing.T) {
	m := newCapModel(0)
	m.setCap("agent:a", 1000)
	m.ask(Address{2, 2}, Request{Tokens: 100})
	m.shards[2].stalled = true
	for range 4 {
		m.changeView(1, mesh.Everyone) // This calls for a new round.
		if !m.ask(Address{1, 1}, Request{Tokens: 150}) || m.failure != nil {
			t.Fatalf("the other shards cannot spend: %v", m.failure)
		}
	}
	if m.ask(Address{1, 1}, Request{Tokens: 300}); m.failure == nil {
		t.Fatal("a request was answered, though it needs the room that the stalled shard has")
	}
	m.shards[2].stalled, m.failure = false, nil
	m.settle(mesh.Everyone)
	if charged, _ := m.charged(); charged != 1000 || m.failure != nil {
		t.Errorf("%d of 1000 tokens are charged: %v", charged, m.failure)
	}
}

// Site 0 is away while site 1 grants 800 to shard 2, which then stalls.
func TestAGranterThatWasAwayCarriesNoBounds(t *testing.T) {
	for seed := range uint64(5) { // In some, the granter also restarts.
		m := newCapModel(seed)
		m.setCap("agent:a", 1000)
		m.ask(Address{1, 1}, Request{Tokens: 1})
		others := mesh.Everyone.Without(0)
		for shard := range mesh.Shard(capShards) {
			m.changeView(shard, others)
		}
		m.shards[2].replicas[2].waiting = []Request{Request{Tokens: 800, Spender: SpenderOf("d", "a")}.ArrivedAt(m.now)}
		m.settle(others)
		m.shards[2].stalled = true
		m.changeView(0, mesh.Everyone)
		m.changeView(1, mesh.Everyone)
		m.ask(Address{1, 1}, Request{Tokens: 500})
		if charged, _ := m.charged(); charged != 801 {
			t.Errorf("%d tokens are charged under a cap of 1000", charged)
		}
	}
}

// Site 0 has been dropped from the granter's shard, and does not know. Site 1 grants 800 to shard 2, which then stalls.
func TestADroppedGranterCarriesNoBounds(t *testing.T) {
	m := newCapModel(0)
	m.setCap("agent:a", 1000)
	m.ask(Address{1, 0}, Request{Tokens: 1})
	others := mesh.Everyone.Without(0)
	for shard := range mesh.Shard(capShards) {
		m.changeView(shard, others)
	}
	m.shards[2].replicas[2].waiting = []Request{Request{Tokens: 800, Spender: SpenderOf("d", "a")}.ArrivedAt(m.now)}
	m.settle(others)
	m.shards[2].stalled = true
	m.changeView(1, mesh.Everyone)
	m.shards[1].replicas[0].waiting = []Request{Request{Tokens: 500, Spender: SpenderOf("d", "a")}.ArrivedAt(m.now)}
	for range 100 {
		m.now = m.now.Add(100 * time.Millisecond)
		m.serve(Address{LimitShard, 0})
		for site := range mesh.Everyone.All() {
			m.apply(&m.shards[1], site, math.MaxInt)
			m.serve(Address{1, site})
			m.commit(&m.shards[1], site)
			m.post(Address{1, site}, 0)
		}
		for _, ask := range m.net {
			m.deliver(ask)
		}
		m.net = nil
	}
	if charged, _ := m.charged(); charged != 801 {
		t.Errorf("%d tokens are charged under a cap of 1000", charged)
	}
}

// Shard 1 has given back the room of its first grant, and shard 2 has spent it.
func TestAGrantOfAnEarlierRoundGivesNoRoom(t *testing.T) {
	m := newCapModel(0)
	m.setCap("agent:a", 1000)
	m.ask(Address{1, 1}, Request{Tokens: 10})
	earlier := m.delivered
	m.ask(Address{2, 2}, Request{Tokens: 990})
	m.changeView(2, mesh.Everyone)
	m.ask(Address{1, 1}, Request{Tokens: 1}) // This calls for a new round.
	for _, ask := range earlier {
		m.deliver(ask)
	}
	m.ask(Address{1, 1}, Request{Tokens: 1})
	if charged, _ := m.charged(); charged != 1000 || m.failure != nil {
		t.Errorf("%d tokens are charged under a cap of 1000: %v", charged, m.failure)
	}
}

// One site answers for an absent one, and misses the round in which that returns and ends a hold. Both then ask for the room that was freed.
func TestWhatAReturnedSiteFreesIsSpentOnlyOnce(t *testing.T) {
	for seed := range uint64(12) { // In some, an account also restarts.
		m := newCapModel(seed)
		keeper, returned := Address{1, mesh.Site(seed % 2)}, Address{1, mesh.Site(2 - seed%2*2)}
		m.setCap("agent:a", 100)
		m.changeView(1, mesh.Everyone.Without(returned.Site))
		m.ask(keeper, Request{Kind: Reserve, Hold: "h", Tokens: 60})
		m.changeView(1, mesh.Everyone)
		m.deaf = &keeper
		m.ask(returned, Request{Tokens: 1})
		m.ask(returned, Request{Kind: Release, Hold: "h"})
		if seed%4 < 2 {
			m.deaf = nil
			m.settle(mesh.Everyone)
		}
		for _, at := range []Address{keeper, returned} {
			m.shards[1].replicas[at.Site].waiting = []Request{Request{Tokens: 60, Spender: SpenderOf("d", "a")}.ArrivedAt(m.now)}
			m.serve(at)
		}
		m.deaf = nil
		m.settle(mesh.Everyone)
		if charged, _ := m.charged(); charged < 60 || charged > 61 || m.failure != nil {
			t.Errorf("seed %d: %d tokens are charged under a cap of 100: %v", seed, charged, m.failure)
		}
	}
}

// The cap is small, so every grant is far less than the block that is asked for.
func TestABusyAccountSeldomAsksAheadAndNeverWaits(t *testing.T) {
	const edits = 100
	m := newCapModel(0)
	m.setCap("agent:a", 37_500)
	at, asks := Address{1, 1}, 0
	m.ask(at, Request{Tokens: 125})
	for range edits {
		r := &m.shards[at.Shard].replicas[at.Site]
		r.waiting = []Request{Request{Tokens: 125, Spender: SpenderOf("d", "a")}.ArrivedAt(m.now)}
		if m.serve(at); len(r.waiting) > 0 {
			t.Fatal("an edit waits")
		}
		m.serve(at)
		asks += len(m.net)
		m.settle(mesh.Everyone)
	}
	if t.Logf("%d asks", asks); asks > edits/8 {
		t.Errorf("it asks %d times in %d edits", asks, edits)
	}
}
