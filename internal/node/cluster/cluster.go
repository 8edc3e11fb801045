// Package cluster describes a cluster to one of its nodes: who the others are,
// and the settings on which all must agree. It reads flags and the cluster file.
package cluster

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/identity/signon"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Cluster is the content of a cluster file.
type Cluster struct {
	PoolLimit  int64         `toml:"pool_limit"` // at the founding
	PoolPeriod time.Duration `toml:"pool_period"`
	Memory     memory.Size   `toml:"memory,omitzero"` // of each node; zero leaves it to the node
	// PublicURL is where people reach every node that names none of its own, through a proxy.
	PublicURL Origin `toml:"public_url,omitempty"`
	// TrustedProxies are believed when they say, in X-Forwarded-For, whose request they pass on.
	TrustedProxies []Network `toml:"trusted_proxies,omitempty"`

	SignOn *signon.Config `toml:"sign_on,omitempty"`
	Backup *Backup        `toml:"backup,omitempty"`
	Nodes  []Node         `toml:"node"`
}

// Backup says where every node ships its changes. Its fields take what the flags --backup-to, --backup-key and --backup-keep do.
type Backup struct {
	To   string   `toml:"to"`
	Keys []string `toml:"keys"`
	Keep string   `toml:"keep,omitempty"`
}

// Node is one process of a cluster.
type Node struct {
	Site string `toml:"site"`
	Name string `toml:"name"`
	// Peer is the address that other nodes dial, and URL the one that clients use.
	Peer string `toml:"peer"`
	URL  string `toml:"url,omitempty"`
	// PublicURL is where people reach it through a proxy, which it may share with other nodes.
	PublicURL Origin `toml:"public_url,omitempty"`
	// Listen and PeerListen are what the node binds, if not the ports of URL and Peer: on loopback if that is their address, and else on every interface.
	Listen     string `toml:"listen,omitempty"`
	PeerListen string `toml:"peer_listen,omitempty"`
}

func (n Node) String() string { return n.Site + "/" + n.Name }

// MaxLimit leaves room to add up every shard's counters without overflow.
const MaxLimit = 1 << 60

// MinPeriod is the shortest pool day.
const MinPeriod = 100 * time.Millisecond

// MaxPeriod is the longest. It keeps today from being day 0, which stands for "not known yet".
const MaxPeriod = 10 * 365 * 24 * time.Hour

var notInName = regexp.MustCompile(`[/=\pC]`)

func isName(s string) bool {
	return s != "" && utf8.RuneCountInString(s) <= 100 && !notInName.MatchString(s)
}

// ParsePeer reads a --peer flag, SITE/NODE=HOST:PORT.
func ParsePeer(flag string) (Node, error) {
	id, addr, _ := strings.Cut(flag, "=")
	site, node, _ := strings.Cut(id, "/")
	if _, _, err := net.SplitHostPort(addr); err != nil || !isName(site) || !isName(node) {
		return Node{}, fmt.Errorf("--peer %q: want SITE/NODE=HOST:PORT", flag)
	}
	return Node{Site: site, Name: node, Peer: addr}, nil
}

// Check rejects a description that no cluster could have.
func (c Cluster) Check() error {
	if c.PoolLimit < 0 || c.PoolLimit > MaxLimit {
		return fmt.Errorf("the pool limit is %d: it must be from 0 to %d", c.PoolLimit, int64(MaxLimit))
	}
	if c.PoolPeriod < MinPeriod || c.PoolPeriod > MaxPeriod {
		return fmt.Errorf("the pool period is %v: it must be at least %v, and at most ten years", c.PoolPeriod, MinPeriod)
	}
	if c.SignOn != nil {
		if err := c.SignOn.Check(); err != nil {
			return fmt.Errorf("sign_on: %w", err)
		}
	}
	seen := map[string]bool{}
	for _, n := range c.Nodes {
		if !isName(n.Site) || !isName(n.Name) {
			return fmt.Errorf("node %q: a site's or node's name is 1 to 100 characters, without '/' or '='", n)
		}
		if seen[n.String()] {
			return fmt.Errorf("node %s is named twice", n)
		}
		seen[n.String()] = true
	}
	if sites := c.Sites(); len(sites) != mesh.Sites {
		return fmt.Errorf("a cluster has three sites, but the nodes given are at %d %q: name every other node with --peer SITE/NODE=ADDR", len(sites), sites)
	}
	return nil
}

// Sites lists the sites' names in order, so that a mesh.Site indexes it.
func (c Cluster) Sites() []string {
	var sites []string
	for _, n := range c.Nodes {
		sites = append(sites, n.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// Find returns the node of that name. The site may be left out if the name alone is enough.
func (c Cluster) Find(site, name string) (Node, error) {
	var found []Node
	for _, n := range c.Nodes {
		if n.Name == name && n.Site == cmp.Or(site, n.Site) {
			found = append(found, n)
		}
	}
	switch len(found) {
	case 0:
		return Node{}, fmt.Errorf("no node is called %q among %v: check --site and --node", name, c.Nodes)
	case 1:
		return found[0], nil
	}
	return Node{}, fmt.Errorf("%v share a name: choose one with --site", found)
}
