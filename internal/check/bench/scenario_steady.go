package bench

import (
	"context"
	"errors"
	"time"
)

func peak() *Scenario {
	s := newScenario("peak", "400 agents and 150 editors make 2,000 edits/s in a 3 MB Word contract, while reviewers work on it")
	plain := s.Flags.Bool("plain", false, "plain text, with only rewrites and keystrokes and no reviewers, which every release can play")
	reformat := s.Flags.Duration("reformat", 0, "so often, someone formats or numbers the whole text on a base a minute old (try 1m)")
	// --one-credential repeats the load of the earlier secure figures. Off because a node then takes all the writers for one payer and one author,
	// as no firm's are; turn it on to compare with those figures. See journal/decisions/real-contract-load.md.
	oneCredential := s.Flags.Bool("one-credential", false, "with --secure, one credential stands for all the writers and reviewers")
	s.play = func(ctx context.Context, r *run) error {
		if *plain && r.Formatted || *reformat < 0 {
			return errors.New("--plain cannot go with --formatted, and --reformat cannot be negative")
		}
		r.Formatted, r.reformat = !*plain, *reformat
		// Only our own cluster can issue credentials to us, and a batch goes under one credential.
		r.credentialEach = r.lab != nil && r.Lab.Secure && r.Batch == 0 && !*plain && !*oneCredential
		p := r.steady(peakRate)
		p.shed = p.rate > peakRate // Retries of an excess would go on long after the load's end.
		if err := r.playSteady(ctx, "Peak", r.peakCast(), p); err != nil {
			return err
		}
		if r.docs[0].formatted {
			r.setPace(pace{})
			r.stage("asking every route")
			r.timeRecovery(ctx, r.now())
		}
		return nil
	}
	return s
}

func idle() *Scenario {
	s := newScenario("idle", "A moment of Peak, and then what a node costs with nothing to do")
	s.play = func(ctx context.Context, r *run) error {
		c, p := r.peakCast(), r.steady(peakRate)
		if err := r.prepare(ctx, c, p); err != nil {
			return err
		}
		w, err := r.hold(ctx, "before the pause", p, time.Second)
		r.show(w)
		if err != nil {
			return err
		}
		length := r.lasting(20 * time.Second)
		if _, err := r.hold(ctx, "coming to rest", pace{}, length/2); err != nil {
			return err
		}
		rest, err := r.hold(ctx, "idle", pace{}, length)
		var cores Number
		for _, cost := range rest.costs {
			if cost.Node != loadProcess {
				cores = max(cores, cost.Cores)
			}
		}
		r.figure("idle_cores", cores)
		return err
	}
	return s
}

func hot() *Scenario {
	s := newScenario("hot", "The same mix from 5,000 clients at 50,000 edits/s, or any --rate")
	s.play = func(ctx context.Context, r *run) error {
		return r.playSteady(ctx, "Hot", r.hotCast(), r.steady(hotRate))
	}
	return s
}

func (r *run) playSteady(ctx context.Context, name string, c cast, p pace) error {
	if err := r.prepare(ctx, c, p); err != nil {
		return err
	}
	w, err := r.hold(ctx, name, p, r.lasting(time.Minute))
	r.show(w)
	return err
}
