package backup

import (
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/kv"
)

// stage plays one story on a firm that has shipped a document.
func stage(t *testing.T, story func(a *audit, doc event)) {
	defer log.SetOutput(log.Writer())
	log.SetOutput(io.Discard)
	_, err := unpacker() // Its channels must belong to no bubble.
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		a := &audit{firm: newFirm(t, 0, time.Hour), Rand: rand.New(rand.NewPCG(0, 0))}
		a.acknowledge(docParts[0], "")
		a.sleep(10 * time.Second)
		story(a, a.now().events[0])
	})
}

func (a *audit) hasWords(doc event, at time.Time, undone Undone) (bool, error) {
	synctest.Wait()
	c, err := Load(a.Context(), a.store.tree, 0)
	must(a, err)
	plan, err := c.Plan("c", at, EveryPart())
	must(a, err)
	plan.Undone = undone
	disk := newBlankDisk()
	err = Reader{a.store.tree, []age.Identity{noKey{}}}.Restore(a.Context(), plan, disk)
	words, _ := disk.Get(wordsOf(doc.id))
	return words != nil, err
}

func TestAnErasureThatWasUndoneCountsOnlyIfAPersonSaysSo(t *testing.T) {
	for way, undo := range map[string]func(a *audit){
		"an override":      func(a *audit) { a.wipe(a.nodes[0], a.nodes[1]); a.fork(1, 1, "") },
		"a restore":        func(a *audit) { a.wipe(a.nodes...); a.fork(1, 1, restoreIDAt(time.Now())) },
		"directories back": func(a *audit) { a.wipe(a.nodes...); a.fork(1, 1, "") },
	} {
		t.Run(way, func(t *testing.T) {
			stage(t, func(a *audit, doc event) {
				before := time.Now()
				a.cutOff(a.nodes[2])
				a.sleep(time.Second)
				a.acknowledge(doc.part, doc.id)
				a.sleep(5 * time.Second)
				if has, err := a.hasWords(doc, before, Ask); has || err != nil {
					a.Fatalf("an erasure that stands gives %v, %v", has, err)
				}
				undo(a)
				a.heal()
				a.sleep(10 * time.Second)
				if has, err := a.hasWords(doc, time.Time{}, Ask); !has || err != nil {
					a.Errorf("the latest time gives %v, %v", has, err)
				}
				if _, err := a.hasWords(doc, before, Ask); !errors.Is(err, ErrUndone) || !strings.Contains(err.Error(), doc.id) {
					a.Errorf("the time before the erasure gives %v", err)
				}
				for _, choice := range []Undone{Keep, Erase} {
					if has, err := a.hasWords(doc, before, choice); has != (choice == Keep) || err != nil {
						a.Errorf("%s gives %v, %v", choice, has, err)
					}
				}
			})
		})
	}
}

func TestNobodyIsAskedAboutADocumentThatWasMadeAfterTheChosenTime(t *testing.T) {
	stage(t, func(a *audit, doc event) {
		before := time.Now()
		a.sleep(time.Second)
		a.acknowledge(doc.part, "")
		later := a.now().events[1]
		a.acknowledge(later.part, later.id)
		a.sleep(5 * time.Second)
		a.wipe(a.nodes...)
		a.fork(1, 1, restoreIDAt(time.Now()))
		a.heal()
		a.sleep(10 * time.Second)
		if has, err := a.hasWords(later, before, Ask); has || err != nil {
			a.Errorf("it gives %v, %v", has, err)
		}
	})
}

func TestADocumentThatOnlyTheLogHasIsAskedAbout(t *testing.T) {
	edit := entry.Entry{Kind: entry.Edit, Doc: "lease"}
	record := shardlog.Record{Runs: []shardlog.Run{{Entries: [][]byte{edit.Encode()}}}}
	var batch kv.Batch
	batch.Set(table(0).Named("log"), record.Encode())
	disk := newBlankDisk()
	must(t, disk.Commit(batch))
	if got, err := mentioned(disk, 0, []string{"later", "lease", "lease~draft"}); err != nil || !slices.Equal(got, []string{"lease", "lease~draft"}) {
		t.Errorf("it gives %q, %v", got, err)
	}
}

// Site a never returns. No shard loses anything, so only the override tells that its policy is of another history.
func TestARightThatAnOverrideGaveUpIsNotRestored(t *testing.T) {
	stage(t, func(a *audit, doc event) {
		a.cutOff(a.nodes[2])
		a.acknowledge(Own, "")
		a.sleep(5 * time.Second)
		before := time.Now()
		a.wipe(a.nodes[0], a.nodes[1], a.nodes[3])
		a.sleep(5 * time.Second)
		a.overrideAt(a.nodes[2])
		a.start(a.nodes[1])
		a.acknowledge(doc.part, "")
		a.sleep(10 * time.Second)
		if reach, err := a.restoreAndCompare(time.Time{}); err != nil || reach.Before(a.now().since) {
			a.Errorf("the latest time gives %v, %v", reach, err)
		}
		if !a.isLeftOut("a", time.Time{}) || a.isLeftOut("a", before) {
			a.Error("the site is to be left out after the override, and only then")
		}
		a.startAll()
		if a.sleep(10 * time.Second); a.isLeftOut("a", time.Time{}) {
			a.Error("the site is left out though it has shipped since")
		}
	})
}

func TestASiteIsRestoredIfBothOthersWorkedUntilTheOverride(t *testing.T) {
	stage(t, func(a *audit, _ event) {
		a.crash(a.nodes[0], a.nodes[3])
		a.work(5 * time.Second)
		a.overrideAt(a.nodes[2])
		if a.work(10 * time.Second); a.isLeftOut("a", time.Time{}) {
			a.Error("its audit log is lost for nothing")
		}
	})
}

// Site a's old shards and its new policy make up the number, but reach less far than the site that is left out.
func TestLeavingASiteOutLosesNoTimeThatCouldBeRestored(t *testing.T) {
	stage(t, func(a *audit, _ event) {
		a.cutOff(a.nodes[0])
		a.sleep(10 * time.Second)
		before := time.Now().Add(-2 * cutEvery)
		a.cutOff(a.nodes[1])
		a.wipe(a.nodes[0], a.nodes[2], a.nodes[3])
		a.sleep(5 * time.Second)
		a.overrideAt(a.nodes[1])
		a.config.Store = newTree() // The new machine at site c ships elsewhere.
		a.start(a.nodes[2])
		a.config.Store = a.store
		a.start(a.nodes[3])
		a.sleep(10 * time.Second)
		if reach, err := a.restoreAndCompare(time.Time{}); err != nil || reach.Before(before) {
			a.Errorf("it gives %v, %v, and gave at least %v", reach, err, before)
		}
	})
}

func (a *audit) isLeftOut(site string, at time.Time) bool {
	synctest.Wait()
	c, err := Load(a.Context(), a.store.tree, 0)
	must(a, err)
	plan, err := c.Plan(site, at, EveryPart())
	must(a, err)
	return plan.LeftOut
}

func TestABaseOfRelease04IsShippedAgainOnce(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	s := w.sites[0]
	s.set(2, "key", "value")
	w.shipAll()
	old := s.cutter.run
	for i := range old.Stretches {
		base := &old.Stretches[i].Base
		if base.Last, base.Pieces = 0, 0; old.Stretches[i].Part == 2 {
			must(t, w.store.Delete(t.Context(), rowsName(old.name, base.Segment, 2)))
		}
	}
	var err error
	s.cutter, err = newCutter(s.source, w.config, old)
	must(t, err)
	w.shipAll()
	if s.wantRestored(2); s.ship(1<<20).rows > 0 {
		t.Error("it goes on shipping rows")
	}
}

func TestACutOffNodesCopyDoesNotPassForItsSitesLatest(t *testing.T) {
	stage(t, func(a *audit, _ event) {
		a.cutOff(a.nodes[0])
		a.sleep(2 * time.Second)
		a.with(func() { a.nodes[3].hosts = true })
		a.cutOff(a.nodes[2])
		a.work(10 * time.Second)
		a.crash(a.nodes[1], a.nodes[3])
		a.sleep(10 * time.Second)
		a.judge()
	})
}

func TestARestoreCrossesAnOverrideOnlyOnceTwoSitesHaveShippedSince(t *testing.T) {
	stage(t, func(a *audit, doc event) {
		a.cutOff(a.nodes[2])
		a.acknowledge(doc.part, "")
		a.sleep(5 * time.Second)
		a.wipe(a.nodes[0], a.nodes[1], a.nodes[3])
		a.fork(1, 1, "")
		a.with(func() { a.nodes[2].cutOffAt = time.Time{} })
		a.config.Store = newTree() // The new machine ships elsewhere.
		a.start(a.nodes[1])
		a.work(10 * time.Second)
		if reach, err := a.restoreAndCompare(time.Time{}); err != nil || reach.After(a.now().since) {
			a.Errorf("with one site's copy it gives %v, %v", reach, err)
		}
		a.config.Store = a.store
		a.crash(a.nodes[1])
		a.start(a.nodes[1])
		a.work(10 * time.Second)
		if reach, err := a.restoreAndCompare(time.Time{}); err != nil || reach.Before(a.now().since) {
			a.Errorf("with two it gives %v, %v", reach, err)
		}
	})
}

func TestTheAgeIsThatOfWhatTheStoreRestores(t *testing.T) {
	stage(t, func(a *audit, _ event) {
		a.crash(a.nodes[1])
		a.config.Store = newTree()
		a.start(a.nodes[1])
		a.crash(a.nodes[2])
		a.start(a.nodes[2])
		a.crash(a.nodes[0], a.nodes[3])
		a.config.Store = a.store
		a.start(a.nodes[0])
		if a.work(time.Minute); a.nodes[0].shipper.Age() < time.Minute {
			a.Errorf("a site that ships alone to its store has the age %v", a.nodes[0].shipper.Age())
		}
	})
}

func TestANodeThatReturnsAfterAStandInIsNoTwin(t *testing.T) {
	stage(t, func(a *audit, _ event) {
		for _, m := range a.nodes[1:3] {
			a.stop(m)
			own := *m
			a.wipe(m)
			a.start(m)
			a.work(10 * time.Second)
			a.stop(m)
			a.with(func() { *m = own })
			a.start(m)
			a.work(10 * time.Second)
		}
		if _, err := a.restoreAndCompare(time.Time{}); err != nil {
			a.Error(err)
		}
	})
}

func TestANodeShipsAgainWhateverPieceItsRunRestsOnHasGone(t *testing.T) {
	for _, piece := range []func(located) string{
		func(s located) string { return rowsName(s.run.name, s.Base.Last, s.Part) },
		func(s located) string { return segmentName(s.run.name, s.Base.Segment) },
		func(s located) string { return segmentName(s.run.name, s.To.Segment) },
	} {
		stage(t, func(a *audit, doc event) {
			c, err := Load(a.Context(), a.store.tree, 0)
			must(a, err)
			for _, s := range c.kept[doc.part] {
				must(a, a.store.tree.Delete(a.Context(), piece(s)))
			}
			a.sleep(20 * time.Second)
			a.wantCurrent()
			a.judge()
		})
	}
}
