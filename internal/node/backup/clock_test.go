package backup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

const year = 365 * 24 * time.Hour

func (c copyOf) setClocks(ahead time.Duration) {
	for _, s := range c {
		s.ahead.Store(ahead.Milliseconds())
	}
}

func (w *world) catalog() *Catalog {
	c, err := Load(w.Context(), w.store, 0)
	must(w, err)
	return c
}

func TestAClockThatWasAheadDatesNoLaterBackupAndHidesNoAge(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 10*year, 1<<20)
		s := w.sites[0]
		copyOf(w.sites[1:]).says("others")
		shipper := start(w.config, s.source, quickly)
		s.awaitShipped(shipper)
		s.ahead.Store(year.Milliseconds())
		s.set(0, "text", "ahead")
		s.awaitShipped(shipper)
		if restarts {
			close(shipper.stopping)
			<-shipper.ended
			shipper.abort()
		}
		if s.ahead.Store(0); restarts {
			s.open()
			shipper = start(w.config, s.source, quickly)
		}
		w.pass(time.Minute)
		s.set(0, "text", "since")
		s.awaitShipped(shipper)
		summary, err := w.catalog().Summarize()
		if must(t, err); !summary.Sites[0].Latest.Equal(timeOf(w.now.Load())) {
			t.Errorf("at %v the site is said to have shipped up to %v", timeOf(w.now.Load()), summary.Sites[0].Latest)
		}
		w.wantText("since", time.Time{})
		w.wantText("since", timeOf(w.now.Load()))

		othersAt := w.now.Load()
		copyOf(w.sites[1:]).says("since")
		s.ahead.Store(year.Milliseconds())
		s.awaitShipped(shipper)
		w.store.change(func() { w.store.beforePut = func(context.Context) error { return errors.New("no room") } })
		s.ahead.Store(0)
		if w.pass(time.Hour); shipper.lag() != time.Hour || shipper.Age() < time.Hour {
			t.Errorf("after an hour with nothing shipped the lag is %v, and the age %v", shipper.lag(), shipper.Age())
		}
		w.eventually("the age is no more than the other sites'", func() bool { return shipper.Age() <= timeOf(w.now.Load()).Sub(timeOf(othersAt)) })
		shipper.abort()
		shipper.Stop()
	}
}

func TestTwoClocksThatWereAheadExpireNothingEarlyAndKeepNothingLate(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	all := copyOf(w.sites)
	all.says("early")
	early := timeOf(w.now.Load())
	w.live(5*time.Minute, all)
	all[:2].setClocks(year)
	rightUntil := w.now.Load()
	all.says("ahead")
	w.live(45*time.Minute, all)
	w.wantText("early", early)

	all[:2].setClocks(0)
	misdated := all[0].cutter.name
	for _, s := range all[:2] {
		s.open()
		s.ship(0)
	}
	if plan, _, err := w.restore("a", time.Time{}); err != nil || plan.Reach.UnixMilli() > rightUntil || plan.Reach.Before(early) {
		t.Errorf("dates that are a year ahead give %+v, %v", plan, err)
	}
	w.wantText("ahead", time.Time{}) // It is the latest that there is.
	all.says("since")
	w.wantText("since", time.Time{})
	w.live(70*time.Minute, all)
	if slices.ContainsFunc(w.store.names(), func(name string) bool { return strings.HasPrefix(name, misdated) }) {
		t.Error("the run that was ahead waits for its own date to expire")
	}
	w.wantText("since", timeOf(w.now.Load()).Add(-time.Hour))
	must(t, w.verify())
}

func TestClocksThatAreBehindExpireNothingEarly(t *testing.T) {
	for _, behind := range []time.Duration{50 * time.Minute, 50 * year} {
		w := newWorld(t, time.Hour, 1<<20)
		all := copyOf(w.sites)
		all.says("early")
		right := all[0].cutter.name
		w.live(5*time.Minute, all)
		for _, ahead := range []time.Duration{-behind, 0} {
			all.setClocks(ahead)
			for _, s := range all {
				s.open()
			}
			all.says("since")
		}
		if w.live(45*time.Minute, all); w.catalog().run(right) == nil {
			t.Errorf("clocks that were %v behind have expired a run", behind)
		}
	}
}

func TestExpiryCatchesUpAfterTheWholeClusterWasStopped(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	w.live(5*time.Minute, w.sites)
	w.pass(10 * time.Minute)
	for _, s := range w.sites {
		s.open()
	}
	w.live(2*time.Hour, w.sites)
	if kept := timeOf(w.now.Load()).Sub(timeOf(w.catalog().horizon)); kept < time.Hour || kept > 64*time.Minute {
		t.Errorf("%v are kept", kept)
	}
}
