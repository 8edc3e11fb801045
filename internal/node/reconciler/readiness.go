package reconciler

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// StartWithin is the time of an ordinary start. For so long, readiness waits for shards that this node only forwards to, if all sites answer.
const StartWithin = 2500 * time.Millisecond

// noteReadiness finds the moment when every shard has a host at this site, and those here may answer.
func (r *Reconciler[R]) noteReadiness(layout *directory.Layout, now mesh.Instant) {
	if r.Ready() || layout.Unclaimed[r.site] != 0 {
		return
	}
	for shard := range layout.Mine.Each() {
		if condition := r.currentCondition(shard); condition == nil || !condition.Serving {
			return
		}
	}
	hosting, recovering := surveyNeighbours(layout, now)
	if layout.Mine == 0 && !hosting {
		return
	}
	age := now.Sub(r.startedAt)
	if recovering && (age < StartWithin || !hearsEverySite(r.directory, now)) {
		return
	}
	r.ready.Store(true)
	r.events.log.Info("ready", "shards", layout.Mine.Len(), "after", age.Round(time.Millisecond))
}

// surveyNeighbours reports whether a neighbour that is up hosts a shard, and whether one has a shard that cannot answer yet.
func surveyNeighbours(layout *directory.Layout, now mesh.Instant) (hosting, recovering bool) {
	for shard := range placement.All.Each() {
		neighbour := layout.Neighbour(shard)
		if neighbour == nil || !neighbour.Up(now) {
			continue
		}
		report, ok := neighbour.Report(shard, now)
		answers := ok && (report.Sound || report.Active && report.Open)
		hosting, recovering = true, recovering || !answers
	}
	return hosting, recovering
}

func hearsEverySite(d *directory.Directory, now mesh.Instant) bool {
	heard := mesh.SiteSetOf(d.Site())
	for _, peer := range d.Peers() {
		if peer.Up(now) {
			heard = heard.With(peer.Site)
		}
	}
	return heard == mesh.Everyone
}
