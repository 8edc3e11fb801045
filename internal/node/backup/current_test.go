package backup

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
)

var (
	firms     = flag.Uint64("firms", 4, "how many seeds the test of the three rules runs")
	firstFirm = flag.Uint64("first-firm", 0, "its first seed")
)

// The law, at any moment and whatever has happened to the store and the nodes:
//  1. Nothing is overwritten, and a time that could be restored still can, until a time later by keep can.
//  2. The store restores the cluster to the time that any node's age claims.
//  3. A restore has one history: every edit and every right taken away before the time that it gives, and that history's erasures and no others.
func TestABackupThatSaysItIsCurrentRestores(t *testing.T) {
	defer log.SetOutput(log.Writer())
	log.SetOutput(io.Discard)
	_, err := unpacker() // Its channels must belong to no bubble.
	must(t, err)
	t.Run("seed", func(t *testing.T) {
		for seed := *firstFirm; seed < *firstFirm+*firms; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { play(t, seed) })
			})
		}
	})
}

// audit plays faults on a firm, and judges its store.
type audit struct {
	*firm
	*rand.Rand
	restorable []restorable
	story      []string
}

func play(t *testing.T, seed uint64) {
	a := &audit{firm: newFirm(t, seed, 40*time.Second), Rand: rand.New(rand.NewPCG(seed, 4))}
	defer func() {
		if t.Failed() {
			t.Log(strings.Join(a.story, "\n"))
		}
	}()
	a.work(6 * time.Second)
	for range 10 {
		a.fault()
		if a.work(time.Duration(1+a.IntN(9000)) * time.Millisecond); a.IntN(2) == 0 {
			a.judge()
		}
	}
	a.mend()
	if a.IntN(3) == 0 {
		a.loseSome()
	}
	a.judge()
	a.wantCurrent()
	a.judge()
}

func (a *audit) tell(what ...any) {
	a.story = append(a.story, time.Now().Format("04:05.000 ")+strings.TrimSpace(fmt.Sprintln(what...)))
}

func (a *audit) work(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		a.sleep(time.Duration(1+a.IntN(1500))*time.Millisecond + time.Microsecond)
		switch n, events := a.IntN(10), a.now().events; {
		case n < 2:
			a.acknowledge(Own, "")
		case n < 4 && len(events) > 0:
			if e := events[a.IntN(len(events))]; e.part != Own && e.erases == "" {
				a.acknowledge(e.part, e.id)
			}
		default:
			a.acknowledge(docParts[a.IntN(len(docParts))], "")
		}
	}
}

func (a *audit) fault() {
	m := a.nodes[a.IntN(len(a.nodes))]
	switch a.IntN(14) {
	case 0, 1:
		percent := []int{0, 5, 30, 60}[a.IntN(4)]
		a.tell("requests go wrong:", percent)
		a.store.set(percent, false)
	case 2:
		a.tell("the store is full")
		a.store.set(0, true)
		a.work(time.Duration(a.IntN(45)) * time.Second)
	case 3:
		a.tell(m.name, "crashes")
		a.crash(m)
	case 4:
		a.tell(m.name, "restarts")
		a.stop(m)
		a.start(m)
	case 5, 6:
		a.tell(m.name, "is cut off")
		a.cutOff(m)
	case 7, 8:
		a.move()
	case 9:
		a.override(a.nodes[1+a.IntN(2)])
	case 10:
		a.restoreByHand()
	case 11:
		a.tell("the power is cut")
		a.crash(a.nodes...)
		a.fork(a.timeline(), len(a.now().events), a.now().restore)
		a.startSome()
	default:
		a.tell("all nodes are back")
		a.heal()
	}
}

func (a *audit) cutOff(m *machine) {
	a.with(func() { m.cutOffAt = time.Now() })
	a.settle()
}

func (a *audit) heal() {
	for _, m := range a.nodes {
		if !m.isConnected() {
			a.dropIfTakenOver(m)
		}
		a.with(func() { m.cutOffAt = time.Time{} })
	}
	a.startAll()
}

// startSome may leave a site down, so that the store has only its old copy.
func (a *audit) startSome() {
	down := "abcd"[a.IntN(4):][:1]
	for _, m := range a.nodes {
		if m.site != down {
			a.start(m)
		}
	}
}

// move gives site a's shards to its other node. The old host may be cut off, and then goes on shipping its copy.
func (a *audit) move() {
	from, to := a.nodes[0], a.nodes[3]
	if to.hosts {
		from, to = to, from
	}
	if !to.isConnected() || to.hosts {
		return
	}
	if a.IntN(2) == 0 {
		a.cutOff(from)
		a.work(2 * time.Second)
	}
	a.tell(to.name, "takes over from", from.name, from.isConnected())
	a.with(func() { to.hosts, from.hosts = true, from.shipper != nil && !from.isConnected() })
}

// override destroys two sites, and goes on from what the third has.
func (a *audit) override(last *machine) {
	if last.shipper == nil || last.timeline == 0 || last.restore != a.now().restore {
		return
	}
	a.cutOff(last)
	a.work(time.Duration(a.IntN(6)) * time.Second)
	a.tell("an override at", last.name)
	a.wipe(filter(a.nodes, func(m *machine) bool { return m != last })...)
	a.sleep(2 * time.Second)
	a.overrideAt(last)
	a.startSome()
}

// restoreByHand goes back to any earlier state. Directories that are copied back begin no branch.
func (a *audit) restoreByHand() {
	a.wipe(a.nodes...)
	a.sleep(3 * time.Second)
	from, restore := a.IntN(len(a.pasts)), restoreIDAt(time.Now())
	if a.IntN(3) == 0 && a.pasts[from].restore == a.now().restore {
		restore = a.now().restore
	}
	kept := a.IntN(len(a.pasts[from].events) + 1)
	a.tell("a restore by hand to event", kept, "of timeline", from+1, restore)
	a.fork(view.Timeline(from+1), kept, restore)
	a.startSome()
}

func (a *audit) mend() {
	a.tell("all is mended")
	a.store.set(0, false)
	a.heal()
}

// loseSome empties the store, or takes a piece from each run that goes on. Nobody can know before the nodes have looked.
func (a *audit) loseSome() {
	a.wantCurrent()
	a.store.late.Wait()
	lost := a.store.names()
	if a.IntN(2) == 0 {
		c, err := Load(a.Context(), a.store, 0)
		must(a, err)
		latest, err := c.selectCopies(millis(time.Time{}), EveryPart())
		must(a, err)
		lost = nil
		for _, s := range latest.copies[docParts[0]] {
			lost = append(lost, []string{rowsName(s.run.name, s.Base.Last, s.Part), segmentName(s.run.name, s.To.Segment)}[a.IntN(2)])
		}
	}
	a.tell("the store loses", len(lost), "objects")
	for _, name := range lost {
		must(a, a.store.Delete(a.Context(), name))
	}
	a.restorable = nil
	a.work(25 * time.Second)
}

func (a *audit) wantCurrent() {
	isOld := func(m *machine) bool { return m.shipper.Age() > 8*time.Second }
	for due := time.Now().Add(time.Minute); slices.ContainsFunc(a.nodes, isOld); a.work(time.Second) {
		if time.Now().After(due) {
			for _, m := range a.nodes {
				a.tell(m.name, "lags by", m.shipper.lag(), m.shipper.look(a.Context(), new(lookout)))
			}
			a.Fatal("the backups do not become current again")
		}
	}
}

// judge takes no time, so the store stands still.
func (a *audit) judge() {
	synctest.Wait()
	claim := time.UnixMilli(0)
	for _, m := range a.nodes {
		if m.shipper != nil && m.shipper.hasLooked && time.Now().Add(-m.shipper.Age()).After(claim) {
			claim = time.Now().Add(-m.shipper.Age())
		}
	}
	reach, err := a.restoreAndCompare(time.Time{})
	if a.tell("the age claims", claim.UTC(), "and a restore gives", reach, err); claim.Sub(reach) > time.Millisecond && claim.Year() > 1970 {
		a.Fatal("the age claims more than the store restores")
	}
	if err != nil {
		reach = time.Time{}
	}
	a.restorable = filter(a.restorable, func(r restorable) bool { return r.reach.After(reach.Add(-a.config.Keep)) })
	if len(a.restorable) > 0 {
		if got, err := a.restoreAndCompare(a.restorable[0].at); got.Before(a.restorable[0].reach) {
			a.Fatalf("%+v could be restored, and now gives %v, %v", a.restorable[0], got, err)
		}
	}
	if c, err := Load(a.Context(), a.store.tree, 0); err == nil && !reach.IsZero() {
		if then, err := c.selectCopies(reach.UnixMilli(), EveryPart()); err == nil {
			a.restorable = append(a.restorable, restorable{reach, timeOf(then.reach)})
		}
	}
}

// restorable is a time that was asked for, and the time that the store then reached.
type restorable struct{ at, reach time.Time }

// restoreAndCompare gives an error only if the store says that it cannot restore that time.
func (a *audit) restoreAndCompare(at time.Time) (reach time.Time, err error) {
	c, err := Load(a.Context(), a.store.tree, 0)
	if err != nil {
		return reach, err
	}
	var disks []kv.Disk
	var first *Plan
	for _, site := range []string{"a", "b", "c"} {
		plan, err := c.Plan(site, at, EveryPart())
		if err != nil && strings.Contains(err.Error(), "on empty disks") {
			continue
		} else if err != nil {
			return reach, err
		}
		reader, disk := Reader{a.store.tree, []age.Identity{noKey{}}}, newBlankDisk()
		if err = reader.Restore(a.Context(), plan, disk); errors.Is(err, ErrUndone) && (!at.IsZero() || plan.Reach.Before(a.now().since)) {
			plan.Undone, disk = Keep, newBlankDisk()
			err = reader.Restore(a.Context(), plan, disk)
		}
		must(a, err)
		disks, first = append(disks, disk), plan
	}
	a.compare(disks, first.Reach)
	return first.Reach, nil
}

// compare wants a history, from the one that went on at that time onwards, which explains the disks.
func (a *audit) compare(disks []kv.Disk, reach time.Time) {
	then := max(slices.IndexFunc(append(slices.Clone(a.pasts), past{since: reach.Add(time.Hour)}), func(p past) bool { return p.since.After(reach) })-1, 0)
	needed := filter(a.pasts[then].events, func(e event) bool { return e.at.Before(reach) })
	var faults []string
	for i := then; i < len(a.pasts); i++ {
		fault := a.explain(disks, i, needed)
		if fault == "" {
			return
		}
		faults = append(faults, fmt.Sprintf("as timeline %d, %s", i+1, fault))
	}
	a.Fatalf("the restore to %v is wrong: %s", reach, strings.Join(faults, "; "))
}

func (a *audit) explain(disks []kv.Disk, i int, needed []event) (fault string) {
	has := func(key []byte) bool {
		return slices.ContainsFunc(disks, func(d kv.Disk) bool { row, _ := d.Get(key); return row != nil })
	}
	erasedIn := func(events []event, doc string) bool {
		return slices.ContainsFunc(events, func(e event) bool { return e.erases == doc })
	}
	for _, p := range docParts {
		copies := filter(disks, func(d kv.Disk) bool {
			row, _ := d.Get(append(slices.Clone(shardSpans[p].From), 'e'))
			return row != nil
		})
		if len(copies) < 2 {
			return fmt.Sprint("there are too few copies of ", p)
		}
		for _, d := range copies {
			for row := range strings.FieldsSeq(contentOf(a, d, p)) {
				if id, _, _ := strings.Cut(row, "="); !slices.ContainsFunc(a.pasts[i].events, func(e event) bool { return e.id == id }) {
					return id + " is from another history"
				}
			}
		}
	}
	for _, e := range a.pasts[i].givenUp {
		if has(table(e.part).Named(e.id)) {
			return e.id + " was given up by an override"
		}
	}
	for _, e := range needed {
		isErased := slices.ContainsFunc(a.pasts[i:], func(p past) bool { return erasedIn(p.events, e.id) })
		switch {
		case !has(table(e.part).Named(e.id)):
			return e.id + " is missing"
		case e.erases != "" && has(wordsOf(e.erases)) && erasedIn(a.now().events, e.erases) && i == len(a.pasts)-1:
			return e.erases + " is not erased"
		case e.erases == "" && e.part != Own && !isErased && !has(wordsOf(e.id)):
			return e.id + " is erased"
		}
	}
	return ""
}
