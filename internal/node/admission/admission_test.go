package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/problem"
)

const capacity = 2000

var (
	named   = Writer{Author: "firm", Name: "heavy", Agent: true}
	unnamed = Writer{Author: "firm", Agent: true}
	typist  = writer{Writer: Writer{Author: "firm", Name: "light", Agent: true}, doc: "lease", rate: 30}
)

// overloads each offer three times the capacity, under the light writer's credential unless they say otherwise.
var overloads = map[string]struct {
	merging      string
	heavy, light writer
}{
	"one document":                {"lease", writer{Writer: named, doc: "lease"}, typist},
	"one document, with retries":  {"lease", writer{Writer: named, doc: "lease", retries: 2}, typist},
	"many documents":              {"", writer{Writer: named, documents: 15_000}, typist},
	"many documents, in batches":  {"", writer{Writer: named, documents: 15_000, batch: 49, retries: 2}, typist},
	"UUIDs in batches":            {"", writer{Writer: unnamed, documents: 15_000, batch: 99}, writer{Writer: unnamed, doc: "lease", rate: 6}},
	"UUIDs on many connections":   {"", writer{Writer: unnamed, doc: "deed", sockets: 50}, writer{Writer: unnamed, doc: "lease", rate: 30}},
	"UUIDs of agents, and people": {"lease", writer{Writer: unnamed, doc: "lease", sockets: 50}, writer{Writer: Writer{Author: "firm"}, doc: "lease", rate: 30}},
	"an author who hides":         {"", writer{Writer: Writer{Author: "mallory"}, documents: 15_000, sockets: 1000}, typist},
}

// Promise 15.
func TestOverloadCostsOnlyTheExcess(t *testing.T) {
	for name, o := range overloads {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(1, capacity)
				m.merging, o.heavy.rate = o.merging, 3*capacity/float64(1+o.heavy.batch)
				light := m.crowd(3, o.light)
				m.run(2 * time.Second)
				heavy := m.crowd(12, o.heavy)
				m.run(8 * time.Second)
				if got := sum(light); got.refused > got.sent/100 {
					t.Errorf("as it began, the light writers got %+v", got)
				}
				m.resetCounts()
				m.run(10 * time.Second)
				for _, w := range heavy {
					w.rate /= 6
				}
				taken := sum(m.writers).acknowledged
				t.Logf("%d%% of the capacity; heavy %+v, light %+v", taken*10/capacity, sum(heavy), sum(light))
				if taken < 9*capacity {
					t.Errorf("%d edits were acknowledged in 10 s, of the %d that can be", taken, 10*capacity)
				}
				if got := sum(light); got.refused > got.sent/100 || got.longestMS > 500 {
					t.Errorf("the light writers got %+v", got)
				}
				m.run(4 * time.Second)
				m.resetCounts()
				m.run(2 * time.Second)
				m.finish()
				if got := sum(m.writers); got.acknowledged != got.sent || got.longestMS > 20+3*o.heavy.batch {
					t.Errorf("four seconds after it, the writers got %+v", got)
				}
			})
		})
	}
}

func TestTheModelCollapsesWithoutAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(1, capacity)
		for _, s := range m.sites {
			s.fifo = true
		}
		m.crowd(12, writer{Writer: named, doc: "lease", rate: 3 * capacity})
		m.run(3 * time.Second)
		m.resetCounts()
		m.run(8 * time.Second)
		if got := sum(m.writers); got.acknowledged > 0 {
			t.Errorf("got %+v", got)
		}
	})
}

func TestNothingIsRefusedUnderTheCeiling(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(seed, capacity)
			m.merging = []string{"", "lease"}[seed%2]
			writers := m.crowd(12, writer{Writer: named, doc: "lease", rate: capacity * 0.7})
			for range 6 {
				m.run(3 * time.Second)
				switch s := m.sites[m.IntN(3)]; m.IntN(3) {
				case 0: // a stall
					s.capacity = 0
					m.run(time.Duration(200+m.IntN(700)) * time.Millisecond)
					s.capacity = capacity
				case 1: // a burst
					m.send(writers[m.IntN(len(writers))], capacity*3/4)
				case 2: // The nearest site fails, or returns.
					s.roundTripMS = 320 - s.roundTripMS
				}
			}
			m.run(2 * time.Second)
			m.finish()
			if got := sum(writers); got.acknowledged != got.sent {
				t.Errorf("seed %d: %+v", seed, got)
			}
		})
	}
}

// The first round trips of a burst are spent on finding out what the node can carry, so it must leave time for two more.
func TestABurstThatCanBeAnsweredInTimeIsTakenWhole(t *testing.T) {
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			speed := []float64{2000, 5000, 16_000, 30_000}[seed%4]
			m := newModel(seed, speed)
			s, bursting := m.sites[0], writer{Writer: named, documents: 48}
			if m.IntN(2) == 0 {
				m.merging, bursting = "lease", writer{Writer: named, doc: "lease"}
			}
			s.roundTripMS = 80 * (1 + m.IntN(3))
			m.crowd(m.IntN(2), typist)
			m.run(time.Duration(m.IntN(1500)) * time.Millisecond)
			m.send(m.crowd(1, bursting)[0], int(speed)*(giveUpMS-3*s.roundTripMS-150)/1000)
			m.run(3 * time.Second)
			m.finish()
			if got := sum(m.writers); got.acknowledged != got.sent {
				t.Errorf("seed %d: at %v a second and %d ms, the writers got %+v", seed, speed, s.roundTripMS, got)
			}
		})
	}
}

func TestASlowSiteThrottlesOnlyItsOwnWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(1, capacity)
		m.sites[2].capacity /= 4
		writers := m.crowd(3, writer{Writer: named, doc: "lease", rate: capacity * 0.9})
		m.run(10 * time.Second)
		m.finish()
		if got := sum(writers[:2]); got.acknowledged != got.sent || got.longestMS > 100 || writers[2].refused == 0 {
			t.Errorf("the others' writers got %+v, and its own %+v", got, writers[2].tally)
		}
	})
}

func TestASlowDocumentHoldsBackNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(1, 50)
		m.merging = "slow"
		slow := m.crowd(30, writer{Writer: named, doc: "slow", rate: 150})
		heavier := m.crowd(3, writer{Writer: typist.Writer, doc: "quick", rate: 600})
		m.run(10 * time.Second)
		m.resetCounts()
		m.run(10 * time.Second)
		m.finish()
		if got := sum(heavier); got.acknowledged != got.sent || got.longestMS > 1 || sum(slow).acknowledged < 450 {
			t.Errorf("its writers got %+v, and the other's %+v", sum(slow), got)
		}
	})
}

func TestAWaitThatEditsDoNotCauseCostsNone(t *testing.T) {
	for wait, rate := range map[time.Duration]float64{200 * time.Millisecond: 1.5 * capacity, time.Second: capacity / 4} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(1, 2*capacity)
			for _, s := range m.sites {
				s.roundTripMS += int(wait.Milliseconds())
			}
			writers := m.crowd(12, writer{Writer: named, documents: 40, rate: rate})
			m.run(15 * time.Second)
			m.finish()
			if got := sum(writers); got.acknowledged != got.sent {
				t.Errorf("with a wait of %v, the writers got %+v", wait, got)
			}
		})
	}
}

func TestABulkWriterWhoWaitsForItsAnswersGetsTheWholeCapacityAndNoRefusal(t *testing.T) {
	for _, merging := range []string{"", "lease"} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(1, capacity)
			m.merging, m.sites[0].roundTripMS = merging, 240 // The nearest site is down.
			bulk := m.crowd(1, writer{Writer: named, doc: "lease", bulk: true})[0]
			m.send(bulk, capacity*7/4)
			m.run(10 * time.Second)
			if bulk.refused > 0 || bulk.acknowledged < 9.5*capacity {
				t.Errorf("merging %q: it got %+v", merging, bulk.tally)
			}
			bulk.bulk = false
			m.finish()
		})
	}
}

// waiter is a ticket that notes when it is admitted from a queue.
type waiter struct {
	Ticket
	told bool
}

func (w *waiter) Admitted() *problem.Error { w.told = true; return nil }
func (*waiter) Refused(*problem.Error)     {}

func TestWhatWaitsForItsOwnDocumentHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New()
		enter := func(doc string) (w *waiter, atOnce bool) {
			w = &waiter{Ticket: Ticket{Doc: doc, Writer: named}}
			w.Holder = w
			return w, g.Enter(&w.Ticket)
		}
		loading := make([]*waiter, burst)
		for i := range loading {
			loading[i], _ = enter("cold")
		}
		queued, atOnce := enter("warm")
		if atOnce {
			t.Fatal("the window is not full")
		}
		for _, w := range loading {
			g.SetAside(&w.Ticket, service.Document)
		}
		later, atOnce := enter("warm")
		if !queued.told || !atOnce {
			t.Errorf("another document's queued edit went on: %v, and its new one: %v", queued.told, atOnce)
		}
		extra, atOnce := enter("cold")
		if atOnce {
			t.Error("nothing bounds the edits that wait for one document")
		}

		for _, w := range loading[1:] {
			g.SetAside(&w.Ticket, service.Loop)
		}
		last, atOnce := enter("warm")
		if atOnce {
			t.Error("the edits took no places once their text had come")
		}
		for _, w := range append(loading, queued, later, extra, last) {
			g.Leave(&w.Ticket, true)
		}
		time.Sleep(10 * time.Second)
		synctest.Wait()
		if g.loop.open != 0 || len(g.documents) != 0 {
			t.Errorf("%d places are still taken, and %d documents have gates", g.loop.open, len(g.documents))
		}
	})
}

// The edits wait for their document, but only because the whole node is far behind.
func TestEditsThatAreSetAsideDoNotOpenANarrowedWindow(t *testing.T) {
	w := newWindow(&ofLoop)
	for range len(w.quickest) {
		w.answered(&place{took: late}, true, time.Time{})
		w.resize(interval, false)
	}
	places, taken := make([]place, burst), 0
	for taken < burst && w.take(&places[taken], 1) {
		w.setAside(&places[taken], true, time.Time{})
		taken++
	}
	if taken != w.size || taken >= burst/10 {
		t.Errorf("a window of %d let in %d", w.size, taken)
	}
}

// stopped is the holder of an edit whose replica has gone.
type stopped struct{}

func (stopped) Admitted() *problem.Error { return ofLoop.busy }
func (stopped) Refused(*problem.Error)   {}

func TestGatesKeepNothingOnceTheirEditsHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, tickets := New(), make([]Ticket, 3*burst)
		for i := range tickets {
			tickets[i] = Ticket{Doc: string(rune('a' + i%3)), Holder: stopped{}}
			g.Enter(&tickets[i])
		}
		time.Sleep(time.Second + interval/2)
		synctest.Wait()
		for i := range tickets[:burst] {
			g.Leave(&tickets[i], true)
		}
		time.Sleep(10 * time.Second)
		synctest.Wait()
		if g.loop.open != 0 || len(g.loop.queue)+len(g.documents) != 0 || g.ticking {
			t.Errorf("left: %+v", g)
		}
	})
}

// Every queued edit keeps a goroutine and its memory. On one core, twenty thousand stopped all work.
func TestAFloodIsShedBeforeItsQueueStopsTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, stopsAt = 8000, 15_000
		m := newModel(1, capacity)
		crowd := m.crowd(300, writer{Writer: Writer{Name: "agent"}, documents: 300, rate: 9 * capacity / 50, batch: 49})
		for range 40 {
			m.run(100 * time.Millisecond)
			for _, s := range m.sites {
				s.Gates.mu.Lock()
				if s.capacity = capacity; len(s.loop.queue) > stopsAt {
					s.capacity = 0
				}
				s.Gates.mu.Unlock()
			}
		}
		if got := sum(crowd).acknowledged / 4; got < capacity*8/10 {
			t.Errorf("%d edits a second were acknowledged, of %d", got, capacity)
		}
		m.finish()
		time.Sleep(time.Minute)
	})
}

// A node that has just started, or has just been given a busy shard, has yet to learn its usual rate.
func TestAStallSoonAfterALoadBeginsIsNoFlood(t *testing.T) {
	const rate = 24_000
	for _, afterMS := range []time.Duration{0, 100, 400, 700} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(1, 3*rate)
			crowd := m.crowd(30, writer{Writer: named, documents: 300, rate: rate / 10, batch: 9})
			m.run(afterMS * time.Millisecond)
			for _, capacity := range []float64{0, 3 * rate} {
				for _, s := range m.sites {
					s.capacity = capacity
				}
				m.run(1600 * time.Millisecond)
			}
			m.finish()
			if got := sum(crowd); got.acknowledged != got.sent {
				t.Errorf("with a stall after %d ms: %+v", afterMS, got)
			}
			time.Sleep(time.Minute)
		})
	}
}
