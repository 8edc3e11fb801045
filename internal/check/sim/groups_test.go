package sim

import (
	"flag"
	"fmt"
	"io"
	"reflect"
	"sync"
	"testing"
	"time"
)

var groupSeeds = flag.Uint64("groups", defaultSeeds/25, "how many seeds of node groups to run")

func TestNodeGroupsUnderFaults(t *testing.T) {
	t.Parallel()
	var (
		mu    sync.Mutex
		total GroupCoverage
	)
	sums := reflect.ValueOf(&total).Elem()
	count := eachSeed(t, *groupSeeds, func(seed uint64, trace io.Writer) error {
		coverage, err := RunGroups(seed, trace)
		mu.Lock()
		defer mu.Unlock()
		for i := range sums.NumField() {
			sums.Field(i).SetInt(sums.Field(i).Int() + reflect.ValueOf(coverage).Field(i).Int())
		}
		return err
	})
	t.Logf("%+v", total)
	for i := range sums.NumField() {
		if count >= 8 && sums.Field(i).IsZero() {
			t.Errorf("no seed reached %s", sums.Type().Field(i).Name)
		}
	}
}

// A is retired, and has lost its disks. A shard of C's fails over to a blank replica on B's word, and B restarts a moment later.
// B and the displaced node both have the data, so no operator may be needed once every node is back.
func TestAFailoverBesideARetiredSiteOutlastsThePartnersRestart(t *testing.T) {
	for _, moment := range []time.Duration{0, 400, 480} {
		t.Run(fmt.Sprint(moment*time.Millisecond), func(t *testing.T) {
			t.Parallel()
			g := newGroups(7000140, nil)
			if err := g.play(0, g.settle, func() { g.failOverAndRestart(moment * time.Millisecond) }, g.settle, g.auditGroups); err != nil {
				t.Error(err)
			}
		})
	}
}

func (g *groups) failOverAndRestart(moment time.Duration) {
	end := func(machines ...*machine) {
		for _, m := range machines {
			g.stop(m)
		}
	}
	g.loseDisks(g.at(0)...)
	g.run(g.setup.Tuning.RetireAfter + 2*time.Second)
	displaced, neighbour := g.at(2)[0], g.at(2)[1].node
	hosted := neighbour.directory.Layout().Mine
	end(displaced)
	for limit := g.now + 10*time.Second; neighbour.directory.Layout().Mine == hosted; g.run(10 * time.Millisecond) {
		if g.now > limit {
			g.failf("stuck: no shard fails over")
			return
		}
	}
	g.run(moment)
	end(g.at(1)...)
	g.startTheStopped()
}

func TestRestoresAndOverridesOfNodeGroupsOverspendNoDay(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*groupSeeds+3)/4, RunGroupRestore)
}
