package sim

import (
	"errors"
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
	process  *process // nil while it is down
	zombie   *process // a process that was replaced, and lives on with a disk of its own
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
	backlog   []func()
	blind     mesh.Roster // sites that this process alone cannot reach
	dangerous bool        // as a zombie, it has been pledged or unseated, and so may yet take the seat back
	deceives  mesh.Roster // as a zombie, the sites that still talk to it
}

// hosted is one replica in a process.
type hosted struct {
	*replica.Replica
	shard  mesh.Shard
	status replica.Status
	wakeAt time.Duration
	diskAt time.Duration // when the writes so far will be synced
	writes []replica.Write
	shown  map[string]mesh.Vector // the newest version of each document that it has shown
}

const probeEvery = 100 * time.Millisecond

var wallStart = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

func (w *World) start(id mesh.Site) *process {
	s := w.sites[id]
	p := &process{
		w: w, site: s, disk: s.disk, started: w.now,
		board: pool.NewBoard(id, w.setup.Limit), gate: pool.NewGate(id, w.setup.Period),
	}
	s.process, w.processes = p, append(w.processes, p)
	for _, doc := range w.setup.Docs {
		if shard := mesh.ShardOf(doc); p.host(shard) == nil {
			p.open(shard)
		}
	}
	p.beat()
	return p
}

func (p *process) open(shard mesh.Shard) {
	r, err := replica.Open(replica.Config{
		Site: p.site.id, Shard: shard, Disk: p.disk, Board: p.board, Limit: p.w.setup.Limit,
		Rand: rand.NewPCG(p.w.rand.Uint64(), 0), Tuning: p.w.setup.Tuning,
	})
	if err != nil {
		p.w.failf("%s cannot open shard %d: %v", siteName(p.site.id), shard, err)
		return
	}
	r.MayFound(true)
	h := &hosted{Replica: r, shard: shard, shown: map[string]mesh.Vector{}}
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
			_ = p.disk.Commit(write.Batch)
		}
	}
	if p.site.process == p {
		p.site.process = nil
	} else if p.site.zombie == p {
		p.site.zombie = nil
	}
}

func (p *process) step(h *hosted) {
	w := p.w
	if p.dead {
		return
	}
	p.gate.Opened(p.board.Day())
	today := p.gate.Today(p.now(), p.wall())
	w.days[today] = true
	ready := h.Ready(replica.Clock{Now: p.now(), Wall: p.wall(), Today: today})
	if ready.Err != nil {
		p.stopped(ready.Err)
		return
	}
	w.observe(p, h, &ready.Status)
	if h.status = ready.Status; p.dead {
		return
	}
	p.write(h, ready.Write)
	for _, m := range ready.Messages {
		p.send(h.shard, m)
	}
	for _, job := range ready.Jobs {
		p.background(h, job)
	}
	for _, answer := range ready.Answers {
		w.answered(p, h, answer, p.started+time.Duration(ready.FreshAt))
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

// stopped ends a fenced process. If it was its site's own, an operator starts another.
func (p *process) stopped(err error) {
	w, id, own := p.w, p.site.id, p.site.process == p
	if !errors.Is(err, replica.ErrFenced) {
		w.failf("%s stopped: %v", siteName(id), err)
	}
	w.tracef("%s is fenced (zombie: %v)", siteName(id), !own)
	if p.kill(); own {
		w.after(time.Second, func() { w.revive(id) })
	}
}

func (p *process) write(h *hosted, write replica.Write) {
	if len(write.Batch) == 0 {
		return
	}
	h.writes = append(h.writes, write)
	h.diskAt = max(h.diskAt+1, p.w.now+p.w.upTo(p.site.syncTime))
	p.after(h.diskAt-p.w.now, func() {
		oldest := h.writes[0]
		h.writes = h.writes[1:]
		_ = p.disk.Commit(oldest.Batch)
		h.Synced(oldest.N)
		p.step(h)
	})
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

func (p *process) send(shard mesh.Shard, m replica.Envelope) {
	p.w.transmit(p, m.To.Site, func(to *process) {
		h := to.host(shard)
		if err := h.Step(replica.Address{Site: p.site.id}, m.Data); err != nil {
			p.w.failf("%s cannot read a message: %v", siteName(to.site.id), err)
		}
		to.step(h)
	})
}

func (p *process) ask(ask pool.Ask) {
	deliver := func(to *process) {
		if h := to.host(ask.To.Shard); h != nil {
			h.Asked(ask)
			to.step(h)
		}
	}
	if ask.To.Site == p.site.id {
		p.after(0, func() { deliver(p) })
	} else {
		p.w.transmit(p, ask.To.Site, deliver)
	}
}

func (p *process) beat() {
	p.probe()
	p.after(probeEvery, p.beat)
}

// probe pings the other sites. A pong carries the statuses, the wall clock and the board.
func (p *process) probe() {
	sentAt := p.now()
	for site := range mesh.Everyone.Without(p.site.id).All() {
		p.w.transmit(p, site, func(peer *process) {
			wall, reports, statuses := peer.wall(), peer.board.Reports(), make([]replica.Status, len(peer.hosted))
			for i, h := range peer.hosted {
				statuses[i] = h.status
			}
			p.w.transmit(peer, p.site.id, func(to *process) {
				if to != p {
					return
				}
				if p.now().Sub(sentAt) < time.Second {
					p.gate.Heard(p.now(), site, wall)
				}
				for _, report := range reports {
					p.board.Merge(report)
				}
				for i, h := range p.hosted {
					h.Probed(site, statuses[i], sentAt)
					p.step(h)
				}
			})
		})
	}
}

// sound reports whether every replica has met the others and backfilled.
func (p *process) sound() bool {
	return p != nil && !slices.ContainsFunc(p.hosted, func(h *hosted) bool { return !h.status.Sound })
}
