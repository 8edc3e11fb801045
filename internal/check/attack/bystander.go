package attack

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const typedDoc = "bystander"

// neighbour names the nth document with a given stem in the bystander's shard.
func neighbour(stem string, n int) string {
	for try := 0; ; try++ {
		if name := fmt.Sprintf("%s-%d-%d", stem, n, try); mesh.ShardOf(name) == mesh.ShardOf(typedDoc) {
			return name
		}
	}
}

// bystander types in one document at every site, and now and then pastes into a new one.
type bystander struct {
	*client
	base         string
	acknowledged atomic.Int64 // characters typed
	pastes       int
}

func newBystander(ctx context.Context, cluster *lab.Cluster) (*bystander, error) {
	b := &bystander{client: newClient(cluster, "bystander", auth.Editor)}
	b.base = b.create(ctx, 0, typedDoc).Version
	for site := range mesh.Sites {
		if err := b.insert(ctx, site, "x"); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *bystander) insert(ctx context.Context, site int, text string) error {
	err := b.until(ctx, site, editRoute(typedDoc), b.editBody(b.base, insertion(text)), answer.ok)
	if err == nil {
		b.acknowledged.Add(int64(len(text)))
	}
	return err
}

// work returns the longest gap between acknowledgements at one site, and the longest wait for a paste.
func (b *bystander) work(ctx context.Context, d time.Duration) (gap, pasteWait time.Duration) {
	end := time.Now().Add(d)
	var gaps [mesh.Sites]time.Duration
	var typing sync.WaitGroup
	for site := range gaps {
		typing.Go(func() {
			for last := time.Now(); last.Before(end) && pause(ctx, 10*time.Millisecond); last = time.Now() {
				b.insert(ctx, site, "x")
				gaps[site] = max(gaps[site], time.Since(last))
			}
		})
	}
	text := insertion(strings.Repeat("The seller shall not be liable. ", 1e6/32))
	for pause(ctx, min(time.Second, d/2)) && time.Now().Before(end) {
		b.pastes++
		doc, site, began := neighbour("pasted", b.pastes), b.pastes%mesh.Sites, time.Now()
		b.until(ctx, site, editRoute(doc), b.editBody(b.create(ctx, site, doc).Version, text), answer.ok)
		pasteWait = max(pasteWait, time.Since(began))
	}
	typing.Wait()
	return slices.Max(gaps[:]), pasteWait
}

// checkText expects every site to have exactly what was acknowledged.
func (b *bystander) checkText(ctx context.Context) error {
	for site := range mesh.Sites {
		a := b.insist(ctx, site, "GET /v1/docs/"+typedDoc+"?fresh=true&to=0", nil)
		if want := int(b.acknowledged.Load()); a.Length != want {
			return fmt.Errorf("%s answers %d with %d characters, not %d. %s", b.cluster.Nodes[site], a.status, a.Length, want, a.Detail)
		}
	}
	return nil
}
