package sim

import (
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

func (p *process) keepSendingBounds(hosts precedence.Hosts, send func(precedence.Envelope)) {
	notices, wait := p.shared.Bounds.Due(p.Now(), hosts)
	for _, e := range notices {
		send(e)
	}
	p.after(wait, func() { p.keepSendingBounds(hosts, send) })
}

func (p *process) hearBounds(from precedence.Envelope) {
	for _, shard := range p.shared.Bounds.Hear(p.Now(), from) {
		if h := p.host(shard); h != nil {
			p.step(h)
		}
	}
}

func onlyHost(site mesh.Site, _ mesh.Shard) string { return siteName(site) }

func (p *process) sendBounds(e precedence.Envelope) {
	from := precedence.Envelope{Site: p.site.id, Node: siteName(p.site.id), Data: e.Data}
	if p.site.learner == p {
		from.Node = p.name()
	}
	p.w.transmit(message{p, replica.Address{Site: e.Site}, "bounds", func(to *process) { to.hearBounds(from) }})
}

func (n *node) hostOfShard(site mesh.Site, shard mesh.Shard) string {
	return n.directory.Layout().HostOf(site, shard)
}

func (n *node) sendBounds(e precedence.Envelope) {
	n.send(e.Node, func(at *node, from *directory.Peer) {
		at.hearBounds(precedence.Envelope{Site: from.Site, Node: from.ID, Data: e.Data})
	})
}
