package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/core/spare"
	"quillmesh.dev/quillmesh/internal/kv"
)

const quickly = 20 * time.Millisecond

func (w *world) eventually(what string, done func() bool) {
	w.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(quickly) {
		if time.Now().After(deadline) {
			w.Fatalf("waited in vain until %s", what)
		}
	}
}

func (s *site) awaitShipped(shipper *Shipper) {
	s.Helper()
	s.pass(time.Millisecond)
	s.eventually("all is shipped", func() bool { return shipper.lag() == 0 })
}

func (s *site) wantRestored(p Part) {
	s.Helper()
	_, disk, err := s.restore(s.name, time.Time{})
	if must(s, err); contentOf(s, disk, p) != contentOf(s, s.disk, p) {
		s.Fatalf("restored %.200q, and the disk has %.200q", contentOf(s, disk, p), contentOf(s, s.disk, p))
	}
}

func (w *world) runs() int {
	names, _ := w.store.List(w.Context(), "")
	return strings.Count(strings.Join(names, " "), runPrefix)
}

func TestAStoreThatHangsOrFailsHoldsUpNoCommitAndTakesBoundedMemory(t *testing.T) {
	const limit = 64 << 10
	for _, hangs := range []bool{true, false} {
		w := newWorld(t, time.Hour, limit)
		w.sites[1].ship(0)
		s := w.sites[0]
		w.sites = w.sites[1:]
		w.shipAll()
		shipper := start(w.config, s.source, quickly)
		s.awaitShipped(shipper)
		mended := make(chan struct{})
		w.store.change(func() {
			w.store.beforePut = func(context.Context) error {
				if hangs {
					<-mended
				}
				return errors.New("no room")
			}
		})
		noise, source := make([]byte, 8<<10), rand.NewChaCha8([32]byte{})
		for i := range 200 {
			source.Read(noise)
			s.set(2, fmt.Sprint(i%10), string(noise))
			w.pass(time.Second)
		}
		if age, kept := min(shipper.Age(), shipper.lag()), s.source.Tap.bytes.Load(); age < 199*time.Second || kept > limit+1<<10 {
			t.Errorf("the backup is said to be %v old, and the tap has %d bytes", age, kept)
		}
		before := shipper.ShippedBytes()
		w.store.change(func() { w.store.beforePut = nil })
		close(mended)
		s.awaitShipped(shipper)
		if sent := shipper.ShippedBytes() - before; sent > 800<<10 {
			t.Errorf("%d bytes of 1.6 MB were waiting", sent)
		}
		shipper.Stop()
		s.wantRestored(2)
	}
}

func TestOnlyACleanStopSparesANewBase(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	s := w.sites[0]
	w.sites = w.sites[1:]
	w.shipAll()
	process := func(value string, wantRuns int) {
		t.Helper()
		s.open()
		s.set(2, "early "+value, value)
		shipper := start(w.config, s.source, quickly)
		s.awaitShipped(shipper)
		s.set(2, "late "+value, value)
		close(shipper.stopping)
		<-shipper.ended // however slow the machine is
		shipper.abort()
		if s.wantRestored(2); w.runs()-2 != wantRuns {
			t.Fatalf("after %q there are %d runs, want %d", value, w.runs()-2, wantRuns)
		}
		must(t, w.verify())
	}
	process("the first", 1)
	process("a clean stop", 1)
	s.set(2, "unshipped", "x")
	process("a commit that was not shipped", 2)

	row, err := s.disk.Get(keyStop)
	must(t, err)
	process("another clean stop", 2)
	_, last := s.disk.Found()
	s.open()
	shipper := &Shipper{config: w.config, source: s.source, every: quickly}
	old := shipper.lastStop()
	if !strings.Contains(string(row), old.Run) || old.Commit <= last {
		t.Fatalf("the stops are %s and %+v", row, old)
	}
	old.Segment--
	if r, err := shipper.openRun(t.Context(), old); err != nil || r.name == old.Run {
		t.Errorf("an old copy of the disk went on with the run: %v", err)
	}
}

func TestAStoreThatWasEmptiedIsFilledAgain(t *testing.T) {
	w := newWorld(t, 5*time.Second, 1<<20)
	s := w.sites[0]
	s.set(2, "key", "value")
	shipper := start(w.config, s.source, quickly)
	defer shipper.Stop()
	s.awaitShipped(shipper)
	w.store.change(func() { clear(w.store.objects) })
	w.sites = w.sites[1:]
	w.shipAll()
	w.eventually("it can be restored", func() bool {
		_, disk, err := w.restore(s.name, time.Time{})
		return err == nil && contentOf(t, disk, 2) == "key=value "
	})
}

func TestARestoredCopyShipsNothingWhileItsOriginalDoes(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	original, drill := w.sites[0], w.sites[1]
	drill.source.Site, drill.source.Node = original.name, original.name
	var batch kv.Batch
	MarkRestored(&batch)
	must(t, drill.disk.Commit(batch))
	original.ship(0)
	var looks atomic.Int32
	config := w.config
	config.Store = beforeList{w.store, func() {
		if looks.Add(1) <= 3 {
			if w.runs() != 1 {
				t.Error("the copy ships beside its original")
			}
			original.ship(0)
		}
	}}
	shipper := newShipper(config, drill.source, time.Millisecond) // It makes no looks for its age, which would be counted too.
	ctx, abort := context.WithCancel(t.Context())
	shipper.abort = abort
	go func() { defer close(shipper.ended); _ = shipper.shipRun(ctx, stop{}) }()
	defer shipper.Stop()
	if drill.pass(time.Second); shipper.Age() == 0 || shipper.lag() == 0 {
		t.Error("the copy says that it has a backup")
	}
	w.eventually("the copy ships in its place", func() bool { return w.runs() == 2 })
	if looks.Load() < 4 {
		t.Errorf("it began after %d looks, at the first three of which the original had shipped", looks.Load())
	}
}

type beforeList struct {
	*memory
	do func()
}

func (b beforeList) List(ctx context.Context, folder string) ([]string, error) {
	if folder == "" {
		b.do()
	}
	return b.memory.List(ctx, folder)
}

func TestANewKeyAloneRestoresWhatIsShippedAfterACleanRestart(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	s := w.sites[0]
	w.sites = w.sites[1:]
	w.shipAll()
	s.set(2, "cold", "value")
	for range 2 {
		key, err := age.GenerateHybridIdentity()
		must(t, err)
		w.config.Recipients, w.reader.Identities = []age.Recipient{key.Recipient()}, []age.Identity{key}
		if again, err := age.ParseHybridRecipient(key.Recipient().String()); err != nil || digestOf([]age.Recipient{again}) != digestOf(w.config.Recipients) {
			t.Fatalf("the same key passes for another: %v", err)
		}
		s.open()
		shipper := start(w.config, s.source, quickly)
		s.awaitShipped(shipper)
		close(shipper.stopping)
		<-shipper.ended
		shipper.abort()
		s.wantRestored(2)
	}
}

// Each request takes longer than the time between two cuts, however small it is.
func TestAStoreThatIsSlowToAnswerGetsItsBasesAndFallsNoFurtherBehind(t *testing.T) {
	w := newWorld(t, time.Hour, 64<<20)
	s := w.sites[0]
	w.sites = w.sites[1:]
	w.shipAll()
	w.store.change(func() { w.store.beforePut = func(context.Context) error { time.Sleep(2 * quickly); return nil } })
	shipper := start(w.config, s.source, quickly)
	defer shipper.Stop()
	for i := range 3 {
		s.set(63, "key", fmt.Sprint(i))
		s.awaitShipped(shipper)
		s.wantRestored(63)
	}
}

func TestBasesAndCommitsAreShippedThoughTheNodeNeverHasTimeToSpare(t *testing.T) {
	w := newWorld(t, time.Hour, 64<<20)
	s := w.sites[0]
	w.sites = w.sites[1:]
	w.shipAll()
	for i := range 40 { // The base takes several segments.
		s.set(63, fmt.Sprint("row-", i), strings.Repeat("x", leastRows/2))
	}
	s.source.Budget = new(spare.Budget)
	s.source.Budget.Steer(spare.Reading{HasEdits: true})
	shipper := start(w.config, s.source, quickly)
	defer shipper.Stop()
	for i := range 3 {
		s.set(63, "key", fmt.Sprint(i))
		s.awaitShipped(shipper)
		s.wantRestored(63)
	}
}
