package node

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/cluster"
	"quillmesh.dev/quillmesh/internal/peer"
	"quillmesh.dev/quillmesh/internal/placement"
)

type countingListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	l.accepted.Add(1)
	return c, err
}

func meshOf(t *testing.T, self string, peers map[string]string) (*peer.Mesh, *countingListener) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &countingListener{Listener: inner}
	m, err := peer.New(peer.Config{
		Self: self, Listener: listener, Peers: peers,
		Admit: func(string) bool { return true }, Receive: func(string, peer.Topic, []byte) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	return m, listener
}

// Site b is about to hand its shards over, and what this site misses of their logs it will fetch from c.
func TestLanesOpenAheadOfAnotherSitesHandover(t *testing.T) {
	const lanes = 32
	_, third := meshOf(t, "c/1", nil)
	n := &Node{sites: []string{"a", "b", "c"}, config: Config{Self: cluster.Node{Site: "a", Name: "1"}}}
	n.links, _ = meshOf(t, "a/1", map[string]string{"c/1": third.Addr().String()})
	var table placement.Table
	for shard := range placement.All.Each() {
		table.Give(0, shard, "1")
		table.Give(1, shard, "1")
		table.Give(2, shard, "1")
		n.steward.scene.Witnesses[shard][0].Leaving = true
	}
	layout := n.newLayout(&table)
	for deadline := time.Now().Add(time.Minute); third.accepted.Load() < lanes; time.Sleep(steerEvery) {
		if n.warmForHandovers(layout); time.Now().After(deadline) {
			t.Fatalf("only %d connections were opened", third.accepted.Load())
		}
	}
}
