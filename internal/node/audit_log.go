package node

import (
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/node/audit"
)

// Audit is this node's copy of the audit log.
func (n *Node) Audit() *audit.Log { return n.audit }

// openOwnRecords reads what every node keeps apart from the shards.
func (n *Node) openOwnRecords(disk kv.Disk) (err error) {
	n.audit, err = audit.Open(audit.Config{
		Site:    n.Site(),
		Disk:    disk,
		Send:    func(to string, message []byte) { n.links.Send(to, topicAudit, message) },
		Peers:   n.peersForAudit,
		HasRoom: func(bytes int64) bool { return n.budget.replicas.Disk.HasRoomBeside(bytes, 0) },
	})
	if err != nil {
		return err
	}
	if err := n.urls.load(disk); err != nil {
		return err
	}
	if err := n.loadLeastMemory(disk); err != nil {
		return err
	}
	if err := n.budget.documents.Usage.Load(disk); err != nil {
		return err
	}
	return n.openPolicy(disk)
}

func (n *Node) peersForAudit() (peers []audit.Peer) {
	now := n.clock.Now()
	for _, c := range n.directory.Peers() {
		if c.Up(now) && !c.Foreign() {
			peers = append(peers, audit.Peer{Name: c.ID, Site: n.sites[c.Site], Failing: c.News().Failing})
		}
	}
	return peers
}
