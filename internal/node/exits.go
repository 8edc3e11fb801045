package node

import (
	"errors"
	"log/slog"
	"net"
	"net/url"
	"syscall"
	"time"

	"quillmesh.dev/quillmesh/internal/peer"
	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/wire"
)

// When a node's process ends, its neighbours tell the other sites, which then retire its replicas at once.
// From then on either of those sites may crash and restart without it (see journal/recovery-without-an-operator.md).
//
// Silence is not evidence enough: a node that is only paused or cut off can still pair with one other site,
// and retiring it would take that away. So a neighbour reports only a node whose own machine refuses connections to it.

// exitChecks is how often a neighbour is checked after its link has failed, one probe interval apart.
// A process that is ending may close its links a moment before its client port.
const exitChecks = 5

// noteDirectLink starts to check on a neighbour whose link has just failed.
func (n *Node) noteDirectLink(link peer.Status) {
	c := n.contact(link.Name)
	if c == nil {
		return
	}
	direct := link.Reachable && link.Via == ""
	wasDirect := c.direct.Swap(direct)
	if wasDirect && !direct && c.site == n.site {
		go n.reportIfEnded(c)
	}
}

func (n *Node) reportIfEnded(neighbour *contact) {
	var report wire.Writer
	report.Text(neighbour.name)
	report.Fixed64(neighbour.lastRun())
	for range exitChecks {
		if neighbour.direct.Load() || n.life.Err() != nil {
			return
		}
		if n.refusesConnections(neighbour.latest().URL) {
			n.tellAll(topicProcessEnded, report)
		}
		time.Sleep(probeEvery)
	}
}

// refusesConnections tries a node's client port, because its peer address may be a proxy that outlives it.
func (n *Node) refusesConnections(nodeURL string) bool {
	parsed, err := url.Parse(nodeURL)
	if err != nil {
		return false
	}
	port := parsed.Port()
	if port == "" {
		port = parsed.Scheme
	}
	dialer := net.Dialer{Timeout: probeEvery}
	conn, err := dialer.DialContext(n.life, "tcp", net.JoinHostPort(parsed.Hostname(), port))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// hearProcessEnded passes a neighbour's report on to the replicas that shared shards with the ended process.
// It ignores a report about an earlier process, or about one that this node still has a link to.
func (n *Node) hearProcessEnded(reporter *contact, message []byte) {
	r := wire.NewReader(message)
	name, run := r.Text(), r.Fixed64()
	ended := n.contacts.all()[n.sites[reporter.site]+"/"+name]
	if r.Err() != nil || ended == nil || ended.direct.Load() || ended.lastRun() != run {
		return
	}
	if ended.reportedRun.Swap(run) != run {
		slog.Warn("a node's process has ended, so its replicas are retired", "peer", ended.id, "reported_by", reporter.id)
	}
	layout := n.layout.Load()
	for shard := range (layout.hostedBy(ended) & layout.mine).Each() {
		if h := n.hosts[shard].Load(); h != nil {
			h.Do(func(r *replica.Replica) { r.ProcessEnded(ended.site) })
		}
	}
}

// lastRun names the process that answered the last probe.
func (c *contact) lastRun() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.run
}
