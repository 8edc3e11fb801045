package sim

import (
	"io"
	"time"

	"quillmesh.dev/quillmesh/internal/node/loop"
)

// overlap runs a process's cycles as a busy node's workers do, but with any timing, and a number of workers that changes at random.
// A cycle's steps are still taken at one instant. Time passes between those and their output, during which the cycle holds its replicas.
type overlap struct {
	running, allowed int
}

// RunWithOverlaps is Run with four shards, whose cycles overlap. It returns how many began beside another.
func RunWithOverlaps(seed uint64, trace io.Writer) (overlapped int, err error) {
	w := NewWorld(seed, drawOverlaps(seed), trace)
	_, err = w.runSeed(seed)
	return w.overlapped, err
}

// RunWithRounds is RunWithOverlaps with rounds that come and go, as on a busy node. It returns how many cycles began while there were rounds.
func RunWithRounds(seed uint64, trace io.Writer) (inRounds int, err error) {
	setup := drawOverlaps(seed)
	setup.Rounds = true
	w := NewWorld(seed, setup, trace)
	_, err = w.runSeed(seed)
	return w.inRounds, err
}

func drawOverlaps(seed uint64) Setup {
	setup := drawSetup(seed%2*payloadSeeds + seed)
	setup.Overlaps, setup.AllShards, setup.Docs = true, false, append(setup.Docs[:1:1], docIn[1:4]...)
	return setup
}

func (w *World) rounds() loop.Rounds {
	rounds := loop.StandardRounds
	if w.setup.Rounds {
		rounds.RatePerMillisecond = 2
	}
	return rounds
}

func (p *process) beginCycle() {
	o, w := &p.overlap, p.w
	if o.allowed == 0 || w.chance(0.01) {
		o.allowed = pick(w, 1, 2, 4)
	}
	if o.running >= o.allowed {
		return // The next to end finds what is due.
	}
	if o.running++; o.running > 1 {
		w.overlapped++
	}
	if p.loop.Round() > 0 {
		w.inRounds++
	}
	cycle := p.loop.NewCycle()
	p.inCycle = true
	cycle.Step()
	p.inCycle = false
	took := w.upTo(time.Millisecond)
	if w.chance(0.01) {
		took = w.upTo(30 * time.Millisecond)
	}
	p.after(took, func() {
		o.running--
		p.endCycle(cycle.End)
	})
}

// beginSlowCycle is for a process that is short of CPU. Each step takes time, and whatever comes meanwhile waits for the next cycle.
func (p *process) beginSlowCycle() {
	if p.overlap.running > 0 {
		return
	}
	p.overlap.running++
	cycle, before := p.loop.NewCycle(), p.steps
	p.inCycle = true
	cycle.Step()
	p.inCycle = false
	p.after(time.Duration(p.steps-before)*(p.stepCost/2+p.w.upTo(p.stepCost)), func() {
		p.overlap.running--
		p.endCycle(cycle.End)
	})
}
