package bench

import (
	"cmp"
	"context"
	"slices"
	"time"
)

func caps() *Scenario {
	s := newScenario("caps", "Peak under no cap, and then with a cap on each of its agents. Each part has one midnight")
	limit := s.Flags.Int64("cap", 1_000_000, "each agent's tokens a day")
	s.dayLength = 20 * time.Second
	s.play = func(ctx context.Context, r *run) error {
		p, length := r.steady(peakRate), r.lasting(s.dayLength)
		if err := r.prepare(ctx, r.peakCast(), p); err != nil {
			return err
		}
		free, freeErr := r.hold(ctx, "under no cap", p, length)
		setting, setErr := r.during(ctx, "while the caps are set", func() error {
			agents := slices.Concat(r.docs[0].agents[:]...)
			err := each(ctx, len(agents), func(ctx context.Context, i int) error {
				_, err := agents[i].site.client.SetCap(ctx, "agent:"+agents[i].name, limit)
				return err
			})
			return cmp.Or(err, sleep(ctx, length/10))
		})
		capped, err := r.hold(ctx, "capped", p, length)
		if err = cmp.Or(freeErr, setErr, err, sleep(ctx, time.Second)); err != nil { // for the last edits to be answered
			return err
		}
		dawn := capped.only("capped, in a day's first 2 s", func(rec *record) bool {
			sent := r.start.Add(rec.due)
			return time.Duration(sent.UnixNano())%s.dayLength < 2*time.Second
		})
		r.show(capped, free, setting, dawn)
		for _, w := range []struct {
			name string
			window
		}{{"free", free}, {"capped", capped}, {"setting", setting}, {"midnight", dawn}} {
			r.figure(w.name+"_p99_ms", r.measure(w.window).ackP99())
		}
		r.figure("free_cores", free.nodeCores())
		r.figure("capped_cores", capped.nodeCores())
		return nil
	}
	return s
}

func (w window) nodeCores() (cores Number) {
	for _, cost := range w.costs {
		if cost.Node != loadProcess {
			cores += cost.Cores
		}
	}
	return cores
}
