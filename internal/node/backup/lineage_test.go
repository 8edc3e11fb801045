package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// copyOf is a cluster, real or not, or those of its sites that ship.
type copyOf []*site

func restoreIDAt(at time.Time) string { return fmt.Sprintf("t%012xRANDOM", at.UnixMilli()) }

func (w *world) restoreID() string { return restoreIDAt(timeOf(w.now.Load())) }

func (w *world) newCopy(restore string, sites int) (c copyOf) {
	for _, name := range []string{"a", "b", "c"}[:sites] {
		s := w.newSite(name, 1<<20)
		s.restored, c = restore, append(c, s)
	}
	return c
}

// says ships a text that tells the copy from any other, a minute later.
func (c copyOf) says(words string) {
	c[0].pass(time.Minute)
	for _, s := range c {
		s.fill()
		s.set(0, "text", words)
		for s.ship(1 << 20).moreRows {
		}
	}
}

// fill is needed since an empty shard takes no tombstone.
func (s *site) fill() {
	var batch kv.Batch
	for _, span := range shardSpans {
		batch.Set(append(slices.Clone(span.From), 'Y'), []byte{1})
	}
	must(s, s.disk.Commit(batch))
}

func (c copyOf) erases(doc string) {
	for _, s := range c {
		s.fill()
		must(s, replica.EraseStopped(s.disk, mesh.ShardOf(doc), []string{doc}))
	}
}

func (c copyOf) name() string { return (&branch{id: c[0].restored}).name() }

func isErased(disk kv.Reader, doc string) (found bool) {
	p := Part(mesh.ShardOf(doc))
	_ = disk.Scan(tombstones[p], tombstones[p].End(), func(key, _ []byte) bool { found = tombstones[p].NameOf(key) == doc; return !found })
	return found
}

func (w *world) wantText(words string, at time.Time, lineages ...string) kv.Disk {
	w.Helper()
	_, disk, err := w.restore("a", at, lineages...)
	if must(w, err); contentOf(w, disk, 0) != "text="+words+" " {
		w.Fatalf("restored %q, want %q", contentOf(w, disk, 0), words)
	}
	return disk
}

func (w *world) wantRefusal(at time.Time, listed ...string) {
	w.Helper()
	_, _, err := w.restore("a", at)
	for _, name := range listed {
		if !errors.Is(err, ErrDiverged) || !strings.Contains(err.Error(), name) {
			w.Fatalf("got %v, want a refusal that lists %s", err, name)
		}
	}
}

// The law: a restore asks a person just when a drill has shipped since one last chose, and gives the real text and the real erasures.
func TestARestoreTakesNothingOfADrillAndAsksOnlyAfterOne(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, r := newWorld(t, 1000*time.Hour, 1<<20), rand.New(rand.NewPCG(seed, 2))
			real, erased := copyOf(w.sites), map[string]bool{}
			work := func(c copyOf, isReal bool) string {
				words := fmt.Sprint("doc-", len(erased))
				c.erases(words)
				c.says(words)
				erased[words] = isReal
				return words
			}
			first := work(real, true)
			firstAt := timeOf(w.now.Load())
			for range 4 {
				words, names := work(real, true), []string(nil)
				for range r.IntN(3) {
					drill := w.newCopy(w.restoreID(), 1+r.IntN(3))
					shipsEarly := r.IntN(2) == 0
					if shipsEarly {
						work(drill, false)
					}
					if words, names = work(real, true), []string{real.name()}; !shipsEarly || r.IntN(2) == 0 {
						work(drill, false)
					}
					w.wantRefusal(time.Time{}, real.name(), drill.name())
					w.wantRefusal(firstAt, real.name(), drill.name())
				}
				w.wantText(first, firstAt, names...)
				disk := w.wantText(words, time.Time{}, names...)
				for doc, want := range erased {
					if isErased(disk, doc) != want {
						t.Fatalf("%s is erased: %v", doc, !want)
					}
				}
				made, err := readChoice(disk)
				must(t, err)
				real = w.newCopy(w.restoreID(), 3)
				for _, s := range real {
					s.choice = made
				}
				for doc := range erased {
					if isErased(disk, doc) { // The restored disks have their tombstones.
						real.erases(doc)
					}
				}
			}
		})
	}
}

func TestADrillIsFoundThoughItsClocksAreFarAhead(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	real, drill := copyOf(w.sites), w.newCopy("t7fffffffffffRANDOM", 3)
	real.says("real")
	drill.says("drill")
	real.says("real")
	real.says("real")
	w.wantRefusal(time.Time{}, "first", drill.name())
	w.wantText("real", time.Time{}, "first")
	if _, _, err := w.restore("a", time.Time{}, "other"); err == nil || !strings.Contains(err.Error(), drill.name()) {
		t.Errorf("a wrong name gives %v", err)
	}
}

func TestALaterLineageHasTheEarlierOnlyUpToItsRestore(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	old := copyOf(w.sites)
	old.erases("before")
	old.says("past")
	past := timeOf(w.now.Load())
	real := w.newCopy(w.restoreID(), 3)
	real.erases("before") // Its disks were restored with that tombstone.
	w.pass(time.Second)
	old.erases("after")
	old.says("unstopped")
	between := timeOf(w.now.Load())
	real.says("real")
	old.says("unstopped")
	w.wantRefusal(time.Time{}, "first", real.name())
	w.wantText("past", past, real.name())
	w.wantText("past", between, real.name())
	disk := w.wantText("real", time.Time{}, real.name())
	if !isErased(disk, "before") || isErased(disk, "after") {
		t.Error("the erasures are not those up to the restore")
	}
	next := w.newCopy(w.restoreID(), 3)
	next[0].choice, _ = readChoice(disk)
	next.says("next")
	w.wantText("next", time.Time{})
}

func TestASiteThatRanThroughARestoreAndThenJoinedItIsNoRival(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	copyOf(w.sites[:2]).says("past")
	var heard atomic.Value
	heard.Store("")
	third := w.sites[2]
	third.source.LastRestore = func() (string, bool) { return heard.Load().(string), true }
	shipper := start(w.config, third.source, quickly)
	defer shipper.Stop()
	real := w.newCopy(w.restoreID(), 2)
	real.says("real")
	third.awaitShipped(shipper)
	w.wantRefusal(time.Time{}, "first")
	heard.Store(real[0].restored)
	w.eventually("it ships anew", func() bool { _, _, err := w.restore("c", time.Time{}); return err == nil })
	w.wantText("real", time.Time{})
}

func TestASiteThatLimpsOnAloneIsNoRivalAndOneThatHearsAnotherIs(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	old := copyOf(w.sites)
	old.says("past")
	past, limping := timeOf(w.now.Load()), old[2:]
	limping[0].cutOffAt = w.now.Load()
	limping.says("past")
	real := w.newCopy(w.restoreID(), 3)
	for _, shipping := range []copyOf{real[:1], real} {
		shipping.says("real")
		for range 3 {
			limping.says("given up")
		}
		w.wantText("real", time.Time{})
		limping[0].cutter = nil // It begins another run.
	}
	w.wantText("past", past)
	if w.live(90*time.Minute, append(real, limping...)); w.catalog().run(old[0].cutter.name) != nil {
		t.Error("the old runs do not expire")
	}
	must(t, w.verify())
	w.wantText("real", time.Time{})

	limping[0].cutOffAt = 0 // as the one site of the real cluster that can ship, beside a drill
	limping.says("working")
	limping[0].cutOffAt = w.now.Load()
	limping.says("working")
	w.wantRefusal(time.Time{}, "first", real.name())
}

func TestACopyOfDirectoriesThatShipsBesideItsOriginalIsListed(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	real, twin := copyOf(w.sites), w.newCopy("", 2)
	real.says("real")
	twin[1:].says("real") // as a process that has been replaced
	real.says("real")
	real.says("real")
	w.wantText("real", time.Time{})
	twin.says("twin")
	real.says("real")
	real.says("real")
	w.wantRefusal(time.Time{}, twin[0].cutter.name, twin[1].cutter.name)
}

func TestADrillThatOutlivesItsOriginalDoesNotExpireIt(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	drill := w.newCopy(w.restoreID(), 3)
	copyOf(w.sites).says("real")
	for range 4 {
		drill.says("drill")
		if _, err := tend(t.Context(), w.config, drill[0].source, drill[0].cutter.run, drill[0].pace); err != errMayBeADrill {
			t.Errorf("its expiry gives %v", err)
		}
		w.pass(time.Hour)
	}
	w.wantText("real", time.Time{}, "first")
}
