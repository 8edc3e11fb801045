// Package feed fans one document's changes out to any number of watchers.
//
// A feed pulls from its source at a pace that suits its audience, and keeps what it
// pulled, already encoded, in a short backlog. Watchers read the backlog at their own
// pace. One that falls off its end is sent a single difference, and holds up nobody.
package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Mark is a version of the document, both as the replica and as clients know it.
type Mark struct {
	Vector  mesh.Vector
	Version string
}

// Update is what a source has to say.
type Update struct {
	// Events lead from the mark that was asked for to Head. With Gap set there are none:
	// the source cannot go on from that mark, and starts again at Head.
	Events []byte
	Gap    bool
	Head   Mark
	// AsOf is a moment before which every edit acknowledged anywhere is in Head.
	AsOf time.Time
	// Beat says that now is a good moment for a status, because AsOf is new.
	Beat bool
}

// Source is where a document's changes come from: its replica, or the feed beside its replica.
type Source interface {
	// Pull waits for what follows from, or for the next beat. The zero Mark gets a gap.
	Pull(ctx context.Context, from Mark) (Update, error)
	// Newest is the present version. It includes after, unless that is empty.
	Newest(ctx context.Context, after string) (Mark, error)
	// Bridge returns an event that leads from since to the mark: a change if it can, else a reset.
	Bridge(ctx context.Context, since string, to Mark) ([]byte, error)
	Close()
}

const (
	// BeatEvery is how often a source beats. A feed whose source does not, beats by itself after beatBy.
	BeatEvery = 500 * time.Millisecond
	beatBy    = 700 * time.Millisecond

	keepFor   = 5 * time.Second
	keepBytes = 32 << 20
	maxSlab   = 1 << 20
	// linger keeps a feed for a watcher that reconnects, and between another node's pulls.
	linger     = 2 * time.Second
	retryAfter = 50 * time.Millisecond
)

// batch is one step of the backlog.
type batch struct {
	from   Mark
	events []byte
	made   time.Time
}

// Feed is one document's changes at one node.
type Feed struct {
	source  Source
	crowded chan struct{} // closed with the first cohort
	round   round         // of the watchers in none

	mu       sync.RWMutex
	backlog  []batch
	slab     []byte // whose free end takes the next batch
	bytes    int
	head     Mark
	asOf     time.Time
	beats    uint64
	changed  chan struct{} // closed and replaced with every update
	front    int           // watchers in no cohort
	cohorts  []*cohort
	bridges  map[string]*shared // being made, by where they lead from
	audience int
	lastSeen time.Time // when the audience last shrank
}

// pace is the pause between batches, each of which costs a write for each watcher: 10 ms for 50 or more.
func pace(audience int) time.Duration {
	return 2*time.Millisecond + time.Duration(min(audience, 50))*160*time.Microsecond
}

// pump fills the backlog until ctx ends, or a beat finds that the feed is not wanted.
func (f *Feed) pump(ctx context.Context, wanted func() bool) {
	defer f.source.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go f.cry(ctx)
	for ctx.Err() == nil && wanted() {
		beat, cancel := context.WithTimeout(ctx, beatBy)
		f.pumpUntilBeat(beat)
		cancel()
	}
}

func (f *Feed) pumpUntilBeat(ctx context.Context) {
	for ctx.Err() == nil {
		asked := time.Now()
		update, err := f.source.Pull(ctx, f.head)
		if err != nil {
			time.Sleep(retryAfter)
			continue
		}
		next := asked.Add(pace(f.publish(update)))
		if f.round.make(); len(update.Events) > 0 {
			time.Sleep(time.Until(next))
		}
		if update.Beat {
			return
		}
	}
	f.publish(Update{Head: f.head, AsOf: f.asOf, Beat: true})
	f.round.make()
}

func (f *Feed) publish(u Update) (audience int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if u.Gap {
		f.backlog, f.bytes = nil, 0
	}
	for len(f.backlog) > 0 && (f.bytes > keepBytes || now.Sub(f.backlog[0].made) > keepFor) {
		f.bytes -= len(f.backlog[0].events)
		f.backlog[0] = batch{}
		f.backlog = f.backlog[1:]
	}
	if len(u.Events) > 0 {
		f.backlog = append(f.backlog, batch{f.head, f.lay(u.Events), now})
		f.bytes += len(u.Events)
	} else if len(f.backlog) == 0 {
		f.slab = nil
	}
	f.head, f.asOf = u.Head, u.AsOf
	if u.Beat {
		f.beats++
	}
	close(f.changed)
	f.changed = make(chan struct{})
	return f.audience
}

// lay puts a batch right behind the last, so that a watcher can write a run of them at once.
func (f *Feed) lay(events []byte) []byte {
	if len(events) > maxSlab/4 {
		return events
	}
	if len(events) > cap(f.slab)-len(f.slab) {
		f.slab = make([]byte, 0, min(len(events)+f.bytes, maxSlab))
	}
	f.slab = append(f.slab, events...)
	return f.slab[len(f.slab)-len(events):]
}

// extend adds events to a list of chunks, as part of the last if they lie right behind it.
func extend(chunks [][]byte, events []byte) [][]byte {
	if n := len(chunks); n > 0 {
		if last := chunks[n-1]; cap(last) > len(last) && &last[:len(last)+1][len(last)] == &events[0] {
			chunks[n-1] = last[:len(last)+len(events)]
			return chunks
		}
	}
	return append(chunks, events)
}

// glance is a feed at one moment, from one reader's place.
type glance struct {
	events  [][]byte
	gap     bool // the reader's place is not in the backlog
	head    Mark
	asOf    time.Time
	beats   uint64
	changed <-chan struct{}
}

// look appends to events whatever leads from a mark to the head. The reader's cohort may be nil.
func (f *Feed) look(from Mark, c *cohort, events [][]byte) glance {
	f.mu.RLock()
	defer f.mu.RUnlock()
	g := glance{events: events, head: f.head, asOf: f.asOf, beats: f.beats, changed: f.changed}
	if c != nil {
		g.changed = c.woken
	}
	if from == f.head {
		return g
	}
	for i, b := range slices.Backward(f.backlog) {
		if b.from == from {
			for _, b := range f.backlog[i:] {
				g.events = extend(g.events, b.events)
			}
			return g
		}
	}
	g.gap = true
	return g
}

// recall finds a version in the backlog.
func (f *Feed) recall(version string) (Mark, bool) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, b := range slices.Backward(f.backlog) {
		if b.from.Version == version {
			return b.from, true
		}
	}
	return Mark{}, false
}

// reach waits for the head to include a version, and returns the head.
func (f *Feed) reach(ctx context.Context, v mesh.Vector) (Mark, error) {
	for {
		f.mu.RLock()
		head, changed := f.head, f.changed
		f.mu.RUnlock()
		if head.Version != "" && head.Vector.Includes(v) {
			return head, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return Mark{}, ctx.Err()
		}
	}
}

// pull serves another node's feed.
func (f *Feed) pull(ctx context.Context, from Mark) (Update, error) {
	g := f.look(from, nil, nil)
	beats := g.beats
	for !g.gap && len(g.events) == 0 && g.beats == beats {
		select {
		case <-g.changed:
			g = f.look(from, nil, nil)
		case <-ctx.Done():
			return Update{}, ctx.Err()
		}
	}
	return Update{Events: slices.Concat(g.events...), Gap: g.gap, Head: g.head, AsOf: g.asOf, Beat: g.beats != beats}, nil
}

func (f *Feed) count(change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.audience += change
	f.lastSeen = time.Now()
}

func (f *Feed) deserted() bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.audience == 0 && time.Since(f.lastSeen) > linger
}
