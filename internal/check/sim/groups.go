package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// groups is a World whose sites are groups of nodes. They found all 64 shards, and place and move them by themselves.
type groups struct {
	*World
	cluster  cluster.Cluster
	machines []*machine
	byID     map[string]*machine
	blocked  map[[2]*machine]int // how many faults block what one machine sends another
	faults   int                 // that have not ended
	// narrow is how long a large message takes from one site to another, while small ones pass as ever.
	narrow [mesh.Sites][mesh.Sites]time.Duration

	losesEdits  bool         // by design, so copies may be erased that have the last of something
	leftOut     mesh.SiteSet // by an override, so their disks may be set aside
	carriesAsks bool         // otherwise requests for quota are dropped, since the pool is ample
	placesIn    wire.Format  // the format as the reconcilers see it
	GroupCoverage
}

// GroupCoverage counts what a run of node groups reached.
type GroupCoverage struct{ Acknowledged, Relayed, Handoffs, Failovers, Erasures, Wipes int }

// RunGroups is one seed of node groups: the founding, faults under load, a heal, a broken link between sites, a dead node, and the audit.
func RunGroups(seed uint64, trace io.Writer) (coverage GroupCoverage, err error) {
	g := newGroups(seed, trace)
	defer func() {
		if p := recover(); p != nil {
			g.failf("panic: %v\n%s", p, debug.Stack())
		}
		coverage, coverage.Acknowledged = g.GroupCoverage, g.Acks
		if g.failure != nil {
			err = fmt.Errorf("seed %d: %w", seed, g.failure)
		}
	}()
	for _, phase := range []func(){g.settle, g.chaos, g.settle, g.breakLink, g.loseNode, g.settle, g.auditGroups} {
		if g.failure == nil {
			phase()
		}
	}
	return
}

func newGroups(seed uint64, trace io.Writer) *groups {
	w := &World{rand: rand.New(rand.NewPCG(seed, 2)), trace: trace}
	w.setup = Setup{Docs: docIn[:6], Limit: mesh.Shards * 1e9, Period: 24 * time.Hour, Tuning: replica.Standard, QuickJobs: time.Millisecond}
	w.setup.Seals = hasSeals(seed)
	w.oracle.init(w.setup)
	w.shards = slices.Collect(placement.Set(1<<len(w.setup.Docs) - 1).Each())
	g := &groups{World: w, byID: map[string]*machine{}, blocked: map[[2]*machine]int{}}
	for s := range mesh.Everyone.All() {
		w.sites[s] = &site{id: s}
		size := 2 + w.rand.IntN(2)
		for i := range size {
			m := &machine{Node: cluster.Node{Site: siteName(s), Name: fmt.Sprint(i + 1)}, site: s, disk: newDisk()}
			g.machines, g.cluster.Nodes, g.byID[m.String()] = append(g.machines, m), append(g.cluster.Nodes, m.Node), m
		}
	}
	for _, m := range g.machines {
		w.after(w.upTo(time.Second), func() { g.start(m) })
	}
	return g
}

func (g *groups) named(id string) *machine { return g.byID[id] }

func (g *groups) passes(from, to *machine) bool { return g.blocked[[2]*machine{from, to}] == 0 }

func (g *groups) delay(from, to *machine) time.Duration {
	return standardDelay[from.site][to.site] + localDelay
}

func (g *groups) at(s mesh.Site) []*machine {
	return slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.site != s })
}

func (g *groups) anyMachine() *machine { return pick(g.World, g.machines...) }

// chooseEntries has each site's clients turn to one of its running nodes.
func (g *groups) chooseEntries() {
	for _, s := range g.sites {
		s.process = nil
		running := slices.DeleteFunc(g.at(s.id), func(m *machine) bool { return m.node == nil })
		if len(running) > 0 {
			s.process = pick(g.World, running...).node.process
		}
	}
}

// await runs until a condition holds, which it looks at ten times a second.
func (g *groups) await(limit time.Duration, holds func() bool) bool {
	for end := g.now + limit; !holds(); g.run(100 * time.Millisecond) {
		if g.now >= end || g.failure != nil {
			return false
		}
	}
	return true
}

// unsettled says why the cluster is not at rest, or is empty if it is.
func (g *groups) unsettled() string {
	for _, m := range g.machines {
		n := m.node
		if n == nil || !n.replicas.Ready() {
			return fmt.Sprintf("%v is not ready", m)
		}
		layout := n.directory.Layout()
		if layout.Table.Claims != g.machines[0].node.directory.Layout().Table.Claims {
			return fmt.Sprintf("%v has another table", m)
		}
		if !g.hostsItsShare(m) {
			return fmt.Sprintf("%v hosts %d shards", m, layout.Mine.Len())
		}
		if len(n.hosted) != layout.Mine.Len() {
			return fmt.Sprintf("%v runs %d replicas for %d shards", m, len(n.hosted), layout.Mine.Len())
		}
		for _, h := range n.hosted {
			if !h.status.Sound || !h.status.Active || h.status.Members != mesh.Everyone {
				return fmt.Sprintf("shard %d at %v is not sound in a view of three: %+v %+v", h.shard, m, h.status.Progress, h.Condition())
			}
		}
		for shard := range (placement.All &^ layout.Mine).Each() {
			if holds, _ := replica.HoldsData(m.disk, shard); holds {
				return fmt.Sprintf("%v keeps an old copy of shard %d", m, shard)
			}
		}
	}
	return ""
}

func (g *groups) hostsItsShare(m *machine) bool {
	layout, fair := m.node.directory.Layout(), mesh.Shards/len(g.at(m.site))
	if !layout.Table.IsBusy() {
		return layout.Mine.Len() == fair || layout.Mine.Len() == fair+1
	}
	work, total := 0, 0
	for shard := range placement.All.Each() {
		if total += 1 + layout.Table.Loads[shard].Units; layout.Mine.Has(shard) {
			work += 1 + layout.Table.Loads[shard].Units
		}
	}
	return 10*max(work*len(g.at(m.site))-total, total-work*len(g.at(m.site))) <= total
}

// settle lets the faults run out. Then each node must host its share and no more, and every site must acknowledge.
func (g *groups) settle() {
	g.await(time.Minute, func() bool { return g.faults == 0 })
	g.tracef("no fault is left")
	end := g.now + 30*time.Second
	g.awaitRest(end)
	g.expectEverySite(3 * time.Second)
	g.awaitRest(end) // A takeover that fell due as the last fault ended may have begun only now.
	g.tracef("settled")
}

func (g *groups) awaitRest(end time.Duration) {
	if !g.await(end-g.now, func() bool { return g.unsettled() == "" }) {
		g.failf("stuck: %s", g.unsettled())
	}
}

// expectEverySite wants a fresh read and an acknowledged edit of every document at every site, within a limit.
func (g *groups) expectEverySite(limit time.Duration) {
	g.chooseEntries()
	waiting := map[string]bool{}
	for _, s := range g.sites {
		for _, doc := range g.setup.Docs {
			name := doc + " at " + siteName(s.id)
			waiting[name] = true
			g.keepTrying(s, doc, func() bool { return waiting[name] }, func() { delete(waiting, name) })
		}
	}
	if !g.await(limit, func() bool { return len(waiting) == 0 }) {
		g.failf("slow: not acknowledged within %v: %v (%s)", limit, waiting, g.unsettled())
	}
	clear(waiting)
}

// keepTrying is a client that starts again twice a second, while its edit is wanted.
func (g *groups) keepTrying(s *site, doc string, wanted func() bool, acknowledged func()) {
	if !wanted() {
		return
	}
	onSuccess := func(e *pendingRequest, then func(replica.Answer)) {
		e.then = func(a replica.Answer) {
			if a.Err == nil {
				then(a)
			}
		}
		g.submit(s.process, doc, e)
	}
	onSuccess(&pendingRequest{request: &replica.Create{Doc: doc}}, func(replica.Answer) {
		onSuccess(&pendingRequest{request: &replica.Read{Doc: doc, Fresh: true}}, func(read replica.Answer) {
			edit := g.composeOn(g.docs[doc].texts[read.Version], doc, g.newID(), 1)
			onSuccess(edit.pending(), func(replica.Answer) { acknowledged() })
		})
	})
	g.after(500*time.Millisecond, func() { g.keepTrying(s, doc, wanted, acknowledged) })
}

// chaos runs clients, and a few of the kinds of fault.
func (g *groups) chaos() {
	g.chaosEnds = g.now + 15*time.Second
	var every func(time.Duration, func())
	every = func(gap time.Duration, do func()) {
		g.afterInChaos(g.upTo(2*gap), func() {
			do()
			every(gap, do)
		})
	}
	every(30*time.Millisecond, func() {
		g.chooseEntries()
		g.act()
	})
	chosen := slices.DeleteFunc(slices.Clone(groupFaults), func(func(*groups)) bool { return g.chance(0.4) })
	if g.chance(0.3) {
		g.wipe()
	}
	if len(chosen) > 0 {
		every(pick(g.World, time.Second, 3*time.Second), func() { pick(g.World, chosen...)(g) })
	}
	g.run(g.chaosEnds - g.now)
}

var groupFaults = []func(*groups){
	(*groups).crashNode, (*groups).crashGroup, (*groups).pauseNode, (*groups).drainNode,
	(*groups).isolateNode, (*groups).cutNodes, (*groups).cutSites,
}

// lasting ends a fault after a time that may or may not be enough for shards to move.
func (g *groups) lasting(what string, end func()) {
	d := pick(g.World, g.spread(8*time.Second), g.upTo(8*time.Second))
	g.tracef("%s for %v", what, d)
	g.faults++
	g.after(d, func() {
		g.faults--
		end()
	})
}

// stop ends a node's process. After a power cut, nobody is told that its connections are gone.
func (g *groups) stop(m *machine) {
	if g.chance(0.5) {
		m.node.links.reset()
	}
	m.node.kill()
	m.node = nil
}

func (g *groups) crash(m *machine) {
	if m.node != nil {
		g.stop(m)
		g.lasting(fmt.Sprint(m, " crashes"), func() { g.start(m) })
	}
}

func (g *groups) crashNode() { g.crash(g.anyMachine()) }

func (g *groups) crashGroup() {
	for _, m := range g.at(g.anySite()) {
		g.crash(m)
	}
}

// wipe must find the cluster at rest, since a shard survives one bad disk at a time.
func (g *groups) wipe() {
	m := g.anyMachine()
	g.tracef("%v loses its disk", m)
	g.crash(m)
	m.disk, m.table = newDisk(), placement.Table{}
	g.Wipes++
}

func (g *groups) pauseNode() {
	m := g.anyMachine()
	if n := m.node; n != nil && !n.paused {
		n.paused = true
		g.lasting(fmt.Sprint(m, " pauses"), n.resumeInOrder)
	}
}

// resumeInOrder keeps the order of what came on each connection meanwhile.
func (n *node) resumeInOrder() {
	backlog := n.backlog
	n.paused, n.backlog = false, nil
	for _, do := range backlog {
		n.handle(do)
	}
}

func (g *groups) drainNode() {
	m := g.anyMachine()
	if n := m.node; n != nil && n.replicas.HasWillingNeighbour() {
		n.replicas.Drain(true)
		g.lasting(fmt.Sprint(m, " drains"), func() { n.replicas.Drain(false) })
	}
}

// block adds to the faults that block what each of from sends to each of to, and perhaps the answers.
func (g *groups) block(from, to []*machine, bothWays bool, faults int) {
	for _, a := range from {
		for _, b := range to {
			g.blocked[[2]*machine{a, b}] += faults
			if bothWays {
				g.blocked[[2]*machine{b, a}] += faults
			}
		}
	}
}

func (g *groups) cutFor(from, to []*machine) {
	bothWays := g.chance(0.7)
	g.block(from, to, bothWays, 1)
	g.lasting(fmt.Sprintf("%v is cut from %v (both ways: %v)", from, to, bothWays), func() { g.block(from, to, bothWays, -1) })
}

func (g *groups) isolateNode() { g.cutFor([]*machine{g.anyMachine()}, g.machines) }
func (g *groups) cutNodes()    { g.cutFor([]*machine{g.anyMachine()}, []*machine{g.anyMachine()}) }
func (g *groups) cutSites()    { g.cutFor(g.at(g.anySite()), g.at(g.anySite())) }

// breakLink cuts two sites from each other. Their messages must go round by the third, and no shard may move.
func (g *groups) breakLink() {
	a := g.anySite()
	from, to := g.at(a), g.at((a+1)%mesh.Sites)
	claims := g.machines[0].node.directory.Layout().Table.Claims
	g.tracef("%v is cut from %v", from, to)
	g.block(from, to, true, 1)
	g.expectEverySite(3 * time.Second)
	g.run(4 * time.Second)
	for _, m := range g.machines {
		for _, peer := range m.node.directory.Peers() {
			if !peer.Up(m.node.Now()) {
				g.failf("not relayed: %v does not hear %s", m, peer.ID)
			}
		}
		if m.node.directory.Layout().Table.Claims != claims {
			g.failf("needless move: %v has moved a shard because a link between sites is cut", m)
		}
	}
	g.block(from, to, true, -1)
	g.run(time.Second)
}

// loseNode checks that a dead node's neighbours take its shards over, with no operator.
func (g *groups) loseNode() {
	m := g.anyMachine()
	g.tracef("%v is lost", m)
	g.stop(m)
	g.expectEverySite(8 * time.Second)
	g.Failovers++
	g.start(m)
}

func (g *groups) auditGroups() {
	g.run(g.setup.Tuning.Patience) // requests that still wait may yet be applied
	g.audit(false)
}
