package loop

import (
	"errors"
	"testing"
)

// begin takes a cycle's steps, and leaves it under way.
func (b *bench) begin(want string) *Cycle {
	b.t.Helper()
	c := b.loop.NewCycle()
	c.Step()
	b.want(want)
	return c
}

func TestACyclePassesOverTheReplicasThatAnotherHolds(t *testing.T) {
	b := newBench(t)
	p := b.add("a", "b")
	p[0].give(sendAndAnswer)
	long := b.begin("step a")
	p[0].give(sendAndAnswer)
	p[1].give(sendAndAnswer)
	if sleep := b.cycle("step b, send b, answer b"); sleep <= 0 {
		t.Errorf("it would spin for a replica that it cannot have: %v", sleep)
	}
	if sleep := long.End(); sleep > 0 {
		t.Errorf("it sleeps for %v, though input came meanwhile", sleep)
	}
	b.cycle("send a, answer a, step a, send a, answer a")
}

func TestOverlappingCyclesShareOneCommit(t *testing.T) {
	b := newBench(t)
	p := b.add("a", "b", "c")
	p[0].write(10)
	b.cycle("step a, commit a1")
	p[1].write(10)
	b.cycle("step b")
	p[0].write(10)
	long := b.begin("step a")
	b.commits[0](nil)
	p[2].write(10)
	b.cycle("step c, commit b1+c1") // They do not wait for the long cycle, though it holds the last to write.
	long.End()
	b.commits[1](nil)
	b.cycle("synced a1, step a, synced b1, step b, synced c1, step c, commit a2")
}

func TestNoWriteFollowsOneThatFailsDuringACycle(t *testing.T) {
	b := newBench(t)
	a := b.add("a")[0]
	a.write(10)
	b.cycle("step a, commit a1")
	a.write(10)
	long := b.begin("step a")
	b.commits[0](errors.New("the disk is full"))
	long.End()
	b.cycle("stopped a, released a")
}
