package directory

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

// neighbourly is a directory's environment, with one neighbour whose pongs the test makes.
type neighbourly struct {
	Environment // what else is called panics
	directory   *Directory
	neighbour   *Peer
	now         mesh.Instant
	lost        int
}

func newNeighbourly() *neighbourly {
	n := &neighbourly{now: mesh.Instant(time.Hour)}
	nodes := []cluster.Node{{Site: "k", Name: "1"}, {Site: "k", Name: "2"}, {Site: "n", Name: "1"}, {Site: "v", Name: "1"}}
	n.directory = New(Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: nodes[0], Run: 1, Table: &placement.Table{}}, n)
	n.neighbour = n.directory.Neighbour("2")
	return n
}

func (n *neighbourly) Now() mesh.Instant                                           { return n.now }
func (n *neighbourly) Lost(*Peer)                                                  { n.lost++ }
func (n *neighbourly) SendPing(*Peer, []byte)                                      {}
func (n *neighbourly) HeardClock(mesh.Instant, mesh.Instant, mesh.Site, time.Time) {}

func (n *neighbourly) answerAs(run uint64) {
	pong := probe.NewBoard(run).Answer(n.neighbour.tracker.Ping(n.now, 0, 0))
	n.directory.HearPong(n.neighbour, encodePong(pong, News{}, n.directory.Layout().gossipFor(digests{})))
}

// A neighbour can be back before its link or its probes are missed. Only its new run shows that calls were lost.
func TestCallsToANeighbourEndWhenItRestarts(t *testing.T) {
	n := newNeighbourly()
	n.answerAs(7)
	n.answerAs(7)
	if n.lost > 0 {
		t.Fatal("the calls to a running neighbour were ended")
	}
	n.answerAs(9)
	if n.lost == 0 {
		t.Fatal("calls still wait for a process that is gone")
	}
}

func TestASilentNeighbourIsSlowAndThenDown(t *testing.T) {
	n := newNeighbourly()
	if !n.neighbour.Down(n.now) {
		t.Error("one that was never heard is not down")
	}
	n.answerAs(7)
	heard := n.now
	for _, c := range []struct {
		silence time.Duration
		grade   liveness.Grade
	}{{liveness.SlowAfter - 1, liveness.Up}, {liveness.SlowAfter, liveness.Slow}, {liveness.DownAfter, liveness.Down}} {
		n.now, n.lost = heard.Add(c.silence), 0
		n.directory.ProbeAll()
		grade := n.neighbour.Grade(n.now)
		if grade != c.grade || (n.lost == 0) != (grade == liveness.Up) {
			t.Errorf("after %v its grade is %d, and its calls were ended %d times", c.silence, grade, n.lost)
		}
	}
}
