package backup

import (
	"errors"
	"testing"
	"time"
)

func TestARestoreMixesNoShardsFromEitherSideOfAnEarlierOne(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	begin := func(s *site, restore, words string) {
		s.open()
		s.restored = restore
		s.set(0, "text", words)
		s.set(63, "text", words)
	}
	want := func(s *site, words string) {
		t.Helper()
		_, disk, err := w.restore(s.name, time.Time{})
		if words == "" && err != nil {
			return
		}
		if must(t, err); contentOf(t, disk, 0) != "text="+words+" " || contentOf(t, disk, 63) != "text="+words+" " {
			t.Fatalf("site %s has %q and %q, want %q", s.name, contentOf(t, disk, 0), contentOf(t, disk, 63), words)
		}
	}
	a, b, c := w.sites[0], w.sites[1], w.sites[2]
	for _, s := range w.sites {
		begin(s, "", "given up")
	}
	w.shipAll()

	for _, s := range w.sites {
		begin(s, "t1", "since")
	}
	a.ship(1 << 20) // the first few shards
	b.ship(1 << 20)
	want(a, "given up")

	w.sites = []*site{a}
	w.shipAll()
	want(a, "since")
	want(c, "given up") // It loses to the other, in every shard.

	w.sites = []*site{a, b}
	w.shipAll()
	want(b, "since")
	want(c, "")

	begin(c, "t2", "a drill")
	c.name = a.name
	c.source.Site = a.name
	w.sites = []*site{c}
	w.shipAll()
	at := timeOf(w.now.Load() - 1)
	a.ship(0)
	b.ship(0)
	if _, disk, err := w.restore(a.name, at); err != nil || contentOf(t, disk, 0) != "text=since " {
		t.Errorf("a drill is restored in place of its original: %v", err)
	}
	a.ship(0) // One more segment could have been on its way as the original was stopped. Two could not.
	if _, _, err := w.restore(a.name, at); !errors.Is(err, ErrDiverged) {
		t.Errorf("a restore beside a drill gives %v", err)
	}
	if _, disk, err := w.restore(a.name, at, "t1"); err != nil || contentOf(t, disk, 0) != "text=since " {
		t.Errorf("a drill is restored in place of its original: %v", err)
	}
	must(t, w.verify())
}

func TestARunEndsOnceItsNodeHearsOfARestore(t *testing.T) {
	s := newWorld(t, time.Hour, 1<<20).sites[0]
	s.ship(0)
	s.restored = "t1"
	if _, err := s.cutter.cut(0); err != errRestoredSince {
		t.Errorf("got %v", err)
	}
}

func TestARunNamesTheSitesThatShipNothing(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	w.sites[1].source.Sites = []string{"a", "b", "c"}
	w.sites[1].ship(0)
	if got := w.catalog().AllSites(); len(got) != 3 {
		t.Errorf("the store knows of %q", got)
	}
}
