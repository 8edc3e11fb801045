package directory

import (
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// SetDirect records whether the link to a node works without a relay.
// It reports whether that of a neighbour has just failed, which may mean that its process has ended.
func (d *Directory) SetDirect(p *Peer, direct bool) (suspect bool) {
	wasDirect := p.direct.Swap(direct)
	return wasDirect && !direct && p.Site == d.site
}

// Direct is as SetDirect last said.
func (p *Peer) Direct() bool { return p.direct.Load() }

// ExitReport is the message which says that the neighbour's last known process has ended.
func (p *Peer) ExitReport() []byte {
	var report wire.Writer
	report.Text(p.Name)
	report.Fixed64(p.lastRun())
	return report
}

// Exit is the end of another site's process.
type Exit struct {
	Peer   *Peer
	Shards placement.Set // that it shared with this node
	New    bool          // it had not been reported before
}

// HearExitReport returns the zero Exit for a report about an earlier process, or about one that this node still has a link to.
func (d *Directory) HearExitReport(reporter *Peer, message []byte) Exit {
	r := wire.NewReader(message)
	name, run := r.Text(), r.Fixed64()
	ended := d.Find(d.sites[reporter.Site] + "/" + name)
	if r.Err() != nil || ended == nil || ended.Site == d.site {
		return Exit{}
	}
	if ended.Direct() || ended.lastRun() != run {
		return Exit{}
	}
	layout := d.Layout()
	return Exit{Peer: ended, Shards: layout.HostedBy(ended) & layout.Mine, New: ended.reportedRun.Swap(run) != run}
}
