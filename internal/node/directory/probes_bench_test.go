package directory

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// echo answers a node's probes with its own pongs.
type echo struct {
	*neighbourly
	pongBytes int
}

func (e *echo) Wall() time.Time                  { return time.Unix(1e9, 0) }
func (e *echo) SendPing(p *Peer, message []byte) { e.directory.HearPing(p, message) }

func (e *echo) SendPong(p *Peer, message []byte) {
	e.pongBytes = len(message)
	e.directory.HearPong(p, message)
}

func sampleStatus() replica.Status {
	const random = 1 << 63
	v, ballot := mesh.Vector{100_000, 200_000, 300_000}, view.Ballot{Round: 1 << 40, Digest: random}
	registration := view.Registration{Incarnation: random, Disk: random, Since: ballot}
	return replica.Status{
		Progress: replica.Progress{Incarnation: random, View: ballot, Trimmed: v, Held: v, Voted: v, Committed: v, Archived: v, Recoverable: v},
		State: view.State{
			HardState: view.HardState{
				Disk: random, Whole: true, DiskInstalled: ballot, Promised: ballot, Voters: view.Voters{Sites: mesh.Everyone, Since: ballot},
				Registrations: [...]view.Registration{registration, registration, registration},
			},
			Incarnation: random, StartedMS: 1 << 40, View: ballot, Disks: view.Disks{random, random, random}, Installed: ballot,
		},
	}
}

// BenchmarkProbe is both ends' work for one probe about all the shards.
func BenchmarkProbe(b *testing.B) {
	for name, changing := range map[string]placement.Set{"idle": 0, "busy": placement.All} {
		b.Run(name, func(b *testing.B) {
			e, status := &echo{neighbourly: newNeighbourly()}, sampleStatus()
			d := e.directory
			d.env = e
			b.ReportAllocs()
			for b.Loop() {
				e.now = e.now.Add(2 * ProbeEvery)
				for shard := range changing.Each() {
					d.statuses.Post(shard, status)
				}
				d.ping(e.neighbour, d.Layout(), placement.All, 0)
			}
			b.ReportMetric(float64(e.pongBytes), "bytes")
		})
	}
}
