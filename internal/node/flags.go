package node

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

func (c Config) flags() directory.Flags {
	return directory.Flags{MemoryBytes: int64(c.Memory), History: c.History}
}

// flagsOfNodes returns those of this node and of every other that is up. It has not heard all while one that hosts shards, or is on the command line, is away.
func (n *Runtime) flagsOfNodes() (flags []directory.Flags, heardAll bool) {
	layout, now := n.directory.Layout(), n.clock.Now()
	flags, heardAll = []directory.Flags{n.config.flags()}, true
	for _, p := range n.directory.Peers() {
		isThisPeer := func(listed cluster.Node) bool { return listed.String() == p.ID }
		if p.Up(now) && p.HasAnswered() {
			flags = append(flags, p.News().Flags)
		} else if heardAll {
			heardAll = layout.HostedBy(p) == 0 && !slices.ContainsFunc(n.config.Cluster.Nodes, isThisPeer)
		}
	}
	return flags, heardAll
}
