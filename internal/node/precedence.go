package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

// keepSendingNotices sends the bounds of all the node's replicas, without waking its loop.
func (n *Node) keepSendingNotices(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		notices, wait := n.shared.Bounds.Due(n.clock.Now(), n.directory.Layout().HostOf)
		for _, e := range notices {
			n.links.Send(e.Node, topicNotice, e.Data)
		}
		timer.Reset(wait)
	}
}

func (n *Node) hearNotice(from *directory.Peer, notice []byte) {
	for _, shard := range n.shared.Bounds.Hear(n.clock.Now(), precedence.Envelope{Site: from.Site, Node: from.ID, Data: notice}) {
		n.wake(shard)
	}
}

// wake gives a shard's replica a step, if the node runs one.
func (n *Node) wake(shard mesh.Shard) {
	if h := n.replicas.Running(shard); h != nil {
		h.Do(func(*replica.Replica) {})
	}
}
