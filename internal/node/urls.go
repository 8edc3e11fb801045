package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/node/cluster"
)

var keyURLs = []byte("n/urls")

const saveURLsEvery = time.Second

// heardURLs are the addresses for clients that the configured nodes last gave. They are kept on disk, because a node
// that restarts while it is cut off hears none, just when its clients most need another site.
type heardURLs struct {
	byPeer atomic.Pointer[map[string]string]
}

// peerKey has the peer's address in it, so that a disk which is restored in another cluster sends nobody to this one.
func peerKey(node cluster.Node) string { return node.String() + "=" + node.Peer }

// load starts with none if the record cannot be read. The other nodes will say again.
func (u *heardURLs) load(disk kv.Disk) error {
	record, err := disk.Get(keyURLs)
	urls := map[string]string{}
	_ = json.Unmarshal(record, &urls)
	u.byPeer.Store(&urls)
	return err
}

// lastURL is the URL that a node gave, perhaps to an earlier run of this one.
func (n *Node) lastURL(id string) string {
	for _, node := range n.config.Cluster.Nodes {
		if node.String() == id {
			return (*n.urls.byPeer.Load())[peerKey(node)]
		}
	}
	return ""
}

func (n *Node) keepSavingURLs(ctx context.Context) { every(ctx, saveURLsEvery, n.saveURLs) }

func (n *Node) saveURLs() {
	saved, urls := *n.urls.byPeer.Load(), map[string]string{}
	for _, node := range n.config.Cluster.Nodes {
		switch p := n.directory.Find(node.String()); {
		case p == nil:
		case p.HasAnswered():
			urls[peerKey(node)] = p.News().URL
		case saved[peerKey(node)] != "":
			urls[peerKey(node)] = saved[peerKey(node)]
		}
	}
	if maps.Equal(urls, saved) || !n.hasRoomToFollow() {
		return
	}
	record, _ := json.Marshal(urls)
	if err := n.disk.save(keyURLs, record); err != nil {
		slog.Error("cannot save the other nodes' URLs", "error", err)
		return
	}
	n.urls.byPeer.Store(&urls)
}
