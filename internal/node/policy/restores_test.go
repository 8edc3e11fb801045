package policy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (d *disk) backup() map[string][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.values)
}

// putBack gives a node that is stopped a backup or, for nil, a blank disk.
func (n *network) putBack(name string, backup map[string][]byte) {
	d := &disk{values: map[string][]byte{}}
	maps.Copy(d.values, backup)
	var batch kv.Batch
	if backup != nil {
		MarkRestored(&batch)
	}
	if d.Commit(batch) != nil || MarkBlank(d) != nil {
		n.Fatal("the disk is broken")
	}
	n.with(func() { n.disks[name] = d })
}

// wantClosed looks at each list from the moment at which it is complete, since that is when a node lets people in.
func (n *network) wantClosed(want bool, names []string) {
	n.Helper()
	for range 1000 {
		for _, name := range names {
			if l := n.lists[name]; l.Complete() && (len(l.UnconfirmedRestores()) > 0) != want {
				n.Fatalf("%s has the unconfirmed restores %v", name, l.UnconfirmedRestores())
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
	n.wantComplete(true, names...)
}

// The law: a cluster is closed from when every disk is a backup or blank until the confirmation of that very restore, and at no other time.
func TestOnlyARestoreOfEverySiteClosesTheCluster(t *testing.T) {
	names := []string{"a1", "a2", "b1", "b2", "c1", "c2"}
	for seed := range uint64(12) {
		run(t, names, func(n *network) {
			n.Log("seed", seed)
			random, backup, closed := rand.New(rand.NewPCG(seed, 0)), n.disks["a1"].backup(), false
			var earlier []string
			for range 10 {
				site, step := random.IntN(3), random.IntN(5)
				if step == 0 && closed {
					earlier, closed = n.lists[names[site]].UnconfirmedRestores(), false
					if _, err := n.lists[names[site]].Offer(n.Context(), Request{ConfirmsRestores: earlier}); err != nil {
						n.Fatal(err)
					}
					n.wantClosed(closed, names)
					continue
				}
				if step == 1 && !closed {
					backup = n.disks[names[site]].backup()
				}
				n.stop(names...)
				for i, name := range names {
					switch {
					case step == 2 && i/2 == site, step == 3, step == 4 && i/2 != site:
						n.putBack(name, backup)
					case step == 4:
						n.putBack(name, nil)
					}
				}
				closed = closed || step >= 3
				for _, i := range random.Perm(len(names)) {
					n.start(names[i])
					time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
				}
				n.wantClosed(closed, names)
				if len(earlier) > 0 {
					if _, err := n.lists["b1"].Offer(n.Context(), Request{ConfirmsRestores: slices.Clone(earlier)}); err != nil && !problem.Has(err, problem.Changed) {
						n.Fatal(err)
					}
					n.wantClosed(closed, names)
				}
			}
		})
	}
}

func TestANodeThatWasDeadAtTheBackupDoesNotOpenARestoredCluster(t *testing.T) {
	names := []string{"a1", "a2", "b1", "c1"}
	for seed := range uint64(24) {
		run(t, names, func(n *network) {
			random, backup := rand.New(rand.NewPCG(seed, 0)), n.disks["a1"].backup()
			n.stop(names...)
			n.putBack("a1", backup)
			n.putBack("b1", backup)
			n.putBack("c1", []map[string][]byte{backup, nil}[seed%2])
			n.with(func() { n.drained = map[string]bool{"a2": true} })
			for _, i := range random.Perm(len(names)) {
				n.start(names[i])
				time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			}
			n.wantClosed(true, names)
		})
	}
}

func TestAnEmptyNodeThatJoinsBesideOneRestoredSiteClosesNothing(t *testing.T) {
	names := []string{"a1", "b1", "b2", "c1"}
	run(t, names, func(n *network) {
		n.stop(names...)
		n.putBack("a1", n.disks["a1"].backup())
		n.putBack("b2", nil)
		n.with(func() { n.drained = map[string]bool{"b2": true} })
		n.start(names...)
		n.wantClosed(false, names)
	})
}
