package reconciler

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// records grades this site's nodes, by name. A neighbour's work is to answer probes, and this node's is to take its steps.
// That alone moves no shard: the other sites must miss the work of the node's replica too.
type records struct {
	byName   map[string]*health.Record
	relapses map[string]*placement.Relapses
	paces    map[*directory.Peer]*health.Pace
	// stretch is that of the middling node of the cluster, as heard here. A node that is no slower than the rest gains nothing by giving them its shards.
	stretch health.Stretch
}

func newRecords() records {
	return records{byName: map[string]*health.Record{}, relapses: map[string]*placement.Relapses{}, paces: map[*directory.Peer]*health.Pace{}}
}

func (rs *records) of(name string) *health.Record {
	if rs.byName[name] == nil {
		rs.byName[name] = new(health.NewRecord(rs.stretch.Of(replica.Standard.Silence)))
	}
	return rs.byName[name]
}

// withoutFaltering leaves out the nodes that keep failing, unless there is no other.
func (rs *records) withoutFaltering(names []string, now mesh.Instant) []string {
	steady := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return rs.of(name).Faltering(now) })
	if len(steady) == 0 {
		return names
	}
	return steady
}

// update is called in each step. A node that has had shards taken from it has relapsed, whether or not it noticed its own gaps.
func (rs *records) update(d *directory.Directory, takenAt mesh.Moment, now mesh.Instant) {
	rs.stretch = rs.middlingStretch(d, now)
	silence := rs.stretch.Of(replica.Standard.Silence)
	for _, record := range rs.byName {
		record.SetSilence(silence)
	}
	own := rs.of(d.Name())
	own.Worked(0, now)
	wasTakenFrom := now.Since(takenAt) < health.Probation
	rs.relapsesOf(d.Name()).Observe(now, 0, own.Unsteady(now) || wasTakenFrom, d.Layout().Mine != 0 || wasTakenFrom)
	for _, peer := range d.Peers() {
		if peer.Site != d.Site() || !peer.HasAnswered() {
			continue
		}
		if own.Arrears(now) >= silence {
			delete(rs.byName, peer.Name) // The gaps were this node's own.
			continue
		}
		process, heardAt := peer.LastAnswer()
		rs.of(peer.Name).Worked(process, heardAt)
		rs.relapsesOf(peer.Name).Observe(now, process, rs.of(peer.Name).Unsteady(now), d.Layout().HostedBy(peer) != 0)
	}
}

func (rs *records) relapsesOf(name string) *placement.Relapses {
	if rs.relapses[name] == nil {
		rs.relapses[name] = new(placement.Relapses)
	}
	return rs.relapses[name]
}

// middlingStretch leaves out the nodes that are probed less often, and those that have long been silent.
func (rs *records) middlingStretch(d *directory.Directory, now mesh.Instant) health.Stretch {
	var stretches []health.Stretch
	for _, peer := range d.Peers() {
		if rs.paces[peer] == nil {
			rs.paces[peer] = new(health.NewPace(replica.Standard.Silence))
		}
		pace, heardAt := rs.paces[peer], peer.HeardAt()
		if heardAt == 0 || now.Sub(heardAt) > health.Probation || !d.ProbesEachRound(peer) {
			pace.Skip()
			continue
		}
		pace.Answered(heardAt)
		stretches = append(stretches, pace.Stretch())
	}
	if len(stretches) == 0 {
		return 1
	}
	slices.Sort(stretches)
	return stretches[(len(stretches)-1)/2]
}
