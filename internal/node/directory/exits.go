package directory

import (
	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// SetDirect records whether the link to a node works without a relay.
// It reports whether that of a neighbour has just failed, which may mean that its process has ended.
func (d *Directory) SetDirect(p *Peer, direct bool) (suspect bool) {
	wasDirect := p.direct.Swap(direct)
	return wasDirect && !direct && p.Site == d.site
}

// Direct is as SetDirect last said.
func (p *Peer) Direct() bool { return p.direct.Load() }

// NoteEnded records that a neighbour's process has ended, and returns the message that tells the other sites.
func (p *Peer) NoteEnded(run uint64) (report []byte) {
	p.endedRun.Store(run)
	return pb.Encode(&pb.ExitReport{Node: []byte(p.Name), Run: run})
}

// Ended reports whether the last process that answered under this name is known to have ended.
func (p *Peer) Ended() bool {
	return !p.Direct() && p.HasAnswered() && p.endedRun.Load() == p.lastRun()
}

// Exit is the end of another site's process.
type Exit struct {
	Peer   *Peer
	Shards placement.Set // that it shared with this node
	New    bool          // it had not been reported before
}

// HearExitReport returns the zero Exit for a report about an earlier process, or about one that this node still has a link to.
func (d *Directory) HearExitReport(reporter *Peer, message []byte) Exit {
	var report pb.ExitReport
	if proto.Unmarshal(message, &report) != nil {
		return Exit{}
	}
	name, run := string(report.Node), report.Run
	ended := d.Find(d.sites[reporter.Site] + "/" + name)
	if ended == nil || ended.Site == d.site {
		return Exit{}
	}
	if ended.Direct() || ended.lastRun() != run {
		return Exit{}
	}
	layout := d.Layout()
	return Exit{Peer: ended, Shards: layout.HostedBy(ended) & layout.Mine, New: ended.endedRun.Swap(run) != run}
}
