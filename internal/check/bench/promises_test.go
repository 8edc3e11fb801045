package bench

import (
	"context"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// These tests run real processes behind the standard links. They use a short text, so that they fit a
// small machine under the race detector, and assert no speeds: the scenarios measure those at full size.

// A directedRun is a run that a test directs.
type directedRun struct {
	*run
	t   *testing.T
	ctx context.Context
}

func newDirectedRun(t *testing.T, poolLimit int64) directedRun {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r, err := begin(ctx, Options{Delays: lab.Standard, Size: 100_000, Watchers: 6, Seed: 1,
		// A day of a year, so that a test all but never runs into a new one.
		Lab: lab.Config{Binary: labtest.Binary(t), Dir: t.TempDir(), PoolLimit: poolLimit, PoolPeriod: 365 * 24 * time.Hour}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, n := range r.lab.Nodes {
			if n.State() == lab.Crashed || t.Failed() {
				t.Errorf("%s is %s; its log ends:\n%s", n, n.State(), n.LogTail(40))
			}
		}
		r.close()
	})
	s := directedRun{r, t, ctx}
	s.must(r.prepare(ctx, r.peakCast(), pace{}))
	return s
}

func (s directedRun) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// goOn waits until so many more edits from a site have been acknowledged.
func (s directedRun) goOn(home *site, edits int) {
	s.t.Helper()
	for from, acks := s.now(), 0; acks < edits; {
		s.must(sleep(s.ctx, 50*time.Millisecond))
		acks = 0
		for rec := range home.records.between(from, never) {
			if rec.ended() == acknowledged {
				acks++
			}
		}
	}
}

// finish makes all the checks that follow any scenario.
func (s directedRun) finish() {
	s.t.Helper()
	s.must(s.check(s.ctx))
	for _, failure := range s.failures.lines() {
		s.t.Error(failure)
	}
}

func (s directedRun) requireSpent(at *site) {
	s.t.Helper()
	pool, err := at.client.Pool(s.ctx, "")
	s.must(err)
	if pool.Spent > pool.Limit || pool.Spent*1000 < pool.Limit*999 {
		s.t.Errorf("spent %d of %d", pool.Spent, pool.Limit)
	}
}

const (
	amplePool = 1e12
	smallPool = 400_000 // a thousandth of it is still more than any one edit costs
	testRate  = 1000
)

func TestASiteKilledAndWipedAtPeakLosesNothing(t *testing.T) {
	s := newDirectedRun(t, amplePool)
	s.setPace(pace{rate: peakRate})
	victim := s.sites[0]
	s.goOn(victim, 1000)
	s.must(s.lab.Site(victim.name).Wipe())
	s.goOn(s.sites[2], 500)
	s.must(s.lab.Site(victim.name).Start())
	s.must(s.lab.Site(victim.name).WaitReady(s.ctx))
	s.goOn(victim, 500)
	s.finish()
}

// After each split the sites must also be identical again, which finish checks.
func TestNoSplitNearTheLimitOverspends(t *testing.T) {
	for name, split := range map[string]func(c *lab.Cluster, v, k, n lab.Group){
		"the farthest site alone": func(c *lab.Cluster, _, _, n lab.Group) { c.Isolate(n, lab.Blackhole) },
		"the middle site alone":   func(c *lab.Cluster, _, k, _ lab.Group) { c.Isolate(k, lab.Reset) },
		"every site alone":        func(c *lab.Cluster, v, k, _ lab.Group) { c.Isolate(v, lab.Silent); c.Isolate(k, lab.Silent) },
		"one link":                func(c *lab.Cluster, v, k, _ lab.Group) { c.Cut(v, k, lab.Blackhole) },
		"a site that only hears":  func(c *lab.Cluster, v, _, _ lab.Group) { c.CutOneWay(v, c.Except(v), lab.Silent) },
		"a site that only speaks": func(c *lab.Cluster, v, _, _ lab.Group) { c.CutOneWay(c.Except(v), v, lab.Silent) },
		"a ring of one-way links": func(c *lab.Cluster, v, k, n lab.Group) {
			c.CutOneWay(v, k, lab.Silent)
			c.CutOneWay(k, n, lab.Silent)
			c.CutOneWay(n, v, lab.Silent)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDirectedRun(t, smallPool)
			s.setPace(pace{rate: testRate})
			s.goOn(s.sites[0], 500) // About half of the pool is gone, and the split is asked for four times the rest.
			split(s.lab, s.lab.Site(lab.Varnholm), s.lab.Site(lab.KestrelBay), s.lab.Site(lab.Northmoor))
			s.must(sleep(s.ctx, 6*time.Second))
			s.lab.Heal()
			s.must(s.untilDry(s.ctx, s.homes, 2*time.Second))
			s.finish()
		})
	}
}

func TestOneSiteCanSpendTheWholePool(t *testing.T) {
	for i, name := range lab.Sites {
		t.Run(name, func(t *testing.T) {
			s := newDirectedRun(t, smallPool)
			p := pace{rate: testRate}
			p.agents[i] = 1
			s.setPace(p)
			s.must(s.untilDry(s.ctx, s.homes, 2*time.Second))
			s.finish()
			s.requireSpent(s.sites[i])
		})
	}
}

func TestTwoSitesCanSpendWhatACutOffOneHadNot(t *testing.T) {
	s := newDirectedRun(t, smallPool)
	s.setPace(pace{rate: testRate})
	s.goOn(s.sites[2], 100)
	s.lab.Isolate(s.lab.Site(lab.Northmoor), lab.Blackhole)
	s.must(s.untilDry(s.ctx, s.sites[:2], 5*time.Second))
	s.requireSpent(s.sites[0])
	s.lab.Heal()
	s.finish()
}

// The checks are only worth having if they fail when the cluster's word and its state differ.
func TestTheChecksCatchLies(t *testing.T) {
	s := newDirectedRun(t, amplePool)
	s.setPace(pace{rate: testRate})
	home := s.sites[0]
	s.goOn(home, 100)
	s.stopLoad()
	s.load.Wait()
	s.must(s.drained(s.ctx))

	for rec := range home.records.all() {
		if rec.tokens > 0 {
			rec.outcome.Store(int32(refused))
			break
		}
	}
	_, lost := home.records.add(s.now(), 0, 180, true)
	lost.outcome.Store(int32(acknowledged))
	m := s.docs[0].mirrors[1]
	m.mu.Lock()
	m.text.apply([]client.Patch{{Delete: 1, Insert: "?"}})
	m.mu.Unlock()

	s.must(s.check(s.ctx))
	found := strings.Join(s.failures.lines(), "\n")
	for _, want := range []string{"refused but applied", "wrong charge", "acknowledged but never seen", "applied but not charged", "texts differ"} {
		if !strings.Contains(found, want) {
			t.Errorf("missed %q, and found:\n%s", want, found)
		}
	}
}
