package cluster

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"quillmesh.dev/quillmesh/internal/textfile"
)

// The settings of a cluster that names none.
const (
	DefaultLimit  = 15_000_000
	DefaultPeriod = 24 * time.Hour
)

// Load reads a cluster file.
func Load(path string) (Cluster, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return Cluster{}, err
	}
	c, err := Parse(content)
	if err != nil {
		return Cluster{}, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return c, nil
}

// Parse reads the TOML of a cluster file, and fills in what it leaves out.
func Parse(content []byte) (Cluster, error) {
	c := Cluster{PoolLimit: DefaultLimit, PoolPeriod: DefaultPeriod}
	meta, err := toml.Decode(string(content), &c)
	if err != nil {
		return c, err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return c, fmt.Errorf("unknown setting %q", unknown[0].String())
	}
	for i := range c.Nodes {
		if err := c.Nodes[i].complete(); err != nil {
			return c, fmt.Errorf("node %s: %w", c.Nodes[i], err)
		}
	}
	return c, c.Check()
}

// Encode writes what Parse reads.
func (c Cluster) Encode() ([]byte, error) { return toml.Marshal(c) }

func (n *Node) complete() error {
	host, port, err := net.SplitHostPort(n.Peer)
	if err != nil {
		return fmt.Errorf("peer = %q: want HOST:PORT", n.Peer)
	}
	n.PeerListen = cmp.Or(n.PeerListen, listenFor(host, port))
	if n.Listen != "" {
		return nil
	}
	u, err := url.Parse(n.URL)
	if err != nil || u.Port() == "" {
		return fmt.Errorf("give listen = \"HOST:PORT\", or a url with a port")
	}
	n.Listen = listenFor(u.Hostname(), u.Port())
	return nil
}

// listenFor gives what to bind so as to be reached at an address. One that is not on loopback may be a proxy's, so that takes every interface.
func listenFor(host, port string) string {
	if ip, _ := netip.ParseAddr(host); !ip.IsLoopback() && !strings.EqualFold(host, "localhost") {
		host = ""
	}
	return net.JoinHostPort(host, port)
}
