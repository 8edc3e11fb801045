package lab

import (
	"errors"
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

// addLinks gives each node its own proxy to each other node, so that any pair can be cut.
func (c *Cluster) addLinks() error {
	if c.config.Carrier != nil {
		carrier, err := startCarrier(c.config.Carrier)
		if err != nil {
			return err
		}
		c.board = carrier
	}
	for _, from := range c.Nodes {
		for _, to := range c.Except(Group{from}) {
			c.board.obey(order{Wires: wires(Group{from}, Group{to}), Lay: &c.Delays[from.site][to.site]})
		}
	}
	for _, site := range Sites {
		c.board.obey(order{Wires: wires(c.Except(c.Site(site)), c.Site(site)), Share: c.config.Bandwidth, Jitter: c.config.Jitter})
	}
	for _, from := range c.Nodes {
		for _, to := range c.Except(Group{from}) {
			address := to.PeerListen
			if from.site != to.site || !c.config.DirectInSite {
				proxy := c.board.obey(order{Wires: wires(Group{from}, Group{to}), Proxy: to.PeerListen})
				if proxy.Failure != "" {
					return errors.New(proxy.Failure)
				}
				address = proxy.Address
			}
			from.Peers = append(from.Peers, to.String()+"="+address)
		}
	}
	return nil
}

// Cut parts the nodes in a from those in b.
func (c *Cluster) Cut(a, b Group, how Cut) { c.board.obey(order{Wires: bothWays(a, b), Cut: &how}) }

// CutOneWay stops the bytes that go from one group to the other, whoever dialled. A reset has no
// direction, so there it stops the connections that from dials, and leaves those that to dials.
func (c *Cluster) CutOneWay(from, to Group, how Cut) {
	c.board.obey(order{Wires: wires(from, to), Cut: &how})
}

// Isolate parts g from every other node. Clients still reach it.
func (c *Cluster) Isolate(g Group, how Cut) { c.Cut(g, c.Except(g), how) }

// Slow adds to the delay between two groups, each way, in place of what it added before.
func (c *Cluster) Slow(a, b Group, extra time.Duration) {
	c.board.obey(order{Wires: bothWays(a, b), Extra: &extra})
}

// Snag makes each connection from one group to the other lose what it carries, from where the word first appears.
// So a test can lose a certain message, however late it learns that this has left. It lasts until it is given an empty word.
func (c *Cluster) Snag(from, to Group, word string) {
	c.board.obey(order{Wires: wires(from, to), Snag: new([]byte(word))})
}

// HealBetween ends the cuts and the extra delay between two groups.
func (c *Cluster) HealBetween(a, b Group) {
	c.board.obey(order{Wires: bothWays(a, b), Cut: new(whole), Extra: new(time.Duration)})
}

// Heal ends every cut and all extra delay.
func (c *Cluster) Heal() { c.HealBetween(c.Nodes, c.Nodes) }

// IsCut reports whether any link from one group to the other is cut.
func (c *Cluster) IsCut(from, to Group) bool { return c.board.obey(order{Wires: wires(from, to)}).Cut }

// Carried counts the bytes that have been sent from one group to the other.
func (c *Cluster) Carried(from, to Group) int64 {
	return c.board.obey(order{Wires: wires(from, to)}).Carried
}

// Lateness is the most by which a Carrier's links have run late since the last call.
func (c *Cluster) Lateness() time.Duration { return c.board.obey(order{Late: true}).Late }

func bothWays(a, b Group) []pair { return append(wires(a, b), wires(b, a)...) }

func wires(from, to Group) (pairs []pair) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				pairs = append(pairs, pair{a.Name, b.Name})
			}
		}
	}
	return pairs
}
