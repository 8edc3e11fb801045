package admission

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

// The model is three sites on virtual time, which passes a millisecond at a time. Each site works through
// the edits of all three in order, so that what one admits delays the others, and it learns of that a round trip later.

const giveUpMS = 3300

// site is one node.
type site struct {
	*Gates
	model       *model
	capacity    float64 // edits a second
	roundTripMS int

	queue  []work
	earned float64
	merged map[string]uint64
	fifo   bool // it has no admission, as a control

	mu   sync.Mutex
	news []func() // from its gates, whose timer has a goroutine of its own
}

type work struct {
	*edit
	since int
}

// writer sends edits at random moments, and counts what comes of those sent since it was last reset.
type writer struct {
	Writer
	site      int
	doc       string
	documents int     // if set, it writes in so many
	rate      float64 // requests a second
	batch     int     // further edits in each
	sockets   int     // further connections that it uses
	retries   int     // at once, each at the next site
	bulk      bool    // it sends another edit for each answer

	tally
}

type tally struct{ sent, acknowledged, refused, longestMS int }

type edit struct {
	Ticket
	writer          *writer
	site            *site
	sentAt, retries int
}

type model struct {
	*rand.Rand
	now, countFrom int
	sites          [3]*site
	writers        []*writer
	due            map[int][]func()
	merging        string // if set, only this document's edits take any time, and not on the loop
}

func newModel(seed uint64, capacity float64) *model {
	m := &model{Rand: rand.New(rand.NewPCG(seed, 0)), due: map[int][]func(){}}
	for i, roundTrip := range []int{80, 80, 160} {
		m.sites[i] = &site{Gates: New(), model: m, capacity: capacity, roundTripMS: roundTrip, merged: map[string]uint64{}}
	}
	return m
}

// crowd adds writers at all sites, who together send requests at the rate of the one given.
func (m *model) crowd(n int, like writer) (crowd []*writer) {
	for i := range n {
		w := like
		w.site, w.rate = i%3, like.rate/float64(n)
		if w.Name != "" {
			w.Name = fmt.Sprint(w.Name, i)
		}
		w.Connection = m.Uint32()
		crowd = append(crowd, &w)
	}
	m.writers = append(m.writers, crowd...)
	return crowd
}

func sum(writers []*writer) (all tally) {
	for _, w := range writers {
		all = tally{all.sent + w.sent, all.acknowledged + w.acknowledged, all.refused + w.refused, max(all.longestMS, w.longestMS)}
	}
	return all
}

func (m *model) resetCounts() {
	m.countFrom = m.now
	for _, w := range m.writers {
		w.tally = tally{}
	}
}

func (m *model) run(d time.Duration) {
	for range d / time.Millisecond {
		for _, w := range m.writers {
			for left := w.rate/1000 - m.ExpFloat64(); left > 0; left -= m.ExpFloat64() {
				m.send(w, 1+w.batch)
			}
		}
		for _, f := range m.due[m.now] {
			f()
		}
		delete(m.due, m.now)
		for _, s := range m.sites {
			s.work()
			for _, f := range s.takeNews() {
				f()
			}
		}
		m.now++
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
}

// finish stops the writers, and waits for their last edits.
func (m *model) finish() {
	writers := m.writers
	m.writers = nil
	m.run(giveUpMS * time.Millisecond)
	m.writers = writers
}

func (m *model) after(ms int, f func()) { m.due[m.now+ms] = append(m.due[m.now+ms], f) }

func (m *model) send(w *writer, edits int) {
	who := w.Writer
	who.Connection += m.Uint32N(1 + uint32(w.sockets))
	for range edits {
		e := &edit{Ticket: Ticket{Doc: w.doc, Writer: who}, writer: w, sentAt: m.now}
		if w.documents > 0 {
			e.Doc = fmt.Sprint(m.IntN(w.documents))
		}
		w.sent++
		m.sites[w.site].offer(e)
	}
}

func (s *site) offer(e *edit) {
	e.site, e.Ticket = s, Ticket{Doc: e.Doc, Writer: e.Writer, Holder: e}
	if s.Shedding() && s.Sheds(&e.Ticket) != nil {
		s.refuse(e)
	} else if s.fifo || s.Enter(&e.Ticket) {
		s.commit(e)
	}
}

func (e *edit) Admitted() *problem.Error {
	e.site.addNews(func() { e.site.commit(e) })
	return nil
}

func (e *edit) Refused(*problem.Error) { e.site.addNews(func() { e.site.refuse(e) }) }

func (s *site) addNews(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.news = append(s.news, f)
}

func (s *site) takeNews() (news []func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	news, s.news = s.news, nil
	return news
}

func (s *site) commit(e *edit) {
	m := s.model
	m.after(s.roundTripMS, func() {
		for _, s := range m.sites {
			if m.merging == "" || m.merging == e.Doc {
				s.queue = append(s.queue, work{e, m.now})
			} else {
				s.answer(e)
			}
		}
	})
}

func (s *site) refuse(e *edit) {
	switch m := s.model; {
	case e.retries < e.writer.retries:
		e.retries++
		m.after(1, func() { m.sites[(e.writer.site+e.retries)%3].offer(e) })
	case e.sentAt >= m.countFrom:
		e.writer.refused++
	}
}

func (s *site) work() {
	if s.capacity == 0 {
		return
	}
	s.earned += s.capacity / 1000
	done := s.queue[:min(len(s.queue), int(s.earned))]
	s.queue, s.earned = s.queue[len(done):], s.earned-float64(int(s.earned))
	for _, w := range done {
		s.answer(w.edit)
	}
}

func (s *site) answer(e *edit) {
	s.merged[e.Doc]++
	s.Applied(1)
	s.Merged(e.Doc, s.merged[e.Doc])
	if e.site != s {
		return
	}
	s.Leave(&e.Ticket, true)
	if took := s.model.now - e.sentAt; took < giveUpMS && e.sentAt >= s.model.countFrom {
		e.writer.acknowledged++
		e.writer.longestMS = max(e.writer.longestMS, took-s.roundTripMS)
	}
	if e.writer.bulk {
		s.model.send(e.writer, 1)
	}
}
