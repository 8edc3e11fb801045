package sim

import (
	"fmt"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// docIn names a document in each shard.
var docIn = func() (docs [mesh.Shards]string) {
	for n := 0; slices.Contains(docs[:], ""); n++ {
		if doc := fmt.Sprint("d", n); docs[mesh.ShardOf(doc)] == "" {
			docs[mesh.ShardOf(doc)] = doc
		}
	}
	return docs
}()

// allotted is the simulated shards' part of the founding limit. The others give nothing, so it is the tight bound.
func (w *World) allotted() int64 { return w.setup.Limit / mesh.Shards * int64(len(w.shards)) }

// totals sums a day over the simulated shards. Its Limit is what they may spend.
func (w *World) totals(p *process, day pool.Day) (t pool.Totals) {
	for _, shard := range w.shards {
		t.Add(w.call(p, docIn[shard], &pendingRequest{request: &replica.Totals{Day: day}}).Totals)
	}
	if !slices.Contains(w.limits, t.Limit) {
		w.failf("%s has a limit of %d for day %d, which nobody set", p.name(), t.Limit, day)
	}
	t.Limit += w.allotted() - w.setup.Limit
	return t
}

// usePool changes the limit, or makes a hold and then settles, releases or abandons it, each at any site.
func (w *World) usePool(doc string) {
	if w.chance(0.15) {
		w.changeLimit(w.setup.Limit + w.rand.Int64N(w.allotted()) - w.allotted()/2)
		return
	}
	hold := w.newID()
	for range 1 + w.rand.IntN(2) {
		w.askPool(doc, pool.Request{Kind: pool.Reserve, Hold: hold, Tokens: w.dearest, TTL: time.Millisecond + w.upTo(4*time.Second), Spender: pool.SpenderOf(doc, "w")}, new(int))
	}
	for range w.rand.IntN(3) {
		w.afterInChaos(w.upTo(time.Second), func() {
			if w.chance(0.3) {
				w.askPool(doc, pool.Request{Kind: pool.Release, Hold: hold}, new(int))
				return
			}
			id := w.newID()
			if w.chance(5 * w.conflicts) {
				w.sendEdit(w.compose(doc, id, 0))
			}
			e := w.compose(doc, id, w.rand.Int64N(2*w.dearest))
			e.request.Hold = hold
			w.sendEdit(e)
		})
	}
}

func (w *World) askPool(doc string, request pool.Request, granted *int) {
	asked := &replica.PoolRequest{Request: request}
	if w.setup.Caps && request.Kind == pool.Reserve {
		asked.Doc = doc // It gives the matter.
	}
	w.submit(w.anyProcess(), doc, &pendingRequest{request: asked, then: func(a replica.Answer) {
		if a.Err == nil {
			*granted++
		} else if a.Err.Code == problem.BadRequest {
			w.failf("%+v: %v", request, a.Err)
		}
	}})
}

// expectToSpendAll sends one edit that costs all that is left today, wherever that lies.
func (w *World) expectToSpendAll(p *process) {
	if w.failure != nil || w.setup.Calls { // A budget may forbid it.
		return
	}
	today := p.Clock().Today
	t, doc := w.totals(p, today), pick(w, w.setup.Docs...)
	e := w.composeOn(w.docs[doc].texts[w.call(p, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version], doc, w.newID(), t.Limit-t.Spent-t.Held)
	if e.request.Tokens <= 0 {
		return
	}
	w.tracef("%s spends the last %d tokens", p.name(), e.request.Tokens)
	answer := w.call(p, doc, e.pending())
	if answer.Err != nil { // a day of three seconds may end while the tokens are being gathered
		answer = w.call(p, doc, e.pending())
	}
	w.Reclaimed++
	switch past := w.isPastTheNewLimit(p, t); {
	case !past && answer.Err != nil:
		w.failf("stranded: %s cannot spend the %d tokens that are left: %v%s", p.name(), e.request.Tokens, answer.Err, w.describe())
	case past && answer.Err == nil && p.Clock().Today == today:
		w.failf("overspent: %s spends %d tokens on a date that is past the limit that was last set", p.name(), e.request.Tokens)
	}
}

// isPastTheNewLimit reports whether today was opened again with more spent than a limit that has been set since. Nothing more may then be spent.
func (w *World) isPastTheNewLimit(p *process, t pool.Totals) bool {
	const neverOpened = 1 << 40
	return w.rewinds > 0 && t.Spent+t.Held > w.totals(p, p.Clock().Today.On(neverOpened)).Limit
}
