package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"syscall"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/peer"
)

// When a node's process ends, its neighbours tell the other sites, which then retire its replicas at once.
// From then on either of those sites may crash and restart without it, and the neighbours take its shards (see journal/decisions/recovery-without-an-operator.md).
//
// Silence is not evidence enough: a node that is only paused or cut off can still pair with one other site,
// and retiring it would take that away. So a neighbour reports only a node whose own machine refuses connections to it.

// exitChecks is how often a neighbour is checked after its link has failed, one probe interval apart.
// A process that is ending may close its links a moment before its client port.
const exitChecks = 5

// noteDirectLink starts to check on a neighbour whose link has just failed.
func (n *Node) noteDirectLink(link peer.Status) {
	c := n.directory.Admit(link.Name)
	if c == nil {
		return
	}
	suspect := n.directory.SetDirect(c, link.Reachable && link.Via == "")
	if suspect {
		go n.reportIfEnded(c)
	}
}

func (n *Node) reportIfEnded(neighbour *directory.Peer) {
	run, _ := neighbour.LastAnswer()
	for range exitChecks {
		if neighbour.Direct() || n.life.Err() != nil {
			return
		}
		if refusesConnections(n.life, neighbour.News().URL) {
			tellAll(n.links, n.directory, n.clock.Now(), topicProcessEnded, neighbour.NoteEnded(run))
		}
		time.Sleep(directory.ProbeEvery)
	}
}

// refusesConnections tries a node's client port, because its peer address may be a proxy that outlives it.
func refusesConnections(ctx context.Context, nodeURL string) bool {
	parsed, err := url.Parse(nodeURL)
	if err != nil {
		return false
	}
	port := parsed.Port()
	if port == "" {
		port = parsed.Scheme
	}
	dialer := net.Dialer{Timeout: directory.ProbeEvery}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(parsed.Hostname(), port))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// hearProcessEnded passes a neighbour's report on to the replicas that shared shards with the ended process.
func (n *Node) hearProcessEnded(reporter *directory.Peer, message []byte) {
	exit := n.directory.HearExitReport(reporter, message)
	if exit.New {
		slog.Warn("a node's process has ended, so its replicas are retired", "peer", exit.Peer.ID, "reported_by", reporter.ID)
	}
	for shard := range exit.Shards.Each() {
		if h := n.replicas.Current(shard); h != nil {
			h.Do(func(r *replica.Replica) { r.ProcessEnded(exit.Peer.Site) })
		}
	}
}
