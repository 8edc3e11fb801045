package feed

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A busy node has thousands of feeds with a watcher or two each. Waking a goroutine for each event, and again for its pause, costs
// as much as the write, and a burst of them keeps edits from the cores. So such feeds' own goroutines wait, and one goes round many.

const (
	// RoundEvery is the time between rounds. It is longer than any feed's pace.
	RoundEvery = 10 * time.Millisecond
	// These keep a round to a few milliseconds, however many feeds have news.
	feedsInRound    = 256
	audienceInRound = 4

	roundsInBeat = int64(BeatEvery / RoundEvery)
)

// A PromptSource can sometimes be read without waiting. Only one goroutine uses it at a time.
type PromptSource interface {
	Source
	// Notify reports whether Take would be cheaper than Pull just now.
	// If so the source calls news, which does not block, whenever there may be something to take. Nil ends that.
	Notify(news func()) bool
	// Take is Pull without the wait, and never beats. It takes nothing, and is false, if that would take long or is no longer cheaper.
	Take(from Position) (Update, bool)
}

// rounds finds each feed its round.
type rounds struct {
	life  context.Context
	began time.Time // All rounds go at the same moments, so that they share the waking of threads, here and at the clients.

	mu      sync.Mutex
	running []*round
}

// round is one goroutine, and the feeds that it serves.
type round struct {
	size int // The lock of the rounds guards it.

	mu      sync.Mutex
	joining []*stop
	news    []*stop

	// These belong to its goroutine.
	beating [roundsInBeat][]*stop // by when they beat, so that few do in any one round
	joined  int64
}

// stop is a feed's place in a round.
type stop struct {
	feed    *Feed
	source  PromptSource
	left    chan struct{}
	hasNews bool // The round's lock guards it.
	hasLeft bool
}

// serve has a round do the feed's work for as long as that suits, which may be no time at all.
func (rs *rounds) serve(f *Feed) {
	source, isPrompt := f.source.(PromptSource)
	if !isPrompt || !f.suitsRound() {
		return
	}
	s := &stop{feed: f, source: source, left: make(chan struct{})}
	if !rs.join(s) {
		return
	}
	<-s.left
	source.Notify(nil)
}

func (f *Feed) suitsRound() bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.audience <= audienceInRound && !f.isDeserted()
}

func (rs *rounds) join(s *stop) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	var r *round
	i := slices.IndexFunc(rs.running, func(r *round) bool { return r.size < feedsInRound })
	if i >= 0 {
		r = rs.running[i]
	} else {
		r = new(round)
	}
	if !s.source.Notify(func() { r.notify(s) }) {
		return false
	}
	if i < 0 {
		rs.running = append(rs.running, r)
		go rs.run(r)
	}
	r.size++
	r.mu.Lock()
	r.joining = append(r.joining, s)
	r.mu.Unlock()
	r.notify(s) // Some may have come before.
	return true
}

func (r *round) notify(s *stop) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !s.hasNews {
		s.hasNews, r.news = true, append(r.news, s)
	}
}

// run goes round until no feed is left.
func (rs *rounds) run(r *round) {
	var news []*stop
	number := func() int64 { return int64(time.Since(rs.began) / RoundEvery) }
	for last := number(); ; {
		time.Sleep(RoundEvery - time.Since(rs.began)%RoundEvery)
		left, now := 0, number()
		visit := func(s *stop, beat bool) {
			if !s.hasLeft && (rs.life.Err() != nil || !s.visit(beat)) {
				s.hasLeft, left = true, left+1
				close(s.left)
			}
		}
		news = r.takeNews(news)
		for _, s := range news {
			visit(s, false)
		}
		for last = max(last, now-roundsInBeat); last < now; last++ { // A late round has the beats of those that it missed.
			beating := &r.beating[last%roundsInBeat]
			*beating = slices.DeleteFunc(*beating, func(s *stop) bool {
				visit(s, true)
				return s.hasLeft
			})
		}
		if left > 0 && rs.shrink(r, left) {
			return
		}
	}
}

// takeNews swaps the feeds that have news for an empty list, and gives the newcomers their beats.
func (r *round) takeNews(spare []*stop) []*stop {
	clear(spare)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.joining {
		r.joined++
		r.beating[r.joined%roundsInBeat] = append(r.beating[r.joined%roundsInBeat], s)
	}
	news := r.news
	r.joining, r.news = nil, spare[:0]
	for _, s := range news {
		s.hasNews = false
	}
	return news
}

// shrink reports whether the round has ended.
func (rs *rounds) shrink(r *round, by int) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r.size -= by; r.size == 0 {
		rs.running = slices.DeleteFunc(rs.running, func(other *round) bool { return other == r })
	}
	return r.size == 0
}

// visit does once what the feed's own goroutine would, and reports whether the feed stays in the round.
func (s *stop) visit(beat bool) (stays bool) {
	f := s.feed
	if !f.suitsRound() {
		return false
	}
	u, ok := s.source.Take(f.head)
	if ok && (beat || len(u.Events) > 0) {
		u.Beat = beat
		f.publish(u)
		f.whole.parking.writeAll()
	}
	return ok
}
