package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/group"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/peer"
	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/replica"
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
	topicRevocations
	topicProcessEnded

	// The replicas' messages: add the shard's number.
	topicFromHost    peer.Topic = 1 << 8
	topicFromLearner peer.Topic = 2 << 8
)

func (n *Node) connect(listener net.Listener) (err error) {
	addresses := map[string]string{}
	for _, other := range n.config.Cluster.Nodes {
		if c := n.contact(other.String()); c != nil {
			addresses[c.id], c.news.URL = other.Peer, other.URL
			c.linked.Store(true)
		}
	}
	settings := n.settings()
	settings["format"] = wire.Format
	n.links, err = peer.New(peer.Config{
		Self: n.config.Self.String(), Listener: listener, Peers: addresses, TLS: n.config.TLS, Settings: settings,
		Admit:   func(id string) bool { return n.contact(id) != nil },
		Receive: n.receive,
		Changed: n.linkChanged,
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
	close(n.wired)
	return nil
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

func (n *Node) receive(from string, topic peer.Topic, payload []byte) {
	c := n.contact(from)
	if c == nil || !n.isWired() {
		return
	}
	switch {
	case topic == topicPing:
		n.hearPing(c, payload)
	case topic == topicPong:
		n.hearPong(c, payload)
	case c.foreign.Load():
	case topic >= topicFromHost:
		n.hearReplica(c, topic, payload)
	case topic == topicReports:
		n.hearReports(payload)
	case topic == topicAsk:
		n.hearAsk(payload)
	case topic == topicBroadcast:
		n.hearBroadcast(payload)
	case topic == topicRevocations && c.met(): // A node that has not been met may belong to another cluster.
		n.revocations.Hear(from, payload)
	case topic == topicProcessEnded && c.site != n.site:
		n.hearProcessEnded(c, payload)
	case topic == topicCall && c.site == n.site:
		n.calls.Receive(from, payload)
	case topic == topicGroup && c.site == n.site:
		n.group.Hear(payload)
	}
}

// hearReplica passes on what a site's host or learner says. A node that has been replaced is not heard.
func (n *Node) hearReplica(c *contact, topic peer.Topic, message []byte) {
	shard, role := mesh.Shard(topic&0xff), topic&^0xff
	if shard >= mesh.Shards || c.site == n.site {
		return
	}
	from := replica.Address{Site: c.site}
	switch {
	case role == topicFromLearner:
		from.Node = c.id
	case role != topicFromHost || n.layout.Load().hosts[c.site][shard] != c:
		return
	}
	if h := n.running(shard); h != nil {
		h.Step(from, message)
	}
}

func (n *Node) nodeAt(shard mesh.Shard, address replica.Address) string {
	if c := n.layout.Load().hosts[address.Site][shard]; address.Node == "" && c != nil {
		return c.id
	}
	return address.Node
}

func (n *Node) sendReplica(shard mesh.Shard, learner bool, e replica.Envelope) {
	to, topic := n.nodeAt(shard, e.To), topicFromHost+peer.Topic(shard)
	if learner {
		topic = topicFromLearner + peer.Topic(shard)
	}
	if e.Bulk {
		n.links.SendBulk(to, topic, e.Data)
	} else {
		n.links.Send(to, topic, e.Data)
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
	if c := n.contact(link.Name); link.Reachable && c != nil && c.site != n.site && c.met() && !c.answering(n.now()) {
		n.welcomeBack(c)
	}
	if _, mismatch := errors.AsType[*peer.MismatchError](link.Err); mismatch {
		n.checkSettings()
	}
}

// welcomeBack saves round trips after a cut: one of the two nodes is likely to need a snapshot.
func (n *Node) welcomeBack(c *contact) {
	layout := n.layout.Load()
	if want := layout.wanted(c, n.watching()); want != 0 {
		n.ping(c, layout, want, want)
		n.warmFor(c, want&layout.mine)
	}
}

// warmFor opens lanes in proportion to the shards that may need them. Two sites then share one link's
// worth however many nodes they have; a handshake for every lane of every link starved a start.
func (n *Node) warmFor(c *contact, shards placement.Set) {
	if shards != 0 {
		n.links.Warm(c.id, float64(shards.Len())/mesh.Shards)
	}
}

// checkSettings ends a new node whose settings both other sites refuse. One that has been
// part of a cluster has had its settings checked against its disk, so the fault is the others'.
func (n *Node) checkSettings() {
	var refusing mesh.Roster
	var why error
	for _, link := range n.links.Peers() {
		if _, mismatch := errors.AsType[*peer.MismatchError](link.Err); mismatch {
			if c := n.contact(link.Name); c != nil {
				refusing, why = refusing.With(c.site), link.Err
			}
		}
	}
	if refusing.With(n.site) == mesh.Everyone && n.layout.Load().table.Founded == 0 {
		n.end(fmt.Errorf("both other sites refuse this node: %w", why))
	}
}

// keepJoining introduces the group to a node of this site that answers and is not in it.
func (n *Node) keepJoining() {
	n.every(probeEvery, func() {
		alive, now := n.group.Alive(), n.now()
		for _, c := range n.contacts.all() {
			if c.site == n.site && c.answering(now) && !slices.Contains(alive, c.name) {
				n.group.Join(c.name) // One brings news of the rest. If only it has an address, it joins us.
				return
			}
		}
	})
}

// tellAll sends to every node that answers.
func (n *Node) tellAll(topic peer.Topic, message []byte) {
	now := n.now()
	for _, c := range n.contacts.all() {
		if now.Sub(mesh.Instant(c.heardAt.Load())) < 3*time.Second {
			n.links.Send(c.id, topic, message)
		}
	}
}

// Broadcast offers a small message to the listeners of every node, this one included. It may be lost.
func (n *Node) Broadcast(message []byte) {
	n.tellAll(topicBroadcast, message)
	n.hearBroadcast(message)
}

// Listen has hear called with every broadcast. It must not block, nor change the message.
func (n *Node) Listen(hear func(message []byte)) {
	for {
		old := n.listeners.Load()
		listeners := []func([]byte){hear}
		if old != nil {
			listeners = append(listeners, *old...)
		}
		if n.listeners.CompareAndSwap(old, &listeners) {
			return
		}
	}
}

func (n *Node) hearBroadcast(message []byte) {
	if listeners := n.listeners.Load(); listeners != nil {
		for _, hear := range *listeners {
			hear(message)
		}
	}
}
