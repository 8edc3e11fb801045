package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	reportEvery = 40 * time.Millisecond
	// repeatEvery is how many rounds pass between repeats of every report, which mend losses.
	repeatEvery = 50
	// While tokens are ample, routine reports wait one more round for every so many nodes that must hear them.
	routineAudience = 4
)

// quota carries the pool's reports and its requests for quota between this node's replicas and all others.
type quota struct {
	board     *pool.Board
	clock     *clock
	directory *directory.Directory
	current   func(mesh.Shard) *loop.Host
	links     stampingLinks
}

// keepReporting tells every node's board what this node's accounts have posted on its own.
func (q *quota) keepReporting(ctx context.Context) {
	var told [mesh.Shards]pool.Report
	round, audience := 0, 0
	every(ctx, reportEvery, func() {
		q.clock.gate.Opened(q.board.Day())
		q.board.HeardLimitHosts(q.limitHostsHeard())
		listening := q.nodesUp()
		repeat := round%repeatEvery == 0 || listening > audience
		routineToo := round%(1+listening/routineAudience) == 0 || !q.board.Ample()
		round, audience = round+1, listening
		var w wire.Writer
		for shard := range q.directory.Layout().Mine.Each() {
			report, ok := q.board.Report(pool.Address{Shard: shard, Site: q.directory.Site()})
			news := !report.Equal(told[shard]) && (routineToo || !report.Routine(told[shard]))
			if ok && q.current(shard) != nil && (repeat || news) {
				told[shard] = report
				report.Encode(&w)
			}
		}
		if len(w) > 0 {
			tellAll(q.links, q.directory, q.clock.Now(), topicReports, w)
		}
	})
}

// limitHostsHeard is when the oldest was sent of the newest probes that the hosts of the limit's shard have answered.
func (q *quota) limitHostsHeard() mesh.Instant {
	since := q.clock.Now()
	for site := range mesh.Everyone.All() {
		if host := q.directory.Layout().Hosts[site][pool.LimitShard]; host != nil {
			since = min(since, host.Clock().Asked)
		}
	}
	return since
}

func (q *quota) nodesUp() (count int) {
	now := q.clock.Now()
	for _, c := range q.directory.Peers() {
		if c.Up(now) {
			count++
		}
	}
	return count
}

func (q *quota) hearReports(message []byte) {
	for r := wire.NewReader(message); len(r.Rest()) > 0; {
		if report := pool.DecodeReport(r); r.Err() == nil {
			q.board.Merge(report)
		}
	}
}

func (q *quota) sendAsk(ask pool.Ask) {
	c := q.directory.Layout().Hosts[ask.To.Site][ask.To.Shard]
	if c == nil {
		q.deliverAsk(ask)
		return
	}
	var w wire.Writer
	ask.Encode(&w)
	q.links.Send(c.ID, topicAsk, w)
}

func (q *quota) hearAsk(message []byte) {
	r := wire.NewReader(message)
	if ask := pool.DecodeAsk(r); r.Err() == nil {
		q.deliverAsk(ask)
	}
}

func (q *quota) deliverAsk(ask pool.Ask) {
	if ask.To.Shard >= mesh.Shards || ask.To.Site != q.directory.Site() {
		return
	}
	if h := q.current(ask.To.Shard); h != nil {
		h.Do(func(r *replica.Replica) { r.Asked(ask) })
	}
}
