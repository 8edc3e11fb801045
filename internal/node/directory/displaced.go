package directory

import (
	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

// A process is displaced at a node that listens to a later one of its name. Its probes get no answer there, so it is told what it needs to be fenced.

// ForDisplaced is the message for such a process.
func (d *Directory) ForDisplaced() []byte {
	d.mu.Lock()
	pong := d.statuses.Answer(probe.Ping{Want: placement.All})
	d.mu.Unlock()
	return pb.Encode(pong.Proto())
}

// HearDisplaced takes that message, and visits the statuses of its sender's replicas.
func (p *Peer) HearDisplaced(message []byte, now mesh.Instant, visit func(mesh.Shard, *replica.Status)) {
	var m pb.Pong
	malformed := proto.Unmarshal(message, &m)
	pong, err := probe.PongFromProto(&m)
	if malformed != nil || err != nil {
		return
	}
	p.displacedAt.Store(int64(now))
	for shard := range pong.Changed.Each() {
		visit(shard, &pong.Statuses[0])
		pong.Statuses = pong.Statuses[1:]
	}
}

// DisplacedAt names a node whose last word was that this process is displaced there, or none.
// The word of one that has fallen silent stands until both other sites answer this process.
func (d *Directory) DisplacedAt() string {
	now, answering := d.env.Now(), mesh.SiteSetOf(d.site)
	for _, p := range d.Peers() {
		if p.Up(now) && p.displacedAt.Load() == 0 {
			answering = answering.With(p.Site)
		}
	}
	for _, p := range d.Peers() {
		at := mesh.Instant(p.displacedAt.Load())
		if at != 0 && (answering != mesh.Everyone || liveness.GradeOf(at, now) != liveness.Down) {
			return p.ID
		}
	}
	return ""
}
