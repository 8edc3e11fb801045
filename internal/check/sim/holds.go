package sim

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// reservation is what clients have asked and been told under one hold's ID.
type reservation struct {
	asked  time.Time // the earliest expiry that a request has asked for
	grants []grant
	user   *edit // the first edit to name it
	spoilt bool  // a release or a second edit has named it too
}

type grant struct {
	pool.Hold
	at time.Duration
}

func (w *World) reservation(id string) *reservation {
	if w.reservations[id] == nil {
		w.reservations[id] = &reservation{}
	}
	return w.reservations[id]
}

// noteHold sees each request as it is sent.
func (w *World) noteHold(e *pendingRequest) {
	switch request := e.request.(type) {
	case *replica.Edit:
		if r := w.reservation(request.Hold); r.user == nil {
			r.user = e.edit
		} else if r.user != e.edit {
			r.spoilt = true
		}
	case *replica.PoolRequest:
		r, until := w.reservation(request.Hold), wallStart.Add(w.now+request.TTL).Truncate(time.Millisecond)
		if request.Kind == pool.Release {
			r.spoilt = true
		} else if r.asked.IsZero() || until.Before(r.asked) {
			r.asked = until
		}
	}
}

// granted checks that a hold lasts as long as was asked. With a slow clock it may say that it does not.
func (w *World) granted(id string, hold pool.Hold) {
	r := w.reservation(id)
	w.Holds++
	if r.grants = append(r.grants, grant{hold, w.now}); hold.Expires.Before(r.asked) && !w.slowed {
		w.failf("short: hold %s expires %v early", id, r.asked.Sub(hold.Expires))
	}
}

// covered reports whether an edit's hold was granted before it was sent, is enough for it, and stands even now.
func (w *World) covered(sent *pendingRequest) bool {
	request, now := &sent.edit.request, wallStart.Add(w.now)
	r := w.reservation(request.Hold)
	if w.secondFastest() > 0 {
		return false // two fast clocks may have ended its day, or made it expire
	}
	today := pool.DateAt(now, w.setup.Period)
	for _, g := range r.grants {
		dayIsOpen := g.Day.Date() == today && g.Day.Rewinds() == w.rewinds
		if g.at <= sent.sent && g.Tokens >= request.Tokens && now.Before(g.Expires) && dayIsOpen {
			return !r.spoilt
		}
	}
	return false
}

// spendOtherShards tells a new process that the shards which are not simulated have spent the first day's tokens.
func (p *process) spendOtherShards() {
	setup := &p.w.setup
	inputs := pool.Inputs{Today: pool.DayAt(wallStart, setup.Period), Board: p.board}
	for shard := range mesh.Shard(mesh.Shards) {
		if p.host(shard) == nil {
			account := pool.NewAccount(shard, p.site.id, setup.Limit)
			account.Begin(1, mesh.SiteSetOf(p.site.id))
			op, _ := account.Admit(inputs, pool.Request{Tokens: setup.Limit / mesh.Shards})
			account.Apply(p.site.id, op)
			report, _ := account.Report()
			p.board.Merge(report)
		}
	}
}

// drip raises the limit a little, or now and then lowers it, so that the pool stays all but dry.
func (w *World) drip() {
	w.changeLimit(w.limits[len(w.limits)-1] + w.rand.Int64N(6*w.dearest) - 2*w.dearest)
}

// useHold makes a hold, and settles it at any site: just after it is granted, or just before it expires.
func (w *World) useHold(doc string) {
	request := pool.Request{Kind: pool.Reserve, Hold: w.newID(), Tokens: 1 + w.rand.Int64N(w.dearest), TTL: time.Millisecond + w.upTo(5*time.Second)}
	var e *edit
	reserve := func() {
		w.submit(w.anyProcess(), doc, &pendingRequest{request: &replica.PoolRequest{Request: request}, then: func(a replica.Answer) {
			if a.Hold == nil {
				return
			}
			if e == nil {
				e = w.compose(doc, w.newID(), 1+w.rand.Int64N(request.Tokens))
				e.request.Hold = request.Hold
			}
			left := a.Hold.Expires.Sub(wallStart.Add(w.now))
			w.afterInChaos(pick(w, w.spread(time.Second), max(left-w.upTo(500*time.Millisecond), 0)), func() { w.sendEdit(e) })
		}})
	}
	if reserve(); w.chance(0.3) {
		w.afterInChaos(w.spread(3*time.Second), reserve)
	}
}
