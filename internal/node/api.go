// Package node runs one process of a cluster: it hosts replicas, gives them
// their disk, links and clocks, and takes any request to the replica that can answer it.
//
// Every method is safe for concurrent use and returns within about four seconds.
// Every error is a *problem.Error, or the context's own.
package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Node is one running node.
type Node struct{ site, name string }

var errUnbuilt = problem.New(problem.Recovering, "this node hosts no replica yet")

// Site is the name of this node's site.
func (n *Node) Site() string { return n.site }

// Name is this node's name within its site.
func (n *Node) Name() string { return n.name }

// Ready reports whether the replicas that this node hosts have caught up and may answer.
func (n *Node) Ready() bool { return false }

// Create makes an empty document, unless it exists.
func (n *Node) Create(ctx context.Context, doc string) (Created, error) {
	return Created{}, errUnbuilt
}

// Edit returns once the edit is charged, applied and on two sites' disks.
func (n *Node) Edit(ctx context.Context, edit Edit) (Ack, error) { return Ack{}, errUnbuilt }

// Read returns a document's text, or part of it.
func (n *Node) Read(ctx context.Context, read Read) (Text, error) { return Text{}, errUnbuilt }

// Watch follows a document from a version, or from a reset if since is empty. The caller must Close the watcher.
func (n *Node) Watch(ctx context.Context, doc, since string) (*Watcher, error) {
	return nil, errUnbuilt
}

// Watcher is one client's place in a document's feed. It is for one goroutine.
type Watcher struct{}

// Next waits for events, and returns them as server-sent events ready to write: reset,
// change and status, as in the contract. The chunks are shared, and valid until the next call.
// Call it again only when they are written: a status speaks of what was returned before it.
// It returns within a second, and after an error the stream should end.
func (w *Watcher) Next(ctx context.Context) ([][]byte, error) { return nil, errUnbuilt }

// Close leaves the feed.
func (w *Watcher) Close() {}

// List returns up to limit documents whose names begin with prefix and sort beyond after.
// The system's own documents are listed only if prefix holds a '~'.
func (n *Node) List(ctx context.Context, prefix, after string, limit int) ([]Listed, error) {
	return nil, errUnbuilt
}

// Pool describes the day that holds the given time, or today for the zero time.
func (n *Node) Pool(ctx context.Context, day time.Time) (Pool, error) { return Pool{}, errUnbuilt }

// Charges visits the ledger of the day that holds the given time, or today's for the zero time.
// It stops at visit's first error, and takes as long as the ledger needs. It checks first that
// every shard can answer, but may still fail part-way: the caller must then break off its response.
func (n *Node) Charges(ctx context.Context, day time.Time, visit func(Charge) error) error {
	return errUnbuilt
}

// Period is the length of a pool day.
func (n *Node) Period() time.Duration { return 24 * time.Hour }

// Reserve holds tokens, as durably as an edit.
func (n *Node) Reserve(ctx context.Context, r Reservation) (Hold, error) { return Hold{}, errUnbuilt }

// Release returns a hold's tokens to the pool.
func (n *Node) Release(ctx context.Context, doc, hold, owner string) error { return errUnbuilt }

// SetLimit changes the pool's limit, never to below what is spent or held.
func (n *Node) SetLimit(ctx context.Context, limit int64) error { return errUnbuilt }

// Broadcast offers a small message to the listeners of every node, this one included. It may be lost.
func (n *Node) Broadcast(message []byte) {}

// Listen has hear called with every broadcast. It must not block, nor change the message.
func (n *Node) Listen(hear func(message []byte)) {}

// Status describes the cluster.
func (n *Node) Status(ctx context.Context) Status { return Status{} }

// Owner names the node of this site that hosts doc, so that a client can skip the hop.
func (n *Node) Owner(doc string) Owner { return Owner{} }

// Retire has this site and its partner retire an absent site now, so that either may restart without it.
func (n *Node) Retire(ctx context.Context, site string) error { return errUnbuilt }

// Override is an operator's word that a site is gone for good, with whatever only it knew.
func (n *Node) Override(ctx context.Context, site string) error { return errUnbuilt }

// Drain starts moving this node's shards to its neighbours, or with false lets it host again.
// It is done when Status shows the node with no shards.
func (n *Node) Drain(ctx context.Context, drain bool) error { return errUnbuilt }
