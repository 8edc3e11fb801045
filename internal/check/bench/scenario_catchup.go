package bench

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
)

func catchUp() *Scenario {
	s := newScenario("catch-up", "A site misses 3,600,000 edits and returns at Peak: time, memory and snapshot size")
	behind := s.Flags.Int("behind", 3_600_000, "the edits that it misses")
	name := s.Flags.String("fault", "kill", "kill: it returns on its stale disk; wipe: on an empty one; cut or pause: it never stopped")
	victim := s.Flags.String("victim", lab.Northmoor, "the `site` that is away")
	retire := s.Flags.Bool("retire", false, "have the other two retire it")
	s.play = func(ctx context.Context, r *run) error {
		o, err := r.newOutage(*name, *victim)
		if err != nil {
			return err
		}
		idle := r.readNode(ctx, o.site.nearest[1].senders[0])
		p := r.steady(peakRate)
		if err := r.prepare(ctx, r.peakCast(), p); err != nil {
			return err
		}
		if _, err = o.begin(ctx); err == nil && *retire {
			err = o.retire(ctx)
		}
		if err == nil {
			err = r.age(ctx, *behind)
		}
		if err != nil {
			return err
		}
		return o.playReturn(ctx, p, idle)
	}
	return s
}

func (o outage) playReturn(ctx context.Context, p pace, idle reading) error {
	r := o.run
	away, err := r.hold(ctx, "before "+o.site.name+" returns", p, r.lasting(10*time.Second))
	if err != nil {
		return err
	}
	away.away = o.site
	var heap, resident int64
	for _, s := range o.site.nearest[1:] {
		aged := r.readNode(ctx, r.docs[0].sender(s))
		heap, resident = max(heap, aged.heap), max(resident, aged.resident)
	}
	r.figure("live_heap_mb", megabytes(heap))
	r.figure("resident_above_idle_mb", megabytes(resident-idle.resident))
	back, err := o.comeBack(ctx)
	if err != nil {
		return err
	}
	after, err := r.hold(ctx, "after", p, r.lasting(10*time.Second))
	r.figure("snapshot_mb", megabytes(r.readNode(ctx, r.docs[0].sender(o.site)).snapshot))
	r.show(back, away, after)
	return err
}
