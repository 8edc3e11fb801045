package pool

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	ms       = time.Millisecond
	step     = 5 * ms
	patience = 3 * time.Second
)

// The standard links, one way.
var delays = [mesh.Sites][mesh.Sites]time.Duration{{0, 40 * ms, 120 * ms}, {40 * ms, 0, 80 * ms}, {120 * ms, 80 * ms, 0}}

// A world runs all 192 accounts in virtual time, on one node a site. Its
// replicas are models: they commit and apply as real ones do, but change view in an instant.
type world struct {
	t      testing.TB
	rand   *rand.Rand
	period time.Duration
	now    mesh.Instant
	events map[mesh.Instant][]func()

	sites        [mesh.Sites]*site
	replicas     [accounts]*replica
	cut          [mesh.Sites][mesh.Sites]bool
	slow         [mesh.Sites]time.Duration // Added to both ways of each of its links.
	loss         float64                   // Of every message. As many again are repeated.
	jitter       time.Duration             // Reorders them.
	twoClocksErr bool                      // Otherwise a change of the limit must reach every later date.
	views        uint64
	audit        audit
	asks         int
	moves        int // Gives and takes.
}

type site struct {
	board   *Board
	gate    *Gate
	skew    time.Duration
	today   Day
	dawning bool
	heard   [mesh.Sites]mesh.Instant
	changed map[Address]Report
}

func newWorld(t testing.TB, seed uint64, limit int64, period time.Duration) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), period: period, events: map[mesh.Instant][]func(){}}
	w.audit = newAudit(w, limit)
	for s := range mesh.Everyone.All() {
		w.sites[s] = &site{board: NewBoard(s, limit), gate: NewGate(s, period), changed: map[Address]Report{}}
	}
	for i := range w.replicas {
		at := addressAt(i)
		w.replicas[i] = &replica{w: w, at: at, account: NewAccount(at.Shard, at.Site, limit), paid: map[int]entry{}}
	}
	for shard := range mesh.Shard(mesh.Shards) {
		w.changeView(shard, mesh.Everyone)
	}
	w.run(500 * ms)
	return w
}

func (w *world) replica(shard mesh.Shard, site mesh.Site) *replica {
	return w.replicas[Address{shard, site}.index()]
}

func (w *world) wall(s mesh.Site) time.Time {
	return time.Unix(20_000*86400, 0).Add(time.Duration(w.now) + w.sites[s].skew)
}

func (w *world) today() Day { return w.sites[0].today }

// send delivers a message, through the third site if the direct link is cut.
func (w *world) send(from, to mesh.Site, deliver func()) {
	delay := delays[from][to]
	if w.cut[from][to] {
		third := 3 - from - to
		if w.cut[from][third] || w.cut[third][to] {
			return
		}
		delay = delays[from][third] + delays[third][to]
	}
	delay += w.slow[from] + w.slow[to]
	copies := 1
	if chance := w.rand.Float64(); chance < w.loss {
		copies = 0
	} else if chance < 2*w.loss {
		copies = 2
	}
	for range copies {
		at := w.now.Add(max(delay, step) + time.Duration(w.rand.IntN(int(w.jitter/step)+1))*step)
		w.events[at] = append(w.events[at], deliver)
	}
}

func (w *world) isolate(s mesh.Site) {
	for other := range mesh.Everyone.Without(s).All() {
		w.cut[s][other], w.cut[other][s] = true, true
	}
}

func (w *world) heal() { w.cut = [mesh.Sites][mesh.Sites]bool{} }

// hears is the sites that s has heard from within the given time, and s.
func (w *world) hears(s mesh.Site, within time.Duration) mesh.SiteSet {
	r := mesh.SiteSetOf(s)
	for other, at := range w.sites[s].heard {
		if w.now.Sub(at) < within {
			r = r.With(mesh.Site(other))
		}
	}
	return r
}

// slowFrom is the sites that s hears, over a round trip of 400 ms or more.
func (w *world) slowFrom(s mesh.Site) (slow mesh.SiteSet) {
	for other := range w.hears(s, 1200*ms).Without(s).All() {
		if delays[s][other]+w.slow[s]+w.slow[other] >= 200*ms {
			slow = slow.With(other)
		}
	}
	return slow
}

func (w *world) run(d time.Duration) { w.drive(d, func() {}) }

// drive calls load once a step.
func (w *world) drive(d time.Duration, load func()) {
	for end := w.now.Add(d); w.now < end; {
		w.now = w.now.Add(step)
		for s := range mesh.Everyone.All() {
			w.tickSite(s)
		}
		for _, deliver := range w.events[w.now] {
			deliver()
		}
		delete(w.events, w.now)
		load()
		for _, r := range w.replicas {
			r.tick()
		}
	}
}

func (w *world) every(d time.Duration) bool { return time.Duration(w.now)%d == 0 }

func (w *world) tickSite(s mesh.Site) {
	node := w.sites[s]
	node.gate.Opened(node.board.Day())
	node.today = node.gate.Today(w.now, w.wall(s))
	node.dawning = node.gate.Dawning(w.now, w.wall(s), node.today)
	if !w.every(50 * ms) {
		return
	}
	var reports []Report
	for shard := range mesh.Shard(mesh.Shards) {
		at := Address{shard, s}
		if r, changed := node.changed[at]; changed {
			reports = append(reports, recode(w.t, r, DecodeReport))
		} else if r := w.replica(shard, s).account.report; w.every(time.Second) && r.seq > 0 {
			reports = append(reports, r)
		}
	}
	clear(node.changed)
	wall := w.wall(s)
	for to := range mesh.Everyone.Without(s).All() {
		w.send(s, to, func() {
			peer := w.sites[to]
			peer.heard[s] = w.now
			peer.gate.Heard(w.now, w.now, s, wall)
			for _, r := range reports {
				peer.board.Merge(r)
			}
		})
	}
}

func recode[T interface{ Encode(*wire.Writer) }](t testing.TB, value T, decode func(*wire.Reader) T) T {
	var w wire.Writer
	value.Encode(&w)
	r := wire.NewReader(w)
	value = decode(r)
	if err := r.End(); err != nil {
		t.Fatalf("decoding %+v: %v", value, err)
	}
	return value
}

// changeView starts a view from the longest logs among the participants of the
// newest view. The others lose their tails, and get a snapshot.
func (w *world) changeView(shard mesh.Shard, members mesh.SiteSet) {
	var newest *replica
	for s := range members.All() {
		if r := w.replica(shard, s); newest == nil || r.view > newest.view {
			newest = r
		}
	}
	for s := range members.All() {
		if r := w.replica(shard, s); r.view == newest.view {
			newest.receiveLogs(r.logs)
		}
	}
	w.views++
	logs, view := newest.logs, newest.view
	snapshot, paid := bytesOf(newest.account), maps.Clone(newest.paid)
	for s := range members.All() {
		r := w.replica(shard, s)
		if r.view == view {
			r.receiveLogs(logs)
		} else {
			r.restore(logs, snapshot, maps.Clone(paid))
		}
		if w.rand.IntN(4) == 0 { // A view change that got no further.
			r.account.Begin(w.views, mesh.Everyone.Without(mesh.Site(w.rand.IntN(mesh.Sites))))
		}
		r.account.Begin(w.views, members)
		r.view, r.members, r.dirty = w.views, members, true
		r.logs[s] = slices.Clip(r.logs[s])
	}
	w.checkAlike(shard, members)
}

// checkAlike requires replicas that have applied the same entries to have the same book.
func (w *world) checkAlike(shard mesh.Shard, members mesh.SiteSet) {
	first := w.replica(shard, members.First()).account
	for s := range members.All() {
		if other := w.replica(shard, s).account; !slices.Equal(bytesOf(first), bytesOf(other)) {
			w.fatalf("shard %d: books differ:\n%+v\n%+v", shard, *first.applied, *other.applied)
		}
	}
}

func (w *world) fatalf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("at %v: %s", time.Duration(w.now), fmt.Sprintf(format, args...))
}
