package node

import (
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/probe"
	"quillmesh.dev/quillmesh/internal/rpc"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A neighbour can be back before its link or its probes are missed. Only its new run shows that calls were lost.
func TestCallsToANeighbourEndWhenItRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{gate: pool.NewGate(0, time.Hour), sites: []string{"k", "n", "v"}, run: 1, started: time.Now()}
		n.layout.Store(n.newLayout(&placement.Table{}))
		n.calls = rpc.New(t.Context(), func(string, []byte) {}, nil)
		mate := n.contact("k/2")
		answerAs := func(run uint64) {
			var w wire.Writer
			probe.NewBoard(run).Answer(mate.tracker.Ping(n.now(), 0, 0)).Write(&w)
			new(news).write(&w)
			n.layout.Load().writeGossip(&w, 0)
			n.hearPong(mate, w)
			synctest.Wait()
		}

		answerAs(7)
		ended := make(chan error, 1)
		go func() {
			_, err := n.calls.Call(t.Context(), mate.id, func(*wire.Writer) {})
			ended <- err
		}()
		synctest.Wait()
		if answerAs(7); len(ended) > 0 {
			t.Fatalf("a call to a running neighbour ended: %v", <-ended)
		}
		if answerAs(9); len(ended) == 0 {
			t.Fatal("a call still waits for a process that is gone")
		}
		if err := <-ended; err != rpc.ErrUnreachable {
			t.Errorf("the call ended with %v", err)
		}
	})
}
