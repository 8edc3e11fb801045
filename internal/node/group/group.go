// Package group tells a node which other nodes of its site are alive.
//
// It runs hashicorp/memberlist over the links that the nodes already have,
// so gossip needs no port or key of its own, and goes around a broken link.
package group

import (
	"context"
	"io"
	"net"
	"slices"
	"time"

	"github.com/hashicorp/memberlist"
)

// Links reaches the site's other nodes by name.
type Links struct {
	Send     func(node string, packet []byte)
	Dial     func(ctx context.Context, node string) (net.Conn, error)
	Listener net.Listener
}

// Group is one node's view of its site.
type Group struct {
	list      *memberlist.Memberlist
	transport *transport
}

// New starts a group of one.
func New(self string, links Links) (*Group, error) {
	t := newTransport(links)
	config := memberlist.DefaultLANConfig()
	config.Name, config.Transport, config.RequireNodeNames = self, t, true
	config.LogOutput = io.Discard
	// About 1.5 s to declare a death. A wrong verdict moves nothing: the other sites must agree.
	config.ProbeInterval, config.ProbeTimeout = 200*time.Millisecond, 100*time.Millisecond
	config.SuspicionMult, config.SuspicionMaxTimeoutMult, config.AwarenessMaxMultiplier = 4, 2, 3
	config.GossipInterval, config.TCPTimeout = 100*time.Millisecond, time.Second
	config.DisableTcpPings, config.EnableCompression = true, false
	list, err := memberlist.Create(config)
	if err != nil {
		t.Shutdown()
		return nil, err
	}
	return &Group{list, t}, nil
}

// Hear takes a packet that another node sent.
func (g *Group) Hear(packet []byte) {
	select {
	case g.transport.packets <- &memberlist.Packet{Buf: slices.Clone(packet), From: nowhere, Timestamp: time.Now()}:
	default:
	}
}

// Join swaps views with a node, and returns within two seconds. If it fails, try later.
func (g *Group) Join(node string) error {
	_, err := g.list.Join([]string{node + "/" + nowhere.String()})
	return err
}

// Alive lists the living nodes in order, this one among them.
func (g *Group) Alive() []string {
	var names []string
	for _, member := range g.list.Members() {
		names = append(names, member.Name)
	}
	slices.Sort(names)
	return names
}

// Close stops without a farewell, since a node that stops is usually about to start again.
func (g *Group) Close() { g.list.Shutdown() }
