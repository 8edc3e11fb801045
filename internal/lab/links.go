package lab

import (
	"net"
	"time"
)

// Cut is a way for a link to fail.
type Cut int

const (
	whole Cut = iota
	// Reset breaks open connections and refuses new ones: both ends know at once.
	Reset
	// Silent tells nobody. What was sent meanwhile arrives, late, after the heal.
	Silent
	// Blackhole tells nobody, and connections that lost bytes stay dead after the heal,
	// as when a firewall has forgotten them.
	Blackhole
)

type pair struct{ from, to *Node }

// addLinks gives each node its own proxy to each other node, so that any pair can be cut.
func (c *Cluster) addLinks() error {
	for _, from := range c.Nodes {
		for _, to := range c.Except(Group{from}) {
			c.wires[pair{from, to}] = newWire(c.Delays[from.site][to.site])
		}
	}
	for _, from := range c.Nodes {
		for _, to := range c.Except(Group{from}) {
			address := to.PeerListen
			if from.site != to.site || !c.config.DirectInSite {
				l, err := net.Listen("tcp", loopback(0))
				if err != nil {
					return err
				}
				c.holding = append(c.holding, l)
				go serveProxy(l, to.PeerListen, c.wires[pair{from, to}], c.wires[pair{to, from}])
				address = l.Addr().String()
			}
			from.Peers = append(from.Peers, to.String()+"="+address)
		}
	}
	return nil
}

// Cut parts the nodes in a from those in b.
func (c *Cluster) Cut(a, b Group, how Cut) {
	c.CutOneWay(a, b, how)
	c.CutOneWay(b, a, how)
}

// CutOneWay stops the bytes that go from one group to the other, whoever dialled. A reset has no
// direction, so there it stops the connections that from dials, and leaves those that to dials.
func (c *Cluster) CutOneWay(from, to Group, how Cut) {
	c.eachWire(from, to, func(w *wire) { w.cut(how) })
}

// Isolate parts g from every other node. Clients still reach it.
func (c *Cluster) Isolate(g Group, how Cut) { c.Cut(g, c.Except(g), how) }

// Slow adds to the delay between two groups, each way, in place of what it added before.
func (c *Cluster) Slow(a, b Group, extra time.Duration) {
	c.eachWire(a, b, func(w *wire) { w.slow(extra) })
	c.eachWire(b, a, func(w *wire) { w.slow(extra) })
}

// HealBetween ends the cuts and the extra delay between two groups.
func (c *Cluster) HealBetween(a, b Group) {
	c.Cut(a, b, whole)
	c.Slow(a, b, 0)
}

// Heal ends every cut and all extra delay.
func (c *Cluster) Heal() { c.HealBetween(c.Nodes, c.Nodes) }

// IsCut reports whether any link from one group to the other is cut.
func (c *Cluster) IsCut(from, to Group) (cut bool) {
	c.eachWire(from, to, func(w *wire) { cut = cut || w.isCut() })
	return cut
}

// Carried counts the bytes that have been sent from one group to the other.
func (c *Cluster) Carried(from, to Group) (bytes int64) {
	c.eachWire(from, to, func(w *wire) { bytes += w.carried.Load() })
	return bytes
}

func (c *Cluster) eachWire(from, to Group, f func(*wire)) {
	for _, a := range from {
		for _, b := range to {
			if w := c.wires[pair{a, b}]; w != nil {
				f(w)
			}
		}
	}
}
