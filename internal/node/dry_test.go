package node_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

var dryFor = flag.Duration("dry", 6*time.Second, "how long to use holds in a dry pool; at most 100 s, after which the base is too old")

// drought is agents at all sites who want more tokens than an administrator lets them have.
type drought struct {
	t     *testing.T
	sites [mesh.Sites]*client.Client
	base  string

	settled, repeated, refused atomic.Int64
}

const (
	dryDoc  = "deed"
	dryCost = 100
	dryTTL  = 2500 * time.Millisecond
)

// Only answers are judged, so a slow machine cannot fail this: an edit may wait, or be told to come again.
func TestADryPoolRefusesNoEditThatIsPaidFor(t *testing.T) {
	t.Parallel()
	const limit = 1_000_000
	config := sized(t, 1, 1, 1)
	config.Delays, config.PoolLimit, config.PoolPeriod = nil, limit, 10*365*24*time.Hour // No midnight ends the holds.
	cluster := labtest.Start(t, config)
	d := &drought{t: t}
	for site, n := range cluster.Nodes {
		d.sites[site] = connect(t, n)
	}
	var err error
	d.base, err = d.sites[0].Create(within(t, patience), dryDoc)
	must(t, err)
	_, err = d.sites[0].Edit(within(t, patience), dryDoc, d.edit(limit-50*dryCost, ""))
	must(t, err)

	ctx, stop := context.WithCancel(t.Context())
	var agents sync.WaitGroup
	defer agents.Wait()
	defer stop()
	repeat := func(count int, gap time.Duration, act func(ctx context.Context, site int)) {
		for n := range count {
			agents.Go(func() {
				for pause(ctx, rand.N(gap)) {
					act(ctx, n%mesh.Sites)
				}
			})
		}
	}
	repeat(240, 400*time.Millisecond, d.spend)
	repeat(240, 200*time.Millisecond, d.useHold)
	repeat(1, 300*time.Millisecond, d.changeLimit)
	repeat(1, 6*time.Second, func(ctx context.Context, _ int) {
		far := cluster.Site(lab.Northmoor)
		cluster.Slow(far, cluster.Except(far), 450*time.Millisecond)
		pause(ctx, 3*time.Second)
		cluster.Heal()
	})
	time.Sleep(*dryFor)
	eventually(t, func() error {
		return complain(min(d.settled.Load(), d.repeated.Load(), d.refused.Load()) < 10, "too little has happened: %v", d)
	})
	t.Log(d)
}

func (d *drought) String() string {
	return fmt.Sprintf("%d holds settled at another site, %d edits repeated at one, %d refused", d.settled.Load(), d.repeated.Load(), d.refused.Load())
}

func (d *drought) edit(tokens int64, reservation string) client.Edit {
	return client.Edit{Base: d.base, Tokens: tokens, Reservation: reservation, Patches: []client.Patch{{Insert: "x"}}}
}

func (d *drought) elsewhere(site int) *client.Client { return d.sites[(site+1+rand.N(2))%mesh.Sites] }

// spend competes for every free token, and sends what is acknowledged again to another site.
func (d *drought) spend(ctx context.Context, site int) {
	edit := d.edit(dryCost, "")
	ack, err := d.sites[site].Edit(ctx, dryDoc, edit)
	if noHeadroom(err) {
		d.refused.Add(1)
	} else if edit.ID = ack.ID; err == nil {
		if _, err = d.elsewhere(site).Edit(ctx, dryDoc, edit); noHeadroom(err) {
			d.t.Errorf("the retry of an acknowledged edit: %v", err)
		}
		d.repeated.Add(1)
	}
}

// useHold settles at another site, just after the grant or just before the expiry.
func (d *drought) useHold(ctx context.Context, site int) {
	expires := time.Now().Add(dryTTL)
	hold, err := d.sites[site].Reserve(ctx, dryDoc, dryCost, dryTTL)
	if err != nil || hold.Tokens == 0 || rand.N(2) == 0 && !pause(ctx, time.Until(expires)-rand.N(400*time.Millisecond)) {
		return
	}
	sent := time.Now()
	_, err = d.elsewhere(site).Edit(ctx, dryDoc, d.edit(dryCost/2, hold.Reservation))
	if left := time.Until(expires); noHeadroom(err) && left > 0 {
		d.t.Errorf("a covered edit, after %v and with %v of its hold left: %v", time.Since(sent), left, err)
	} else if err == nil {
		d.settled.Add(1)
	}
}

// changeLimit leaves room for up to a hundred more edits, which may be more or less than there was.
func (d *drought) changeLimit(ctx context.Context, _ int) {
	admin := d.sites[rand.N(mesh.Sites)]
	if pool, err := admin.Pool(ctx, ""); err == nil {
		_ = admin.SetLimit(ctx, pool.Spent+pool.Held+rand.Int64N(100*dryCost)) // It may be too low by now.
	}
}

func noHeadroom(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == client.NoHeadroom
}

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
