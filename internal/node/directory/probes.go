package directory

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/probe"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// ProbeEvery is how often ProbeRound must be called.
	ProbeEvery = 100 * time.Millisecond
	// distantEvery is how many rounds pass between probes of another site's node that shares no shard.
	distantEvery = 4
)

// ProbeRound sends one round's probes. The caller counts the rounds from zero.
func (d *Directory) ProbeRound(round int) {
	for _, p := range d.Peers() {
		if p.Site == d.site && p.HasAnswered() {
			p.rounds.Add(1)
		}
		if p.Late() {
			p.lateAt.Store(int64(d.env.Now()))
		}
	}
	d.probeAll(round%distantEvery == 0)
}

// ProbeAll probes every node now, which also spreads a change to the table.
func (d *Directory) ProbeAll() { d.probeAll(true) }

func (d *Directory) probeAll(distantToo bool) {
	layout, watching, now := d.Layout(), d.watching(), d.env.Now()
	for _, p := range d.Peers() {
		if !p.HasAnswered() && p.introduced.CompareAndSwap(false, true) {
			d.env.Introduce(p)
		}
		neighbour, want := p.Site == d.site, layout.wanted(p, watching)
		if want != 0 || distantToo || neighbour {
			d.ping(p, layout, want, want)
		}
		if neighbour && p.HasAnswered() && !p.Up(now) {
			d.env.Lost(p)
		}
	}
}

// ProbesEachRound reports whether a node is a neighbour, or hosts a shard that this one has to do with.
func (d *Directory) ProbesEachRound(p *Peer) bool {
	return p.Site == d.site || d.Layout().wanted(p, d.watching()) != 0
}

// ProbeFor probes the other sites' hosts of some shards, ahead of the next round.
func (d *Directory) ProbeFor(shards placement.Set) {
	layout, watching := d.Layout(), d.watching()
	for _, p := range d.Peers() {
		if want := layout.wanted(p, watching); want&shards != 0 && p.Site != d.site {
			d.ping(p, layout, want, want&shards)
		}
	}
}

// Reconnected probes another site's node as soon as a link to it is back after a silence, which saves a round trip.
// If the node was down, it returns the shards here for which one of the two may now need a snapshot.
func (d *Directory) Reconnected(p *Peer) placement.Set {
	layout, grade := d.Layout(), p.Grade(d.env.Now())
	want := layout.wanted(p, d.watching())
	if want == 0 || p.Site == d.site || !p.HasAnswered() || grade == liveness.Up {
		return 0
	}
	d.ping(p, layout, want, want)
	if grade == liveness.Slow {
		return 0
	}
	return want & layout.Mine
}

// wanted is the shards to ask a node about: those that it hosts, or for all we know may host.
func (l *Layout) wanted(p *Peer, watching placement.Set) placement.Set {
	return watching & (l.HostedBy(p) | l.Unclaimed[p.Site])
}

func (d *Directory) watching() placement.Set {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.announcement.Watching | d.Layout().Mine
}

func (d *Directory) ping(p *Peer, layout *Layout, want, waiting placement.Set) {
	p.mu.Lock()
	m := &pb.Probe{Ping: p.tracker.Ping(d.env.Now(), want, waiting).Proto(), Gossip: d.shown(layout).gossipFor(p.digests)}
	p.mu.Unlock()
	d.env.SendPing(p, pb.Encode(m))
}

func (d *Directory) hearGossip(g gossip) {
	if g.table == nil {
		return
	}
	working := d.working()
	d.amend(func(t *placement.Table) {
		before, mine := t.Claims[d.site], t.Hosted(d.site, d.Name())
		t.Merge(g.table)
		for shard := range (working & mine).Each() {
			t.Defend(d.site, shard, before[shard])
		}
	}, false)
}

// working is the shards whose replicas here are active in a view in which another site has just been heard to be.
// It leaves out those whose claims are yet to be renewed, since a rightful successor's may then be far higher too.
func (d *Directory) working() (shards placement.Set) {
	layout, now := d.Layout(), d.env.Now()
	for shard := range layout.Mine.Each() {
		own := d.OwnStatus(shard)
		if layout.Table.Claims[d.site][shard].Generation < own.State.RestartedTogetherMS() {
			continue
		}
		for site := range own.Members.Without(d.site).All() {
			theirs, isCurrent := layout.Hosts[site][shard].Report(shard, now)
			if isCurrent && own.Active && theirs.Active && theirs.View == own.View {
				shards = shards.With(shard)
			}
		}
	}
	return shards
}

// HearPing answers another node's probe.
func (d *Directory) HearPing(p *Peer, message []byte) {
	ping, gossip, err := decodePing(message)
	if err != nil {
		return
	}
	d.hearGossip(gossip)
	heardWhole, layout := d.heardWhole(), d.Layout()
	news := News{
		Wall: d.env.Wall(), ClusterID: layout.Table.ClusterID, HadDisk: d.config.HadDisk, SavedTable: d.saved.Load().digest, HeardWhole: heardWhole,
		URL: d.config.Self.URL, Build: d.config.Build, ReadsFormat: wire.NewestFormat, Flags: d.config.Flags, SlowDisk: d.SlowDisk(),
	}
	d.mu.Lock()
	pong := d.statuses.Answer(ping)
	news.Announcement = d.announcement
	d.mu.Unlock()
	if d.OutOfService() {
		pong.Hosted = 0 // The changes still go, so that the asker's copy is right afterwards.
	}
	if p.repeats(pong, d.env.Now()) {
		return
	}
	d.env.SendPong(p, encodePong(pong, news, d.shown(layout).gossipFor(gossip.digests)))
}

// A link counts as new for warmsIn, from a ping that ends a silence of coolsIn.
const coolsIn, warmsIn = time.Second, 5 * time.Second

// pongs is what a node remembers of its answers to another.
type pongs struct {
	run            uint64
	lastPing       PingID
	pingedAt, upAt mesh.Instant
	long           probe.Ping // the last that was answered with many statuses
	longAt         mesh.Instant
	unread         []sentPong // the long ones that no ping has shown to have arrived, oldest first
}

type sentPong struct {
	changes uint64
	at      mesh.Instant
}

// backedUpEvery is the longest pause between long pongs that are not getting through. Their sender is not graded Down for it.
const backedUpEvery = time.Second

// mustWait reports whether a long pong would only add to a backlog, and otherwise notes that it is sent.
// A ping asks for all that has changed since the last pong that arrived. So the later they are, the longer, and they alone would keep a narrow line full.
func (s *pongs) mustWait(pong probe.Pong, now mesh.Instant) bool {
	const most = 64
	s.unread = slices.DeleteFunc(s.unread, func(sent sentPong) bool { return sent.changes <= pong.Ping.Since.Changes })
	if len(s.unread) > 0 && now.Sub(s.unread[0].at) > liveness.SlowAfter && now.Sub(s.longAt) < min(now.Sub(s.unread[0].at)/2, backedUpEvery) {
		return true
	}
	s.unread = append(s.unread[:min(len(s.unread), most)], sentPong{pong.At.Changes, now})
	return false
}

// repeats reports whether a pong is long, and has just been sent already on a new link. That
// delivers a second's pings at once, and answering each in full would choke it while TCP is slow to start.
// On a link that keeps up every ping is answered: staleness and fresh reads wait for it.
func (p *Peer) repeats(pong probe.Pong, now mesh.Instant) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	sent, ping := &p.pongs, pong.Ping
	if ping.Run != sent.run || now.Sub(sent.pingedAt) > coolsIn {
		*sent = pongs{run: ping.Run, upAt: now}
	}
	sent.lastPing, sent.pingedAt = PingID(ping.Run+uint64(ping.Sent)), now
	if len(pong.Statuses) < mesh.Shards/4 {
		return false
	}
	sameQuestion := sent.long.Run == ping.Run && sent.long.Since == ping.Since && ping.For&^sent.long.For == 0
	if isNew := now.Sub(sent.upAt) <= warmsIn; isNew && sameQuestion && now.Sub(sent.longAt) < 3*ProbeEvery/2 || sent.mustWait(pong, now) {
		return true
	}
	sent.long, sent.longAt = ping, now
	return false
}

// HearPong takes another node's answer to a probe.
func (d *Directory) HearPong(p *Peer, message []byte) {
	pong, news, gossip, err := decodePong(message)
	if err != nil {
		return
	}
	d.hearGossip(gossip)
	layout, now := d.Layout(), d.env.Now()
	if layout.Table.Foreign(news.ClusterID) {
		d.hearForeigner(p, news.ClusterID)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock() // Held to the end, so that replicas get a node's pongs in order.
	if !p.tracker.Take(pong) {
		return
	}
	// A neighbour may restart, or the route to it change, between two rounds of probes.
	interrupted := p.HasAnswered() && (p.run != pong.At.Run || !p.Up(now))
	if interrupted && p.Site == d.site {
		d.env.Lost(p)
	}
	p.news, p.digests, p.run = news, gossip.digests, pong.At.Run
	p.foreign.Store(false)
	p.displacedAt.Store(0)
	p.detector.Heard(now)
	p.rounds.Store(0)
	d.env.HeardClock(pong.Ping.Sent, now, p.Site, news.Wall)
	if p.Site == d.site {
		return
	}
	d.env.Probed(p.Site, pong.Ping.Sent, p.tracker.Statuses(pong.Ping.For&layout.HostedBy(p)))
}

// IsOwnClusters reports whether a pong can be read, and is not from a node on another cluster's disk.
func (d *Directory) IsOwnClusters(pong []byte) bool {
	_, news, _, err := decodePong(pong)
	return err == nil && !d.Layout().Table.Foreign(news.ClusterID)
}

// hearForeigner shuts out a node that runs on another cluster's disk.
func (d *Directory) hearForeigner(p *Peer, clusterID uint64) {
	p.mu.Lock()
	p.news.ClusterID = clusterID
	p.mu.Unlock()
	known := p.foreign.Swap(true)
	agreeing := mesh.SiteSetOf(d.site)
	for _, other := range d.Peers() {
		if other.Foreign() && other.News().ClusterID == clusterID {
			agreeing = agreeing.With(other.Site)
		}
	}
	if outvoted := agreeing == mesh.Everyone; outvoted || !known {
		d.env.Foreign(p, outvoted)
	}
}

// PingID names a ping to its sender. It is the sum of that process's run and clock, so it means nothing to another process.
type PingID uint64

// noPing is not zero, which a message leaves out.
const noPing PingID = 1

// LastPing names the last ping that came from a node, and says when it did, or zero.
func (p *Peer) LastPing() (PingID, mesh.Instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.pongs.lastPing, noPing), p.pongs.pingedAt
}

// SentAt says when this process sent a ping, or zero if it did not.
func (d *Directory) SentAt(ping PingID) mesh.Instant {
	if sent := uint64(ping) - d.config.Run; sent <= uint64(d.env.Now()) {
		return mesh.Instant(sent)
	}
	return 0
}
