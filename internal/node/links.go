package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/group"
	"quillmesh.dev/quillmesh/internal/node/peer"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// What nodes say to each other. A node ignores a topic that it does not know.
const (
	topicPing peer.Topic = iota + 1
	topicPong
	topicCall
	topicReports
	topicAsk
	topicGroup
	topicBroadcast
	topicPolicy
	topicProcessEnded
	topicAudit
	topicNotice
	topicDisplaced

	// The replicas' messages: add the shard's number.
	topicFromHost    peer.Topic = 1 << 8
	topicFromLearner peer.Topic = 2 << 8
)

func (n *Node) connect(listener net.Listener) (err error) {
	addresses := map[string]string{}
	for _, other := range n.config.Cluster.Nodes {
		if other.String() != n.config.Self.String() {
			addresses[other.String()] = other.Peer
		}
	}
	settings := n.config.settings()
	settings["format"] = strconv.Itoa(wire.BaseFormat) // Earlier builds know no labels, so they are refused here.
	n.links.policy, n.links.format = n.policy, n.format
	n.links.Mesh, err = peer.New(peer.Config{
		Self: n.config.Self.String(), Listener: listener, Peers: addresses, TLS: n.config.TLS, Settings: settings,
		Admit:       func(id string) bool { return n.directory.Admit(id) != nil },
		Receive:     n.receive,
		Changed:     n.linkChanged,
		Rerouted:    func(name string) { n.stamp(&n.clock.replacedAt, name) },
		Arriving:    n.noteArriving,
		Lengthened:  n.noteLengthened,
		Displaced:   func() (peer.Topic, []byte) { return topicDisplaced, n.directory.ForDisplaced() },
		Undelivered: n.noteUndelivered,
		// This bounds what a slow link pins. A site that keeps up never has so much on its way.
		MaxWaiting: 2 * n.budget.replicas.Pushes.Limit(),
	})
	if err != nil {
		return err
	}
	n.group, err = group.New(n.Name(), group.Links{
		Send: func(node string, packet []byte) { n.links.Send(n.Site()+"/"+node, topicGroup, packet) },
		Dial: func(ctx context.Context, node string) (net.Conn, error) {
			return n.links.Dial(ctx, n.Site()+"/"+node, topicGroup)
		},
		Listener: n.links.Listen(topicGroup),
	})
	if err != nil {
		n.end(err)
		n.links.Close()
		return err
	}
	return nil
}

// stamp notes the time against a node's site.
func (n *Node) stamp(times *[mesh.Sites]atomic.Int64, name string) {
	if c := n.directory.Find(name); c != nil {
		times[c.Site].Store(int64(n.clock.Now()))
	}
}

// noteUndelivered notes when the oldest large message that is still on its way to each site was sent.
func (n *Node) noteUndelivered(ages map[string]time.Duration) {
	var oldest [mesh.Sites]mesh.Instant
	now := n.clock.Now()
	for name, age := range ages {
		if c := n.directory.Find(name); c != nil {
			oldest[c.Site] = min(cmp.Or(oldest[c.Site], now), now.Add(-age))
		}
	}
	for site, sentAt := range oldest {
		n.clock.sendingSince[site].Store(int64(sentAt))
	}
}

// isWired waits out the moment between the links' start and the node's.
func (n *Node) isWired() bool {
	select {
	case <-n.wired:
		return true
	default:
	}
	select {
	case <-n.wired:
		return true
	case <-n.life.Done():
		return false
	}
}

func (n *Node) receive(from string, stamped peer.Topic, payload []byte) {
	c := n.directory.Admit(from)
	if c == nil || !n.isWired() {
		return
	}
	topic, format, stamp := splitStamp(stamped)
	if format > n.Format() && !n.admitNewer(topic, format, payload) {
		return
	}
	// Lists are compared only with a node that has answered a probe, so its first answer cannot wait for that.
	// Nor can they be compared by a process that is not listened to.
	if n.policy.Covers(from, stamp) || topic == topicPong && !c.HasAnswered() || topic == topicDisplaced {
		n.dispatch(c, topic, payload)
	} else {
		n.policy.Hold(from, stamp, len(payload), func() { n.dispatch(c, topic, payload) })
	}
}

func (n *Node) dispatch(c *directory.Peer, topic peer.Topic, payload []byte) {
	switch {
	case topic == topicPing:
		n.directory.HearPing(c, payload)
	case topic == topicPong:
		n.directory.HearPong(c, payload)
	case c.Foreign():
	case topic >= topicFromHost:
		n.hearReplica(c, topic, payload)
	case topic == topicNotice:
		n.hearNotice(c, payload)
	case topic == topicReports:
		n.quota.hearReports(payload)
	case topic == topicAsk:
		n.quota.hearAsk(payload)
	case topic == topicBroadcast:
		n.listeners.hear(payload)
	case topic == topicPolicy && c.HasAnswered(): // A node that has never answered may belong to another cluster.
		n.policy.Hear(c.ID, payload)
	case topic == topicAudit && c.HasAnswered():
		n.audit.Hear(c.ID, payload)
	case topic == topicProcessEnded:
		n.hearProcessEnded(c, payload)
	case topic == topicDisplaced:
		n.hearDisplaced(c, payload)
	case topic == topicCall:
		n.calls.Receive(c.ID, payload)
	case topic == topicGroup && c.Site == n.site:
		n.group.Hear(payload)
	}
}

// hearReplica passes on what a site's host or learner says. A node that has been replaced is not heard.
func (n *Node) hearReplica(c *directory.Peer, topic peer.Topic, message []byte) {
	shard, role := mesh.Shard(topic&0xff), topic&^0xff
	if role != topicFromHost && role != topicFromLearner {
		return
	}
	from, heard := n.directory.Layout().Sender(shard, c, role == topicFromLearner)
	if !heard {
		return
	}
	if h := n.replicas.Running(shard); h != nil {
		h.Step(from, message)
	}
}

func (n *Node) linkChanged(link peer.Status) {
	if !n.isWired() {
		return
	}
	n.noteDirectLink(link)
	if !link.Reachable || link.Via != "" {
		n.calls.Abandon(link.Name) // They went by a way that has fallen silent.
	}
	if c := n.directory.Find(link.Name); link.Reachable && c != nil {
		warm(n.links, c, n.directory.Reconnected(c))
	}
	if _, mismatch := errors.AsType[*peer.MismatchError](link.Err); mismatch {
		n.checkSettings()
	}
}

// warm opens bulk connections in proportion to the shards that may need them. Two sites then share one link's
// worth however many nodes they have; a handshake for every bulk connection of every link starved a start.
func warm(links stampingLinks, c *directory.Peer, shards placement.Set) {
	if shards != 0 {
		links.Warm(c.ID, float64(shards.Len())/mesh.Shards)
	}
}

// checkSettings ends a new node whose settings both other sites refuse. One that has been
// part of a cluster has had its settings checked against its disk, so the fault is the others'.
func (n *Node) checkSettings() {
	var refusing mesh.SiteSet
	var why error
	for _, link := range n.links.Peers() {
		if _, mismatch := errors.AsType[*peer.MismatchError](link.Err); mismatch {
			if c := n.directory.Admit(link.Name); c != nil {
				refusing, why = refusing.With(c.Site), link.Err
			}
		}
	}
	if refusing.With(n.site) == mesh.Everyone && n.directory.Layout().Table.Founded == 0 {
		n.end(fmt.Errorf("both other sites refuse this node: %w", why))
	}
}

// keepJoining introduces the group to a node of this site that answers and is not in it.
func (n *Node) keepJoining(ctx context.Context) {
	every(ctx, directory.ProbeEvery, func() {
		alive, now := n.group.Alive(), n.clock.Now()
		for _, c := range n.directory.Peers() {
			if c.Site == n.site && c.Up(now) && !slices.Contains(alive, c.Name) {
				n.group.Join(c.Name) // One brings news of the rest. If only it has an address, it joins us.
				return
			}
		}
	})
}

// tellAll sends to every node that is not down.
func tellAll(links stampingLinks, d *directory.Directory, now mesh.Instant, topic peer.Topic, message []byte) {
	for _, c := range d.Peers() {
		if !c.Down(now) {
			links.Send(c.ID, topic, message)
		}
	}
}
