package backup

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

var seeds = flag.Int("seeds", 2, "how many seeds the random test runs")

// The law: a restored part is exactly what the disk held at the chosen time, or at the end of the last stretch before it.
// That holds amid bases that take many segments, overflows, crashes, emptied shards, renewals and expiry.
func TestARestoreGivesWhatTheDiskHeldAtThatTime(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playAndRestore(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func randomBatch(r *rand.Rand, parts []Part) (batch kv.Batch) {
	for range 1 + r.IntN(5) {
		p := parts[r.IntN(len(parts))]
		key := func() []byte { return table(p).Named(fmt.Sprint(r.IntN(40))) }
		switch n := r.IntN(200); {
		case n < 130:
			batch.Set(key(), fmt.Append(nil, r.Uint32()))
		case n < 160:
			batch.Append(table(p).Named(fmt.Sprint("log", r.IntN(3))), fmt.Append(nil, r.IntN(10)))
		case n < 185:
			batch.Delete(key())
		case n < 195:
			batch.DeleteRange(key(), key())
		case n < 197:
			batch.DeleteRange(table(0).Named("3"), table(1).Named("2"))
		case n < 199:
			batch.Set(key(), bytes.Repeat([]byte("x"), 3000))
		case p != Own:
			batch.DeleteRange(shardSpans[p].From, shardSpans[p].To)
		}
	}
	return batch
}

func playAndRestore(t *testing.T, r *rand.Rand) {
	w, parts := newWorld(t, 100*time.Second, 4000), []Part{0, 1, 63, Own}
	s := w.sites[0]
	type state struct {
		at      int64
		content map[Part]string
	}
	past := []state{{}}
	check := func(at time.Time) (exact int) {
		plan, disk, err := w.restore(s.name, at)
		if err != nil && strings.Contains(err.Error(), "start this one on empty disks") {
			return 0
		}
		must(t, err)
		for _, chosen := range plan.chosen {
			reached := min(chosen.To.At, millis(at))
			after, _ := slices.BinarySearchFunc(past, reached+1, func(s state, at int64) int { return int(s.at - at) })
			if got, want := contentOf(t, disk, chosen.Part), past[after-1].content[chosen.Part]; got != want {
				t.Fatalf("%v at %d, from %+v:\n got %.300s\nwant %.300s", chosen.Part, reached, chosen.stretch, got, want)
			}
			if slices.Contains(parts, chosen.Part) && reached == millis(at) {
				exact++
			}
		}
		return exact
	}
	w.shipAll()
	began, exact := w.now.Load(), 0
	for step := range 500 {
		w.pass(time.Duration(1+r.IntN(900)) * time.Millisecond)
		switch n := r.IntN(200); {
		case n < 120:
			must(t, s.disk.Commit(randomBatch(r, parts)))
			now := state{w.now.Load(), map[Part]string{}}
			for _, p := range parts {
				now.content[p] = contentOf(t, s.disk, p)
			}
			past = append(past, now)
		case n < 190:
			s.ship([]int{0, 100, 300, 5000}[r.IntN(4)])
		case n < 193:
			s.full[parts[r.IntN(len(parts))]] = false
		case n < 199:
			s.full = EveryPart()
		default:
			s.open()
		}
		if step%50 == 49 {
			w.sites[1].ship(0)
			w.sites[2].ship(0)
			s.ship(0)
			s.tend()
			from := max(began, w.now.Load()-w.config.Keep.Milliseconds())
			exact += check(timeOf(from + r.Int64N(w.now.Load()-from)))
		}
	}
	if exact == 0 {
		t.Error("no part was ever restored to the very time that was chosen")
	}
	s.full = EveryPart()
	w.shipAll()
	last := s.ship(0).at
	if check(timeOf(last)) != len(parts) {
		t.Error("a hole was not mended")
	}
	must(t, w.verify())
}

func (w *world) holds(words string) bool {
	return slices.ContainsFunc(w.store.names(), func(name string) bool {
		if !strings.Contains(name, "/pieces/") {
			return false
		}
		content, _, err := w.reader.piece(w.Context(), name, nil)
		must(w, err)
		return bytes.Contains(content, []byte(words))
	})
}

// live lets time pass while the sites that still run ship and expire.
func (w *world) live(d time.Duration, sites []*site) {
	for end := w.now.Load() + d.Milliseconds(); w.now.Load() < end; w.pass(w.config.Keep / 20) {
		for _, s := range sites {
			for s.ship(1 << 20).moreRows {
			}
		}
		sites[0].tend()
	}
}

func TestErasedWordsAreNeverRestoredAndLeaveTheStoreInTime(t *testing.T) {
	const doc, words, keep = "misfiled", "the privileged words", 30 * 24 * time.Hour
	shard := mesh.ShardOf(doc)
	for name, third := range map[string]func(*world) (running []*site){
		"erases": func(w *world) []*site {
			must(w, replica.EraseStopped(w.sites[2].disk, shard, []string{doc}))
			return w.sites
		},
		"is lost for good":                    func(w *world) []*site { return w.sites[:2] },
		"has given the shard to another node": func(w *world) []*site { w.sites[2].full[shard] = false; return w.sites },
	} {
		t.Run("the third site "+name, func(t *testing.T) {
			w := newWorld(t, keep, 1<<20)
			key := replica.Documents(nil, shard).Data.Within(doc).Key(1)
			for _, s := range w.sites {
				s.set(Part(shard), "held", "kept")
				must(t, s.disk.Commit(kv.Batch{{Key: key, Value: []byte(words)}}))
			}
			w.shipAll()
			before := timeOf(w.now.Load())
			for _, s := range w.sites[:2] {
				must(t, replica.EraseStopped(s.disk, shard, []string{doc}))
			}
			running := third(w)
			w.live(keep*9/10, running)
			_, disk, err := w.restore("c", before)
			must(t, err)
			if text, _ := disk.Get(key); text != nil || contentOf(t, disk, Part(shard)) != "held=kept " || !w.holds(words) {
				t.Fatalf("a restore to before the erasure has %q and %q", text, contentOf(t, disk, Part(shard)))
			}
			early, err := Load(t.Context(), w.store, 0)
			must(t, err)
			w.live(keep*45/100, running) // in all, the time that they are kept, a quarter, and two steps
			if w.holds(words) {
				t.Error("the words are still in the store")
			}
			if _, _, err := w.restore("a", before); err == nil || !strings.Contains(err.Error(), "has expired") {
				t.Errorf("a restore to an expired time gives %v", err)
			}
			_, disk, err = w.restore("a", timeOf(w.now.Load()-keep.Milliseconds()))
			if must(t, err); contentOf(t, disk, Part(shard)) != "held=kept " {
				t.Error("the earliest time that must be kept has lost a document")
			}
			_, err = w.reader.Verify(t.Context(), early) // as one that began before the pieces expired
			must(t, err)
			must(t, w.verify())
		})
	}
}

func TestDocumentsThatDoNotChangeAreShippedOnce(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.shipAll()
	w.sites[0].set(3, "cold", string(noise[:900_000]))
	w.shipAll()
	before := w.store.written
	w.live(2*time.Hour, w.sites)
	_, disk, err := w.restore("a", time.Time{})
	if must(t, err); w.store.written-before > 300_000 || len(contentOf(t, disk, 3)) < 900_000 {
		t.Errorf("%d bytes were shipped with no change, and %d restored", w.store.written-before, len(contentOf(t, disk, 3)))
	}
}

func TestOneWrongClockDeletesNothing(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	w.shipAll()
	early := timeOf(w.now.Load())
	w.pass(1000 * time.Hour)
	w.live(time.Hour, w.sites[:1])
	_, _, err := w.restore("a", early)
	must(t, err)
}

func TestEveryCutMissingSwappedOrAlteredObjectIsNamed(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	w.shipAll()
	s := w.sites[0]
	s.set(Part(mesh.ShardOf("gone")), "key", "value")
	must(t, replica.EraseStopped(s.disk, mesh.ShardOf("gone"), []string{"gone"}))
	s.ship(0)
	s.ship(0)
	run, last := s.cutter.name, s.cutter.End.Segment
	names := []string{indexName(run, s.cutter.End.Index), endName(run, last), segmentName(run, 1), rowsName(run, 1, 5), segmentName(run, last-1), erasedName(run, last-1), segmentName(run, last)}
	forger, err := newPacker(w.config.Recipients)
	must(t, err)
	for i, name := range names {
		sound := w.store.objects[name]
		flip := func(at int) []byte { b := slices.Clone(sound); b[at] ^= 1; return b }
		harms := map[string][]byte{
			"missing": nil, "emptied": {}, "cut in half": sound[:len(sound)/2], "cut by a byte": sound[:len(sound)-1], "altered early": flip(40), "altered late": flip(len(sound) - 9),
			"swapped": w.store.objects[names[(i+1)%len(names)]], "another run's": w.store.objects[strings.Replace(name, run, w.sites[1].cutter.name, 1)],
		}
		if content, _, err := w.reader.piece(t.Context(), name, nil); err == nil && name != erasedName(run, last-1) {
			again, err := forger.pack(name, func(write func([]byte)) { write(content) })
			must(t, err)
			harms["encrypted anew"] = again.content
		}
		if name == endName(run, last) {
			harms["another run's"] = w.store.objects[endName(w.sites[1].cutter.name, 1)]
			// Without it, the store is as it was a moment before it was written.
			delete(harms, "missing")
		}
		for harm, content := range harms {
			if w.store.objects[name] = content; content == nil {
				delete(w.store.objects, name)
			}
			_, _, err := w.restore(s.name, time.Time{})
			for _, err := range []error{err, w.verify()} {
				if err == nil || !strings.Contains(err.Error(), name) {
					t.Errorf("%s is %s: got %v", name, harm, err)
				}
			}
		}
		w.store.objects[name] = sound
	}
	must(t, w.verify())
	for _, name := range filter(w.store.names(), func(name string) bool { return strings.HasPrefix(name, oldEndName(run)) }) {
		delete(w.store.objects, name)
	}
	if err := w.verify(); err == nil || !strings.Contains(err.Error(), oldEndName(run)) {
		t.Errorf("a run with no end gives %v", err)
	}
}

// After a power cut, new bases may take an hour.
func TestAnErasureIsShippedThoughItsShardHasNoNewBaseYet(t *testing.T) {
	const doc = "misfiled"
	w, shard := newWorld(t, time.Hour, 1<<20), mesh.ShardOf(doc)
	key := replica.Documents(nil, shard).Data.Within(doc).Key(1)
	for _, s := range w.sites {
		must(t, s.disk.Commit(kv.Batch{{Key: key, Value: []byte("words")}}))
	}
	w.shipAll()
	for _, s := range w.sites {
		s.open()
		must(t, replica.EraseStopped(s.disk, shard, []string{doc}))
		s.ship(0)
	}
	_, disk, err := w.restore("a", time.Time{})
	must(t, err)
	if text, _ := disk.Get(key); text != nil {
		t.Errorf("the restore has %q", text)
	}
}

func TestANodeSaysThatNoOtherSiteSharesItsStore(t *testing.T) {
	s := newWorld(t, time.Hour, 1<<20).sites[0]
	s.ship(0)
	if _, err := tend(t.Context(), s.config, s.source, s.cutter.run, s.pace); err != errAlone {
		t.Errorf("got %v", err)
	}
}

func TestExpirySparesTheStartOfABaseThatIsNotWholeYet(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	s := w.sites[0]
	for i := range 5 {
		s.set(0, fmt.Sprint(i), "value")
	}
	w.sites[1].ship(0)
	for range 3 {
		s.ship(1)
	}
	s.tend()
	w.shipAll()
	s.wantRestored(0)
}

func TestACommitThatDoesNotFitInTheTapIsMadeUpForByANewBase(t *testing.T) {
	w := newWorld(t, time.Hour, 4000)
	w.shipAll()
	for i := range 6 {
		w.sites[0].set(2, fmt.Sprint(i), strings.Repeat("x", 900))
	}
	if w.sites[0].ship(0).current[2] {
		t.Error("the tap has taken more than its limit")
	}
	w.shipAll()
	w.sites[0].wantRestored(2)
}

func TestTheLargestWordFileMakesNoHole(t *testing.T) {
	w := newWorld(t, time.Hour, 12<<20)
	w.shipAll()
	s := w.sites[0]
	s.set(2, "before", "an edit")
	s.set(2, "file", strings.Repeat("x", 32<<20))
	s.set(2, "after", "an edit")
	if !s.ship(0).current[2] {
		t.Error("the shard needs a new base")
	}
	s.wantRestored(2)
}
