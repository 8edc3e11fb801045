package main

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// filesPerNode keeps a node busy although each file waits for three round trips between sites.
const filesPerNode = 32

// importNodes shares the files of one run among all the nodes that it was given.
type importNodes struct {
	all      []*importNode
	parallel int
	room     *semaphore.Weighted
}

type importNode struct {
	*client.Client // which tries this node first, and then those after it
	pace           pace
}

// newImportNodes takes 0 for the usual number of files at once.
func newImportNodes(c *client.Client, parallel int) *importNodes {
	n := new(importNodes)
	for _, one := range c.AtEachNode() {
		n.all = append(n.all, &importNode{Client: one})
	}
	n.parallel = cmp.Or(parallel, filesPerNode*len(n.all))
	n.room = semaphore.NewWeighted(int64(n.parallel))
	return n
}

// nodeFor keeps a shard's files to one node. Only a shard's deciding site logs an import, and two would take that role from each other.
func (n *importNodes) nodeFor(doc string) *importNode {
	return n.all[int(mesh.ShardOf(doc))%len(n.all)]
}

// awaitRoom counts a large file as many, so that those which wait at a node are read in time, and this process holds few.
func (n *importNodes) awaitRoom(ctx context.Context, bytes int64) (leave func(), err error) {
	const bytesPerPlace = 128 << 10
	places := min(1+bytes/bytesPerPlace, int64(max(n.parallel/len(n.all)/4, 1)))
	return func() { n.room.Release(places) }, n.room.Acquire(ctx, places)
}

// titleUnlessTitled leaves alone one that somebody has given since the run began.
func (n *importNode) titleUnlessTitled(ctx context.Context, doc, title string) error {
	found, err := n.Describe(ctx, doc)
	if err != nil || found.Title != "" {
		return err
	}
	asked := time.Now()
	err = n.IfMatch(found.ETag).SetTitle(ctx, doc, title)
	n.pace.note(time.Since(asked))
	return err
}

// A pace makes an import give way. Each file's title goes where an edit does: through its shard's
// queue, and to another site. So whatever it takes beyond its quickest, people's edits are waiting too.
type pace struct {
	mu               sync.Mutex
	quickest, latest time.Duration
}

func (p *pace) note(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quickest, p.latest = min(cmp.Or(p.quickest, took), took), took
}

// rest is ten times the latest delay.
func (p *pace) rest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(10*(p.latest-p.quickest), 10*time.Second)
}

func (p *pace) wait(ctx context.Context) error {
	select {
	case <-time.After(p.rest()):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
