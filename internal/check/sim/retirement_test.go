package sim

import (
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

var doubleFaults = flag.Uint64("double-faults", 0, "compare delays before retirement over this many double faults")

var retirementDelays = [...]time.Duration{15 * time.Second, time.Minute, 5 * time.Minute}

type outageKind int

const (
	partition  outageKind = iota // the process lives through it
	powerLoss                    // the process restarts at its end
	quickCrash                   // a supervisor restarts the process within seconds
	outageKinds
)

var outageNames = [outageKinds]string{"partition", "power loss", "crash"}

type siteOutage struct {
	kind         outageKind
	site         mesh.Site
	begins, ends time.Duration
}

// drawOutage gives partitions and power losses a log-normal length: half are under two minutes, and one in seven is over ten.
func drawOutage(w *World, kind outageKind, site mesh.Site, begins time.Duration) siteOutage {
	length := min(time.Duration(math.Exp(1.5*w.rand.NormFloat64())*float64(2*time.Minute)), 30*time.Minute)
	if kind == quickCrash {
		length = time.Second + w.upTo(9*time.Second)
	}
	return siteOutage{kind, site, begins, begins + length}
}

// drawDoubleFault begins a second outage at any moment of a first, at another site. The kinds come in turn.
func drawDoubleFault(seed uint64) (first, second siteOutage) {
	w := &World{rand: rand.New(rand.NewPCG(seed, 2))}
	first = drawOutage(w, outageKind(seed%2), w.anySite(), 0)
	other := (first.site + 1 + mesh.Site(w.rand.IntN(2))) % mesh.Sites
	return first, drawOutage(w, outageKind(seed/2%3), other, w.upTo(first.ends))
}

func (w *World) schedule(o siteOutage) {
	w.after(o.begins, func() {
		if o.kind == partition {
			w.cutBoth(mesh.SiteSetOf(o.site), mesh.Everyone.Without(o.site), o.ends-o.begins)
			return
		}
		w.stop(o.site)
		w.after(o.ends-o.begins, func() { w.revive(o.site) })
	})
}

// stallDuring sends an edit each second to the site that never fails, and counts those that are refused.
func stallDuring(seed uint64, retireAfter time.Duration, first, second siteOutage) (seconds float64, err error) {
	tuning := replica.Standard
	tuning.RetireAfter = retireAfter
	w := NewWorld(seed, Setup{Docs: docIn[:1], Limit: mesh.Shards, Period: 24 * time.Hour, Tuning: tuning}, nil)
	w.found()
	doc, survivor := docIn[0], w.sites[mesh.Everyone.Without(first.site).Without(second.site).First()].process
	base := w.docs[doc].texts[w.call(survivor, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version]
	end := w.now + max(first.ends, second.ends) + 10*time.Second
	w.schedule(first)
	w.schedule(second)
	w.run(second.begins)
	for w.now < end && w.failure == nil {
		e := w.composeOn(base, doc, w.newID(), 0).pending()
		e.then = func(a replica.Answer) {
			if a.Err != nil {
				seconds++
			}
		}
		w.submit(survivor, doc, e)
		w.run(time.Second)
	}
	w.expectProgress(mesh.Everyone)
	return seconds, w.failure
}

// stalls sums the seconds without writes, for each delay.
type stalls struct {
	weight  float64
	seconds [len(retirementDelays)]float64
}

func (s *stalls) add(weight float64, seconds [len(retirementDelays)]float64) {
	s.weight += weight
	for i := range seconds {
		s.seconds[i] += weight * seconds[i]
	}
}

func (s *stalls) means() (row string) {
	for _, sum := range s.seconds {
		row += fmt.Sprintf(" %.0f |", sum/s.weight)
	}
	return row
}

// TestRetirementDelays prints the tables of journal/decisions/recovery-without-an-operator.md, and checks that the standard delay stalls least.
// If the first outage brings on the second, each double fault counts once. If they are independent,
// a long first outage is more likely to meet a second, so each counts by that length.
func TestRetirementDelays(t *testing.T) {
	if *doubleFaults == 0 {
		t.Skip("pass -double-faults 600")
	}
	var (
		mu                       sync.Mutex
		related, independent     [outageKinds][outageKinds]stalls
		allRelated, allUnrelated stalls
	)
	eachSeed(t, *doubleFaults, func(seed uint64, _ io.Writer) (err error) {
		first, second := drawDoubleFault(seed)
		var seconds [len(retirementDelays)]float64
		for i, delay := range retirementDelays {
			seconds[i], err = stallDuring(seed, delay, first, second)
			if err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		related[first.kind][second.kind].add(1, seconds)
		independent[first.kind][second.kind].add(first.ends.Seconds(), seconds)
		allRelated.add(1, seconds)
		allUnrelated.add(first.ends.Seconds(), seconds)
		return nil
	})
	fmt.Printf("Mean seconds without writes for the delays %v: related faults, then independent ones.\n", retirementDelays)
	for first := range quickCrash {
		for second := range outageKinds {
			fmt.Printf("| %s | %s |%s%s\n", outageNames[first], outageNames[second], related[first][second].means(), independent[first][second].means())
		}
	}
	fmt.Printf("| all | |%s%s\n", allRelated.means(), allUnrelated.means())
	for i, delay := range retirementDelays {
		for j, other := range retirementDelays {
			if delay == replica.Standard.RetireAfter && allUnrelated.seconds[j] < allUnrelated.seconds[i] {
				t.Errorf("%v stalls less than the standard delay", other)
			}
		}
	}
}
