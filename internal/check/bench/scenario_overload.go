package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

func overload() *Scenario {
	s := newScenario("overload", "Offer three times the ceiling (--rate, or found first), then half of it: goodput, fairness and recovery")
	margin := marginFlag(s)
	times := s.Flags.Float64("times", 3, "how many times the ceiling is offered")
	documents := s.Flags.Int("documents", 1, "how many share the load evenly; if several, each has 10 KB")
	writers := s.Flags.Int("writers", 500, "how many make the load, each in all the documents")
	light := s.Flags.Float64("light", 2, "the edits a second of one more writer at each site, who never retries")
	retry := s.Flags.Bool("retry", false, "send a refused edit to each site in turn for a second, whatever the refusal says")
	ids := s.Flags.String("ids", "counted", "the form of the edits' IDs: counted, new-writers or uuid")
	s.play = func(ctx context.Context, r *run) (err error) {
		if *times <= 0 || *light <= 0 || *documents < 1 || *writers < 1 {
			return errors.New("--times, --light, --documents and --writers must be above 0")
		}
		if r.ids, err = r.newIDForm(*ids); err != nil {
			return err
		}
		if err := r.prepare(ctx, r.overloadCast(*documents, *writers), pace{rate: min(peakRate, cmp.Or(r.Rate, peakRate))}); err != nil {
			return err
		}
		top := r.Rate
		if top == 0 {
			if top, err = r.findCeiling(ctx, 10_000, Number(*margin)); err != nil {
				return err
			}
			r.windows = nil
		}
		return r.playOverload(ctx, top, pace{rate: *times * top, shed: true, insist: *retry, light: *light}, Number(*margin))
	}
	return s
}

func (r *run) overloadCast(documents, writers int) cast {
	c := r.peakCast()
	c.agents = int(agentShare * float64(writers))
	c.editors, c.lightWriters = writers-c.agents, true
	if documents > 1 {
		c.sizes, c.active, c.even, c.watchers = slices.Repeat([]int{10_000}, documents), documents, true, r.Watchers
		c.sameWriters, c.unwatched = true, max(0, documents-watchedAfar)
	}
	return c
}

func (r *run) playOverload(ctx context.Context, top float64, excess pace, margin Number) error {
	over, err := r.hold(ctx, fmt.Sprintf("%.0f edits/s", excess.rate), excess, r.lasting(20*time.Second))
	if err != nil {
		return err
	}
	after, err := r.hold(ctx, "half the ceiling, afterwards", pace{rate: top / 2}, min(10*time.Second, over.to-over.from))
	r.setPace(pace{})
	if err = errors.Join(err, r.drained(ctx)); err != nil {
		return err
	}
	taken := over.only("the acknowledged", func(rec *record) bool { return rec.ended() == acknowledged })
	taken.costs = over.costs
	r.show(taken, over.only("the light writers", func(rec *record) bool { return rec.light }), over, after)

	var unsent, light, lightTaken float64
	var refusals []time.Duration
	for _, s := range r.homes {
		for rec := range s.records.between(over.from, over.to) {
			sentAfter, sent := rec.sent.get()
			if answered, _ := rec.answered.get(); !sent {
				unsent++
			} else if rec.ended() == shed && !excess.insist {
				refusals = append(refusals, answered-sentAfter)
			}
			if rec.light {
				light++
			}
			if rec.light && rec.ended() == acknowledged {
				lightTaken++
			}
		}
	}
	goodput := func(w window) Number {
		return round(100 * float64(r.measure(w).rate()) / top * 3 / float64(len(r.homes)))
	}
	r.figure("goodput_percent", goodput(over))
	r.figure("last_fifth_percent", goodput(window{from: over.to - (over.to-over.from)/5, to: over.to}))
	r.figure("light_taken_percent", round(100*lightTaken/max(light, 1)))
	if len(refusals) > 0 {
		r.figure("refusal_p50_ms", spread(refusals).P50)
	}
	r.figure("recovered_ms", millis(r.recovery(after, margin)))
	r.figure("peak_mb", megabytes(r.peakMemory(ctx)))
	r.figure("shed_unsent", Number(unsent)) // by us, for lack of connections: the cluster never saw them
	return nil
}

// peakMemory is the most that any node has had resident.
func (r *run) peakMemory(ctx context.Context) (peak int64) {
	for _, m := range r.readMeters(ctx) {
		peak = max(peak, m.peak)
	}
	return peak
}

// recovery is how far into a window p99 first stayed within the margin for a whole second.
func (r *run) recovery(w window, margin Number) time.Duration {
	for from := w.from; from+time.Second <= w.to; from += 100 * time.Millisecond {
		if r.measure(window{from: from, to: from + time.Second}).ackP99() <= margin {
			return from - w.from
		}
	}
	return never
}

// A lightWriter types in the first document, beside the load. It has connections of its own, and never batches.
type lightWriter struct {
	writer *writer
	sender *sender
	due    time.Duration
}

func (r *run) newLightWriter(s *site) *lightWriter {
	apart := &site{lookout: s.lookout} // for its allowance
	apart.allowance.Store(100)
	return &lightWriter{writer: r.hire(s, "light"), sender: &sender{endpoint: s.senders[0].endpoint, url: s.senders[0].url, run: r, site: apart}}
}

// issueLight makes the light writer's next edit, if that is due.
func (r *run) issueLight(a author, home *site, now time.Duration, rate float64) {
	l, doc := home.light, r.docs[0]
	if now < l.due || !r.plays(doc.index) {
		return
	}
	l.due = now + time.Duration(float64(time.Second)/rate)
	e := r.newEdit(doc, a, home, now, a.keystrokeBy(l.writer, doc.mirrors[home.index]))
	e.light, e.shed = true, true
	l.sender.submit(e)
}
