package backup

import (
	"context"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/wire"
)

// recording keeps every write, so that all can land again.
type recording struct {
	objects.Store
	writes []object
}

func (r *recording) Put(ctx context.Context, name string, content []byte) error {
	r.writes = append(r.writes, object{name: name, content: content})
	return r.Store.Put(ctx, name, content)
}

func TestOldRecordsThatLandLateChangeNothing(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	all, horizons := copyOf(w.sites), &recording{Store: w.store}
	w.config.Store = horizons
	for _, s := range all {
		s.ship(0)
	}
	first := maps.Clone(w.store.objects)
	all.erases("misfiled") // So the first bases expire.
	all.says("kept")
	w.live(90*time.Minute, all)
	horizon := w.catalog().horizon
	for name, content := range first {
		if !strings.Contains(name, "/pieces/") {
			must(t, w.store.Put(t.Context(), name, content))
		}
	}
	must(t, putAll(t.Context(), w.store, horizons.writes[:1]))
	if got := w.catalog().horizon; got != horizon {
		t.Errorf("the horizon has gone from %s to %s", show(horizon), show(got))
	}
	all[0].tend()
	w.wantText("kept", time.Time{})
	must(t, w.verify())
}

// A full store takes a new run's first records, and no piece.
func TestRunsThatRestoreNothingExpireNothing(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	all := copyOf(w.sites)
	all.says("early")
	early := timeOf(w.now.Load())
	for range 6 {
		w.pass(30 * time.Minute)
		for _, s := range all {
			s.cutter = nil
			s.ship(0)
		}
		all[0].tend()
	}
	w.wantText("early", early)
}

func TestAShorterKeepCountsAtOnce(t *testing.T) {
	w := newWorld(t, 20*time.Hour, 1<<20)
	w.live(3*time.Hour, w.sites)
	w.config.Keep = time.Hour
	for _, s := range w.sites {
		s.pace = new(pace)
	}
	w.live(90*time.Minute, w.sites)
	if kept := timeOf(w.now.Load()).Sub(timeOf(w.catalog().horizon)); kept < time.Hour || kept > 2*time.Hour {
		t.Errorf("%v are kept", kept)
	}
}

func TestWhatANodeWroteIntoAnEmptiedStoreHoldsUpNoRestoreAndExpires(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	all := copyOf(w.sites)
	all.says("lost")
	clear(w.store.objects)
	all[0].ship(0)
	next, err := all[1].cutter.cut(0)
	must(t, errors.Join(err, putAll(t.Context(), w.store, next.pieces))) // It dies before it writes the end.
	for _, s := range all {
		s.open()
	}
	all.says("since")
	w.wantText("since", time.Time{})
	must(t, w.verify())
	if w.live(30*time.Minute, all); w.runs() != 5 {
		t.Errorf("%d runs are left at first", w.runs())
	}
	if w.live(45*time.Minute, all); w.runs() != 3 {
		t.Errorf("%d runs are left in the end", w.runs())
	}
}

func TestRelease04FindsItsRecordsUntilTheUpgradeIsFinished(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	all := copyOf(w.sites)
	for _, s := range all {
		s.format = wire.BackupsWrittenOnce.Format() - 1
	}
	all.says("before")
	s, old := all[0], run{}
	w.live(10*time.Minute, all)
	must(t, errors.Join(readRecord(t.Context(), w.store, indexName(s.cutter.name, 0), &old.index), readRecord(t.Context(), w.store, oldEndName(s.cutter.name), &old.End),
		readRecord(t.Context(), w.store, oldHorizonName(testCluster), new(int64))))
	if old.End.position != s.cutter.End.position || len(old.Stretches) != int(partCount) {
		t.Errorf("it finds %+v", old)
	}

	w.pass(time.Second)
	before := timeOf(w.now.Load())
	w.pass(time.Second)
	s.source.Tap.NoteRaising(s.format)
	s.format = wire.NewestFormat
	for range 2 * keptEnds {
		s.ship(0)
	}
	if s.tend(); w.store.objects[oldEndName(s.cutter.name)] != nil || len(w.catalog().run(s.cutter.name).records) > keptEnds+3 {
		t.Errorf("the run keeps the records %q", w.catalog().run(s.cutter.name).records)
	}
	for at, want := range map[time.Time]wire.Format{before: wire.BackupsWrittenOnce.Format() - 1, {}: wire.NewestFormat} {
		if got := w.wantText("before", at).(*blankDisk).format; got != want {
			t.Errorf("a restore to %v has format %d", at, got)
		}
	}
}

// hiding leaves a name out of its listings.
type hiding struct {
	objects.Store
	name string
}

func (h hiding) List(ctx context.Context, folder string) ([]string, error) {
	names, err := h.Store.List(ctx, folder)
	return filter(names, func(name string) bool { return folder+"/"+name != h.name }), err
}

func TestAPieceThatExpiryMissedHoldsUpNoRestore(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	all := copyOf(w.sites)
	all.says("early")
	w.config.Store = hiding{w.store, rowsName(all[0].cutter.name, 1, 0)}
	all[0].open()
	all.says("since")
	w.live(70*time.Minute, all)
	w.wantText("since", time.Time{})
	w.config.Store = w.store
	if w.live(70*time.Minute, all); w.runs() != 3 {
		t.Errorf("%d runs are left", w.runs())
	}
}
