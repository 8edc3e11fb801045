package node

import (
	"fmt"
	"log/slog"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/probe"
	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	probeEvery = 100 * time.Millisecond
	// distantEvery is how many beats pass between probes of another site's node that shares no shard.
	distantEvery = 4
	// urgentGap lets one probe serve many fresh reads.
	urgentGap = 2 * time.Millisecond
)

// moves is a node's part in moving shards, as others need to know it.
type moves struct {
	Leaving placement.Set
	Learned placement.Set
	// Watching is the shards, besides those that it runs, whose hosts it probes.
	Watching placement.Set
}

// news is what a node says of itself in every pong.
type news struct {
	moves
	Wall     time.Time
	Lineage  uint64
	Draining bool
	Failing  bool // a write to its disk has failed lately
	HadDisk  bool // one that it set aside as damaged
	URL      string
	Build    string
}

func (s news) unwilling() bool { return s.Draining || s.Failing }

func (s *news) write(w *wire.Writer) {
	w.Uint(uint64(s.Leaving))
	w.Uint(uint64(s.Learned))
	w.Int(s.Wall.UnixMicro())
	w.Fixed64(s.Lineage)
	w.Bool(s.Draining)
	w.Bool(s.Failing)
	w.Bool(s.HadDisk)
	w.Text(s.URL)
	w.Text(s.Build)
}

func readNews(r *wire.Reader) news {
	return news{
		moves: moves{Leaving: placement.Set(r.Uint()), Learned: placement.Set(r.Uint())},
		Wall:  time.UnixMicro(r.Int()), Lineage: r.Fixed64(), Draining: r.Bool(), Failing: r.Bool(), HadDisk: r.Bool(),
		URL: r.Text(), Build: r.Text(),
	}
}

// gossip rides on every ping and pong: the digest of the sender's table, and the table if the other's differs.
type gossip struct {
	digest uint64
	table  *placement.Table
}

func (l *layout) writeGossip(w *wire.Writer, theirs uint64) {
	w.Fixed64(l.digest)
	if w.Bool(theirs != l.digest); theirs != l.digest {
		w.Bytes(l.encoded)
	}
}

func readGossip(r *wire.Reader) (g gossip) {
	if g.digest = r.Fixed64(); r.Bool() {
		var err error
		if g.table, err = placement.Decode(r.Bytes()); err != nil {
			r.Fail()
		}
	}
	return g
}

func (n *Node) hearGossip(g gossip) {
	if g.table != nil {
		n.amend(func(t *placement.Table) { t.Merge(g.table) })
	}
}

// wantProbe asks for a shard's other replicas to be probed ahead of the beat.
func (n *Node) wantProbe(shards placement.Set) {
	n.urgent.Or(uint64(shards))
	signal(n.probeNow)
}

func (n *Node) keepProbing() {
	ticker := time.NewTicker(probeEvery)
	defer ticker.Stop()
	n.probeAll(true)
	for beat := 1; ; {
		select {
		case <-ticker.C:
			n.probeAll(beat%distantEvery == 0)
			beat++
		case <-n.probeNow:
			n.probeFor(placement.Set(n.urgent.Swap(0)))
			time.Sleep(urgentGap)
		case <-n.life.Done():
			return
		}
	}
}

func (n *Node) probeAll(distantToo bool) {
	layout, watching, now := n.layout.Load(), n.watching(), n.now()
	for _, c := range n.contacts.all() {
		if !c.met() && !c.linked.Swap(true) {
			n.links.Add(c.id, "") // It is known only from the table, and may be reached through others.
		}
		if want := layout.wanted(c, watching); want != 0 || distantToo || c.site == n.site {
			n.ping(c, layout, want, want)
		}
		if c.site == n.site && c.met() && !c.answering(now) {
			n.calls.Abandon(c.id)
		}
	}
}

func (n *Node) probeFor(shards placement.Set) {
	layout, watching := n.layout.Load(), n.watching()
	for _, c := range n.contacts.all() {
		if want := layout.wanted(c, watching); want&shards != 0 && c.site != n.site {
			n.ping(c, layout, want, want&shards)
		}
	}
}

// wanted is the shards to ask a node about: those that it hosts, or for all we know may host.
func (l *layout) wanted(c *contact, watching placement.Set) placement.Set {
	return watching & (l.hostedBy(c) | l.unclaimed[c.site])
}

func (n *Node) watching() placement.Set {
	n.posting.Lock()
	defer n.posting.Unlock()
	return n.moves.Watching | n.layout.Load().mine
}

func (n *Node) ping(c *contact, layout *layout, want, waiting placement.Set) {
	var w wire.Writer
	c.mu.Lock()
	c.tracker.Ping(n.now(), want, waiting).Write(&w)
	layout.writeGossip(&w, c.digest)
	c.mu.Unlock()
	n.links.Send(c.id, topicPing, w)
}

func (n *Node) hearPing(c *contact, message []byte) {
	r := wire.NewReader(message)
	ping, gossip := probe.ReadPing(r), readGossip(r)
	if r.Err() != nil {
		return
	}
	n.hearGossip(gossip)
	layout := n.layout.Load()
	self := news{
		Wall: n.wall(), Lineage: layout.table.Lineage, Draining: n.draining.Load(), Failing: n.failing(), HadDisk: n.hadDisk,
		URL: n.config.Self.URL, Build: n.config.Build,
	}
	n.posting.Lock()
	pong := n.statuses.Answer(ping)
	self.moves = n.moves
	n.posting.Unlock()
	if c.repeats(pong, n.now()) {
		return
	}

	var w wire.Writer
	pong.Write(&w)
	self.write(&w)
	layout.writeGossip(&w, gossip.digest)
	n.links.Send(c.id, topicPong, w)
}

// A link counts as new for warmsIn, from a ping that ends a silence of coolsIn.
const coolsIn, warmsIn = time.Second, 5 * time.Second

// pongs is what a node remembers of its answers to another.
type pongs struct {
	run            uint64
	pingedAt, upAt mesh.Instant
	long           probe.Ping // the last that was answered with many statuses
	longAt         mesh.Instant
}

// repeats reports whether a pong is long, and has just been sent already on a new link. That
// delivers a second's pings at once, and answering each in full would choke it while TCP is slow to start.
// On a working link every ping is answered: staleness and fresh reads wait for it.
func (c *contact) repeats(pong probe.Pong, now mesh.Instant) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, ping := &c.pongs, pong.Ping
	if ping.Run != p.run || now.Sub(p.pingedAt) > coolsIn {
		*p = pongs{run: ping.Run, upAt: now}
	}
	if p.pingedAt = now; now.Sub(p.upAt) > warmsIn || len(pong.Statuses) < mesh.Shards/4 {
		return false
	}
	if p.long.Run == ping.Run && p.long.Since == ping.Since && ping.For&^p.long.For == 0 && now.Sub(p.longAt) < 3*probeEvery/2 {
		return true
	}
	p.long, p.longAt = ping, now
	return false
}

func (n *Node) hearPong(c *contact, message []byte) {
	r := wire.NewReader(message)
	pong, news, gossip := probe.ReadPong(r), readNews(r), readGossip(r)
	if r.Err() != nil {
		return
	}
	n.hearGossip(gossip)
	layout, now := n.layout.Load(), n.now()
	if layout.table.Foreign(news.Lineage) {
		n.hearForeigner(c, news.Lineage)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock() // Held to the end, so that replicas get a node's pongs in order.
	if !c.tracker.Take(pong) {
		return
	}
	c.news, c.digest = news, gossip.digest
	c.clock = clockReading{news.Wall, now, now.Sub(pong.Ping.Sent)}
	n.gate.Heard(pong.Ping.Sent, now, c.site, news.Wall)
	c.foreign.Store(false)
	if c.site == n.site && c.met() && (c.run != pong.At.Run || c.quiet(now)) {
		n.calls.Abandon(c.id) // It has restarted, or the way to it has changed, too quickly to be missed.
	}
	c.heardAt.Store(int64(now))
	c.run = pong.At.Run
	if c.site == n.site {
		return
	}
	for shard := range (pong.Ping.For & layout.hostedBy(c)).Each() {
		status, runs := c.tracker.Status(shard)
		if h := n.running(shard); h != nil && runs {
			sent := pong.Ping.Sent
			h.Do(func(r *replica.Replica) { r.Probed(c.site, status, sent) })
		}
	}
}

// hearForeigner shuts out a node that runs on another cluster's disk.
// If both other sites agree on a cluster that is not this node's, it is that node.
func (n *Node) hearForeigner(c *contact, lineage uint64) {
	c.mu.Lock()
	c.news.Lineage = lineage
	c.mu.Unlock()
	if !c.foreign.Swap(true) {
		slog.Error("a node's disk belongs to another cluster, so it is ignored", "peer", c.id)
	}
	var agreeing mesh.Roster
	for _, other := range n.contacts.all() {
		if other.foreign.Load() && other.latest().Lineage == lineage {
			agreeing = agreeing.With(other.site)
		}
	}
	if agreeing.With(n.site) == mesh.Everyone {
		n.end(fmt.Errorf("the disk in %s belongs to another cluster than the other two sites' disks: give this node its own disk, or an empty directory", n.config.Dir))
	}
}
