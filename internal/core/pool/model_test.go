//go:build !race

package pool

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The model has the real accounts and boards of three shards, and no gate and no timing. Each site takes
// any of four dates for today, after any number of rewinds, and entries and reports arrive in any order.
const (
	modelShards = 3
	modelDates  = 4
	modelSteps  = 400
	modelLimit  = 12 * mesh.Shards
	idleShare   = 12 * (mesh.Shards - modelShards) // Of the limit, in the shards that are left out.
)

// A weakening takes one rule out of the model, by changing an op as it is logged or a book after it.
type weakening func(a *Account, op Op) Op

var weakenings = map[string]weakening{
	"a date that is opened again is refilled": func(a *Account, op Op) Op {
		return reopenWith(a, op, func(t Totals) int64 { return t.Spent })
	},
	"a date that is opened again gets its holds back": func(a *Account, op Op) Op {
		return reopenWith(a, op, func(t Totals) int64 { return t.Held })
	},
	"a give for later dates excepts only today": exceptOnlyToday(opGive),
	"a take for later dates excepts only today": exceptOnlyToday(opTake),
	"a change of the limit excepts only today":  exceptOnlyToday(opAdjust),
	"a take excepts only what its own shard has opened": func(a *Account, op Op) Op {
		if op.kind == opTake && op.span == later {
			op.except = a.excepted(NewBoard(0, modelLimit), op.Day)
		}
		return op
	},
	"what was taken on a day that has ended is forgotten": func(a *Account, op Op) Op {
		a.applied.ended = nil
		return op
	},
	"a claim is not counted": func(_ *Account, op Op) Op {
		if op.kind == opClaim {
			op.peer.Shard = modelShards
		}
		return op
	},
	"what was given for later dates is claimed for every date": func(a *Account, op Op) Op {
		standing := a.applied.moved[later]
		for i := range a.applied.calendar.runs {
			run := &a.applied.calendar.runs[i]
			run.advance = &advance{given: standing.given, taken: run.advance.taken}
		}
		return op
	},
	"a take is good for another day than its give": func(a *Account, op Op) Op {
		if op.kind == opTake && op.span == today && op.Tokens > 0 {
			op.Day++
		}
		return op
	},
}

func reopenWith(a *Account, op Op, part func(Totals) int64) Op {
	if op.Day > a.applied.day {
		a.applied.calendar.add(a.self.Site, op.Day.Date(), part(a.Totals(op.Day)))
	}
	return op
}

func exceptOnlyToday(kind opKind) weakening {
	return func(_ *Account, op Op) Op {
		if op.kind == kind && op.except != "" {
			op.except = pack(only(op.Day.Date()))
		}
		return op
	}
}

func TestNoDateIsOverspentWhateverTheClocksDo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds * 10) {
		if err := runModel(t, seed, nil); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestTheModelCatchesWeakenedRules(t *testing.T) {
	t.Parallel()
	for name, weaken := range weakenings {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2000) {
				if err := runModel(t, seed, weaken); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("not caught")
		})
	}
}

type model struct {
	t      *testing.T
	rand   *rand.Rand
	weaken weakening
	now    mesh.Instant
	views  uint64

	today   [mesh.Sites]Day
	boards  [mesh.Sites]*Board
	shards  [modelShards]modelShard
	reports []Report

	books   bookAudit
	used    map[Date]int64 // Charged or held, counted without the books.
	limits  [modelDates + 2]int64
	sets    []dayLimit // As the administrators asked.
	overSet error      // The first request that was paid beyond the last of those.
}

type modelShard struct {
	accounts [mesh.Sites]*Account
	applied  [mesh.Sites]mesh.Vector
	logs     logs
	books    *bookAudit
}

// A bookAudit sees each account whenever its applied book has changed, and keeps the first fault.
type bookAudit struct {
	Auditor
	err error
}

func (b *bookAudit) see(a *Account) { b.err = cmp.Or(b.err, b.Audit(a)) }

func newModel(t *testing.T, seed uint64, weaken weakening) *model {
	m := &model{t: t, rand: rand.New(rand.NewPCG(seed, 0)), weaken: weaken, used: map[Date]int64{}, sets: []dayLimit{{limit: modelLimit}}}
	for date := range m.limits {
		m.limits[date] = modelLimit
	}
	for site := range mesh.Everyone.All() {
		m.today[site], m.boards[site] = 1, NewBoard(site, modelLimit)
		for shard := range m.shards {
			m.shards[shard].accounts[site] = NewAccount(mesh.Shard(shard), site, modelLimit)
			m.shards[shard].books = &m.books
		}
	}
	return m
}

func runModel(t *testing.T, seed uint64, weaken weakening) error {
	m := newModel(t, seed, weaken)
	for range modelSteps {
		m.step()
		if err := cmp.Or(m.checkLimits(), m.books.err); err != nil {
			return err
		}
	}
	return m.spendEverything()
}

func (m *model) anyAccount() *Account {
	return m.shards[m.rand.IntN(modelShards)].accounts[m.rand.IntN(mesh.Sites)]
}

func (m *model) inputs(a *Account) Inputs {
	return Inputs{Now: m.now, Wall: time.UnixMilli(1).Add(m.now.Sub(0)), Today: m.today[a.self.Site], Board: m.boards[a.self.Site]}
}

func (m *model) step() {
	m.now = m.now.Add(time.Second)
	a := m.anyAccount()
	site, tokens := a.self.Site, 1+m.rand.Int64N(6)
	hold := fmt.Sprint("h", m.rand.IntN(20))
	switch m.rand.IntN(14) {
	case 0:
		rewinds := m.today[site].Rewinds() + int64(m.rand.IntN(2))
		m.today[site] = dayOf(rewinds, Date(1+m.rand.IntN(modelDates)))
	case 1:
		m.request(a, charge(tokens))
	case 2:
		m.request(a, []Request{reserve(hold, tokens, time.Minute), settle(hold, tokens)}[m.rand.IntN(2)])
	case 3:
		a = m.shards[LimitShard].accounts[site]
		req := setLimit(a.ahead.history.standingLimit() + 2 - tokens)
		m.steer(a, req)
		m.now = m.now.Add(noticeTime)
		m.request(a, req)
	case 4, 5:
		ask := Ask{From: m.anyAccount().self, To: a.self, day: a.day(m.inputs(a)), span: span(m.rand.IntN(2)), tokens: tokens, ticket: 1}
		a.Asked(m.now, ask)
		m.steer(a)
	case 6, 7:
		m.steer(a)
	case 8, 9:
		m.shards[a.self.Shard].applyNext(site, mesh.Site(m.rand.IntN(mesh.Sites)))
	case 10, 11:
		report, _ := a.Report()
		m.reports = append(m.reports, recode(m.t, report, DecodeReport))
		m.boards[m.rand.IntN(mesh.Sites)].Merge(report)
		m.boards[site].Merge(m.reports[m.rand.IntN(len(m.reports))])
	case 12:
		m.beginView(a.self.Shard, []mesh.SiteSet{mesh.Everyone, mesh.Everyone.Without(site)}[m.rand.IntN(2)])
	case 13:
		m.restart(a)
	}
}

func (m *model) request(a *Account, req Request) {
	op, verdict := a.Admit(m.inputs(a), req)
	if verdict == Frozen {
		m.hearOfLimit(a)
		op, verdict = a.Admit(m.inputs(a), req)
	}
	if verdict != Paid {
		return
	}
	op = m.log(a, op)
	if req.Kind != SetLimit {
		m.checkLastSet(op)
		return
	}
	m.sets = append(m.sets, dayLimit{day: op.Day, limit: req.Tokens})
	for date := range m.limits {
		if Date(date) == op.Day.Date() || !op.except.has(Date(date)) {
			m.limits[date] = req.Tokens
		}
	}
}

// hearOfLimit is what a request waits for on a day after a rewind. Without it the model would spend little on such days.
func (m *model) hearOfLimit(a *Account) {
	for _, limits := range m.shards[LimitShard].accounts {
		if limits.self.Site == a.self.Site || limits.keeps(limits.ahead.limitOwner) {
			m.today[limits.self.Site] = max(m.today[limits.self.Site], a.day(m.inputs(a)))
			m.steer(limits)
			report, _ := limits.Report()
			m.boards[a.self.Site].Merge(report)
		}
	}
}

// checkLastSet holds an op to the limit that was last set by its day, whichever dates that change skipped.
func (m *model) checkLastSet(op Op) {
	var limit int64
	for _, set := range m.sets {
		if set.day <= op.Day {
			limit = set.limit - idleShare
		}
	}
	if used := m.used[op.Day.Date()]; op.Tokens > op.frees && used > limit && m.overSet == nil {
		m.overSet = fmt.Errorf("date %d: %d tokens are charged or held, after the limit was set to %d", op.Day.Date(), used, limit)
	}
}

func (m *model) steer(a *Account, waiting ...Request) {
	ops, _ := a.Steer(m.inputs(a), waiting)
	for _, op := range ops {
		if m.log(a, op).kind == opAdjust && op.Tokens != 0 {
			m.limits[op.Day.Date()] = m.sets[len(m.sets)-1].limit
		}
	}
}

// log commits an op at once. The other sites apply it later.
func (m *model) log(a *Account, op Op) Op {
	if m.weaken != nil {
		op = m.weaken(a, op)
		a.ForgetLogged()
	}
	op = recode(m.t, op, DecodeOp)
	if op.kind == opCharge || op.kind == opHold {
		m.used[op.Day.Date()] += op.Tokens
	}
	m.used[op.Day.Date()] -= op.frees
	shard, site := &m.shards[a.self.Shard], a.self.Site
	shard.logs[site] = append(shard.logs[site], entry{site: site, seen: shard.applied[site], op: op})
	a.Logged(op)
	shard.applyNext(site, site)
	return op
}

// applyNext applies the next entry of one site's log at another, if causal order allows.
func (s *modelShard) applyNext(at, of mesh.Site) {
	next := s.applied[at][of]
	if next < uint64(len(s.logs[of])) && s.applied[at].Includes(s.logs[of][next].seen) {
		s.accounts[at].Apply(of, s.logs[of][next].op)
		s.applied[at][of]++
		s.books.see(s.accounts[at])
	}
}

func (m *model) beginView(shard mesh.Shard, members mesh.SiteSet) {
	s := &m.shards[shard]
	m.views++
	for site := range mesh.Everyone.All() {
		for s.applied[site] != s.logs.vector() {
			s.applyNext(site, mesh.Site(m.rand.IntN(mesh.Sites)))
		}
		s.accounts[site].Begin(m.views, members)
		m.books.see(s.accounts[site])
		if m.weaken == nil && !bytes.Equal(bytesOf(s.accounts[0]), bytesOf(s.accounts[site])) {
			m.t.Fatalf("shard %d: the books differ:\n%+v\n%+v", shard, *s.accounts[0].applied, *s.accounts[site].applied)
		}
	}
}

// restart loads an account from its checkpoint, and makes its node forget the board and every rewind.
func (m *model) restart(a *Account) {
	again, site := NewAccount(a.self.Shard, a.self.Site, modelLimit), a.self.Site
	if err := again.Decode(readerOf(a)); err != nil {
		m.t.Fatal(err)
	}
	m.shards[a.self.Shard].accounts[site] = again
	m.books.see(again)
	if m.rand.IntN(4) == 0 {
		m.boards[site], m.today[site] = NewBoard(site, modelLimit), Day(m.today[site].Date())
	}
}

func (m *model) checkLimits() error {
	if m.overSet != nil {
		return m.overSet
	}
	for date, limit := range m.limits {
		if used := m.used[Date(date)]; used > limit-idleShare {
			return fmt.Errorf("date %d: %d tokens are charged or held, of %d", date, used, limit-idleShare)
		}
	}
	for i := range m.shards {
		for site, a := range m.shards[i].accounts {
			for _, run := range a.applied.calendar.runs {
				if run.quota[site] < 0 {
					return fmt.Errorf("date %d: %v has parted with %d tokens that it did not have", run.from, a.self, -run.quota[site])
				}
			}
		}
	}
	return nil
}

// spendEverything opens each date once more, and has every account spend all that it has, even if it would first have to wait.
func (m *model) spendEverything() error {
	for date := Date(1); date <= modelDates; date++ {
		day := dayOf(modelSteps+int64(date), date)
		m.today = [mesh.Sites]Day{day, day, day}
		for _, shard := range &m.shards {
			for site, a := range shard.accounts {
				m.log(a, Op{kind: opCharge, Day: day, Tokens: a.ahead.quota(mesh.Site(site), today, day)})
			}
		}
	}
	if err := m.checkLimits(); err != nil {
		return err
	}
	m.beginView(LimitShard, mesh.Everyone)
	for date := Date(1); date <= modelDates; date++ {
		if said := m.shards[LimitShard].accounts[0].Totals(m.today[0].On(date)).Limit; said != m.limits[date] {
			return fmt.Errorf("date %d: the limit is said to be %d, and was set to %d", date, said, m.limits[date])
		}
	}
	return nil
}
