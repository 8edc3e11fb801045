package node

import (
	"context"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// A barrier in time needs another site's word. So an answer to another site also says how far its replicas had come,
// and a site that is cut off goes by that: see rule 4 in read_times.go.

// reaches has, for each shard of a subject, the reach of each of its names. Any may be missing.
type reaches map[mesh.Shard][]service.Reach

func (r reaches) of(shard mesh.Shard, name string) *service.Reach {
	if i := slices.IndexFunc(r[shard], func(reach service.Reach) bool { return reach.Doc == name }); i >= 0 {
		return &r[shard][i]
	}
	return nil
}

// trailer follows an answer to another site. It is a struct so that a later build can add fields.
type trailer struct{ Reaches reaches }

// locate is called once this node's replicas have answered a question.
func (n *Runtime) locate(ctx context.Context, s subject) reaches {
	found := reaches{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for shard := range s.Shards.Each() {
		asking.Go(func() {
			request := &service.Locate{Docs: s.names()}
			h, err := n.Host(shard)
			if err == nil {
				_, err = h.Call(ctx, request)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				found[shard] = request.Found
			}
		})
	}
	asking.Wait()
	return found
}

// isCutOff reports whether this node reaches no host of some shards at another site.
func (n *Runtime) isCutOff(shards placement.Set) bool {
	for site := range mesh.Everyone.Without(n.site).All() {
		for shard := range shards.Each() {
			if n.isUp(n.HostAt(site, shard)) {
				return false
			}
		}
	}
	return true
}

// wholeReadTimes is all that a node's read times know of a subject. Its instants are by a clock that read Now.
type wholeReadTimes struct {
	Now   mesh.Instant
	Shown map[mesh.Shard][]service.Shown
}

func (n *Runtime) wholeReadTimesOf(s subject) *wholeReadTimes {
	whole := &wholeReadTimes{Shown: map[mesh.Shard][]service.Shown{}}
	n.eachReadTime(s, func(shard mesh.Shard, _ string, m *readTime) {
		if shown := m.shown.Load(); shown != nil {
			whole.Shown[shard] = append(whole.Shown[shard], *shown)
		}
	})
	whole.Now = n.clock.Now()
	return whole
}

// arrive puts the instants on the receiver's clock. That can only make them later.
func (w *wholeReadTimes) arrive(now mesh.Instant) {
	for _, all := range w.Shown {
		for i := range all {
			for _, at := range []*mesh.Instant{&all[i].Latest, &all[i].Unknown, &all[i].OfOthers} {
				if *at != 0 {
					*at = max(*at+now-w.Now, 1)
				}
			}
		}
	}
	w.Now = now
}
