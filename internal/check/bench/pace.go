package bench

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
	"quillmesh.dev/quillmesh/internal/prose"
)

// A pace is how hard the whole cluster is driven. The zero value sends nothing.
type pace struct {
	rate     float64    // edits a second, arriving at random whatever the cluster does
	inFlight int        // if set, closed loop instead: this many edits outstanding at each site
	agents   [3]float64 // each site's share of the agents' edits; equal if zero
	workday  bool       // the mix is Day's
	shed     bool       // an edit that meets overload is not sent again
	insist   bool       // or only until it is shedAfter late
	light    float64    // the edits a second of each site's light writer
}

// at returns one site's rate, and how much of that is agents'.
func (p *pace) at(site int) (rate, agents float64) {
	share := 1.0 / 3
	if p.agents != [3]float64{} {
		share = p.agents[site]
	}
	agents = agentShare * share
	all := agents + (1-agentShare)/3
	return p.rate * all, agents / all
}

// drive sends one site's edits until ctx ends.
func (r *run) drive(ctx context.Context, home *site) {
	a := author{prose.New(r.Seed + uint64(home.index)), r.zipf, r.oldestBase}
	var current *pace
	var due time.Duration
	for ctx.Err() == nil {
		if p := r.pace.Load(); p != current {
			current, due = p, r.now()
		}
		rate, agents := current.at(home.index)
		switch {
		case home.inFlight.Load() < int64(current.inFlight):
			due = r.now()
		case rate == 0:
			time.Sleep(time.Millisecond)
			continue
		default:
			due += time.Duration(a.ExpFloat64() / rate * float64(time.Second))
			if current.workday {
				r.workday.replaceUntil(home, due)
			}
			alarm.SleepUntil(r.start.Add(due))
		}
		if current.light > 0 {
			r.issueLight(a, home, due, current.light)
		}
		switch agent := a.Float64() < agents; {
		case current.workday:
			r.workday.issue(a, home, due, agent)
		case r.workday != nil: // Day first ages its contract with Peak's mix.
			r.issueTo(r.docs[0], a, home, due, agent, current)
		case r.even:
			r.issueTo(r.docs[a.IntN(len(r.docs))], a, home, due, agent, current)
		default:
			r.issueTo(r.docs[r.zipf.draw(a.Rand, len(r.docs))], a, home, due, agent, current)
		}
	}
}

func (r *run) issueTo(doc *document, a author, home *site, due time.Duration, agent bool, p *pace) {
	if !r.plays(doc.index) {
		return
	}
	to := doc.route(home, 0, due)
	m := doc.source(to, due)
	var d draft
	if agent {
		if d = a.rewrite(doc, home, m, due); doc.formatted {
			d = a.redraft(d, a.kind())
		}
	} else {
		d = a.keystroke(doc, home, m)
	}
	if a.Float64() < gapShare {
		d.writer.number(gap)
	}
	e := r.newEdit(doc, a, home, due, d)
	e.shed, e.insist = p.shed, p.insist
	doc.sender(to).submit(e)
}

// newEdit records an edit, which must then be sent.
func (r *run) newEdit(doc *document, a author, home *site, due time.Duration, d draft) *edit {
	index, rec := home.records.addInMode(due, doc.index, d.tokens, d.insert > 0, false, d.kind)
	e := &edit{record: rec, doc: doc, home: home, line: doc.post, credential: d.writer.credential, baseAge: due - d.base.at}
	if d.kind == formatting {
		e.line = "POST /v1/docs/" + doc.name + "/structure"
	}
	e.body, e.id = a.encode(d, r.ids, d.writer.number(index))
	home.inFlight.Add(1)
	return e
}
