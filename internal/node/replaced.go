package node

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"net"
	"os"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

// A node may be replaced while its old process still runs. This file is what each of the two can find out about that.

// location names the node's peer address.
func (c Config) location() uint32 {
	machine, _ := os.Hostname()
	return crc32.ChecksumIEEE([]byte(onMachine(cmp.Or(c.Self.Peer, c.Self.PeerListen), machine)))
}

// onMachine completes an address that would be the same on any machine.
func onMachine(address, machine string) string {
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return net.JoinHostPort(machine, port)
	}
	return address
}

func (n *Node) hearDisplaced(from *directory.Peer, message []byte) {
	from.HearDisplaced(message, n.clock.Now(), func(shard mesh.Shard, status *replica.Status) {
		if h := n.replicas.Current(shard); h != nil && from.Site != n.site {
			h.Do(func(r *replica.Replica) { r.Displaced(from.Site, status) })
		}
	})
}

func (n *Node) describeDisplaced() []string {
	at := n.directory.DisplacedAt()
	if at == "" {
		return nil
	}
	return []string{fmt.Sprintf("%s listens to a later process that runs as %s: end this one, and keep its disk.", at, n.config.Self)}
}
