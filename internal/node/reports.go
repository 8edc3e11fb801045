package node

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	reportEvery = 40 * time.Millisecond
	// repeatEvery is how many rounds pass between repeats of every report, which mend losses.
	repeatEvery = 50
	// While tokens are ample, routine reports wait one more round for every so many nodes that must hear them.
	routineAudience = 4
)

// keepReporting tells every node's board what this node's accounts have posted on its own.
func (n *Node) keepReporting() {
	var told [mesh.Shards]pool.Report
	round, audience := 0, 0
	n.every(reportEvery, func() {
		n.gate.Opened(n.board.Day())
		listening := n.answering()
		repeat := round%repeatEvery == 0 || listening > audience
		routineToo := round%(1+listening/routineAudience) == 0 || !n.board.Ample()
		round, audience = round+1, listening
		var w wire.Writer
		for shard := range n.layout.Load().mine.Each() {
			report, ok := n.board.Report(pool.Address{Shard: shard, Site: n.site})
			news := !report.Equal(told[shard]) && (routineToo || !report.Routine(told[shard]))
			if ok && n.hosts[shard].Load() != nil && (repeat || news) {
				told[shard] = report
				report.Encode(&w)
			}
		}
		if len(w) > 0 {
			n.tellAll(topicReports, w)
		}
	})
}

func (n *Node) answering() (count int) {
	now := n.now()
	for _, c := range n.contacts.all() {
		if c.answering(now) {
			count++
		}
	}
	return count
}

func (n *Node) hearReports(message []byte) {
	for r := wire.NewReader(message); len(r.Rest()) > 0; {
		if report := pool.DecodeReport(r); r.Err() == nil {
			n.board.Merge(report)
		}
	}
}

func (n *Node) sendAsk(ask pool.Ask) {
	c := n.layout.Load().hosts[ask.To.Site][ask.To.Shard]
	if c == nil {
		n.deliverAsk(ask)
		return
	}
	var w wire.Writer
	ask.Encode(&w)
	n.links.Send(c.id, topicAsk, w)
}

func (n *Node) hearAsk(message []byte) {
	r := wire.NewReader(message)
	if ask := pool.DecodeAsk(r); r.Err() == nil {
		n.deliverAsk(ask)
	}
}

func (n *Node) deliverAsk(ask pool.Ask) {
	if h, err := n.host(ask.To.Shard); err == nil && ask.To.Site == n.site {
		h.Do(func(r *replica.Replica) { r.Asked(ask) })
	}
}
