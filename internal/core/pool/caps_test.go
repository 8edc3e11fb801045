package pool

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

var capWalks = flag.Uint64("cap-walks", 150, "how many seeds the model of caps walks")

// A capModel runs real accounts over logs that are only lists, so that a walk of a few milliseconds meets orders of events
// that the simulator seldom does. Notes are lost, repeated and late; tails are cut; a dropped site goes on as if it were a member;
// format 13 comes to each site in its own time; a shard cannot write; caps change; days end; charges are refunded; and each draw is under an agent's cap and a matter's.
type capModel struct {
	*rand.Rand
	now       mesh.Instant
	wall      time.Duration // How far the clocks have been moved on.
	shards    [capShards]capShard
	boards    [mesh.Sites]*Board
	days      [mesh.Sites]Day
	heard     [mesh.Sites]int // How many changes each site has.
	stalls    bool
	deaf      *Address     // It gets no notes about caps.
	upgraded  mesh.SiteSet // The sites that write format 13, beside those that have heard of a cap.
	changes   []Cap
	net, late []Ask
	delivered []Ask
	drawn     map[capDate]int64 // By the committed ops, with no use of the code under test.
	holds     int
	capped    int // Committed draws that a cap could have refused.
	failure   error
}

const capShards = 3

type capShard struct {
	committed []capEvent
	view      uint64
	members   mesh.SiteSet
	timeline  uint32
	stalled   bool // Its replicas may not write.
	replicas  [mesh.Sites]capReplica
}

type capReplica struct {
	*Account
	applied int
	tail    []capEvent // Not yet committed.
	waiting []Request
}

// A capEvent is an op, its refund, or the start of a view.
type capEvent struct {
	site     mesh.Site
	op       Op
	heard    int
	refund   bool
	refunded bool
	view     uint64
	members  mesh.SiteSet
	timeline uint32
}

var modelCaps = []string{"agent:a", EachAgent, "matter:m"}

func (m *capModel) inputs(site mesh.Site) Inputs {
	return Inputs{Now: m.now, Wall: time.UnixMilli(1e12).Add(m.wall), Today: m.days[site], Present: mesh.Everyone, Board: m.boards[site]}
}

func (m *capModel) hear(site mesh.Site, count int) {
	for ; m.heard[site] < count; m.heard[site]++ {
		c := m.changes[m.heard[site]]
		m.boards[site].Caps.Set(c.ID, c.Limit, c.Version)
	}
}

// limitSince is the highest that has been on an agent or a matter since so many changes.
func (m *capModel) limitSince(heard int, key CapKey) (highest int64) {
	own, each := int64(NoLimit), int64(NoLimit)
	for i := 0; ; i++ {
		if limit := own; i >= heard {
			if limit == NoLimit && key.IsAgent() {
				limit = each
			}
			if highest = max(highest, limit); limit == NoLimit {
				return math.MaxInt64
			}
		}
		if i == len(m.changes) {
			return highest
		} else if c := m.changes[i]; c.ID == EachAgent {
			each = c.Limit
		} else if CapKeyOf(c.ID) == key {
			own = c.Limit
		}
	}
}

func (m *capModel) count(s Spender, day Day, tokens int64) {
	for _, key := range []CapKey{CapKey(s.agent), matterKey("m")} {
		m.drawn[capDate{key, day.Date()}] += tokens
	}
}

func (m *capModel) commit(s *capShard, site mesh.Site) {
	r := &s.replicas[site]
	if len(r.tail) == 0 || !s.members.Has(site) || r.Account.applied.view != s.view {
		return
	}
	e := r.tail[0]
	s.committed, r.tail = append(s.committed, e), r.tail[1:]
	if e.op.spender.agent == 0 || e.op.kind == opShift {
		return
	}
	keys := []CapKey{CapKey(e.op.payer().agent), matterKey("m")}
	before := []int64{m.drawn[capDate{keys[0], e.op.Day.Date()}], m.drawn[capDate{keys[1], e.op.Day.Date()}]}
	m.count(e.op.spender, e.op.Day, -e.op.frees)
	m.count(e.op.payer(), e.op.Day, e.op.Tokens)
	for i, key := range keys {
		if drawn, limit := m.drawn[capDate{key, e.op.Day.Date()}], m.limitSince(e.heard, key); drawn > before[i] && drawn > limit {
			m.failure = fmt.Errorf("%d tokens are drawn under a cap of %d", drawn, limit)
		} else if drawn > before[i] && limit < math.MaxInt64 {
			m.capped++
		}
	}
}

func (m *capModel) apply(s *capShard, site mesh.Site, most int) {
	r := &s.replicas[site]
	for ; r.applied < len(s.committed) && most > 0; r.applied, most = r.applied+1, most-1 {
		switch e := s.committed[r.applied]; {
		case e.view != 0:
			r.tail = nil
			r.ForgetLogged()
			if r.Begin(e.view, e.members); e.timeline != r.timeline {
				r.SetTimeline(e.timeline)
				r.Doubt()
			}
		case e.refund:
			r.Refund(e.site, e.op)
		default:
			r.Apply(e.site, e.op)
		}
	}
}

// changeView keeps some of the members' tails. The new members then have each other's caps, and those of the old.
func (m *capModel) changeView(shard mesh.Shard, members mesh.SiteSet) {
	s := &m.shards[shard]
	most := 0
	for site := range s.members.All() {
		for range m.IntN(len(s.replicas[site].tail) + 1) {
			m.commit(s, site)
		}
		most = max(most, m.heard[site])
	}
	s.view, s.members = s.view+1, members
	s.committed = append(s.committed, capEvent{view: s.view, members: members, timeline: s.timeline})
	for site := range members.All() {
		m.hear(site, most)
		m.apply(s, site, math.MaxInt)
		if r := &s.replicas[site]; m.IntN(6) == 0 { // It restarts.
			var checkpoint wire.Writer
			r.Encode(&checkpoint)
			r.Account = newNamedAccount(shard, site)
			r.SetTimeline(s.timeline)
			m.failure = cmp.Or(m.failure, r.Decode(wire.NewReader(checkpoint)))
		}
	}
}

// serve steers, and then tries the waiting requests. It gives the number that a cap refused.
func (m *capModel) serve(at Address) (refused int) {
	r, v := &m.shards[at.Shard].replicas[at.Site], m.inputs(at.Site)
	if !r.Account.applied.members.Has(at.Site) || m.shards[at.Shard].stalled {
		return 0
	}
	log := func(op Op) {
		r.Logged(op)
		r.tail = append(r.tail, capEvent{site: at.Site, op: op, heard: m.heard[at.Site]})
	}
	ops, asks := r.Steer(v, m.allAsWritten(at.Site, r.waiting))
	for _, op := range ops {
		log(op)
	}
	m.net = append(m.net, asks...)
	r.waiting = slices.DeleteFunc(r.waiting, func(req Request) bool {
		op, verdict := r.Admit(v, m.asWritten(at.Site, req))
		if verdict == Paid && op.kind != opNone {
			log(op)
		} else if verdict == OverCap {
			refused++
		}
		return verdict != AwaitsCap && verdict != Pending && verdict != Frozen
	})
	return refused
}

// asWritten gives a request as the format that is on at a site has it.
func (m *capModel) asWritten(site mesh.Site, req Request) Request {
	if m.heard[site] > 0 || m.upgraded.Has(site) {
		req = req.InNamed("m")
		req.Spender = req.Spender.In("m")
	}
	return req
}

func (m *capModel) allAsWritten(site mesh.Site, requests []Request) (written []Request) {
	for _, req := range requests {
		written = append(written, m.asWritten(site, req))
	}
	return written
}

func (m *capModel) deliver(ask Ask) {
	m.delivered = append(m.delivered, ask)
	if m.deaf == nil || *m.deaf != ask.To || !ask.IsAboutCaps() {
		m.shards[ask.To.Shard].replicas[ask.To.Site].Asked(m.now, ask)
	}
}

func (m *capModel) post(at Address, to mesh.Site) {
	report, _ := m.shards[at.Shard].replicas[at.Site].Report()
	m.boards[to].Merge(report)
}

func (m *capModel) newRequest(at Address) Request {
	req := Request{Tokens: 1 + m.Int64N(12), TTL: time.Hour, Spender: SpenderOf("d", []string{"a", "a", "b"}[m.IntN(3)])}
	switch known := fmt.Sprint(at.Shard, "-", m.holds-m.IntN(8)); m.IntN(6) {
	case 0, 1:
		m.holds++
		req.Kind, req.Hold = Reserve, fmt.Sprint(at.Shard, "-", m.holds)
	case 2:
		req.Kind, req.Hold = Release, known
	case 3:
		req.Hold = known
	}
	return req.ArrivedAt(m.now)
}

func (m *capModel) step() {
	m.now = m.now.Add(2 * time.Millisecond)
	at := Address{mesh.Shard(m.IntN(capShards)), mesh.Site(m.IntN(mesh.Sites))}
	s := &m.shards[at.Shard]
	switch n := m.IntN(4000); {
	case n < 100:
		if r := &s.replicas[at.Site]; len(r.waiting) < 3 {
			r.waiting = append(r.waiting, m.newRequest(at))
		}
	case n < 1100:
		m.serve(at)
	case n < 1300:
		m.serve(Address{LimitShard, at.Site})
	case n < 2300 && len(m.net) > 0:
		i := m.IntN(len(m.net))
		ask := m.net[i]
		if m.IntN(8) > 0 { // Or else it comes again.
			m.net = slices.Delete(m.net, i, i+1)
		}
		if m.IntN(20) == 0 {
			m.late = append(m.late, ask)
		} else {
			m.deliver(ask)
		}
	case n < 2300:
	case n < 2340 && len(m.late) > 0:
		m.deliver(m.late[m.IntN(len(m.late))])
	case n < 2900:
		m.commit(s, at.Site)
	case n < 3600:
		if s.members.Has(at.Site) {
			m.apply(s, at.Site, 1+m.IntN(4))
		}
	case n < 3950:
		m.post(at, mesh.Site(m.IntN(mesh.Sites)))
	case n < 3975:
		m.hear(at.Site, len(m.changes))
		m.days[at.Site] = slices.Max(m.days[:])
	case n < 3990 && len(s.committed) > 0:
		if e := &s.committed[m.IntN(len(s.committed))]; e.op.kind == opCharge && !e.refund && !e.refunded {
			e.refunded = true
			m.count(e.op.payer(), e.op.Day, -e.op.Tokens)
			s.committed = append(s.committed, capEvent{site: e.site, op: e.op, refund: true})
		}
	case n < 3996:
		m.changeView(at.Shard, mesh.Everyone&^mesh.SiteSet(1<<m.IntN(4)))
		s.stalled = m.stalls && at.Shard == capShards-1 && !s.stalled
	case n < 3999:
		m.changeCap(at.Site)
	case m.IntN(2) == 0:
		m.days[at.Site] = slices.Max(m.days[:]) + 1
	}
}

// changeCap chooses a limit near what is drawn, where it matters.
func (m *capModel) changeCap(site mesh.Site) {
	id := modelCaps[m.IntN(len(modelCaps))]
	limit := max(m.drawn[capDate{CapKeyOf(id), m.days[site].Date()}]-30+m.Int64N(200), 0)
	switch m.IntN(8) {
	case 0:
		limit = NoLimit
	case 1, 2:
		limit += 5000 // Allowances are then large, and outlast the next change.
	}
	m.changes = append(m.changes, Cap{ID: id, Limit: limit, Version: m.Uint64()})
	m.hear(site, len(m.changes))
}

// settle runs the members with no faults, until no request waits.
func (m *capModel) settle(members mesh.SiteSet) (refused int) {
	for i, waits := 0, true; waits || i < 8; i++ {
		if i == 200 {
			m.failure = cmp.Or(m.failure, fmt.Errorf("requests wait for ever"))
			return 0
		}
		var more int
		more, waits = m.beat(members)
		refused += more
	}
	return refused
}

// beat gives each member one turn, and delivers all that was sent.
func (m *capModel) beat(members mesh.SiteSet) (refused int, waits bool) {
	m.now = m.now.Add(100 * time.Millisecond)
	for shard := range mesh.Shard(capShards) {
		s := &m.shards[shard]
		for site := range members.All() {
			m.apply(s, site, math.MaxInt)
			refused += m.serve(Address{shard, site})
			for len(s.replicas[site].tail) > 0 {
				m.commit(s, site)
			}
			for to := range members.All() {
				m.post(Address{shard, site}, to)
			}
			waits = waits || len(s.replicas[site].waiting) > 0
		}
	}
	for _, ask := range m.net {
		m.deliver(ask)
	}
	m.net = nil
	return refused, waits
}

// drain heals all but one site, and has one account spend whatever the caps have left.
func (m *capModel) drain() {
	members := mesh.Everyone &^ mesh.SiteSet(1<<m.IntN(4))
	for site := range mesh.Everyone.All() {
		m.hear(site, len(m.changes))
		m.days[site] = slices.Max(m.days[:])
	}
	for shard := range mesh.Shard(capShards) {
		if m.shards[shard].stalled = false; m.shards[shard].members != members {
			m.changeView(shard, members)
		}
	}
	m.settle(members)
	spender, left := SpenderOf("d", "a").In("m"), int64(1000)
	for _, key := range []CapKey{CapKey(spender.agent), spender.matter} {
		left = min(left, m.limitSince(len(m.changes), key)-m.drawn[capDate{key, m.days[0].Date()}])
	}
	r := &m.shards[m.IntN(capShards)].replicas[members.First()]
	if r.waiting = []Request{Request{Tokens: max(left, 0), Spender: spender}.ArrivedAt(m.now.Add(1))}; m.settle(members) > 0 {
		m.failure = cmp.Or(m.failure, fmt.Errorf("the %d tokens that are left cannot be spent", left))
	}
}

// newNamedAccount knows of one document in the matter "m", and of one in none.
func newNamedAccount(shard mesh.Shard, site mesh.Site) *Account {
	a := NewAccount(shard, site, MaxLimit)
	a.UseNames(func(visit func(doc, matter string)) bool {
		visit("d", "m")
		visit("loose", "")
		return true
	})
	return a
}

func newCapModel(seed uint64) *capModel {
	m := &capModel{Rand: rand.New(rand.NewPCG(seed, 0)), days: [mesh.Sites]Day{5, 5, 5}, drawn: map[capDate]int64{}}
	for site := range mesh.Everyone.All() {
		m.boards[site] = NewBoard(site, MaxLimit)
		m.boards[site].ExpectOnly([]mesh.Shard{0, 1, 2})
		for shard := range mesh.Shard(capShards) {
			m.shards[shard].members, m.shards[shard].replicas[site].Account = mesh.Everyone, newNamedAccount(shard, site)
		}
	}
	return m
}

// spendEarly leaves charges and holds from before format 13.
func (m *capModel) spendEarly() {
	for range 12 {
		at := Address{mesh.Shard(m.IntN(capShards)), mesh.Site(m.IntN(mesh.Sites))}
		m.shards[at.Shard].replicas[at.Site].waiting = []Request{m.newRequest(at)}
		m.settle(mesh.Everyone)
	}
}

func TestNoWalkPassesOrStrandsACap(t *testing.T) {
	t.Parallel()
	capped := 0
	for seed := range *capWalks {
		m := newCapModel(seed)
		if m.upgraded, m.stalls = mesh.Everyone, seed%2 == 0; seed%3 == 0 {
			m.upgraded = mesh.SiteSet(m.IntN(1 << mesh.Sites))
			m.spendEarly()
		}
		for i := 0; i < 8000 && m.failure == nil; i++ {
			if m.step(); i == 300 || i == 600 {
				m.changeCap(0)
			}
		}
		if m.failure == nil {
			m.drain()
		}
		if capped += m.capped; m.failure != nil {
			t.Fatalf("seed %d: %v", seed, m.failure)
		}
	}
	if t.Logf("%d draws under a cap", capped); capped < 5*int(*capWalks) {
		t.Errorf("only %d draws were under a cap", capped)
	}
}

// A walk seldom lowers a cap between two requests of one account.
func TestALoweredCapEndsTheRoomThatWasGranted(t *testing.T) {
	m := newCapModel(0)
	for i, limit := range []int64{5000, 15} {
		m.changes = append(m.changes, Cap{ID: "agent:a", Limit: limit, Version: m.Uint64()})
		for site := range mesh.Everyone.All() {
			m.hear(site, len(m.changes))
		}
		m.shards[1].replicas[2].waiting = []Request{Request{Tokens: 10, Spender: SpenderOf("d", "a").In("m")}.ArrivedAt(m.now.Add(1))}
		if refused := m.settle(mesh.Everyone); refused != i || m.failure != nil {
			t.Fatalf("under a cap of %d, %d requests are refused: %v", limit, refused, m.failure)
		}
	}
}

func TestAChargeUnderNoCapNeedsNoMessage(t *testing.T) {
	v := Inputs{Today: 5, Board: NewBoard(0, MaxLimit)}
	v.Board.Caps.Set("agent:other", 0, 1)
	a := NewAccount(1, 0, MaxLimit)
	op, verdict := a.Admit(v, Request{Tokens: 9, Spender: SpenderOf("d", "a").In("m")})
	a.Logged(op)
	if ops, asks := a.Steer(v, nil); verdict != Paid || len(ops) > 0 || slices.ContainsFunc(asks, Ask.IsAboutCaps) {
		t.Errorf("it gets %v, and leads to %v and %v", verdict, ops, asks)
	}
}

// Past maxCounted, budgets count further agents as one. Caps must not.
func TestCapsTellApartAgentsThatBudgetsDoNot(t *testing.T) {
	v, a := Inputs{Today: 5, Board: NewBoard(0, MaxLimit)}, NewAccount(1, 0, MaxLimit)
	for i := range maxCounted + 10 {
		op, _ := a.Admit(v, Request{Tokens: int64(i + 1), Spender: SpenderOf("d", fmt.Sprint(i)).In("")})
		var w wire.Writer
		op.Encode(&w)
		a.Apply(0, DecodeOp(wire.NewReader(w)))
	}
	last := fmt.Sprint(maxCounted + 9)
	_, apart := a.applied.draws.of(5).get(SpenderOf("d", last))
	if key := CapKeyOf(AgentPrefix + last); apart || a.CapUse(&v.Board.Caps, 5, []CapKey{key}).Used[key] != maxCounted+10 {
		t.Errorf("budgets count it apart: %t; caps have %v", apart, a.CapUse(&v.Board.Caps, 5, []CapKey{key}))
	}
}
