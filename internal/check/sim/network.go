package sim

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// standardDelay is one way, between each pair of sites.
var standardDelay = [mesh.Sites][mesh.Sites]time.Duration{
	{0, 40 * time.Millisecond, 120 * time.Millisecond},
	{40 * time.Millisecond, 0, 80 * time.Millisecond},
	{120 * time.Millisecond, 80 * time.Millisecond, 0},
}

// network is harsher than real links: it has no relays, and it loses, repeats and reorders single messages.
type network struct {
	cuts    [mesh.Sites][mesh.Sites]int // how many faults block what one site sends another
	loss    float64
	repeats float64
	strays  float64 // the share of messages that are held up for seconds
	jitter  time.Duration
	// detours are added to a link's delay: it is slow, or its messages go round by the third site.
	detours [mesh.Sites][mesh.Sites]time.Duration
}

// message is on its way between two processes.
type message struct {
	from   *process
	to     replica.Address
	kind   string
	arrive func(*process)
}

// kinds names a replica's messages by their first byte.
var kinds = []string{"update", "fetch", "promise", "refusal", "snapshot-wanted", "snapshot", "dedup-wanted", "dedup", "speculative", "ahead", "kept",
	"chunks-wanted", "chunks", "manifest-wanted", "manifest", "ids-wanted", "ids", "records-wanted", "records"}

// receiver is whichever process the sender takes for the site: with a zombie about, it may be that.
func (w *World) receiver(m message) *process {
	switch s := w.sites[m.to.Site]; {
	case m.to.Node != "" && s.learner != nil:
		return s.learner
	case s.zombie != nil && s.zombie.deceives.Has(m.from.site.id):
		return s.zombie
	default:
		return s.process
	}
}

func (w *World) transmit(m message) {
	if w.cuts[m.from.site.id][m.to.Site] > 0 || m.from.blind.Has(m.to.Site) || w.chance(w.loss) || w.intercept != nil && w.intercept(m) {
		return
	}
	if w.setup.Upgrades {
		m.arrive = w.labelled(m)
	}
	if w.setup.Caps {
		m.arrive = w.withCaps(m)
	}
	delay := standardDelay[m.from.site.id][m.to.Site] + w.detours[m.from.site.id][m.to.Site] + w.upTo(w.jitter)
	if w.chance(w.strays) {
		delay += w.spread(8 * time.Second)
	}
	w.after(delay, func() { w.deliver(m) })
	if w.chance(w.repeats) {
		w.transmit(m)
	}
}

func (w *World) deliver(m message) {
	if to := w.receiver(m); to != nil && !to.blind.Has(m.from.site.id) {
		to.handle(func() { m.arrive(to) })
	}
}

// address is where replies are to go.
func (p *process) address() replica.Address {
	if p.site.learner == p {
		return replica.Address{Site: p.site.id, Node: "learner"}
	}
	return replica.Address{Site: p.site.id}
}

func (p *process) send(sender *hosted, e replica.Envelope) {
	from, kind := p.address(), kinds[e.Data[0]]
	if p.w.tamper != nil {
		e.Data = p.w.tamper(e.Data)
	}
	if kind == "promise" {
		p.checkPromise(sender, e.Data)
	}
	p.w.transmit(message{p, e.To, kind, func(to *process) {
		h := to.host(sender.shard)
		if err := h.Step(from, e.Data); err != nil {
			p.w.failf("%s cannot read a message: %v", to.name(), err)
		}
		to.step(h)
	}})
}

func (p *process) ask(ask pool.Ask) {
	arrive := func(to *process) {
		if h := to.host(ask.To.Shard); h != nil {
			h.Asked(ask)
			to.step(h)
		}
	}
	if ask.To.Site == p.site.id {
		p.after(0, func() { arrive(p) })
	} else {
		p.w.transmit(message{p, replica.Address{Site: ask.To.Site}, "ask", arrive})
	}
}

func (p *process) beat() {
	p.probe()
	p.after(probeEvery, p.beat)
}

func (p *process) probe() {
	from, sentAt := p.address(), p.Now()
	for site := range mesh.Everyone.Without(p.site.id).All() {
		p.w.transmit(message{p, replica.Address{Site: site}, "probe", func(peer *process) { peer.answerProbe(p, from, sentAt) }})
	}
}

// answerProbe sends the statuses, the wall clock and the board.
func (p *process) answerProbe(prober *process, address replica.Address, sentAt mesh.Instant) {
	wall, reports, statuses := p.wall(), p.board.Reports(), make([]replica.Status, len(p.hosted))
	reports = slices.DeleteFunc(reports, func(r pool.Report) bool { return !slices.Contains(p.w.shards, r.From.Shard) })
	for i, h := range p.hosted {
		statuses[i] = h.status
	}
	p.w.transmit(message{p, address, "status", func(to *process) {
		if to != prober {
			return
		}
		if to.Now().Sub(sentAt) < time.Second {
			to.gate.Heard(sentAt, to.Now(), p.site.id, wall)
		}
		for _, report := range reports {
			to.board.Merge(report)
		}
		for i, h := range to.hosted {
			h.slot.Probed(p.site.id, &statuses[i], sentAt)
		}
		to.cycle()
	}})
}
