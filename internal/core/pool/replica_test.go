package pool

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

type entry struct {
	site mesh.Site
	view uint64
	seen mesh.Vector
	op   Op
	call *call
}

type logs [mesh.Sites][]entry

func (l logs) vector() mesh.Vector {
	return mesh.Vector{uint64(len(l[0])), uint64(len(l[1])), uint64(len(l[2]))}
}

type outcome string

const (
	unanswered   outcome = ""
	acknowledged outcome = "acknowledged"
	refused      outcome = "refused"
	timedOut     outcome = "timed out"
)

// A call is one request to one site.
type call struct {
	Request
	id      int // Not 0 for an edit that may be retried at another site.
	sent    mesh.Instant
	waited  time.Duration // For the pool.
	spent   int64         // By everyone, on the day, when the wait ended.
	outcome outcome
	day     Day
}

// A replica is the model of one: three logs, of which it applies what two sites hold.
type replica struct {
	w         *world
	at        Address
	account   *Account
	view      uint64
	members   mesh.SiteSet
	logs      logs
	applied   mesh.Vector
	told      [mesh.Sites]mesh.Vector // What each peer has said that it holds.
	sent      mesh.Vector
	paid      map[int]entry // The copy that pays for each edit ID.
	waiting   []*call
	steered   mesh.Instant
	dirty     bool // Steer is due now.
	reportDue bool // The report may have changed.
}

func (w *world) submit(shard mesh.Shard, site mesh.Site, c *call) *call {
	r := w.replica(shard, site)
	c.sent = w.now
	if !r.try(c) {
		r.waiting, r.dirty = append(r.waiting, c), true
	}
	return c
}

func (r *replica) inputs() Inputs {
	w, s := r.w, r.at.Site
	node := w.sites[s]
	return Inputs{Now: w.now, Wall: w.wall(s), Today: node.today, Dawning: node.dawning, Present: w.hears(s, 1200*ms), Slow: w.slowFrom(s), Board: node.board}
}

func (r *replica) try(c *call) (done bool) {
	c.waited, c.spent = r.w.now.Sub(c.sent), r.w.audit.spent[r.w.today().Date()]
	if _, duplicate := r.paid[c.id]; duplicate {
		c.outcome = acknowledged
		return true
	}
	op, verdict := r.account.Admit(r.inputs(), c.Request)
	switch {
	case verdict == Paid:
		r.log(op, c)
	case verdict == Empty || verdict == Invalid || verdict == Closed && c.Kind == Reserve:
		c.outcome = refused
		r.w.audit.refused(c)
	case verdict == Closed:
		panic("only a reservation can find its ID closed")
	case c.waited >= patience:
		c.outcome = timedOut
	default:
		return false
	}
	return true
}

func (r *replica) log(op Op, c *call) {
	if !op.IsCharge() || op.hold != "" {
		op = recode(r.w.t, op, DecodeOp)
	}
	s := r.at.Site
	r.logs[s] = append(r.logs[s], entry{s, r.view, r.applied, op, c})
	r.account.Logged(op)
	r.reportDue = true
}

func (r *replica) tick() {
	w, gap := r.w, 250*ms
	if r.account.Busy() || len(r.waiting) > 0 {
		gap = 20 * ms
	}
	if r.dirty || w.now.Sub(r.steered) >= gap {
		r.considerViewChange()
		r.steer()
	}
	if have := r.logs.vector(); have != r.sent {
		r.sent = have
		r.tell(r.members)
	} else if w.every(200 * ms) {
		for peer := range r.members.Without(r.at.Site).All() {
			if r.told[peer] != have {
				r.tell(mesh.SiteSetOf(peer))
			}
		}
	}
	if r.reportDue {
		r.reportDue = false
		if report, changed := r.account.Report(); changed {
			w.sites[r.at.Site].board.Merge(report)
			w.sites[r.at.Site].changed[r.at] = report
		}
	}
}

func (r *replica) steer() {
	w := r.w
	r.steered, r.dirty, r.reportDue = w.now, false, true
	var requests []Request
	for _, c := range r.waiting {
		requests = append(requests, c.Request)
	}
	ops, asks := r.account.Steer(r.inputs(), requests)
	for _, op := range ops {
		r.log(op, nil)
	}
	for _, ask := range asks {
		ask, to := recode(w.t, ask, DecodeAsk), w.replicas[ask.To.index()]
		w.send(ask.From.Site, ask.To.Site, func() {
			to.account.Asked(w.now, ask)
			to.dirty = true
		})
	}
	w.asks += len(asks)
	w.moves += len(ops)
	r.waiting = slices.DeleteFunc(r.waiting, r.try)
}

// considerViewChange adds a site that is back, and drops one whose tokens are wanted or that is long gone.
func (r *replica) considerViewChange() {
	w, present := r.w, r.inputs().Present
	if present == r.members || present.Len() < 2 || present.First() != r.at.Site {
		return
	}
	for s := range present.All() {
		if w.hears(s, 200*ms)&present != present {
			return
		}
	}
	if present&^r.members != 0 || r.account.Short(r.inputs()) || w.hears(r.at.Site, 10*time.Second) == present {
		w.changeView(r.at.Shard, present)
	}
}

func (r *replica) tell(peers mesh.SiteSet) {
	held, view := r.logs, r.view
	for s := range peers.Without(r.at.Site).All() {
		peer := r.w.replica(r.at.Shard, s)
		r.w.send(r.at.Site, s, func() {
			if peer.view == view {
				peer.receiveLogs(held)
				if peer.told[r.at.Site] = held.vector(); r.told[s] != held.vector() && peer.sent == held.vector() {
					peer.sent = mesh.Vector{} // Our answer was lost.
				}
			}
		})
	}
}

// receiveLogs takes another site's logs, and applies them in an order of its own.
func (r *replica) receiveLogs(theirs logs) {
	for s, log := range theirs {
		if len(log) > len(r.logs[s]) {
			r.logs[s] = log
		}
	}
	first := r.w.rand.IntN(mesh.Sites)
	for !r.applied.Includes(theirs.vector()) {
		for n := range mesh.Sites {
			s := (first + n) % mesh.Sites
			for r.applied[s] < uint64(len(theirs[s])) && r.applied.Includes(theirs[s][r.applied[s]].seen) {
				r.apply(theirs[s][r.applied[s]])
			}
		}
	}
}

func (r *replica) apply(e entry) {
	r.applied[e.site]++
	r.account.Apply(e.site, e.op)
	r.w.audit.applied(r, e)
	r.reportDue, r.dirty = true, r.dirty || !e.op.IsCharge()
	c := e.call
	if c == nil {
		return
	}
	if e.site == r.at.Site {
		c.outcome, c.day = acknowledged, e.op.Day
	}
	if c.id != 0 {
		if rival, ok := r.paid[c.id]; ok {
			if rival.beats(e) {
				rival, e = e, rival
			}
			r.account.Refund(rival.site, rival.op)
		}
		r.paid[c.id] = e
	}
}

// beats says which of two copies of an edit pays: the dearer, and then the lowest view and site.
func (e entry) beats(o entry) bool {
	if e.op.Tokens != o.op.Tokens {
		return e.op.Tokens > o.op.Tokens
	}
	return e.view < o.view || e.view == o.view && e.site <= o.site
}

// restore is a snapshot's arrival, sometimes at a new process.
func (r *replica) restore(from logs, snapshot []byte, paid map[int]entry) {
	if r.w.rand.IntN(2) == 0 {
		r.account = NewAccount(r.at.Shard, r.at.Site, 0)
	}
	if err := r.account.Decode(wire.NewReader(snapshot)); err != nil {
		r.w.fatalf("snapshot: %v", err)
	}
	r.logs, r.applied, r.paid = from, from.vector(), paid
}
