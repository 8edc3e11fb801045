package bench

import (
	"context"
	"errors"
	"time"
)

func dryPool() *Scenario {
	s := newScenario("dry-pool", "Spend the whole pool at Peak, with most agents at the farthest site")
	share := s.Flags.Float64("lopsided", 0.9, "the share of the agents' edits that come from the third site")
	s.poolLimit = 15_000_000
	s.play = func(ctx context.Context, r *run) error {
		p := r.steady(peakRate)
		p.agents = [3]float64{(1 - *share) / 2, (1 - *share) / 2, *share}
		return r.playDryPool(ctx, r.peakCast(), p)
	}
	return s
}

func (r *run) playDryPool(ctx context.Context, c cast, p pace) error {
	if err := r.prepare(ctx, c, p); err != nil {
		return err
	}
	all, err := r.during(ctx, "spending the pool", func() error { return r.untilDry(ctx, r.homes, r.lasting(5*time.Second)) })
	r.setPace(pace{})
	if err = errors.Join(err, r.drained(ctx), sleep(ctx, settleTime)); err != nil {
		return err
	}
	return r.showDryPool(ctx, all)
}

// untilDry waits until these sites' agents have had only refusals for a while.
func (r *run) untilDry(ctx context.Context, homes []*site, quiet time.Duration) error {
	for {
		if err := sleep(ctx, quiet/10); err != nil {
			return err
		}
		var ends [failed + 1]int
		now := r.now()
		for _, s := range homes {
			for rec := range s.records.between(now-quiet, now) {
				if rec.tokens > 0 {
					ends[rec.ended()]++
				}
			}
		}
		if ends[acknowledged] == 0 && ends[refused]+ends[unknown] > ends[pending] {
			return nil
		}
	}
}

func (r *run) showDryPool(ctx context.Context, all window) error {
	pool, err := r.homes[0].client.Pool(ctx, "")
	if err != nil {
		return err
	}
	firstRefusal, lastCharge := r.lastOfThePool()
	editors := func(rec *record) bool { return rec.tokens == 0 }
	paid := func(rec *record) bool { return rec.tokens > 0 && rec.ended() == acknowledged }
	// The end is from a second before the first refusal to the last charge.
	early, end, empty := all, all, all
	early.to, end.from, end.to, empty.from = firstRefusal-time.Second, firstRefusal-time.Second, lastCharge+1, lastCharge+time.Second
	last := end.only("the agents' last edits", paid)
	late := window{name: "editors, from the last tokens on", from: end.from, to: all.to, keep: editors, costs: all.costs}
	r.show(late, early.only("editors, before that", editors), last)

	var unspent int64 // at the first refusal, by our own count of what was sent after it and charged
	var refusals []time.Duration
	for _, s := range r.homes {
		for rec := range s.records.between(firstRefusal, never) {
			if wait, _ := rec.answered.get(); paid(rec) {
				unspent += int64(rec.tokens)
			} else if rec.ended() == refused && rec.due >= empty.from {
				refusals = append(refusals, wait)
			}
		}
	}
	percent := func(tokens int64) Number { return Number(tokens*100_000/pool.Limit) / 1000 }
	r.figure("tokens_over", Number(max(0, pool.Spent-pool.Limit)))
	r.figure("spent_percent", percent(pool.Spent))
	r.figure("first_429_percent", percent(pool.Spent-unspent))
	r.figure("last_edits_p90_ms", r.measure(last).worst(func(s SiteFigures) Number { return s.Ack.P90 }))
	r.figure("refusal_p99_ms", spread(refusals).P99)
	r.figure("editors_p99_before_ms", r.measure(r.windows[1]).ackP99())
	return nil
}

// lastOfThePool returns when the first refusal arrived, and when the last charged edit was due.
func (r *run) lastOfThePool() (firstRefusal, lastCharge time.Duration) {
	firstRefusal = never
	for _, s := range r.homes {
		for rec := range s.records.all() {
			if how := rec.ended(); how == refused || how == unknown {
				wait, _ := rec.answered.get()
				firstRefusal = min(firstRefusal, rec.due+wait)
			} else if how == acknowledged && rec.tokens > 0 {
				lastCharge = max(lastCharge, rec.due)
			}
		}
	}
	return firstRefusal, lastCharge
}
