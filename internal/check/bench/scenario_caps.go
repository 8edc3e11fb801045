package bench

import (
	"cmp"
	"context"
	"slices"
	"time"
)

func caps() *Scenario {
	s := newScenario("caps", "Peak with a cap on each of its agents, between two parts under no cap. Each part has one midnight")
	limit := s.Flags.Int64("cap", 1_000_000, "each agent's tokens a day")
	s.dayLength = 20 * time.Second
	s.play = func(ctx context.Context, r *run) error {
		p, length := r.steady(peakRate), r.lasting(s.dayLength)
		if err := r.prepare(ctx, r.peakCast(), p); err != nil {
			return err
		}
		setAll := func(stage string, limit *int64) (window, error) {
			return r.during(ctx, stage, func() error {
				agents := slices.Concat(r.docs[0].agents[:]...)
				err := each(ctx, len(agents), func(ctx context.Context, i int) error {
					_, err := agents[i].site.client.SetCap(ctx, "agent:"+agents[i].name, limit)
					return err
				})
				return cmp.Or(err, sleep(ctx, length/10))
			})
		}
		free, freeErr := r.hold(ctx, "under no cap", p, length)
		setting, setErr := setAll("while the caps are set", limit)
		capped, cappedErr := r.hold(ctx, "capped", p, length)
		_, removeErr := setAll("while the caps are removed", nil)
		freeAgain, err := r.hold(ctx, "under no cap again", p, length)                                     // An older text costs more by itself.
		if err = cmp.Or(freeErr, setErr, cappedErr, removeErr, err, sleep(ctx, time.Second)); err != nil { // for the last edits to be answered
			return err
		}
		dawn := capped.only("capped, in a day's first 2 s", func(rec *record) bool {
			sent := r.start.Add(rec.due)
			return time.Duration(sent.UnixNano())%s.dayLength < 2*time.Second
		})
		r.show(capped, free, freeAgain, setting, dawn)
		for _, w := range []struct {
			name string
			window
		}{{"free", free}, {"capped", capped}, {"free_again", freeAgain}, {"setting", setting}, {"midnight", dawn}} {
			r.figure(w.name+"_p99_ms", r.measure(w.window).ackP99())
		}
		r.figure("free_cores", free.nodeCores())
		r.figure("capped_cores", capped.nodeCores())
		r.figure("free_again_cores", freeAgain.nodeCores())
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
