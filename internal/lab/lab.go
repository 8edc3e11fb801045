// Package lab runs a cluster of real "quillmesh serve" processes on loopback, behind links with
// realistic delays, and does to it what the world does: kills, pauses, old disks, cut cables.
//
//	c, err := lab.Start(ctx, lab.Config{Binary: path, Dir: dir})
//	defer c.Close()
//	c.Isolate(c.Site(lab.Northmoor), lab.Silent)
//	c.Site(lab.Varnholm).Kill()
//
// Tests start one with package labtest.
package lab

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// The standard sites.
const (
	Varnholm   = "varnholm"
	KestrelBay = "kestrel-bay"
	Northmoor  = "northmoor"
)

// Sites lists the standard sites in the order that Delays and Config use.
var Sites = []string{Varnholm, KestrelBay, Northmoor}

// Delays holds the one-way delay from each site to each other.
type Delays [3][3]time.Duration

// Triangle gives the symmetric links first-second, second-third and first-third.
func Triangle(ab, bc, ac time.Duration) Delays {
	return Delays{{0, ab, ac}, {ab, 0, bc}, {ac, bc, 0}}
}

// Standard is the links for which the targets are set.
var Standard = Triangle(40*time.Millisecond, 80*time.Millisecond, 120*time.Millisecond)

// Config describes a cluster. Only Binary and Dir are required.
type Config struct {
	Binary string // the quillmesh program
	Dir    string // holds each node's disk and log; a cluster that is already there starts again

	Nodes int    // nodes a site; 1 if zero
	Sizes [3]int // overrides Nodes for the sites where it is not zero
	Port  int    // the first client port, the rest following in the order of Cluster.Nodes; free ports if zero

	PoolLimit  int64         // 15,000,000 if zero
	PoolPeriod time.Duration // 24 hours if zero

	Memory memory.Size // each node's budget; its own default if zero

	Delays       *Delays       // Standard if nil; &Delays{} for none
	Jitter       time.Duration // each way between two sites is longer by up to so much, drawn anew every 100 ms
	Bandwidth    int           // the bytes a second that a site can receive from both others together; no limit if zero
	DirectInSite bool          // no proxies between the nodes of one site: cheaper, but those links cannot be cut
	// Carrier is a command that calls CarryLinks. Without one the links run in this process, and are late whenever it is busy.
	Carrier []string

	// Secure turns on TLS and credentials. Clients then need Cluster.TLS or CA, and a Credential.
	Secure bool

	Flags []string // added to every node's command line
	Env   []string // added to every node's environment

	// Prepare may change a node before it first starts: its clock, flags, environment or URL.
	Prepare func(*Node) error
	// HTTP is how the lab asks a node whether it is ready; a plain client if nil.
	HTTP *http.Client
}

// Cluster is three sites and the links between their nodes. Its methods are safe for concurrent use.
type Cluster struct {
	// Nodes holds each site's first node, then each site's second, and so on.
	Nodes  Group
	Delays Delays

	// These are nil unless the cluster is secure.
	Authority *auth.Authority
	TLS       *tls.Config // for clients
	CA        []byte      // the same trust, as PEM

	config Config
	board  interface {
		obey(order) reading
		io.Closer
	}
	holding []io.Closer // port claims
}

// Start starts a cluster and waits until every node is ready.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	if err = c.Nodes.Start(); err == nil {
		err = c.Nodes.WaitReady(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// New lays out a cluster and its links, but starts no node.
func New(config Config) (*Cluster, error) {
	config.HTTP = cmp.Or(config.HTTP, &http.Client{Transport: &http.Transport{DisableKeepAlives: true}})
	c := &Cluster{Delays: *cmp.Or(config.Delays, &Standard), config: config, board: &board{wires: map[pair]*wire{}}}
	for _, step := range []func() error{c.addNodes, c.addLinks, c.secure, c.prepare} {
		if err := step(); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

func (c *Cluster) addNodes() error {
	if err := os.MkdirAll(c.config.Dir, 0o755); err != nil {
		return err
	}
	for rank := range max(1, c.config.Nodes, slices.Max(c.config.Sizes[:])) {
		for site := range Sites {
			if rank >= cmp.Or(c.config.Sizes[site], c.config.Nodes, 1) {
				continue
			}
			if err := c.addNode(site, rank); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) addNode(site, rank int) error {
	claim, err := claimPorts()
	if err != nil {
		return err
	}
	c.holding = append(c.holding, claim)
	listen := claim.address(1)
	if c.config.Port != 0 {
		listen = loopback(c.config.Port + len(c.Nodes))
		if err := checkFree(listen); err != nil {
			return err
		}
	}
	name := Sites[site][:1] + strconv.Itoa(rank+1)
	c.Nodes = append(c.Nodes, &Node{
		Site: Sites[site], Name: name, URL: "http://" + listen,
		Listen: listen, PeerListen: claim.address(2), Spare: claim.address(3),
		Data: filepath.Join(c.config.Dir, name), Log: filepath.Join(c.config.Dir, name+".log"),
		Binary: c.config.Binary, Insecure: true,
		PoolLimit:  cmp.Or(c.config.PoolLimit, 15_000_000),
		PoolPeriod: cmp.Or(c.config.PoolPeriod, 24*time.Hour),
		Memory:     c.config.Memory,
		Flags:      slices.Clone(c.config.Flags), Env: slices.Clone(c.config.Env),
		site: site, http: c.config.HTTP,
	})
	return nil
}

func (c *Cluster) prepare() error {
	if c.config.Prepare == nil {
		return nil
	}
	for _, n := range c.Nodes {
		if err := c.config.Prepare(n); err != nil {
			return fmt.Errorf("preparing %s: %w", n, err)
		}
	}
	return nil
}

// Site returns the nodes of one site: none if there is no such site.
func (c *Cluster) Site(name string) Group {
	return c.Nodes.where(func(n *Node) bool { return n.Site == name })
}

// Find returns the nodes that a site's or a node's name stands for.
func (c *Cluster) Find(name string) Group {
	return c.Nodes.where(func(n *Node) bool { return n.Site == name || n.Name == name })
}

// Except returns the nodes that are not in g.
func (c *Cluster) Except(g Group) Group {
	return c.Nodes.where(func(n *Node) bool { return !slices.Contains(g, n) })
}

// Close kills every node and frees the ports. The files in Dir stay.
func (c *Cluster) Close() {
	_ = c.Nodes.PowerOff() // A seal that is left goes at the next start of any node, once its directory has.
	for _, held := range c.holding {
		held.Close()
	}
	c.board.Close()
}
