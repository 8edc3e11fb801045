package node_test

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node/peer"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestAnotherFormatIsRefusedOnDiskAndOnTheWire(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	f := work(t, cluster)
	n, other := cluster.Nodes[2], cluster.Nodes[0]
	n.Kill()

	ours, theirs := filepath.Join(n.Data, "store", "format-"+strconv.Itoa(wire.NewestFormat)), filepath.Join(n.Data, "store", "format-999")
	must(t, os.Rename(ours, theirs))
	must(t, n.Start())
	eventually(t, func() error { return complain(n.State() != lab.Crashed, "it still runs") })
	if said := n.LogTail(1); !strings.Contains(said, "has format 999") || store.WasSetAside(n.Data) {
		t.Errorf("it set the store aside, or said %q", said)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	refusals := make(chan error, 1)
	later, err := peer.New(peer.Config{
		Self: n.String(), Listener: listener, Peers: map[string]string{other.String(): other.PeerListen},
		Settings: map[string]string{
			"--peer sites": "kestrel-bay, northmoor, varnholm", "--pool-period": n.PoolPeriod.String(),
			"--pool-limit": strconv.FormatInt(n.PoolLimit, 10), "format": "999",
		},
		Receive: func(string, peer.Topic, []byte) { t.Error("a node spoke to another format") },
		Changed: func(s peer.Status) {
			if mismatch, ok := errors.AsType[*peer.MismatchError](s.Err); ok && len(refusals) == 0 {
				refusals <- mismatch
			}
		},
		Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	eventually(t, func() error { return complain(len(refusals) == 0, "no refusal") })
	later.Close()
	if said := (<-refusals).Error(); !strings.Contains(said, `has format "`+strconv.Itoa(wire.BaseFormat)+`"`) {
		t.Errorf("the refusal is %q", said)
	}

	must(t, os.Rename(theirs, ours))
	must(t, n.Start())
	f.audit(cluster.Nodes)
}
