package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/replica"
)

// site is one machine.
type site struct {
	id       mesh.Site
	process  *process                     // nil while it is down
	zombie   *process                     // a process that was replaced, and lives on with a disk of its own
	learner  *process                     // copies the shards, to take over from process
	estates  [mesh.Shards]*replica.Estate // of the last process to hand over
	disk     *disk
	backups  []*disk
	bad      bool // its disk is old or empty, and has not been made whole
	skew     time.Duration
	syncTime time.Duration
}

// process does for its replicas what a real node does.
type process struct {
	w       *World
	site    *site
	disk    *disk
	started time.Duration
	hosted  []*hosted
	board   *pool.Board
	gate    *pool.Gate

	dead      bool
	paused    bool
	stalled   bool // its disk syncs nothing
	backlog   []func()
	blind     mesh.Roster // sites that this process alone cannot reach
	dangerous bool        // as a zombie, it has been pledged or unseated, and so may yet take the seat back
	deceives  mesh.Roster // as a zombie, the sites that still talk to it
}

// hosted is one replica in a process.
type hosted struct {
	*replica.Replica
	shard     mesh.Shard
	status    replica.Status
	freshAt   time.Duration
	wakeAt    time.Duration
	diskAt    time.Duration // when the writes so far will be synced
	writes    []replica.Write
	shown     map[string]mesh.Vector // the newest version of each document that it has shown
	unchecked int                    // steps taken while a write was under way
	watchers  map[string]*watcher
}

const probeEvery = 100 * time.Millisecond

var wallStart = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

func (w *World) start(id mesh.Site) {
	s := w.sites[id]
	w.launch(&s.process, s, s.disk)
}

// launch starts a process in one of a site's roles.
func (w *World) launch(role **process, s *site, disk *disk) {
	p := &process{
		w: w, site: s, disk: disk, started: w.now,
		board: pool.NewBoard(s.id, w.setup.Limit), gate: pool.NewGate(s.id, w.setup.Period),
	}
	*role, w.processes = p, append(w.processes, p)
	for _, shard := range w.shards {
		p.open(shard)
	}
	if w.setup.Dry {
		p.spendOtherShards()
	}
	p.beat()
}

func (p *process) open(shard mesh.Shard) {
	r, err := replica.Open(replica.Config{
		Site: p.site.id, Shard: shard, Disk: p.disk, Board: p.board, Limit: p.w.setup.Limit,
		Rand: rand.NewPCG(p.w.rand.Uint64(), 0), Tuning: p.w.setup.Tuning, Learner: p.site.learner == p,
	})
	if err != nil {
		p.w.failf("%s cannot open shard %d: %v", siteName(p.site.id), shard, err)
		return
	}
	r.MayFound(!p.w.founded)
	h := &hosted{Replica: r, shard: shard, shown: map[string]mesh.Vector{}, watchers: map[string]*watcher{}}
	p.hosted = append(p.hosted, h)
	p.step(h)
}

func (p *process) host(shard mesh.Shard) *hosted {
	if i := slices.IndexFunc(p.hosted, func(h *hosted) bool { return h.shard == shard }); i >= 0 {
		return p.hosted[i]
	}
	return nil
}

func (p *process) now() mesh.Instant { return mesh.Instant(p.w.now - p.started) }
func (p *process) wall() time.Time   { return wallStart.Add(p.w.now + p.site.skew) }

func (p *process) clock() replica.Clock {
	now, wall := p.now(), p.wall()
	p.gate.Opened(p.board.Day())
	today := p.gate.Today(now, wall)
	p.w.opened(today)
	agreed, lag := p.gate.Wall(now, wall)
	return replica.Clock{Now: now, Wall: agreed, WallLag: lag, Today: today, Dawning: p.gate.Dawning(now, wall, today)}
}

// name is its site's, with "old" before it for a zombie and "new" for a learner.
func (p *process) name() string {
	switch p {
	case p.site.zombie:
		return "old" + siteName(p.site.id)
	case p.site.learner:
		return "new" + siteName(p.site.id)
	}
	return siteName(p.site.id)
}

// handle runs do in the process: now, when it is resumed, or never.
func (p *process) handle(do func()) {
	if p.paused {
		p.backlog = append(p.backlog, do)
	} else if !p.dead {
		do()
	}
}

func (p *process) after(d time.Duration, do func()) { p.w.after(d, func() { p.handle(do) }) }

func (p *process) resume() {
	p.paused = false
	for _, do := range p.backlog {
		p.after(p.w.upTo(time.Millisecond), do)
	}
	p.backlog = nil
}

// kill lets some of the writes under way reach the disk.
func (p *process) kill() {
	if p.dead {
		return
	}
	p.dead, p.paused, p.backlog = true, false, nil
	for _, h := range p.hosted {
		for _, write := range h.writes[:p.w.rand.IntN(len(h.writes)+1)] {
			if !p.stalled {
				_ = p.disk.Commit(write.Batch)
			}
		}
	}
	for _, role := range []**process{&p.site.process, &p.site.zombie, &p.site.learner} {
		if *role == p {
			*role = nil
		}
	}
}

func (p *process) step(h *hosted) {
	w := p.w
	if p.dead {
		return
	}
	ready := h.Ready(p.clock())
	if ready.Err != nil {
		p.stopped(ready.Err)
		return
	}
	w.observe(p, h, &ready.Status)
	h.freshAt = p.started + time.Duration(ready.FreshAt)
	was := h.status
	if h.status = ready.Status; p.dead {
		return
	}
	if p.write(h, ready.Write); p.stalled || h.worthChecking(&was) {
		p.checkDisk(h)
	}
	for _, m := range ready.Messages {
		p.send(h, m)
	}
	for _, job := range ready.Jobs {
		p.background(h, job)
	}
	p.watch(h, ready)
	for _, answer := range ready.Answers {
		w.answered(p, h, answer, h.freshAt)
	}
	for _, ask := range ready.Asks {
		p.ask(ask)
	}
	if ready.Probe {
		p.probe()
	}
	if at := w.now + ready.Wake; h.wakeAt <= w.now || at < h.wakeAt {
		h.wakeAt = at
		p.after(ready.Wake, func() {
			if h.wakeAt == at {
				p.step(h)
			}
		})
	}
}

func (p *process) stopped(err error) {
	p.w.tracef("%s stops: %v", p.name(), err)
	p.w.onStop(p, err)
	p.kill()
}

func (p *process) write(h *hosted, write replica.Write) {
	if len(write.Batch) == 0 {
		return
	}
	h.writes = append(h.writes, write)
	h.diskAt = max(h.diskAt+1, p.w.now+p.w.upTo(p.site.syncTime))
	p.after(h.diskAt-p.w.now, func() { p.sync(h) })
}

func (p *process) sync(h *hosted) {
	if p.stalled {
		p.after(time.Millisecond, func() { p.sync(h) })
		return
	}
	oldest := h.writes[0]
	h.writes = h.writes[1:]
	_ = p.disk.Commit(oldest.Batch)
	h.Synced(oldest.N)
	p.step(h)
}

func (p *process) background(h *hosted, job replica.Job) {
	p.after(p.w.spread(100*time.Millisecond+p.site.syncTime), func() {
		result := job()
		p.after(p.w.spread(100*time.Millisecond), func() {
			h.Finish(result)
			p.step(h)
		})
	})
}

// sound reports whether every replica has met the others and backfilled.
func (p *process) sound() bool {
	return p != nil && !slices.ContainsFunc(p.hosted, func(h *hosted) bool { return !h.status.Sound })
}
