//go:build !race

package loop

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	trioShards = 4
	// entryTime is what a loop spends on each entry that joins its log. Nothing else takes time, not even a refusal.
	entryTime = 500 * time.Microsecond
	oneWay    = 40 * time.Millisecond
)

// trio is three sites' Runners, with real replicas, on virtual time. Unlike the simulator's, their loops can be short of time.
type trio [mesh.Sites]*trioSite

type trioSite struct {
	id       mesh.Site
	began    time.Time
	gate     *pool.Gate
	runner   *Runner
	hosts    [trioShards]*Host
	statuses [trioShards]atomic.Pointer[replica.Status]
	cutOff   atomic.Bool
}

func (s *trioSite) Now() mesh.Instant    { return mesh.Instant(time.Since(s.began) + 1) }
func (s *trioSite) Clock() replica.Clock { return replica.ReadClock(s.gate, s.Now(), time.Now()) }

func withTrio(t *testing.T, test func(*testing.T, *trio)) {
	forgetCalls := func() { calls = sync.Pool{New: calls.New} } // Their channels and timers belong to one clock.
	forgetCalls()
	defer forgetCalls()
	synctest.Test(t, func(t *testing.T) {
		var c trio
		for id := range mesh.Everyone.All() {
			c[id] = &trioSite{id: id, began: time.Now(), gate: pool.NewGate(id, 24*time.Hour)}
		}
		var probers sync.WaitGroup
		for _, s := range c {
			c.start(t, s)
			probers.Go(func() { c.probe(t.Context(), s) })
		}
		t.Cleanup(probers.Wait)
		time.Sleep(3 * time.Second)
		test(t, &c)
	})
}

func (c *trio) start(t *testing.T, s *trioSite) {
	disk, board := &lockedDisk{Disk: kvtest.NewDisk()}, pool.NewBoard(s.id, 1000)
	resources := document.NewResources(1<<30, func() time.Duration { return 0 })
	shared := replica.NewShared(resources, precedence.NewNode(s.id, 1, s.Now()), replica.Capacity{})
	s.runner = NewRunner(disk, s, nil)
	t.Cleanup(s.runner.Close)
	for shard := range mesh.Shard(trioShards) {
		s.statuses[shard].Store(&replica.Status{})
		r, err := replica.Open(replica.Config{
			Site: s.id, Shard: shard, Disk: disk, Board: board, Shared: shared, Limit: 1000,
			Rand: rand.NewPCG(uint64(s.id), uint64(shard)), Tuning: replica.Standard,
		})
		if err != nil {
			t.Fatal(err)
		}
		r.MayFound(true)
		h := s.runner.Start(func() (*replica.Replica, error) { return r, nil }, c.surroundings(s, shard))
		s.hosts[shard] = h
		t.Cleanup(func() { h.Stop(); <-h.Done() })
		synctest.Wait()
	}
}

func (c *trio) surroundings(s *trioSite, shard mesh.Shard) Surroundings {
	return Surroundings{
		Post: func(status *replica.Status) {
			before := s.statuses[shard].Swap(new(*status))
			time.Sleep(time.Duration(status.Held.Sum()-before.Held.Sum()) * entryTime)
		},
		Send: func(e replica.Envelope) {
			to, data := c[e.To.Site], slices.Clone(e.Data)
			s.send(to, func() { to.hosts[shard].Step(replica.Address{Site: s.id}, data) })
		},
		Warm: func(replica.Address) {}, Ask: func(pool.Ask) {}, Probe: func() {},
	}
}

func (s *trioSite) send(to *trioSite, arrive func()) {
	if !s.cutOff.Load() && !to.cutOff.Load() {
		time.AfterFunc(oneWay, arrive)
	}
}

func (c *trio) probe(ctx context.Context, s *trioSite) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for id := range mesh.Everyone.Without(s.id).All() {
			peer, sentAt := c[id], s.Now()
			s.send(peer, func() {
				var probes []Probe
				for shard, h := range s.hosts {
					probes = append(probes, Probe{h, peer.statuses[shard].Load()})
				}
				peer.send(s, func() { s.runner.Probed(id, sentAt, probes) })
			})
		}
	}
}

// lockedDisk is for a Runner, whose commits and jobs have goroutines of their own.
type lockedDisk struct {
	*kvtest.Disk
	mu sync.Mutex
}

func (d *lockedDisk) View() kv.View {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Disk.View()
}

func (d *lockedDisk) Commit(batch kv.Batch) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Disk.Commit(batch)
}

func (d *lockedDisk) Get(key []byte) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Disk.Get(key)
}

func (d *lockedDisk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return d.View().Scan(from, to, visit)
}

func (d *lockedDisk) Keys(from, to []byte, visit func(key []byte) bool) error {
	return d.View().Keys(from, to, visit)
}
