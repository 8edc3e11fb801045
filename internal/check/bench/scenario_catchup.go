package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

func catchUp() *Scenario {
	s := newScenario("catch-up", "A site misses 3,600,000 edits and returns at Peak: time, memory and snapshot size")
	behind := s.Flags.Int("behind", 3_600_000, "the edits that it misses")
	name := s.Flags.String("fault", "kill", "kill: it returns on its stale disk; wipe: on an empty one; cut or pause: it never stopped")
	victim := s.Flags.String("victim", lab.Northmoor, "the `site` that is away")
	// --retire times a return that needs a view change too: 0.7 to 1.5 s on one machine, like the others. Off because a short outage ends without
	// one; turn it on to play a long one. See journal/decisions/logs-and-snapshots.md.
	retire := s.Flags.Bool("retire", false, "have the other two retire it")
	again := s.Flags.Int("again", 0, "so many more returns of each kind: on the stale disk or wiped, and with or without a reset in the first 2 s")
	cold := s.Flags.Int("cold", 0, "documents of 2 KB that nobody edits")
	s.play = func(ctx context.Context, r *run) error {
		if *again > 0 && (r.lab == nil || *name != "kill") {
			return errors.New("--again needs a local cluster, and the fault kill")
		}
		o, err := r.newOutage(*name, *victim)
		if err != nil {
			return err
		}
		idle := r.readNode(ctx, o.site.nearest[1].senders[0])
		p, c := r.steady(peakRate), r.peakCast()
		c.sizes = append(c.sizes, slices.Repeat([]int{archivedSize}, max(*cold, 0))...)
		if err := r.prepare(ctx, c, p); err != nil {
			return err
		}
		if _, err = o.begin(ctx); err == nil && *retire {
			err = o.retire(ctx)
		}
		if err == nil && *again > 0 {
			err = o.saveDisks()
		}
		if err == nil {
			err = r.age(ctx, *behind)
		}
		if err == nil {
			err = o.playReturn(ctx, p, idle)
		}
		for n := 0; n < *again*len(comebacks) && err == nil; n++ {
			err = o.returnAgain(ctx, comebacks[n%len(comebacks)], 1+n/len(comebacks), *cold)
		}
		return err
	}
	return s
}

// A comeback is one way for a site to return.
type comeback struct {
	name        string
	wipe, reset bool
}

var comebacks = []comeback{{"stale", false, false}, {"wiped", true, false}, {"stale_reset", false, true}, {"wiped_reset", true, true}}

const (
	staleDisk    = "stale"
	archivedSize = 2000
	// betweenReturns is long enough for the others to drop what they were sending to the last process.
	betweenReturns = 7 * time.Second
)

func (o outage) saveDisks() (err error) {
	for _, n := range o.run.lab.Site(o.site.name) {
		err = errors.Join(err, n.SaveDisk(staleDisk))
	}
	return err
}

// returnAgain times one more return. With a reset, the time to the text is counted from that heal, and as nothing if it had ended by then.
// The times to the votes and to a full copy are always from the start.
func (o outage) returnAgain(ctx context.Context, c comeback, n, cold int) (err error) {
	r, nodes := o.run, o.run.lab.Site(o.site.name)
	if c.wipe {
		err = nodes.Wipe()
	} else {
		err = nodes.RestoreDisk(staleDisk)
	}
	if err = errors.Join(err, sleep(ctx, betweenReturns)); err != nil {
		return err
	}
	healed := make(chan time.Duration, 1)
	if c.reset {
		time.AfterFunc(rand.N(2*time.Second), func() {
			r.lab.Isolate(nodes, lab.Reset)
			time.Sleep(20 * time.Millisecond)
			r.lab.Heal()
			healed <- r.now()
		})
	} else {
		healed <- 0
	}
	name, sentBefore := fmt.Sprintf("%s_%d", c.name, n), r.lab.Carried(r.lab.Except(nodes), nodes)
	var mended, serving, well, votes, full time.Duration
	w, err := r.during(ctx, name, func() error {
		var all errgroup.Group
		all.Go(func() (err error) { mended, serving, well, err = o.end(ctx); return err })
		all.Go(func() (err error) { votes, full, err = o.followRefill(ctx, cold); return err })
		return all.Wait()
	})
	w.away = o.site
	back := r.readNode(ctx, r.docs[0].sender(o.site))
	r.figure(name+"_serving_ms", millis(serving-mended))
	r.figure(name+"_ms", millis(max(0, well-max(mended, <-healed))))
	r.figure(name+"_votes_ms", millis(votes-mended))
	r.figure(name+"_full_copy_ms", millis(full-mended))
	r.figure(name+"_sent_mb", megabytes(r.lab.Carried(r.lab.Except(nodes), nodes)-sentBefore))
	r.figure(name+"_snapshot_mb", megabytes(back.snapshot))
	r.figure(name+"_peak_mb", megabytes(back.peak))
	err = errors.Join(err, sleep(ctx, time.Second)) // for the window's last edits to be answered
	r.figure(name+"_others_p99_ms", r.measure(w).ackP99())
	return err
}

// followRefill returns when the site was a working member of every shard, and when it held a full copy.
// In between it reads some of so many cold documents there.
func (o outage) followRefill(ctx context.Context, cold int) (votes, full time.Duration, err error) {
	r, url := o.run, o.site.senders[0].url
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	type shard struct{ State string }
	isOut := func(s shard) bool { return s.State != "backfilling" && s.State != "live" }
	err = until(ctx, 100*time.Millisecond, func() error {
		var status struct {
			Backfilled bool
			Shards     []shard
		}
		if err := r.getJSON(ctx, url+"/v1/status", &status); err != nil {
			return err
		}
		if votes == 0 && !slices.ContainsFunc(status.Shards, isOut) {
			votes = r.now()
		}
		if votes != 0 && status.Backfilled {
			return nil
		}
		if votes != 0 && cold > 0 {
			o.checkCold(ctx, len(r.docs)+rand.N(cold))
		}
		return fmt.Errorf("%s is not a full copy yet", o.site.name)
	})
	return votes, r.now(), err
}

func (o outage) checkCold(ctx context.Context, i int) {
	var doc client.Document
	r := o.run
	err := r.getJSON(ctx, o.site.senders[0].url+"/v1/docs/"+r.docName(i)+"?local=true", &doc)
	if err != nil || doc.Text != firstDraft(i, archivedSize) {
		r.fail("cold document", "%s did not give %s as it was written: %v", o.site.name, r.docName(i), err)
	}
}

// comeBackToClients is comeBack, and also times firstUses if the moment of the mending is known.
func (o outage) comeBackToClients(ctx context.Context) (back window, err error) {
	if o.run.lab == nil {
		return o.comeBack(ctx)
	}
	var worked []time.Duration
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() (err error) { back, err = o.comeBack(ctx); return err })
	all.Go(func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		worked, err = o.awaitFirstUses(ctx)
		return err
	})
	if err := all.Wait(); err != nil {
		return back, err
	}
	for i, use := range firstUses {
		o.run.figure(use.figure, millis(worked[i]-back.from))
	}
	return back, nil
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
	back, err := o.comeBackToClients(ctx)
	if err != nil {
		return err
	}
	after, err := r.hold(ctx, "after", p, r.lasting(10*time.Second))
	r.figure("snapshot_mb", megabytes(r.readNode(ctx, r.docs[0].sender(o.site)).snapshot))
	r.show(back, away, after)
	return err
}
