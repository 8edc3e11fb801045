package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

func siteFailure() *Scenario {
	s := newScenario("site-failure", "A site fails at Peak and returns: the others' p99 above their new floor, and their longest gap")
	name := s.Flags.String("fault", "kill", "one of "+faultNames())
	victim := s.Flags.String("victim", lab.KestrelBay, "the `site` that fails")
	s.play = func(ctx context.Context, r *run) error {
		o, err := r.newOutage(*name, *victim)
		if err != nil {
			return err
		}
		if err := r.prepare(ctx, r.peakCast(), r.steady(peakRate)); err != nil {
			return err
		}
		return o.playFailure(ctx, r.steady(peakRate), r.lasting(20*time.Second))
	}
	return s
}

// inTheAir is how long before a fault an edit can be sent and still be caught by it.
const inTheAir = 300 * time.Millisecond

func (o outage) playFailure(ctx context.Context, p pace, length time.Duration) error {
	r := o.run
	before, err := r.hold(ctx, "before", p, length/2)
	if err != nil {
		return err
	}
	failed, err := o.begin(ctx)
	if err != nil {
		return err
	}
	away, err := r.hold(ctx, "while "+o.site.name+" is away", p, length)
	if err != nil {
		return err
	}
	back, err := o.comeBack(ctx)
	if err != nil {
		return err
	}
	after, err := r.hold(ctx, "after", p, length/4)
	before.to, away.from, away.to, away.away = failed-inTheAir, failed-inTheAir, back.from, o.site
	whole := window{name: "through the failure and the return", from: away.from, to: back.to, away: o.site, costs: away.costs}
	r.show(whole, before, away, back, after)
	return err
}

func nodeFailure() *Scenario {
	s := newScenario("node-failure", "One node of a site fails under the Firm load, and returns")
	name := s.Flags.String("fault", "kill", "one of "+faultNames())
	scale := s.Flags.Float64("scale", 0.05, "the share of the whole Firm load")
	s.nodes = 4
	s.play = func(ctx context.Context, r *run) error {
		f, err := faultNamed(*name)
		if err != nil {
			return err
		}
		p := r.steady(100_000 * *scale)
		if err := r.open(ctx, r.firmCast(*scale)); err != nil {
			return err
		}
		if err := r.age(ctx, r.Age); err != nil {
			return err
		}
		victim, hosted := r.findVictim(ctx)
		if err := r.warmUp(ctx, p); err != nil {
			return err
		}
		before, err := r.hold(ctx, "before", p, r.lasting(20*time.Second)/2)
		if err != nil {
			return err
		}
		if r.lab != nil {
			if err := f.cause(r.lab, lab.Group{victim.node}); err != nil {
				return err
			}
		}
		without, err := r.hold(ctx, "with a node away", p, r.lasting(20*time.Second))
		if r.lab != nil {
			err = errors.Join(err, f.mend(r.lab, lab.Group{victim.node}))
		}
		if err != nil {
			return err
		}
		back, err := r.hold(ctx, "with it back", p, r.lasting(20*time.Second)/2)
		r.setPace(pace{})
		if err = errors.Join(err, r.drained(ctx)); err != nil {
			return err
		}
		before.to, without.from = before.to-inTheAir, without.from-inTheAir
		spared := func(rec *record) bool { return !hosted[rec.doc] }
		others := without.only("the documents of other nodes, meanwhile", spared)
		earlier := before.only("the documents of other nodes, before", spared)
		r.show(without, others, earlier, before, back)
		r.showEachSecond(without.from, back.to)
		r.figure("longest_wait_ms", r.measure(without).worst(longestWait))
		r.figure("latest_seen_ms", r.measure(without).worst(latestSeen))
		r.figure("longest_wait_back_ms", r.measure(back).worst(longestWait))
		r.figure("latest_seen_back_ms", r.measure(back).worst(latestSeen))
		r.figure("others_p99_ms", r.measure(others).ackP99())
		r.figure("before_p99_ms", r.measure(earlier).ackP99())
		return nil
	}
	return s
}

func longestWait(s SiteFigures) Number { return s.Ack.Max + s.FloorMS }
func latestSeen(s SiteFigures) Number  { return s.Visible.Max }

// showEachSecond tells a failure's waits from those of the takeover, the copying and the return.
func (r *run) showEachSecond(from, to time.Duration) {
	if r.Progress == nil {
		return
	}
	var waits, sightings []int
	for ; from+time.Second <= to; from += time.Second {
		second := r.measure(window{from: from, to: from + time.Second})
		waits, sightings = append(waits, int(second.worst(longestWait))), append(sightings, int(second.worst(latestSeen)))
	}
	fmt.Fprintf(r.Progress, "longest wait in each second, ms: %v\nlatest watcher in each second, ms: %v\n", waits, sightings)
}

// findVictim returns the node that hosts the hottest document at the first site, and which documents it hosts.
func (r *run) findVictim(ctx context.Context) (victim *sender, hosted []bool) {
	s := r.sites[0]
	victim, hosted = cmp.Or(r.ownerOf(ctx, r.docs[0], s), s.senders[0]), make([]bool, len(r.docs))
	each(ctx, len(r.docs), func(ctx context.Context, i int) error {
		hosted[i] = r.plays(i) && cmp.Or(r.ownerOf(ctx, r.docs[i], s), victim) == victim
		return nil
	})
	return victim, hosted
}
