package loop

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// cycleLength ends a cycle early, so that the first replicas' output does not wait for the last ones' steps.
	cycleLength = time.Millisecond / 2
	// leastForTimers is how long a cycle may always spend on replicas that have no input: a few steps.
	leastForTimers = 60 * time.Microsecond
)

// Cycle runs a loop's cycles one after another, each as Step and then End. It is for one goroutine.
type Cycle struct {
	// Length ends the steps early.
	Length time.Duration

	loop   *Loop
	held   []*Slot
	now    mesh.Instant
	unseen int // the places that this pass has yet to look at, or -1 before the first
}

func (l *Loop) NewCycle() *Cycle { return &Cycle{Length: cycleLength, loop: l} }

// Step visits each replica once at most. Clients wait for the replicas that have input, so those go first.
// The others then get half as long, so that new input soon has its step and timers are never starved.
func (c *Cycle) Step() {
	c.now = c.loop.env.Now()
	began := c.now
	c.pass(true, c.Length)
	c.pass(false, max(leastForTimers, c.now.Sub(began)/2))
}

func (c *Cycle) pass(woken bool, limit time.Duration) {
	c.unseen = -1
	for began := c.now; c.now.Sub(began) < limit; {
		s := c.holdNext(woken, began)
		if s == nil {
			return
		}
		before := c.now
		s.visit(before)
		c.now = c.loop.env.Now()
		s.slow = c.now.Sub(before) >= cycleLength
	}
}

// holdNext takes the next replica that is due, from where the last such pass of any cycle ended.
func (c *Cycle) holdNext(woken bool, now mesh.Instant) *Slot {
	l := c.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	next := &l.nextTimed
	if woken {
		next = &l.nextWoken
	}
	if c.unseen < 0 {
		c.unseen = len(l.places)
	}
	for c.unseen > 0 && len(l.places) > 0 {
		c.unseen--
		if *next >= len(l.places) {
			*next = 0
		}
		p := &l.places[*next]
		if p.held || p.woken != woken || p.dueAt > now && (!woken || l.rounds.length > 0) {
			*next++
			continue
		}
		if woken && p.slow && len(c.held) > 0 {
			return nil // Those that have stepped would wait for it. It is the first of the next cycle.
		}
		*next++
		s := p.slot
		s.taken, s.events, s.needed = s.events, s.taken[:0], s.needed || woken
		p.held, p.woken, p.dueAt = true, false, never
		c.held = append(c.held, s)
		return s
	}
	return nil
}

// End acts on the steps, and lets go of their replicas. It returns how soon a replica that no cycle holds is due if no input comes.
// That is negative for one that has been waiting.
func (c *Cycle) End() time.Duration {
	c.loop.commits.start(c.held)
	for _, s := range c.held {
		if s.ready != nil {
			s.protect(s.send)
		}
	}
	for _, s := range c.held {
		if s.ready != nil {
			s.protect(s.publish)
			s.ready = nil
		}
	}
	for _, s := range c.held {
		s.releaseIfDone()
	}
	return c.letGo()
}

func (c *Cycle) letGo() time.Duration {
	l := c.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range c.held {
		p, timerAt := &l.places[s.index], s.timerAt
		if timerAt > c.now {
			timerAt = l.rounds.next(timerAt)
		}
		p.held, p.slow, p.dueAt = false, s.slow, min(p.dueAt, timerAt)
		p.applied, s.applied = p.applied+s.applied, 0
		if s.released {
			l.remove(s)
		}
	}
	clear(c.held)
	c.held = c.held[:0]
	l.rounds.measure(l.places, c.now)
	first := c.now.Add(longestSleep)
	for i := range l.places {
		if p := &l.places[i]; !p.held {
			first = min(first, p.dueAt)
		}
	}
	return first.Sub(c.now)
}

func (l *Loop) remove(s *Slot) {
	l.places = slices.Delete(l.places, s.index, s.index+1)
	for i := s.index; i < len(l.places); i++ {
		l.places[i].slot.index = i
	}
	s.index, s.events = -1, nil
}
