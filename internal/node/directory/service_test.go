package directory

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

// probed is a directory's environment, in which the test is the node that asks.
type probed struct {
	*neighbourly
	pong []byte
}

func (p *probed) Wall() time.Time                  { return time.Time{} }
func (p *probed) SendPong(_ *Peer, message []byte) { p.pong = message }

func TestANodeOutOfServiceSpeaksForNoReplica(t *testing.T) {
	env, asker := &probed{neighbourly: newNeighbourly()}, probe.NewTracker(5)
	d := env.directory
	d.env = env
	for serial, out := range []bool{false, true, false} {
		d.SetOutOfService(out)
		if out {
			d.Post(3, &replica.Status{Progress: replica.Progress{Serial: 2}})
		} else if serial == 0 {
			d.Post(3, &replica.Status{})
		}
		d.HearPing(d.Find("v/1"), pb.Encode(&pb.Probe{Ping: asker.Ping(env.now, everyShard, everyShard).Proto()}))
		pong, _, _, err := decodePong(env.pong)
		if err != nil || !asker.Take(pong) {
			t.Fatalf("the pong was not taken: %v", err)
		}
		status, current := asker.Status(3)
		if current == out || current && status.Serial != uint64(serial) {
			t.Errorf("out of service: %v; the status is current: %v, with serial %d", out, current, status.Serial)
		}
	}
}
